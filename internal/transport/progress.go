package transport

import (
	"io"
	"time"
)

const progressInterval = 100 * time.Millisecond

// progressReader calls report at each read that follows the first of its message, or the last report, by at least
// progressInterval. Complete messages cause none, because they may be for anyone who shares the channel.
type progressReader struct {
	source io.Reader
	report func()
	// reportedAt is zero before the first read of a message.
	reportedAt time.Time
}

// Read implements io.Reader.
func (r *progressReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	switch now := time.Now(); {
	case r.reportedAt.IsZero():
		r.reportedAt = now
	case count > 0 && now.Sub(r.reportedAt) >= progressInterval:
		r.reportedAt = now
		r.report()
	}
	return count, err
}

func (r *progressReader) endMessage() { r.reportedAt = time.Time{} }
