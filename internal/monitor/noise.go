package monitor

import (
	"time"

	"github.com/tervola/quorate/internal/host"
)

// The measurements behind these values are in journal/degrade-policy.md.
const (
	// A usual value is averaged over usualPeriod, and a recent one over recentPeriod.
	usualPeriod  = time.Second
	recentPeriod = 250 * time.Millisecond
	// An offset is rising while its recent value exceeds the usual one by risePercent of the timeout.
	risePercent = 5
)

// movingAverage is an exponentially weighted average over time.
type movingAverage time.Duration

func (a *movingAverage) addSample(sample, elapsed, period time.Duration) {
	*a += movingAverage(float64(sample-time.Duration(*a)) * min(float64(elapsed)/float64(period), 1))
}

// noiseFilter keeps one replica's steady distance, and stalls that all nodes share, from adding up to a fault.
// Its offsets are by how much the replica's wait exceeds that of the later steps.
type noiseFilter struct {
	usualOffset, recentOffset movingAverage
	// fastAt is the last time at which the wait, less the common delay, was not slow.
	fastAt host.Time
}

// filterWait returns wait less commonDelay and the usual offset. It keeps the offset in a wait that has been
// slow for twice the timeout, and keeps both while the offset is rising.
func (f *noiseFilter) filterWait(now host.Time, elapsed, timeout, wait, fallbackWait, commonDelay time.Duration) time.Duration {
	if wait-commonDelay < timeout*restorePercent/100 {
		f.fastAt = now
		f.usualOffset.addSample(wait-fallbackWait, elapsed, usualPeriod)
		f.recentOffset.addSample(wait-fallbackWait, elapsed, recentPeriod)
	}
	switch {
	case time.Duration(f.recentOffset-f.usualOffset) > timeout*risePercent/100:
		return wait
	case now-f.fastAt < 2*timeout:
		commonDelay += max(time.Duration(f.usualOffset), 0)
	}
	return max(wait-commonDelay, 0)
}
