package monitor

import (
	"time"

	"github.com/gammazero/deque"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

const (
	// A long stall is one that exceeds the timeout by more than any grace period.
	minLongStall = maxGrace
	// The last maxLongStallCount long stalls are remembered, each for longStallMemory.
	maxLongStallCount = 16
	longStallMemory   = 2 * time.Minute
	// A replica's long stalls recur if it has had two, and otherStallWeight more for each of another replica.
	otherStallWeight = 2
)

// longStalls tells a replica whose long stalls recur, though each is too short for a fault, from stalls that move
// between nodes. A hold spares the clients the transitions of the first, and would only cost strict receipts in the
// second case. See journal/bug-f71-scope-flaps.md.
type longStalls struct{ recent deque.Deque[longStall] }

// longStall holds the nodes that reached minLongStall together, as behind a shared link.
type longStall struct {
	at    host.Time
	nodes api.NodeSet
}

// add records a long stall of node. It reports whether its stalls recur, at an interval that repeatedHold bridges.
func (s *longStalls) add(now host.Time, node api.NodeID) (isRecurring bool) {
	for s.recent.Len() > maxLongStallCount || (s.recent.Len() > 0 && now-s.recent.Front().at > longStallMemory) {
		s.recent.PopFront()
	}
	var previousAt host.Time
	ownCount := 1
	for stall := range s.recent.Iter() {
		if stall.nodes.Contains(node) {
			previousAt = stall.at
			ownCount++
		}
	}
	stall := longStall{at: now}
	switch {
	case previousAt != 0 && now-previousAt <= firstHold:
		return false // Both belong to one disturbance.
	case s.recent.Len() > 0 && now-s.recent.Back().at <= minLongStall:
		stall = s.recent.PopBack()
	}
	stall.nodes = stall.nodes.With(node)
	s.recent.PushBack(stall)
	return ownCount >= 2+otherStallWeight*(s.recent.Len()-ownCount) && now-previousAt < repeatedHold
}
