package txn

import (
	"bytes"
	"unsafe"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/cpucache"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/engine/storeread"
	"github.com/tervola/quorate/internal/engine/txn/evaluate"
)

// readQuery completes the response to a QUERY of t. It is a range of the index, and a GET of each row.
//
// Only the store says whether the index is ready. The entries of a build are then applied, so any entry that the prefetch
// has missed belongs to a client's write, and the overlay has its row.
func (s *Sequencer) readQuery(r *prefetchedRequest, t *table, response *api.Response) *api.Error {
	if r.page.IsNotReady {
		return storeread.NewNotReadyError(r.Request)
	}
	warmPage(&r.page)
	response.Rows, response.Next = s.mergeRange(r, r.tables.Index)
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
	return nil
}

// warmPage overlaps the cache misses on the keys and the values' headers, which another core has written.
func warmPage(page *storeread.Page) {
	for i := range page.Targets {
		cpucache.PrefetchSlice(page.Rows[i].Key)
		cpucache.Prefetch(unsafe.SliceData(page.Targets[i].Value.Data))
	}
}
