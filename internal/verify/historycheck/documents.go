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
	attempts := *r
	attempts.Start = t.getWrite(r.ID).firstStart
	reason, hasCause := r.Flags&(AbsentRow|FalseCondition), false
	isReplaced := false
	for _, w := range slices.Backward(t.applied) {
		hasCause = w.firstStart < r.End && w.findDocumentConflict(r.Kind) == reason
		if isReplaced = w.wasAcknowledgedBefore(attempts.Start); hasCause || isReplaced {
			break
		}
	}
	hasCause = hasCause || (!isReplaced && reason == AbsentRow) // The initial state.
	c.expect(Serializable, reason != 0 && (hasCause || c.isNearLoss(&attempts)),
		"no state of the document during the request explains the conflict: %v", r)
}
