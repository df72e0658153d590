package node

import (
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/storage/archive"
	"github.com/tervola/quorate/internal/storage/wal"
)

// archiverTimeout is how long after an archiver's last request the node keeps further log for it.
const archiverTimeout = 10 * time.Minute

// archivedLog keeps the frames that an archiver has yet to read, up to maxRetainBytes.
type archivedLog struct {
	*wal.Log
	source         *archive.Source
	maxRetainBytes int64
}

// Trim implements storage.Log. retainBytes is 0 if the disk is full.
func (l archivedLog) Trim(maxIndex uint64, retainBytes int64) (api.Position, error) {
	progress := l.source.GetReadProgress()
	if retainBytes == 0 || progress == nil || progress.AfterIndex >= maxIndex ||
		time.Since(progress.ReceivedAt) > archiverTimeout {
		return l.Log.Trim(maxIndex, retainBytes)
	}
	if base, err := l.Log.Trim(progress.AfterIndex, retainBytes); err != nil {
		return base, err
	}
	return l.Log.Trim(maxIndex, l.maxRetainBytes)
}

func (w sampleWriter) writeArchive(source *archive.Source) {
	seconds := 0.0
	if progress := source.GetReadProgress(); progress != nil && !progress.ArchivedAt.IsZero() {
		seconds = float64(progress.ArchivedAt.UnixMilli()) / 1000
	}
	w.writeGauge("quorate_archived_timestamp_seconds",
		"The time of the last archived entry, as an archiver last told this node; 0 if none has.", seconds)
}
