package replication

import (
	"time"

	"github.com/tervola/quorate/internal/entry"
	"github.com/tervola/quorate/internal/host"
)

// Above minPacedRate of live writes, a replica is fed from the log files at catchUpBaseRate plus
// catchUpRateFactor times the live rate. It thus catches up in at most half of its absence. Rates are in bytes
// per second; see journal/catch-up-pacing.md.
const (
	minPacedRate       = 1 << 20
	catchUpBaseRate    = 24 << 20
	catchUpRateFactor  = 3
	rateSampleInterval = 100 * time.Millisecond
)

// catchUpPacer keeps catch-up from taking the source's disk, link and processors from live writes.
type catchUpPacer struct {
	sampledAt    host.Time
	sampledBytes int64
	liveRate     float64
}

func (p *catchUpPacer) observeAppended(now host.Time, totalBytes int64) {
	if elapsed := now - p.sampledAt; elapsed >= rateSampleInterval {
		*p = catchUpPacer{now, totalBytes, float64(totalBytes-p.sampledBytes) / elapsed.Seconds()}
	}
}

// computeInterval returns the minimum time from reading frames to reading the next ones.
func (p *catchUpPacer) computeInterval(frames []entry.Frame) time.Duration {
	if p.liveRate < minPacedRate {
		return 0
	}
	size := 0
	for i := range frames {
		size += len(frames[i].Data)
	}
	return time.Duration(float64(size) / (catchUpBaseRate + catchUpRateFactor*p.liveRate) * float64(time.Second))
}
