package backup

import (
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
}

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
	return l.log.Append([]logentry.Frame{frame})
}

// Close closes the log, if it was created.
func (l *copyLog) Close() error {
	if l.log == nil {
		return nil
	}
	return l.log.Close()
}
