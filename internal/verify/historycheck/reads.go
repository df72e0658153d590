package historycheck

import (
	"slices"

	"github.com/tervola/quorate/internal/api"
)

// checkRead verifies that a read returned a state of its item, and that the state was recent enough.
func (c *checker) checkRead(t *timeline, r *Record) {
	if r.Result == Lost && r.Kind == At {
		c.Counts["read of a lost snapshot"]++
		return
	}
	if r.Result == Lost {
		c.expect(ExactLosses, r.Kind == After && c.isDeclaredLost(r.Item, r.Argument), "LOSSES omits the position of %v", r)
	}
	if r.Result != OK {
		return
	}
	if r.IsQuery {
		c.Counts["query as "+r.Kind.String()]++
	}
	promise := Serializable
	if r.Kind == Stale || r.Kind == After {
		promise = OrderedApply
	}
	w, isDeclaredLost := t.getWrite(r.HeadID), c.isDeclaredLost(r.Item, r.Position)
	if r.HeadID != 0 && !c.expect(FailuresInert, w.earliest != nil && w.earliest.Start < r.End,
		"read of a failed or unsent write: %v", r) {
		return
	}
	c.expect(promise, r.ReadsOnlyHead() || r.ShadowID == w.getShadowID(), "read of a partial transaction: %v", r)
	switch {
	case w.position == r.Position:
		// On a fenced table the counter may lack writes that were merged later.
		isCounterValid := !r.readsCounter() || r.Counter == w.counter || (r.Flags.Has(InDoubt) && r.Counter < w.counter)
		c.expect(promise, isCounterValid, "expected counter %d from %v", w.counter, r)
		c.expect(promise, r.ReadsOnlyHead() || r.ShadowPatches == w.patches, "expected the patches %+v from %v", w.patches, r)
	case isDeclaredLost && r.HeadID != 0:
		t.hasHiddenWrite = true
		c.Counts["read of a lost write"]++
		c.expect(ExactLosses, c.mayBeDestroyed(w, r),
			"read of a write that was then lost, although every step of its scope needs a surviving disk: %v", r)
	default:
		t.hasHiddenWrite = true
		c.expect(promise, false, "read of a write whose final position is %v: %v", w.position, r)
	}
	if r.Flags.Has(InDoubt) {
		c.Counts["read in_doubt"]++
		c.expect(promise, r.Item.Table != StrongTable, "a table without weak scopes is fenced: %v", r)
	}
	c.checkRecency(t, r)
}

// mayBeDestroyed reports whether disks that meet a step of w by themselves were destroyed after read r returned w.
func (c *checker) mayBeDestroyed(w *write, r *Record) bool {
	for _, wipe := range c.Wipes {
		for leader := range wipe.Nodes.All() {
			isMet := func(rule Rule) bool { return rule.isMet(wipe.Nodes, c.getCluster(), c.groups[leader], uint8(leader)) }
			if wipe.overlaps(r.Start, r.End) && slices.ContainsFunc(Scopes[w.request.Scope].Steps, isMet) {
				return true
			}
		}
	}
	return false
}

// checkRecency verifies that the state that r returned had not been replaced too long before.
func (c *checker) checkRecency(t *timeline, r *Record) {
	if r.Kind == At {
		c.checkSnapshotRead(t, r)
		return
	}
	if r.Kind == After {
		// A lost write is included only by a state of its own epoch.
		isIncluded := !r.Position.Less(r.Argument) &&
			(r.Position.Epoch == r.Argument.Epoch || !c.isDeclaredLost(r.Item, r.Argument))
		c.expect(OrderedApply, isIncluded, "the read lacks the write that AFTER names: %v", r)
		return
	}
	start := r.Start
	if r.Kind == Stale {
		start -= MaxStaleness
	}
	if r.Flags.Has(InDoubt) {
		// A fence never waits for a write that a majority has confirmed.
		isMissing := slices.ContainsFunc(t.listWritesAfter(r.Position), func(w *write) bool {
			return w.wasAcknowledgedBefore(start) && w.receipt.Rule <= MajorityCluster
		})
		c.expect(Serializable, !isMissing, "an in_doubt read lacks a write that a majority had confirmed: %v", r)
		return
	}
	successor := t.findSuccessor(r.Position)
	if nextEpoch := (api.Position{Epoch: r.Position.Epoch + 1}); c.isDeclaredLost(r.Item, r.Position) &&
		nextEpoch.Less(successor) {
		successor = nextEpoch // No later epoch has the lost write.
	}
	c.order.addStart(r.ID, start, successor)
	if r.Kind != Stale {
		c.order.addEnd(r.ID, r.End, r.Position)
	}
}
