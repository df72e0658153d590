package monitor

import (
	"time"

	"github.com/tervola/quorate/internal/host"
)

// flapWindow is the period in which a replica may cause two degrades and two restores.
const flapWindow = time.Minute

// flapLimiter bounds the transitions that one replica causes, whatever the intervals between its faults. An episode
// lasts while the replica is held for a fault, or has a stall that is long enough to be listed as a degrade.
//
// A degrade cannot be prevented, so only restores are delayed. Two episodes may be chance, and cost nothing. The third
// lasts until flapWindow after the end of the first, which allows five transitions in that window. From then on, each
// lasts until flapWindow after the start of the previous one, which allows four. See journal/bugs/f71-scope-flaps.md.
type flapLimiter struct {
	isInEpisode bool
	// last is the present episode or the one that has ended last, and previous the one before it.
	last, previous episode
}

type episode struct {
	startedAt, endedAt host.Time
	// heldUntil is 0 if the limit did not apply.
	heldUntil host.Time
}

// update takes whether an episode is in progress by the other rules. isLastingCause says that the long stalls do not
// move between nodes; it is called only at the start of an episode.
func (f *flapLimiter) update(now host.Time, isFaulty bool, isLastingCause func() bool) {
	isInEpisode := isFaulty || now < f.last.heldUntil
	switch {
	case isInEpisode == f.isInEpisode:
	case !isInEpisode:
		f.last.endedAt = now
	case f.last.endedAt != 0 && now-f.last.endedAt <= firstHold && f.last.heldUntil == 0:
		// Both belong to one disturbance.
	default:
		next := episode{startedAt: now}
		if until := f.findLimit(); f.previous.endedAt != 0 && now < until && isLastingCause() {
			next.heldUntil = until
		}
		f.previous, f.last = f.last, next
	}
	f.isInEpisode = isInEpisode
}

// findLimit returns the earliest end of the episode that follows last.
func (f *flapLimiter) findLimit() host.Time {
	if f.last.heldUntil != 0 {
		return f.last.startedAt + flapWindow
	}
	return f.previous.endedAt + flapWindow
}
