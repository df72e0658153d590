package txn

import (
	"time"

	"github.com/tervola/quorate/internal/host"
)

const (
	// evictionDelay keeps applied writes for the batches that are being prepared, or wait in the loop's inbox.
	evictionDelay = 10 * time.Millisecond
	// Nothing is kept for them while the overlay has more than one part in delayedEvictionShare of its budget.
	delayedEvictionShare = 2
	// maxEvictionCount writes take about half a millisecond. A slow read makes the overlay keep up to seconds of writes,
	// and evicting those in one pass would delay every client.
	maxEvictionCount = 2048
)

type applyMark struct {
	at    host.Time
	index uint64
}

// SetApplied records the applied index and evicts what no prefetch needs. It returns an index up to which
// every request that is still to be sequenced sees the applied state.
func (s *Sequencer) SetApplied(now host.Time, appliedIndex uint64) (visibleIndex uint64) {
	s.appliedIndex = appliedIndex
	for s.batches.Len() > 0 && s.batches.Front().isReleased {
		s.batches.PopFront()
	}
	storedIndex := s.getStoredIndex()
	if s.batches.Len() > 0 {
		appliedIndex = s.batches.Front().appliedIndex
		storedIndex = s.batches.Front().storedIndex
	}
	delayedIndex := s.findDelayedIndex(now)
	if s.spill.index == 0 && s.overlayBytes.GetTotal() <= s.overlayBytes.Limit/delayedEvictionShare {
		appliedIndex = min(appliedIndex, delayedIndex)
		storedIndex = min(storedIndex, delayedIndex)
	}
	if writes := &s.overlay.writes; s.spill.index == 0 && writes.Len() > maxEvictionCount {
		lastIndex := writes.At(maxEvictionCount - 1).index
		appliedIndex, storedIndex = min(appliedIndex, lastIndex), min(storedIndex, lastIndex)
	}
	s.evictedIndex = max(s.evictedIndex, storedIndex)
	s.overlay.evict(appliedIndex, storedIndex)
	s.outcomes.evict(appliedIndex)
	s.merged.evict(appliedIndex)
	s.releaseSuspended(appliedIndex)
	return appliedIndex
}

// findDelayedIndex returns the index that was applied evictionDelay ago.
func (s *Sequencer) findDelayedIndex(now host.Time) uint64 {
	marks := &s.applyMarks
	if marks.Len() == 0 || marks.Back().index != s.appliedIndex {
		marks.PushBack(applyMark{now, s.appliedIndex})
	}
	for marks.Len() > 1 && now-marks.At(1).at >= evictionDelay {
		marks.PopFront()
	}
	return marks.Front().index
}

func (s *Sequencer) getStoredIndex() uint64 { return max(s.appliedIndex, s.spill.index) }
