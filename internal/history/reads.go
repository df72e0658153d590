package history

import (
	"slices"

	"github.com/tervola/quorate/internal/api"
)

// checkRead verifies that a read returned a state of its item, and that the state was recent enough.
func (c *checker) checkRead(t *timeline, r *Record) {
	if r.Result == Lost {
		c.expect(ExactLosses, r.Kind == After && c.isDeclaredLost(r.Item, r.Argument), "LOSSES omits the position of %v", r)
	}
	if r.Result != OK {
		return
	}
	promise := Serializable
	if r.Kind == Stale || r.Kind == After {
		promise = OrderedApply
	}
	w, isDeclaredLost := t.getWrite(r.HeadID), c.isDeclaredLost(r.Item, r.Position)
	if r.HeadID != 0 && !c.expect(FailuresInert, w.earliest != nil && w.earliest.Start < r.End, "read of a failed or unsent write: %v", r) {
		return
	}
	c.expect(promise, r.Kind == Get || r.ShadowID == w.getShadowID(), "read of a partial transaction: %v", r)
	switch {
	case w.position == r.Position:
		// On a fenced table the counter may lack writes that were merged later.
		isCounterValid := r.Kind == Get || r.Counter == w.counter || r.Flags.Has(InDoubt) && r.Counter < w.counter
		c.expect(promise, isCounterValid, "expected counter %d from %v", w.counter, r)
	case isDeclaredLost && r.HeadID != 0:
		t.hasHiddenWrite = true
		c.Counts["read of a lost write"]++
		c.expect(ExactLosses, slices.Contains(Scopes[w.request.Scope].Steps, Async), "read of a synchronous write that was then lost: %v", r)
	default:
		t.hasHiddenWrite = true
		c.expect(promise, isAllowedRepetition(w, r.Position), "read of a write whose final position is %v: %v", w.position, r)
	}
	if r.Flags.Has(InDoubt) {
		c.Counts["read in_doubt"]++
		c.expect(promise, r.Item.Table != StrongTable, "a table without weak scopes is fenced: %v", r)
		return
	}
	c.checkRecency(r, t.findSuccessor(r.Position))
}

// checkRecency verifies a read of a state that the write at successor replaced.
func (c *checker) checkRecency(r *Record, successor api.Position) {
	switch r.Kind {
	case After:
		c.expect(OrderedApply, !r.Position.Less(r.Argument), "the read lacks the write that AFTER names: %v", r)
	case Stale:
		c.order.addStart(r.ID, r.Start-MaxStaleness, successor)
	default:
		c.order.addStart(r.ID, r.Start, successor)
		c.order.addEnd(r.ID, r.End, r.Position)
	}
}
