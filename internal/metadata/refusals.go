package metadata

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

// MaxListedRefusals bounds the refusals that a member remembers by their requests.
const MaxListedRefusals = 64

// EventTime bounds the time of an event on two clocks.
type EventTime struct {
	// Local is on this process's clock, and may be negative. It rests on a duration that another process has measured, and
	// so is too late if that one's clock has stopped.
	Local host.Time
	// Leader is on the clock of an earlier leader, or zero if the event's process had heard none.
	Leader api.LeaderTime
}

// FindLater returns the later time on each clock.
func (t EventTime) FindLater(other EventTime) EventTime {
	return EventTime{max(t.Local, other.Local), t.Leader.FindLater(other.Leader)}
}

func (t EventTime) mayFollow(other EventTime) bool {
	return t.Local >= other.Local || (other.Leader.Epoch != 0 && t.Leader.Compare(other.Leader) >= 0)
}

// EarlierRefusals holds upper bounds on the times of the refusals that earlier leaders have passed to
// Link.RecordRefusals. It is immutable.
type EarlierRefusals struct {
	// ListedAt is keyed by a request's hash. UnlistedAt follows every other refusal.
	ListedAt   map[uint64]EventTime
	UnlistedAt EventTime
}

// HasRefusalSince reports whether the request may have been refused at or after since. That is so if r is nil.
func (r *EarlierRefusals) HasRefusalSince(requestHash uint64, since EventTime) bool {
	if r == nil || r.UnlistedAt.mayFollow(since) {
		return true
	}
	listedAt, isListed := r.ListedAt[requestHash]
	return isListed && listedAt.mayFollow(since)
}
