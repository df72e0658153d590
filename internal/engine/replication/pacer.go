package replication

import (
	"time"

	"github.com/tervola/quorate/internal/codec/logentry"
)

// Above minPacedRate of live writes, a replica is fed from the log files at catchUpBaseRate plus
// catchUpRateFactor times the live rate. It thus catches up in at most half of its absence. Rates are in bytes
// per second; see journal/catch-up-pacing.md.
const (
	minPacedRate      = 1 << 20
	catchUpBaseRate   = 24 << 20
	catchUpRateFactor = 3
	// While its round trips show a queue of maxThrottleDelay, the rate falls toward minCatchUpRateFactor times the live
	// rate, since the source's own clients and confirmations wait in that queue.
	minCatchUpRateFactor = 1.5
	maxThrottleDelay     = 10 * time.Millisecond
	throttleRecoveryStep = 1.0 / 16
)

// catchUpPacer keeps one catch-up from taking the source's disk, link and processors from live writes.
type catchUpPacer struct {
	// catchUpThrottle is 0 at the full rate, and 1 at the lowest.
	catchUpThrottle float64
}

// observeQueue takes the queueing delay of the last linkInterval.
func (p *catchUpPacer) observeQueue(queueDelay time.Duration) {
	if queueDelay > maxThrottleDelay {
		p.catchUpThrottle += (1 - p.catchUpThrottle) / 2
	} else {
		p.catchUpThrottle = max(p.catchUpThrottle-throttleRecoveryStep, 0)
	}
}

// computeInterval returns the minimum time from sending frames to sending the next ones.
func (p *catchUpPacer) computeInterval(frames []logentry.Frame, liveRate float64) time.Duration {
	fullRate := catchUpBaseRate + catchUpRateFactor*liveRate
	return computePacedInterval(sumFrameBytes(frames),
		(1-p.catchUpThrottle)*fullRate+p.catchUpThrottle*minCatchUpRateFactor*liveRate, liveRate)
}

func computePacedInterval(byteCount int, rate, liveRate float64) time.Duration {
	if liveRate < minPacedRate {
		return 0
	}
	return time.Duration(float64(byteCount) / rate * float64(time.Second))
}
