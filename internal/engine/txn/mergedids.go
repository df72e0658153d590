package txn

import (
	"github.com/gammazero/deque"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
)

var errIDBeingMerged = api.Errorf(api.CodeRefused, "a write with this request ID is being merged after a failover")

// mergedIDs holds the IDs of the merged writes that a prefetch may not find in the store yet. Their fence stops only
// the requests for their own tables.
type mergedIDs struct {
	// queue is in index order.
	queue   deque.Deque[api.RequestID]
	indexes map[api.RequestID]uint64
}

// AppendMerged logs a merged write, and returns its index.
func (s *Sequencer) AppendMerged(merged *logentry.Entry) uint64 {
	extended := *merged
	extended.Writes = s.extendPredecessors(merged)
	index := s.appender.Append(&extended)
	if merged.ID != (api.RequestID{}) {
		s.merged.queue.PushBack(merged.ID)
		s.merged.indexes[merged.ID] = index
	}
	return index
}

func (m *mergedIDs) checkAbsent(id api.RequestID) *api.Error {
	if m.indexes[id] != 0 {
		return errIDBeingMerged
	}
	return nil
}

func (m *mergedIDs) evict(appliedIndex uint64) {
	for m.queue.Len() > 0 && m.indexes[m.queue.Front()] <= appliedIndex {
		delete(m.indexes, m.queue.PopFront())
	}
}
