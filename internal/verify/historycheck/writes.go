package historycheck

import (
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
)

// checkAppliedWrite verifies that t.applied[index] was allowed to take effect where it did.
func (c *checker) checkAppliedWrite(t *timeline, index int) {
	w := t.applied[index]
	if !c.expect(FailuresInert, w.earliest != nil, "write %d took effect at %v, but every attempt failed: %v", w.id,
		&w.position, w.request) {
		return
	}
	predecessor := t.getWrite(0)
	if index > 0 {
		predecessor = t.applied[index-1]
	}
	previous := predecessor.position
	c.expect(SingleLeader, previous != w.position, "two writes have position %v: %v", &w.position, w.request)
	if w.request.Kind == Swap {
		c.expect(Serializable, w.request.Argument == previous, "a condition passed at %v although the version was %v: %v",
			&w.position, previous, w.request)
	}
	if w.request.Kind == Claim {
		c.expect(Serializable, predecessor.getShadowID() == 0,
			"a condition passed at %v although the shadow existed: %v", &w.position, w.request)
	}
	if kind := w.request.Kind; kind == Patch || kind == PutIf {
		c.Counts["applied "+kind.String()]++
		c.expect(Serializable, predecessor.findDocumentConflict(kind) == 0,
			"a write passed at %v although its document was absent or its IF was false: %v", &w.position, w.request)
	}
	c.checkHandovers(w)
	if w.receipt == nil {
		c.Counts["applied without a receipt"]++
	}
	c.order.addStart(w.id, w.earliest.Start, w.position)
}

// checkHandovers verifies that a leader which handed over aborted the applied write w if it could not meet its floor.
func (c *checker) checkHandovers(w *write) {
	for _, handover := range c.Handovers {
		if w.earliest.Scope == AllScope && w.position.Epoch == handover.Epoch {
			c.expect(FloorRespected, w.firstStart < handover.Start,
				"a write took effect at %v although a node was down until the handover: %v", &w.position, w.earliest)
		}
	}
}

// checkDeclarations verifies that an operator gave up the writes of each loss.
func (c *checker) checkDeclarations() {
	for _, loss := range c.Losses {
		isDeclared := c.HasUnknownDeclarations || slices.Contains(c.DeclaredEpochs, loss.Epoch)
		c.expect(DeclaredLosses, isDeclared, "LOSSES has %+v, but no declare-lost named a node of that fence", loss)
	}
}

func (c *checker) checkAttempt(t *timeline, r *Record) {
	w := t.getWrite(r.ID)
	if r.Start-w.firstStart > time.Minute {
		c.Counts["resend after more than a minute"]++
	}
	if r.Flags.Has(FinalError) {
		c.Counts["final error"]++
		c.checkFinalFailure(w, r)
	}
	switch r.Result {
	case Conflict:
		c.checkConflict(t, r)
		c.checkFinalFailure(w, r)
	case Cancelled:
		c.checkFinalFailure(w, r)
	case Reused:
		c.expect(DistinctRequests, false, "a write with its own ID and operations was refused as a reuse: %v", r)
	case Aborted:
		c.expect(FailuresInert, !w.wasAcknowledgedBefore(r.Start), "ABORTED denies the earlier receipt %v: %v", w.receipt, r)
	default:
	}
	if r.Result != OK {
		return
	}
	c.checkReceipt(r)
	c.checkReplayed(w, r)
	c.checkLeader(r)
	c.checkPartitions(r)
	c.order.addEnd(r.ID, r.End, r.Position)
	isDeclaredLost := c.isDeclaredLost(r.Item, r.Position)
	switch {
	case w.position == r.Position:
		isNamed := isDeclaredLost || isInLosses(c.PossibleLosses, r.Item, r.Position)
		c.expect(ExactLosses, !isNamed, "LOSSES names a write that survived: %v", r)
		c.expect(AtMostOnce, r.Kind != Add || r.Counter == w.counter, "expected counter %d from %v", w.counter, r)
	case !isDeclaredLost && w.position != api.Position{}:
		c.expect(AtMostOnce, false, "the write also took effect at %v: %v", w.position, r)
	default:
		t.hasHiddenWrite = true
		c.checkLostWrite(r)
		c.expect(ExactLosses, isDeclaredLost, "LOSSES omits a lost write: %v", r)
		c.order.addStart(r.ID, w.earliest.Start, r.Position)
	}
}

