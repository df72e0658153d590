package backup

import (
	"errors"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/storage/wal"
)

// copyLog is the log of a new cluster's first node. It starts with the copies of the writes that the restore or the
// recovery commits, because the change feed can find those in no archive of the old cluster.
type copyLog struct {
	path string
	// log is nil before the first copy.
	log *wal.Log
	// pending holds the frames for the next sync, which have pendingBytes.
	pending      []logentry.Frame
	pendingBytes int
}

// copyBatchBytes is how much a copyLog appends with one sync. The directory is no member's before Close.
const copyBatchBytes = 1 << 20

// appendCopy appends frame. The first one follows base. A nil l discards it.
func (l *copyLog) appendCopy(base api.Position, frame logentry.Frame) (err error) {
	if l == nil {
		return nil
	}
	if l.log == nil {
		if l.log, err = wal.Open(l.path, wal.Options{}); err != nil {
			return err
		}
		if err := l.log.Reset(base); err != nil {
			return err
		}
	}
	l.pending = append(l.pending, frame)
	if l.pendingBytes += len(frame.Data); l.pendingBytes >= copyBatchBytes {
		err = l.log.Append(l.pending)
		l.pending, l.pendingBytes = nil, 0
	}
	return err
}

// Close syncs and closes the log, if it was created.
func (l *copyLog) Close() error {
	if l.log == nil {
		return nil
	}
	return errors.Join(l.log.Append(l.pending), l.log.Close())
}
