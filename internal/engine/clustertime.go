package engine

import (
	"time"

	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

// maxBoundJitter is the largest decrease of a bound that counts as an effect of message delays.
const maxBoundJitter = time.Second

// leaderClock derives the leader's Unix times from the cluster time.
type leaderClock struct {
	// upperBound starts TTLs and is shown to readers. It ignores jitter, so no reader sees more than the whole TTL.
	upperBound time.Time
	// frameTime is the time of the log's last frame, and upperReading the ClusterTime.UpperReadingMicros at that frame.
	frameTime, upperReading time.Time
}

func (c *leaderClock) readUpperBound(now host.Time, clusterTime *metadata.ClusterTime) (unixMillis int64) {
	bound := clusterTime.GetUpperBound(now)
	if bound.After(c.upperBound) || c.upperBound.Sub(bound) > maxBoundJitter {
		c.upperBound = bound
	}
	return c.upperBound.UnixMilli()
}

// readFrameTime never decreases, so it follows a time that a correct clock has shown: one too far ahead could not be
// taken back. The leader's monotonic clock may jump, and has no part in it.
//
// If the log is far ahead of that time, either the log or the lower reading is wrong. The log's time then runs at half
// the speed of the upper reading, so that request IDs still expire.
func (c *leaderClock) readFrameTime(clusterTime *metadata.ClusterTime) (unixMillis int64) {
	if clusterTime.PassedMicros == 0 {
		return c.frameTime.UnixMilli()
	}
	passed, upperReading := time.UnixMicro(clusterTime.PassedMicros), time.UnixMicro(clusterTime.UpperReadingMicros)
	if passed.After(c.frameTime) {
		c.frameTime = passed
	} else if c.frameTime.Sub(passed) > maxBoundJitter && !c.upperReading.IsZero() {
		elapsed := min(max(upperReading.Sub(c.upperReading), 0), 2*probeInterval)
		c.frameTime = c.frameTime.Add(elapsed / 2)
	}
	c.upperReading = upperReading
	return c.frameTime.UnixMilli()
}

// getFrameOffset returns how far the upper reading was from the time of the last frame, or 0 if message delays explain
// it. Of two clocks that disagree, either may be the correct one.
func (c *leaderClock) getFrameOffset() (millis int64) {
	offset := c.upperReading.Sub(c.frameTime)
	if c.upperReading.IsZero() || offset.Abs() <= maxBoundJitter {
		return 0
	}
	return offset.Milliseconds()
}

// readClusterTime returns the time for a local read, which is the node's own until it has heard a leader.
func (e *Engine) readClusterTime(now host.Time) (unixMillis int64) {
	switch {
	case e.view.Time.MeasuredAt == 0:
		return e.host.WallTime().UnixMilli()
	case e.leader != nil:
		return e.leader.clock.readUpperBound(now, &e.view.Time)
	default:
		return e.view.Time.GetUpperBound(now).UnixMilli()
	}
}
