package replication

import (
	"time"

	"github.com/tervola/quorate/internal/codec/logentry"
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
	// While its round trips show a queue of maxYieldDelay, the rate falls toward minCatchUpRateFactor times the live
	// rate, since the source's own clients and confirmations wait in that queue.
	minCatchUpRateFactor = 1.5
	maxYieldDelay        = 10 * time.Millisecond
	yieldRecoveryStep    = 1.0 / 16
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

// computeInterval returns the minimum time from reading frames to reading the next ones. yielded is that of
// linkYield.
func (p *catchUpPacer) computeInterval(frames []logentry.Frame, yielded float64) time.Duration {
	fullRate := catchUpBaseRate + catchUpRateFactor*p.liveRate
	return p.computeIntervalAt(sumFrameBytes(frames), (1-yielded)*fullRate+yielded*minCatchUpRateFactor*p.liveRate)
}

// computeBacklogInterval is computeInterval for a leader whose link has little to spare.
func (p *catchUpPacer) computeBacklogInterval(byteCount int) time.Duration {
	return p.computeIntervalAt(byteCount, backlogRateFactor*p.liveRate)
}

func (p *catchUpPacer) computeIntervalAt(byteCount int, rate float64) time.Duration {
	if p.liveRate < minPacedRate {
		return 0
	}
	return time.Duration(float64(byteCount) / rate * float64(time.Second))
}

// linkYield follows the round trips of one catch-up.
type linkYield struct {
	// yielded is 0 at the full rate, and 1 at the lowest.
	yielded float64
	// base is the lowest round trip, and lowest that since intervalAt, which is 0 before the first.
	base, lowest time.Duration
	intervalAt   host.Time
}

func (y *linkYield) addSample(now host.Time, roundTrip time.Duration) {
	if y.intervalAt == 0 {
		y.base, y.lowest, y.intervalAt = roundTrip, roundTrip, now
	}
	y.base, y.lowest = min(y.base, roundTrip), min(y.lowest, roundTrip)
	if now-y.intervalAt < linkInterval {
		return
	}
	if y.lowest-y.base > maxYieldDelay {
		y.yielded += (1 - y.yielded) / 2
	} else {
		y.yielded = max(y.yielded-yieldRecoveryStep, 0)
	}
	y.lowest, y.intervalAt = noSample, now
}
