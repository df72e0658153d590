package api

import (
	"cmp"
	"time"
)

// LeaderTime is a reading of the monotonic clock of an epoch's leader. It orders events across epochs without any
// measurement of a duration, so a stop of another process's clock does not change that order.
type LeaderTime struct {
	Epoch uint64
	Time  time.Duration
}

// Compare returns -1, 0 or 1 as t precedes, equals or follows other.
func (t LeaderTime) Compare(other LeaderTime) int {
	return cmp.Or(cmp.Compare(t.Epoch, other.Epoch), cmp.Compare(t.Time, other.Time))
}

// FindLater returns the later one of t and other.
func (t LeaderTime) FindLater(other LeaderTime) LeaderTime {
	if t.Compare(other) < 0 {
		return other
	}
	return t
}
