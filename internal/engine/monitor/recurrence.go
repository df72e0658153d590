package monitor

import (
	"math"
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
	// Those of several replicas recur if chance would leave the other replicas out with at most maxChanceProbability.
	maxChanceProbability = 0.002
)

// longStalls tells a replica whose long stalls recur, though each is too short for a fault, from stalls that move
// between nodes. A hold spares the clients the transitions of the first, and would only cost strict receipts in the
// second case. See journal/bugs/f71-scope-flaps.md.
type longStalls struct{ recent deque.Deque[longStall] }

// longStall holds the nodes that reached minLongStall together, as behind a shared link.
type longStall struct {
	at    host.Time
	nodes api.NodeSet
}

// add records a long stall of node. It reports whether its stalls recur, at an interval that repeatedHold bridges.
func (s *longStalls) add(now host.Time, node api.NodeID, replicaCount int) (isRecurring bool) {
	s.removeExpired(now)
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
	isFrequent := ownCount >= 2+otherStallWeight*(s.recent.Len()-ownCount) || s.isConfined(replicaCount)
	return isFrequent && previousAt != 0 && now-previousAt < repeatedHold
}

func (s *longStalls) removeExpired(now host.Time) {
	for s.recent.Len() > maxLongStallCount || (s.recent.Len() > 0 && now-s.recent.Front().at > longStallMemory) {
		s.recent.PopFront()
	}
}

// isConfined reports whether the stalls have hit too few of replicaCount replicas to be moving between them. The
// probability that m random stalls hit only some k of n replicas is at most C(n, k) * (k/n)^m.
func (s *longStalls) isConfined(replicaCount int) bool {
	var nodes api.NodeSet
	for stall := range s.recent.Iter() {
		nodes |= stall.nodes
	}
	nodeCount := nodes.Count()
	if nodeCount >= replicaCount {
		return false
	}
	probability := math.Pow(float64(nodeCount)/float64(replicaCount), float64(s.recent.Len()))
	for i := range nodeCount {
		probability *= float64(replicaCount-i) / float64(i+1)
	}
	return probability <= maxChanceProbability
}

// isLastingCause reports whether the stalls are confined, or node has had three, and otherStallWeight more for each of
// another replica. If no other replica has had one, it holds in any case: a fault can consist of short stalls.
func (s *longStalls) isLastingCause(now host.Time, node api.NodeID, replicaCount int) bool {
	s.removeExpired(now)
	ownCount := 0
	for stall := range s.recent.Iter() {
		if stall.nodes.Contains(node) {
			ownCount++
		}
	}
	otherCount := s.recent.Len() - ownCount
	return otherCount == 0 || ownCount >= 3+otherStallWeight*otherCount || s.isConfined(replicaCount)
}
