package sim

import (
	"reflect"
	"slices"

	"github.com/tervola/quorate/internal/api"
)

// identity stands for a user, an ID and operations. Its calls are the attempts of one request.
type identity struct {
	key         api.RequestID
	fingerprint uint64
}

func (c *call) getIdentity() identity { return identity{c.Request.DeriveKey(), c.Request.Fingerprint} }

func (w *loggedWrite) getIdentity() identity { return identity{w.entry.ID, w.entry.Fingerprint} }

// hasSameID compares what the clients sent, and so does not rely on keys and fingerprints.
func (c *call) hasSameID(other *call) bool {
	return c.Request.User == other.Request.User && c.Request.ID == other.Request.ID
}

func (c *call) hasSameOperations(other *call) bool {
	return reflect.DeepEqual(c.Request.Operations, other.Request.Operations)
}

func (c *call) hasErrorReason(code api.Code, reason api.ErrorReason) bool {
	return c.hasError(code) && c.Response.Error.Reason == reason
}

// isCancelled reports whether c was told that no write with its ID takes effect.
func (c *call) isCancelled() bool {
	return (c.hasSucceeded() && c.Response.Outcome == api.OutcomeCancelled) ||
		c.hasErrorReason(api.CodeAborted, api.ErrorCancelled)
}

// isDenied reports whether c is a write under its client's ID for which the client gets REFUSED or ABORTED.
func (c *call) isDenied() bool {
	return c.Request.Origin != 0 && c.hasError(api.CodeRefused, api.CodeAborted) && c.Response.Error.CoversAllAttempts()
}

// isRejected reports whether c is a write under its client's ID for which the client gets an ERR that depends on the catalog.
func (c *call) isRejected() bool {
	return c.Request.Origin != 0 && c.hasError(api.CodeErr) &&
		c.Response.Error.Reason != api.ErrorReusedID && c.Response.Error.Reason != api.ErrorStaleSince
}

// checkRequests checks that each request has one final outcome, and that no reply is about another request.
func (o *serialOrder) checkRequests() {
	for _, c := range o.completedCalls {
		switch {
		case c.isCancelled():
			o.checkCancellation(c)
		case (c.isDenied() && c.hasFinalErrors) || (c.isRejected() && c.hasFinalRejections):
			o.checkFinalError(c)
		case c.Request.Kind == api.KindCancel && c.hasSucceeded() && c.Response.Outcome != api.OutcomeCommitted:
			o.fail(CheckerFinalOutcome, "%v, which is not final", c)
		case c.Request.Kind != api.KindWrite:
		case c.hasSucceeded():
			o.checkReplayed(c)
		case c.hasError(api.CodeConflict) && c.Request.FirstEpoch == 0:
			o.checkConflictIsFinal(c)
		case c.hasErrorReason(api.CodeErr, api.ErrorReusedID):
			o.checkReuse(c)
		case c.hasError(api.CodeRefused) && c.Response.Error.CoversAllAttempts():
			o.checkRefusal(c)
		}
	}
}

// maxRecordChargeBytes exceeds what the record of one simulated request counts toward the budget of request IDs.
const maxRecordChargeBytes = 12

// mustRemember reports whether write's ID cannot have been forgotten when c completed: it was within the retention,
// or the calls that can have been logged after it do not fill the budget.
func (o *serialOrder) mustRemember(write *loggedWrite, c *call) bool {
	if c.completedAt-write.loggedAt <= o.config.getRequestIDRetention() {
		return true
	}
	var laterBytes int64
	for _, other := range o.calls {
		hasRecord := other.Request.Kind == api.KindWrite || other.Request.Kind == api.KindCancel
		if hasRecord && other.invokedAt <= c.completedAt {
			laterBytes += maxRecordChargeBytes
		}
	}
	return laterBytes < o.config.requestIDMemoryBytes
}

// checkRefusal checks a refusal that a client with its own ID gets as REFUSED, and not as UNKNOWN.
func (o *serialOrder) checkRefusal(c *call) {
	if earlier := findEarlierWrite(c, o.effectiveByID[c.getIdentity()]); earlier != nil {
		o.fail(CheckerFinalOutcome, "%v, but its earlier attempt at %v took effect", c, earlier.version)
	}
}

// checkReplayed checks that c's receipt is for its own request, and replayed unless c itself made the write.
func (o *serialOrder) checkReplayed(c *call) {
	write := o.writes[c.Response.Receipt.Position]
	if write == nil {
		return
	}
	attempts := o.attempts[write.getIdentity()]
	index := slices.IndexFunc(attempts, func(attempt *call) bool {
		return attempt.isSubmitted && (attempt.Request.Origin == write.entry.Origin || write.resubmission != nil)
	})
	if index < 0 {
		o.fail(CheckerFinalOutcome, "%v, but no call made that write", c)
		return
	}
	switch origin := attempts[index]; {
	case !c.hasSameID(origin) || !c.hasSameOperations(origin):
		o.fail(CheckerFinalOutcome, "%v, but that write is of %v", c, origin)
	case write.resubmission != nil && c.Response.Receipt.Replayed == (c.Request.Origin != 0):
	case c.Response.Receipt.Replayed != (c != origin):
		o.fail(CheckerReplayed, "%v, and that write is of %v", c, origin)
	case c != origin:
		o.countEvent("receipt_replayed")
	}
}

