package historycheck

import (
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
)

// expiryResolution allows for the rounding of a write's time and of its expiry time to milliseconds.
const expiryResolution = 2 * time.Millisecond

// checkReplayed verifies the replayed field of r, which is a receipt of w.
func (c *checker) checkReplayed(w *write, r *Record) {
	switch {
	case r.Attempt == 0:
		c.expect(ReplaysMarked, !r.Flags.Has(Replayed), "the receipt of a first attempt is marked as replayed: %v", r)
	case w.position == r.Position && w.wasAcknowledgedBefore(r.Start):
		c.expect(ReplaysMarked, r.Flags.Has(Replayed), "a second receipt is not marked as replayed: %v", r)
	}
}

// checkFinalFailure verifies that no attempt of w took effect, since r reported a conflict, a cancellation or a
// final error.
func (c *checker) checkFinalFailure(w *write, r *Record) {
	c.expect(FinalOutcomes, w.position == api.Position{}, "the write took effect at %v despite the outcome of %v",
		&w.position, r)
}

// isNearLoss reports whether the table of r lost writes in an epoch that may have answered r.
func (c *checker) isNearLoss(r *Record) bool {
	return slices.ContainsFunc(c.Losses, func(loss Loss) bool {
		if !slices.Contains(loss.Tables, Tables[r.Item.Table].Name) {
			return false
		}
		first, last := c.epochs.findEpochRange(r.Start, r.End)
		return first <= loss.Epoch && loss.Epoch <= last
	})
}

// checkOutcome verifies an Outcome or a Cancel.
func (c *checker) checkOutcome(w *write, r *Record) {
	switch r.Result {
	case OK:
		c.expect(AtMostOnce, w.position == r.Position || c.isDeclaredLost(r.Item, r.Position),
			"OUTCOME is committed, but the write's position is %v: %v", w.position, r)
		c.checkOutcomeRule(w, r)
	case Conflict, Cancelled:
		c.checkFinalFailure(w, r)
	case NotFound, Aborted:
		c.expect(AtMostOnce, !w.wasAcknowledgedBefore(r.Start), "OUTCOME denies the earlier receipt %v: %v",
			w.receipt, r)
		c.expect(FinalOutcomes, r.Kind != Cancel, "CANCEL has a state that is not final: %v", r)
	default:
	}
}

// checkOutcomeRule verifies what a committed outcome says that w has met. It names no leader, so rules that refer to
// one are not evaluated.
func (c *checker) checkOutcomeRule(w *write, r *Record) {
	c.Counts["outcome under "+r.Rule.String()]++
	hasValidFlag := r.Rule != UnknownRule && r.Flags.Has(AtRisk) == (r.Rule == Async)
	c.expect(HonestOutcomes, hasValidFlag, "the rule is unknown, or at_risk contradicts it: %v", r)
	if !hasValidFlag || r.Rule >= AllOriginGroup {
		return
	}
	isMet := c.isRuleMet(r) || (r.Rule == AnyCountCluster && uint64(r.ConfirmedBy.Count()) >= r.Counter)
	c.expect(HonestOutcomes, isMet, "confirmed_by does not meet the rule: %v", r)
	if w.position != r.Position {
		c.checkLostWrite(r)
	}
}

func (c *checker) checkReuse(r *Record) {
	isAccepted := r.Result == OK || r.Result == Conflict
	c.expect(DistinctRequests, !isAccepted, "other operations were accepted under a used ID: %v", r)
}

// checkExpiry verifies that a read which ended within the TTL of an acknowledged row found it.
func (c *checker) checkExpiry(r *Record) {
	if age := r.End - r.IssuedAt; r.Result == OK && age < r.TTL-expiryResolution {
		c.expect(TimelyExpiry, r.HeadID == r.ID, "a row was absent at an age of at most %v: %v", age, r)
	}
}