// checkLostWrite verifies that nodes of receipt r, which meet its rule by themselves, were destroyed together.
func (c *checker) checkLostWrite(r *Record) {
	c.Counts["acknowledged and lost under "+r.Rule.String()]++
	index := slices.IndexFunc(c.Wipes, func(wipe Interval) bool {
		return wipe.overlaps(r.Start, r.End) &&
			r.Rule.isMet(r.ConfirmedBy&wipe.Nodes, c.getCluster(), c.groups[r.Leader], r.Leader)
	})
	if c.expect(ExactLosses, index >= 0, "a write was lost although a disk that its rule needs survived: %v", r) &&
		r.ConfirmedBy&^c.Wipes[index].Nodes != 0 {
		c.Counts["lost although a node in confirmed_by survived"]++
	}
}

// checkFinalState verifies that the item's rows are those of its last applied write.
func (c *checker) checkFinalState(t *timeline) {
	last, final := t.getWrite(0), &t.final
	if len(t.applied) > 0 {
		last = t.applied[len(t.applied)-1]
	}
	isEqual := final.HeadID == last.id && final.Position == last.position && final.ShadowID == last.getShadowID() &&
		final.Counter == last.counter && final.ShadowPatches == last.patches
	c.expect(FinalState, isEqual, "item %+v should end with write %d at %v and counter %d: %v", t.item, last.id,
		last.position, last.counter, final)
}

// checkConflict verifies that the version in a failed condition had been replaced. The client had
// observed that version before it sent the request.
func (c *checker) checkConflict(t *timeline, r *Record) {
	if r.Kind == Patch || r.Kind == PutIf {
		c.checkDocumentConflict(t, r)
		return
	}
	if r.Kind == Claim {
		c.checkClaimConflict(t, r)
		return
	}
	successor := t.findSuccessor(r.Argument)
	if r.Kind == Swap && (c.isDeclaredLost(r.Item, r.Argument) || c.hasLostCause(t, r, successor)) {
		c.Counts["CONFLICT near a lost write"]++
		return
	}
	if c.expect(Serializable, r.Kind == Swap && successor != endOfLog, "a condition failed that always held: %v", r) {
		c.order.addEnd(r.ID, r.End, successor)
		c.expect(AtMostOnce, t.getWrite(r.ID).position != successor, "a resend conflicted with its own first attempt: %v", r)
	}
}

// hasLostCause reports whether a lost write can have replaced the version in conflict r before successor did.
func (c *checker) hasLostCause(t *timeline, r *Record, successor api.Position) bool {
	for _, loss := range c.Losses {
		if loss.Epoch < r.Argument.Epoch || loss.Epoch >= successor.Epoch ||
			!slices.Contains(loss.Tables, Tables[r.Item.Table].Name) {
			continue
		}
		// Only the leader of that epoch can have read a lost write.
		if first, last := c.epochs.findEpochRange(r.Start, r.End); loss.Epoch < first || loss.Epoch > last {
			continue
		}
		for _, w := range t.writes {
			if w.position.Epoch == loss.Epoch || w.request == nil || w.id == r.ID || w.firstStart >= r.End {
				continue
			}
			if sentEpoch, settledEpoch := c.epochs.findEpochRange(w.firstStart, w.settledAt); sentEpoch <= loss.Epoch &&
				loss.Epoch <= settledEpoch {
				return true
			}
		}
	}
	return false
}

// checkQuery verifies a record that neither writes nor reads its item.
func (c *checker) checkQuery(t *timeline, r *Record) {
	switch w := t.getWrite(r.ID); {
	case r.Kind == Await && r.Result == OK:
		c.checkReceipt(r)
		c.expect(ExactLosses, !c.isDeclaredLost(r.Item, r.Argument) && w.position == r.Argument,
			"AWAIT confirmed a lost write: %v", r)
	case r.Kind == Await && r.Result == Lost:
		c.expect(ExactLosses, c.isDeclaredLost(r.Item, r.Argument) && w.position != r.Argument,
			"AWAIT reported a surviving write as lost: %v", r)
	case r.Kind == Outcome || r.Kind == Cancel:
		c.checkOutcome(w, r)
	case r.Kind == Reuse:
		c.checkReuse(r)
	case r.Kind == ExpiringGet:
		c.checkExpiry(r)
	}
}
