package monitor

import (
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

// The measurements behind these values are in journal/scope-holds.md.
const (
	// firstHold joins the parts of one fault. repeatedHold bridges the 10 s between the swings of an unstable replica.
	firstHold    = time.Second
	repeatedHold = 13 * time.Second
	// No restore makes a scope exceed maxTransitionCount transitions in flapWindow.
	maxTransitionCount = 4
	flapWindow         = time.Minute
)

// holds says until when a step skips each replica although it is in time. A degrade cannot be prevented, so only a later
// restore limits the transitions. The price is the strict receipts between the faults.
type holds struct {
	endsAt [api.MaxMembers]host.Time
	// faultAt is the last moment at which a fault degraded the step, or 0. A fault before joinsUntil continues that one.
	faultAt, joinsUntil host.Time
	// repeatsUntil is the end of the holds that are due to a repeated fault or to the transitionLimit.
	repeatsUntil host.Time
}

func (h *holds) isActive(now host.Time, node api.NodeID) bool { return now < h.endsAt[node] }

func (h *holds) isRepeated(now host.Time) bool { return now < h.repeatsUntil }

// recordFault holds node for minDuration. It holds it for repeatedHold if the step's previous fault, or the hold for a
// repeated one, has ended within that time. Only a fault that degrades the step counts toward a repetition.
func (h *holds) recordFault(now host.Time, node api.NodeID, minDuration time.Duration, degradesStep bool) {
	if degradesStep {
		if h.faultAt != 0 && now-max(h.faultAt, h.repeatsUntil) < repeatedHold && (now >= h.joinsUntil || h.isRepeated(now)) {
			h.repeatUntil(now+repeatedHold, api.NodeSet(0).With(node))
		}
		h.faultAt = now
		h.joinsUntil = max(h.joinsUntil, now+max(minDuration, firstHold))
	}
	h.endsAt[node] = max(h.endsAt[node], now+minDuration)
}

// repeatUntil holds nodes until endsAt at least, as after a repeated fault.
func (h *holds) repeatUntil(endsAt host.Time, nodes api.NodeSet) {
	h.repeatsUntil = max(h.repeatsUntil, endsAt)
	for node := range nodes.All() {
		h.endsAt[node] = max(h.endsAt[node], endsAt)
	}
}

// inherit continues a previous leader's holds, of which only the end is known.
func (h *holds) inherit(now, endsAt host.Time, nodes api.NodeSet) {
	h.faultAt = now
	h.repeatUntil(min(endsAt, now+flapWindow), nodes)
}

// transitionLimit delays a scope's restores, whichever replicas cause its degrades.
type transitionLimit struct {
	// times holds the last transitions, newest first, and 0 for none.
	times [maxTransitionCount]host.Time
	// isReached says that the limit has delayed the last restore.
	isReached bool
}

func (l *transitionLimit) recordTransition(now host.Time) {
	copy(l.times[1:], l.times[:])
	l.times[0] = now
}

// planRestore returns the earliest time of the restore that follows the last transition, and whether that is after now.
// Two degrades may be chance, so the third can be the fifth transition of a flapWindow. From then on, each restore
// leaves room for the next degrade.
func (l *transitionLimit) planRestore(now host.Time) (restoreAt host.Time, isDelayed bool) {
	oldest := l.times[maxTransitionCount-1]
	if l.isReached {
		oldest = l.times[maxTransitionCount-2]
	}
	l.isReached = oldest != 0 && now < oldest+flapWindow
	return oldest + flapWindow, l.isReached
}
