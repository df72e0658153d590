package historycheck

import (
	"math"
	"time"

	"github.com/anishathalye/porcupine"
)

// The search is exponential in the number of concurrent writes, so it skips the busiest items, and the
// rest of a shard after maxTimeoutCount timeouts.
const (
	maxTimeoutCount      = 20
	timeoutCountName     = "linearizability search timeouts"
	maxSearchRecordCount = 300
	searchTimeout        = 20 * time.Millisecond
	// A search this small always completes, so a busy machine cannot skip it.
	maxUntimedOperationCount = 12
)

type itemState struct{ headID, counter uint64 }

// itemModel takes a *Record as each input. It ignores positions, so it does not depend on the order
// that the cluster claims.
var itemModel = porcupine.Model{
	Init: func() any { return itemState{} },
	Step: func(before, input, _ any) (bool, any) {
		state, r := before.(itemState), input.(*Record)
		if r.Kind.IsRead() {
			return r.HeadID == state.headID && (!r.readsCounter() || r.Counter == state.counter), state
		}
		state.headID = r.ID
		if r.Kind == Add {
			state.counter++
		}
		return r.Kind != Add || r.Result != OK || r.Counter == state.counter, state
	},
}

func (c *checker) checkLinearizable(t *timeline, records []*Record) {
	if t.hasHiddenWrite || len(records) > maxSearchRecordCount || c.Counts[timeoutCountName] >= maxTimeoutCount {
		return
	}
	var operations []porcupine.Operation
	for _, w := range t.applied {
		if w.receipt != nil {
			operations = append(operations, porcupine.Operation{
				Input: w.receipt, Call: int64(w.earliest.Start), Return: int64(w.receipt.End),
			})
		} else if w.earliest != nil {
			operations = append(operations, porcupine.Operation{
				Input: w.earliest, Call: int64(w.earliest.Start), Return: math.MaxInt64,
			})
		}
	}
	for _, r := range records {
		if (r.Kind == Get || r.Kind == Range) && r.Result == OK && !r.Flags.Has(InDoubt) {
			operations = append(operations, porcupine.Operation{Input: r, Call: int64(r.Start), Return: int64(r.End)})
		}
	}
	timeout := searchTimeout
	if len(operations) <= maxUntimedOperationCount {
		timeout = 0
	}
	if result := porcupine.CheckOperationsTimeout(itemModel, operations, timeout); result == porcupine.Unknown {
		c.Counts[timeoutCountName]++
	} else {
		c.expect(Linearizable, result == porcupine.Ok, "item %+v has no linearization", t.item)
	}
}
