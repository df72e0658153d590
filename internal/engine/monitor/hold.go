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
	// flapInterval between two restores allows four transitions a minute.
	flapInterval = 30 * time.Second
)

// hold keeps a step degraded until it has had no fault for a time. It grows while each degrade follows the previous
// restore within flapInterval: the second waits for repeatedHold, and later ones also last at least flapInterval.
//
// A degrade cannot be prevented, so only a later restore limits the transitions. The limit belongs to the step, because
// a client sees the same transition whichever replica has caused it. The price is the strict receipts between faults.
type hold struct {
	// nodes caused the last fault.
	nodes api.NodeSet
	// faultAt holds the last moment at which each replica was among nodes, or 0.
	faultAt [api.MaxMembers]host.Time
	// endsAt is at least duration after the last moment of that fault, or 0.
	endsAt   host.Time
	duration time.Duration
	// repeatCount is the number of earlier holds that each ended within flapInterval of the next one's start.
	repeatCount int
}

func (h *hold) isActive(now host.Time) bool { return now < h.endsAt }

// recordFault starts or renews the hold.
func (h *hold) recordFault(now host.Time, nodes api.NodeSet) {
	if !h.isActive(now) {
		h.repeatCount++
		if h.endsAt == 0 || now-h.endsAt >= flapInterval {
			h.repeatCount = 0
		}
		// Two faults may be chance, so they get repeatedHold only if it would have prevented the second degrade.
		isBridged := now-h.endsAt < repeatedHold-h.duration
		h.duration = firstHold
		if h.repeatCount >= 2 || (h.repeatCount == 1 && isBridged) {
			h.duration = repeatedHold
		}
		if h.repeatCount >= 2 {
			h.endsAt = now + flapInterval
		}
	}
	h.nodes = nodes
	h.endsAt = max(h.endsAt, now+h.duration)
	for node := range nodes.All() {
		h.faultAt[node] = now
	}
}

// listCauses returns those of nodes whose own faults would keep the hold active.
func (h *hold) listCauses(now host.Time, nodes api.NodeSet) (causes api.NodeSet) {
	for node := range nodes.All() {
		if h.isActive(now) && (h.nodes.Contains(node) || (h.faultAt[node] != 0 && now-h.faultAt[node] < h.duration)) {
			causes = causes.With(node)
		}
	}
	return causes
}

// newInheritedHold continues a previous leader's hold, of which only the end is known.
func newInheritedHold(now, endsAt host.Time, nodes api.NodeSet) hold {
	return hold{nodes: nodes, endsAt: min(endsAt, now+flapInterval), duration: repeatedHold, repeatCount: 1}
}
