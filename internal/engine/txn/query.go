package txn

import (
	"bytes"
	"sort"

	"github.com/tervola/quorate/internal/api"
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
	response.Rows, response.Next = s.mergeRange(r, r.tables.Index)
	entries, order := response.Rows, keySelector{isReverse: r.Reverse}
	isComplete := storeread.JoinRows(r.Request, response, func(offset int, name []byte) storedvalue.Value {
		key := evaluate.Key{Hash: s.seed.hashKey(t.ID, name), Table: t.ID}
		stored := sort.Search(len(r.page.Rows), func(i int) bool {
			return order.compareKeys(r.page.Rows[i].Key, entries[offset].Key) >= 0
		})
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
