package txn

import (
	"time"

	"github.com/gammazero/deque"

	"github.com/tervola/quorate/internal/forward"
	"github.com/tervola/quorate/internal/host"
)

const (
	// hintRetention is how long applied writes stay in the overlay while gateways send hints. It is how far
	// a gateway's store may trail the leader's.
	hintRetention = 100 * time.Millisecond
	// hintIdleTimeout ends that retention after the last hint.
	hintIdleTimeout = time.Second
)

// eviction tracks which writes may leave the overlay.
type eviction struct {
	// The overlay holds every write of the epoch above minHintIndex. That index rises even while a batch
	// delays the eviction, or the batches of one stalled gateway could delay it without bound.
	minHintIndex uint64
	// delayedIndex is the applied index of hintRetention ago, and recent holds its later values.
	delayedIndex uint64
	recent       deque.Deque[appliedMark]
	retainUntil  host.Time
	// isOverBudget suspends the retention, which would otherwise prevent a spill or cause refusals.
	isOverBudget bool
}

type appliedMark struct {
	index uint64
	time  host.Time
}

// acceptsHints reports whether the overlay holds every write that the gateway's store lacked.
func (s *Sequencer) acceptsHints(hints *forward.Hints) bool {
	if len(hints.Reads) == 0 {
		return false
	}
	s.eviction.retainUntil = s.host.Now() + hintIdleTimeout
	isAccepted := hints.Applied.Epoch == s.state.Epoch && hints.Applied.Index >= s.eviction.minHintIndex
	if isAccepted {
		s.host.CountEvent("read_hints_used")
	} else {
		s.host.CountEvent("read_hints_outdated")
	}
	return isAccepted
}

// SetApplied records the applied index and evicts what no prefetch needs. It returns an index up to which
// every request that is still to be sequenced sees the applied state.
func (s *Sequencer) SetApplied(appliedIndex uint64) (visibleIndex uint64) {
	e, now := &s.eviction, s.host.Now()
	if appliedIndex != s.appliedIndex {
		s.appliedIndex = appliedIndex
		e.recent.PushBack(appliedMark{appliedIndex, now})
	}
	for e.recent.Len() > 0 && (e.isOverBudget || now >= e.retainUntil || now-e.recent.Front().time >= hintRetention) {
		e.delayedIndex = e.recent.PopFront().index
	}
	for s.batches.Len() > 0 && s.batches.Front().isReleased {
		s.batches.PopFront()
	}
	visibleIndex, storedIndex := e.delayedIndex, max(e.delayedIndex, s.spill.index)
	e.minHintIndex = max(e.minHintIndex, storedIndex)
	for batch := range s.batches.Iter() {
		if !batch.isReleased {
			visibleIndex, storedIndex = min(visibleIndex, batch.appliedIndex), min(storedIndex, batch.storedIndex)
		}
	}
	s.overlay.evict(visibleIndex, storedIndex)
	return visibleIndex
}
