package metadata

import (
	"time"

	"github.com/tervola/quorate/internal/host"
)

// MaxClockSampleAge ends the use of a silent member's reading, which only the leader's clock carries forward.
const MaxClockSampleAge = 250 * time.Millisecond

// ClusterTime bounds the wall time although any one member's clocks are wrong. The zero value is unknown.
//
// Each answer to the leader carries the member's wall time. Of three or more readings, the two middle ones each
// lie between two correct ones. Of two readings, the lower and the higher enclose the correct one. A row's expiry
// time starts from the upper bound and is compared with the lower, so a wrong clock can only delay a deletion.
//
// Readings are carried forward by the leader's monotonic clock, which may have stopped or jumped since. So a
// deletion and a frame use the readings as they were received, and a write with a TTL waits until CheckedAt shows
// that another member has read its clock after the write arrived.
type ClusterTime struct {
	// MeasuredAt is the local time at which LowerMicros and UpperMicros applied. All readings are Unix times.
	MeasuredAt               host.Time
	LowerMicros, UpperMicros int64
	// The remaining fields are set only on the leader. A correct clock has shown PassedMicros or a later time.
	PassedMicros int64
	// UpperReadingMicros is the upper of the middle readings, as PassedMicros is the lower: not carried forward.
	UpperReadingMicros int64
	// UpperMicros is not before the true time of any event whose local time is below CheckedAt.
	CheckedAt host.Time
}

// GetUpperBound returns the upper bound at the local time now.
func (t *ClusterTime) GetUpperBound(now host.Time) time.Time {
	return time.UnixMicro(t.UpperMicros).Add(now - t.MeasuredAt)
}

// ClampToInterval returns the cluster time of a replica or a router, which has learned that it lies between two Unix
// times at the local time now. That is t carried forward, or wallTime if t is unknown, moved as little as possible. So
// a delayed message, whose interval is wide, changes nothing. If the bounds conflict, earliestMicros applies.
func (t *ClusterTime) ClampToInterval(now host.Time, wallTime time.Time, earliestMicros, latestMicros int64) ClusterTime {
	estimate := wallTime
	if t.MeasuredAt != 0 {
		estimate = t.GetUpperBound(now)
	}
	unixMicros := max(min(estimate.UnixMicro(), latestMicros), earliestMicros)
	return ClusterTime{MeasuredAt: now, LowerMicros: unixMicros, UpperMicros: unixMicros}
}
