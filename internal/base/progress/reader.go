// Package progress distinguishes a large message on a slow link from silence.
package progress

import (
	"io"
	"time"
)

const reportInterval = 100 * time.Millisecond

// Reader calls Report at each read that follows the first of its message, or the last report, by at least
// reportInterval. Complete messages cause none, because they may be for anyone who shares the connection.
type Reader struct {
	Source io.Reader
	Report func()
	// reportedAt is zero before the first read of a message.
	reportedAt time.Time
}

// Read implements io.Reader.
func (r *Reader) Read(buffer []byte) (int, error) {
	count, err := r.Source.Read(buffer)
	switch now := time.Now(); {
	case r.reportedAt.IsZero():
		r.reportedAt = now
	case count > 0 && now.Sub(r.reportedAt) >= reportInterval:
		r.reportedAt = now
		r.Report()
	}
	return count, err
}

// EndMessage follows each complete message.
func (r *Reader) EndMessage() { r.reportedAt = time.Time{} }
