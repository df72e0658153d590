package historycheck

import "slices"

// ShadowPatches holds the fields of the shadow, which is a JSON document, that only a Patch changes. They show on which
// row each patch was evaluated, so a patch of an outdated row, and one that applied twice, leave wrong values.
type ShadowPatches struct {
	// PreviousID is the write whose shadow the last write has patched, and Count the number of patches since a put.
	PreviousID, Count uint64
}

// setShadowPatches follows the predecessor of w in its timeline.
func (w *write) setShadowPatches(predecessor *write) {
	if w.request != nil && w.request.Kind == Patch {
		w.patches = ShadowPatches{predecessor.getShadowID(), predecessor.patches.Count + 1}
	}
}

// findDocumentConflict returns why a Patch or a PutIf must fail on the state after w: no flag, AbsentRow or FalseCondition.
func (w *write) findDocumentConflict(kind Kind) Flags {
	switch {
	case w.getShadowID() == 0:
		return AbsentRow
	case kind == PutIf && w.patches.Count == 0:
		return FalseCondition
	default:
		return 0
	}
}

// checkDocumentConflict verifies that a state which can have been current during the attempts of r gives its reason. So
// a patch that loses a race must not conflict.
func (c *checker) checkDocumentConflict(t *timeline, r *Record) {
	reason := r.Flags & (AbsentRow | FalseCondition)
	hasCause := c.mayHaveSeenState(t, r, func(w *write) bool { return w.findDocumentConflict(r.Kind) == reason })
	c.expect(Serializable, reason != 0 && hasCause, "no state of the document during the request explains the conflict: %v", r)
}

// checkClaimConflict verifies that the shadow can have existed during the attempts of r. So an entry of a unique index
// must not outlast its row.
func (c *checker) checkClaimConflict(t *timeline, r *Record) {
	if r.Item.Table == IndexedTable {
		c.Counts["duplicate in a unique index"]++
	}
	hasCause := c.mayHaveSeenState(t, r, func(w *write) bool { return w.getShadowID() != 0 })
	c.expect(Serializable, hasCause, "a condition failed that always held during the request: %v", r)
}

// mayHaveSeenState reports whether the state after a write that matches can have been current during the attempts of r.
func (c *checker) mayHaveSeenState(t *timeline, r *Record, matches func(*write) bool) bool {
	attempts := *r
	attempts.Start = t.getWrite(r.ID).firstStart
	for _, w := range slices.Backward(t.applied) {
		if w.firstStart < r.End && matches(w) {
			return true
		}
		if w.wasAcknowledgedBefore(attempts.Start) {
			return c.isNearLoss(&attempts)
		}
	}
	return matches(t.getWrite(0)) || c.isNearLoss(&attempts)
}
