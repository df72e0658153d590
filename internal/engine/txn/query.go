package txn

import (
	"bytes"
	"unsafe"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/cpucache"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/engine/storeread"
	"github.com/tervola/quorate/internal/engine/txn/evaluate"
)

// storedAnswer is the response to a QUERY if the overlay has none of its entries and rows, as it usually does. The prefetch
// computes it, so that the sequencer reads nothing of the page.
type storedAnswer struct {
	rows              []api.Row
	next              []byte
	requiredByteLimit int
	// hashes has one element for each row that the answer depends on.
	hashes []uint64
}

// newStoredAnswer follows the read of r.page. It returns nil if that has no answer.
func newStoredAnswer(r *prefetchedRequest, seed hashSeed) *storedAnswer {
	if r.page.IsNotReady || r.Limit <= 0 {
		return nil
	}
	var response api.Response
	response.Rows, response.Next = r.page.Truncate(r.Request, r.Limit)
	hashes := make([]uint64, 0, min(len(r.page.Targets), len(response.Rows)))
	isComplete := storeread.JoinRows(r.Request, &response, func(offset int, name []byte) storedvalue.Value {
		hashes = append(hashes, seed.hashKey(r.tables.Rows, name))
		return r.page.Targets[offset].Value
	})
	if !isComplete {
		return nil
	}
	return &storedAnswer{response.Rows, response.Next, forward.FindRequiredByteLimit(r.Request, &response), hashes}
}

// hasAnyLink reports whether t has a link with one of hashes.
func (t *linkTable) hasAnyLink(hashes []uint64) bool {
	var prefetches cpucache.Batch
	for _, hash := range hashes {
		prefetches.AddLine(unsafe.Pointer(t.getBucket(hash)))
	}
	prefetches.Flush()
	for _, hash := range hashes {
		for range t.listLinks(hash) {
			return true
		}
	}
	return false
}

// readQuery completes the response to a QUERY of t, and sets r.requiredByteLimit. It is a range of the index, and a GET of each row.
//
// Only the store says whether the index is ready. The entries of a build are then applied, so any entry that the prefetch
// has missed belongs to a client's write, and the overlay has its row.
func (s *Sequencer) readQuery(r *prefetchedRequest, t *table, response *api.Response) *api.Error {
	if r.page.IsNotReady {
		return storeread.NewNotReadyError(r.Request)
	}
	answer := r.storedAnswer
	if answer != nil {
		cpucache.PrefetchSlice(answer.hashes)
	}
	selector := s.selectWrittenKeys(r, r.tables.Index)
	if answer != nil && len(selector.keys) == 0 && !s.overlay.links.hasAnyLink(answer.hashes) {
		response.Rows, response.Next, r.requiredByteLimit = answer.rows, answer.next, answer.requiredByteLimit
		return nil
	}
	warmPage(&r.page)
	response.Rows, response.Next = s.mergeRange(r, selector)
	for i := range r.page.Targets {
		cpucache.Prefetch(s.overlay.links.getBucket(s.seed.hashKey(t.ID, r.page.Targets[i].Key)))
	}
	// Both lists are in the query's order.
	entries, order, stored := response.Rows, keySelector{isReverse: r.Reverse}, 0
	isComplete := storeread.JoinRows(r.Request, response, func(offset int, name []byte) storedvalue.Value {
		key := evaluate.Key{Hash: s.seed.hashKey(t.ID, name), Table: t.ID}
		for stored < len(r.page.Rows) && order.compareKeys(r.page.Rows[stored].Key, entries[offset].Key) < 0 {
			stored++
		}
		if stored < len(r.page.Rows) && bytes.Equal(r.page.Targets[stored].Key, name) {
			key.Value = r.page.Targets[stored].Value
		}
		s.readKey(&key, name)
		return key.Value
	})
	if !isComplete {
		// A spilled write has taken the row from the overlay, while the entry of an earlier, resumed write is only there.
		s.host.CountEvent("query_row_missing")
		return storeread.ErrRowMissing
	}
	r.requiredByteLimit = forward.FindRequiredByteLimit(r.Request, response)
	return nil
}

// warmPage overlaps the cache misses on the keys and the values' headers, which another core has written.
func warmPage(page *storeread.Page) {
	for i := range page.Targets {
		cpucache.PrefetchSlice(page.Rows[i].Key)
		cpucache.Prefetch(unsafe.SliceData(page.Targets[i].Value.Data))
	}
}