// checkConflictIsFinal checks a conflict under an ID that the client chose.
func (o *serialOrder) checkConflictIsFinal(c *call) {
	for _, write := range o.effectiveByID[c.getIdentity()] {
		o.fail(CheckerFinalOutcome, "%v, but that request took effect at %v", c, write.version)
	}
	for _, other := range o.attempts[c.getIdentity()] {
		if other == c || !other.hasError(api.CodeConflict) {
			continue
		}
		o.countEvent("conflict_replayed")
		if *other.Response.Error != *c.Response.Error {
			o.fail(CheckerFinalOutcome, "%v, but %v", c, other)
		}
	}
}

func (o *serialOrder) checkCancellation(c *call) {
	o.checkNoWriteWithID(c)
	if !slices.ContainsFunc(o.calls, func(other *call) bool {
		// The final requests know an ID only by its key.
		isOfID := c.hasSameID(other) || c.Request.ID == other.Request.DeriveKey()
		// A write whose only attempt has found the ID cancelled, as c may have, is no cause of that.
		hasFoundCancellation := other.isCompleted() && other.isCancelled() && other.Request.Tag == other.firstTag
		return isOfID && (other.Request.Kind == api.KindCancel || (o.mayHaveCancelledID(other) && !hasFoundCancellation))
	}) {
		o.fail(CheckerFinalOutcome, "%v, but its user has not cancelled that ID, and no write with it has failed", c)
	}
}

// mayHaveCancelledID reports whether a leader may have cancelled the ID of c for a final error.
func (o *serialOrder) mayHaveCancelledID(c *call) bool {
	hasFailed := !c.isCompleted() || c.hasError(api.CodeRefused, api.CodeAborted, api.CodeUnknown) ||
		(c.isRejected() && o.state.GetClusterVersion() >= api.ClusterVersion6)
	return c.Request.Origin != 0 && hasFailed && o.state.GetClusterVersion() >= api.ClusterVersion5
}

// checkFinalError checks that the error of c has cancelled its ID.
func (o *serialOrder) checkFinalError(c *call) {
	o.countEvent("final_error_checked")
	o.checkNoWriteWithID(c)
	for _, later := range o.completedCalls {
		isOfID := later.Request.Kind == api.KindOutcome && later.hasSucceeded() && c.hasSameID(later)
		isOpen := later.Response.Outcome == api.OutcomeNotFound || later.Response.Outcome == api.OutcomeAborted
		isRemembered := later.completedAt-c.invokedAt <= o.config.getRequestIDRetention()
		if isOfID && isOpen && isRemembered && later.invokedAt > c.completedAt {
			o.fail(CheckerFinalOutcome, "%v, but then %v", c, later)
		}
	}
}

// checkNoWriteWithID takes a call that was told that no write with its ID takes effect.
func (o *serialOrder) checkNoWriteWithID(c *call) {
	for _, write := range o.effectiveByKey[c.Request.DeriveKey()] {
		if o.isAboutReuseOfMissingWrite(c, write) {
			o.countEvent("cancellation_excused_by_reused_id")
		} else {
			o.fail(CheckerFinalOutcome, "%v, but a write with that ID took effect at %v", c, write.version)
		}
	}
}

// isAboutReuseOfMissingWrite reports whether the reply to c speaks of another request that has reused the ID of write,
// and was invoked before write was merged, or listed for its resubmission. No leader could know that ID then.
// CANCEL and OUTCOME speak of every request.
func (o *serialOrder) isAboutReuseOfMissingWrite(c *call, write *loggedWrite) bool {
	wasMissing := (write.wasMerged && c.invokedAt < write.mergedAt) || (write.resubmission != nil && !o.wasListedBefore(c))
	return wasMissing && c.getIdentity() != write.getIdentity() && o.mayHaveCancelledID(c)
}

func (o *serialOrder) checkReuse(c *call) {
	if !slices.ContainsFunc(o.calls, func(other *call) bool {
		return other.Request.Kind == api.KindWrite && c.hasSameID(other) && !c.hasSameOperations(other)
	}) {
		o.fail(CheckerFinalOutcome, "%v, but its user has not used that ID for other operations", c)
	}
}

// checkIDIsUnused checks that write, which takes effect next, is the first with its user and ID. Only a merged write
// is exempt, and only until its merge: while its table was fenced, no leader could know its ID.
func (o *serialOrder) checkIDIsUnused(write *loggedWrite, origin *call) {
	for _, earlier := range o.effectiveByKey[write.entry.ID] {
		wasUnknown := write.wasMerged || (earlier.wasMerged && write.version.Index < earlier.appliedIndex)
		if earlier.getIdentity() == write.getIdentity() || !wasUnknown {
			o.fail(CheckerAtMostOnce, "%v took effect at %v, and its ID already at %v",
				origin, write.version, earlier.version)
		}
	}
}

// checkSessionReads checks that no call of a connection observes an earlier state than a read before it.
func (o *serialOrder) checkSessionReads(calls []*call) {
	var lastRead *call
	readRank := 0
	for _, c := range calls {
		rank := c.rank - 1 // A write observes the state before it.
		if c.explains != nil {
			rank = o.searchRanks(max(readRank, c.rank), c.explains)
		} else if !slices.ContainsFunc(c.Request.Operations, readsKey) {
			continue
		}
		if rank < readRank {
			o.fail(CheckerSessionOrder, "%v was pipelined after %v, but observes an earlier state", c, lastRead)
		}
		if c.Request.Kind != api.KindWrite {
			lastRead = c
			readRank = rank
		}
	}
}
