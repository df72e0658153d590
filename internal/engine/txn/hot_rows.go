package txn

import "sync/atomic"

// hotRows holds the hashes of the documents whose last write has found a newer row in the overlay than it had read. The
// next speculation on such a row would most likely be wasted too. It is safe for concurrent use, and affects no result.
type hotRows struct{ hashes [1024]atomic.Uint64 }

func (h *hotRows) getSlot(hash uint64) *atomic.Uint64 { return &h.hashes[hash%uint64(len(h.hashes))] }

func (h *hotRows) setHot(hash uint64, isHot bool) {
	// Most calls change nothing, and then leave the cache line shared.
	switch slot := h.getSlot(hash); {
	case isHot == (slot.Load() == hash):
	case isHot:
		slot.Store(hash)
	default:
		slot.Store(0)
	}
}

// hasColdDocument reports whether r reads a document that is not hot.
func (h *hotRows) hasColdDocument(r *prefetchedRequest) bool {
	for i := range r.keys {
		if hash := r.keys[i].Hash; r.transaction.IsDocumentKey(i) && h.getSlot(hash).Load() != hash {
			return true
		}
	}
	return false
}
