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
	// A fault before joinsUntil continues the last one that degraded the step, and one before recursUntil repeats it.
	joinsUntil, recursUntil host.Time
	// isRecurring says that the last one was a repetition.
	isRecurring bool
	// repeatsUntil is the end of the holds that are due to a repeated fault or to the transitionLimit.
	repeatsUntil host.Time
}

func (h *holds) isActive(now host.Time, node api.NodeID) bool { return now < h.endsAt[node] }

func (h *holds) isRepeated(now host.Time) bool { return now < h.repeatsUntil }

// recordFault holds node for minDuration. It holds it for repeatedHold if the step's previous fault, or the hold for a
// repeated one, has ended within that time. Only a fault that degrades the step counts toward a repetition. A hold of the
// transitionLimit does not count, or the faults that it covers would renew it for as long as they come.
func (h *holds) recordFault(now host.Time, node api.NodeID, minDuration time.Duration, degradesStep bool) {
	if degradesStep {
		h.isRecurring = now < h.recursUntil && (now >= h.joinsUntil || h.isRecurring)
		h.recursUntil = now + repeatedHold
		if h.isRecurring {
			h.repeatUntil(now+repeatedHold, api.NodeSet(0).With(node))
			h.recursUntil += repeatedHold
		}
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
	h.repeatUntil(min(endsAt, now+flapWindow), nodes)
	h.recursUntil = h.repeatsUntil + repeatedHold
}

// transitionLimit delays a scope's restores, whichever replicas cause its degrades.
type transitionLimit struct {
	// times holds the last transitions, newest first, and 0 for none.
	times [maxTransitionCount + 1]host.Time
	// isReached says that a degrade has exceeded the limit, which has delayed every restore since.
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
	isRecent := func(at host.Time) bool { return at != 0 && now < at+flapWindow }
	l.isReached = isRecent(oldest) && (l.isReached || isRecent(l.times[maxTransitionCount]))
	return oldest + flapWindow, isRecent(oldest)
}
