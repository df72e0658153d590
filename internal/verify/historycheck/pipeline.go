package historycheck

import (
	"cmp"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
)

// checkPipelineOrder verifies that the requests of one batch used an item in the order of their IDs.
func (c *checker) checkPipelineOrder(records []*Record) {
	type batch struct {
		connection uint32
		start      time.Duration
	}
	type versions struct{ written, read api.Position }
	sequenced := slices.DeleteFunc(slices.Clone(records), func(r *Record) bool {
		return r.Kind > Range || r.Result != OK || r.Attempt > 0 || r.Flags.Has(InDoubt)
	})
	slices.SortFunc(sequenced, func(a, b *Record) int { return cmp.Compare(a.ID, b.ID) })
	batches := map[batch]versions{}
	for _, r := range sequenced {
		key := batch{r.Connection, r.Start}
		earlier, hasEarlier := batches[key]
		var isOrdered bool
		if r.Kind.IsWrite() {
			isOrdered = earlier.written.Less(r.Position) && earlier.read.Less(r.Position)
			batches[key] = versions{r.Position, earlier.read}
		} else {
			includes := func(version api.Position) bool {
				return !r.Position.Less(version) || c.isDeclaredLost(r.Item, version)
			}
			isOrdered = includes(earlier.written) && includes(earlier.read)
			batches[key] = versions{earlier.written, r.Position}
		}
		if hasEarlier {
			c.expect(PipelineOrder, isOrdered, "earlier commands of the pipeline wrote %v and read %v: %v", earlier.written,
				earlier.read, r)
		}
	}
}
