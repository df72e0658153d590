package txn

import (
	"cmp"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/engine/commit"
	"github.com/tervola/quorate/internal/storage"
)

// A request is a key, which stands for the user and the ID, and a fingerprint of its operations. It has at most one
// final outcome: a committed write or a logged conflict. A write takes the key for good, and so does a cancellation;
// a conflict takes it only for its own fingerprint, so that a client can retry under one ID with a newer version.
// Each lookup has two parts, the prefetched record and the overlays, and an attempt that has aborted counts only
// once its abort record is safe: whatever follows it depends on that record. See journal/request-identity.md.

var (
	errReusedID = api.Errorf(api.CodeErr,
		"the request ID was reused: it belongs to a write with other operations; choose a new ID").WithReason(
		api.ErrorReusedID)
	errCancelled = api.Errorf(api.CodeAborted,
		"CANCEL or an earlier REFUSED, ABORTED or ERR has cancelled the request ID, so no write with it takes effect; "+
			"retry with a new ID").WithReason(api.ErrorCancelled)
	// A resubmission has other conditions than its request, so it would take the recorded conflict for its own.
	errEarlierConflict = api.Errorf(api.CodeAborted, "a resend by its client has ended in CONFLICT").WithReason(
		api.ErrorEarlierConflict)
	errCancelInDoubt = api.Errorf(api.CodeUnknown,
		"a table is fenced, and the request may be among the writes that are missing")
)

// observe reports whether pending, which may be nil, has committed or may still commit. It makes the current request
// depend on what decides that.
func (s *Sequencer) observe(pending *pendingWrite) bool {
	return pending != nil && s.dependencies.observe(pending)
}

// findAttempt returns the overlay's newest write with r's ID, or nil.
func (s *Sequencer) findAttempt(r *prefetchedRequest) *pendingWrite {
	return s.overlay.findByID(r.keyHash, r.key)
}

// answerAtOnce sends a response that depends on no unresolved entry.
func (s *Sequencer) answerAtOnce(response *api.Response) { s.tracker.AddRead(s.caller, response, nil) }

// answerAppliedOutcome sends a response that rests on r's prefetched conflict or cancellation.
func (s *Sequencer) answerAppliedOutcome(r *prefetchedRequest, response *api.Response) {
	if err := s.tracker.CheckOutcomeIsFinal(r.record.Index); err != nil {
		response = &api.Response{Error: err}
	}
	s.answerAtOnce(response)
}

// answerKnownID reports whether r's ID already decides the reply, which is then either err or on its way.
func (s *Sequencer) answerKnownID(r *prefetchedRequest, writeScope *commit.Scope) (isKnown bool, err *api.Error) {
	record, write := r.record, s.findAttempt(r)
	conflict, cancellation := s.outcomes.findFinal(r)
	isWriteLive := s.observe(write)
	hasConflict := (record.Conflict != nil && record.Fingerprint == r.Fingerprint) || hasCommitted(conflict)
	switch {
	case record.IsCommitted() && record.Fingerprint == r.Fingerprint:
		err = s.answerResend(r, writeScope, record, nil)
	case isWriteLive && write.entry.Fingerprint == r.Fingerprint:
		first := storage.RequestRecord{
			Index: write.Index, Version: write.Version, Results: write.Results, ZeroBases: write.ZeroBases, Origin: write.entry.Origin,
		}
		err = s.answerResend(r, writeScope, &first, &write.Transaction)
	case hasConflict && r.findResubmittedTable(s.catalog) != 0:
		s.answerAtOnce(&api.Response{Error: errEarlierConflict})
	case record.Conflict != nil && record.Fingerprint == r.Fingerprint:
		s.answerAppliedOutcome(r, describeConflict(r, record.Conflict))
	case s.observe(conflict):
		err = s.answerAfterConflict(r, writeScope, conflict)
	case record.IsCommitted() || isWriteLive:
		s.host.CountEvent("request_id_reused")
		s.answerAtOnce(&api.Response{Error: errReusedID})
	case s.hasAmbiguousCancellation(r):
		if r.Origin == 0 {
			return false, nil // A resubmission is the lost write itself.
		}
		err = cmp.Or(r.checks.fenceError, errIDOfAnotherRequest)
	case record.Cancelled:
		s.answerAppliedOutcome(r, &api.Response{Error: errCancelled})
	case s.observe(cancellation):
		err = s.answerAfterOutcome(cancellation, &api.Response{Error: errCancelled})
	default:
		return false, nil
	}
	s.host.CountEvent("duplicate_request")
	return true, err
}

// answerUnresolvable answers a write whose table or scope is unknown, as cause says. If that was dropped after an
// earlier attempt, the ID's outcome stands, and cause would wrongly say that the request has had no effect.
func (s *Sequencer) answerUnresolvable(r *prefetchedRequest, cause *api.Error) *api.Error {
	isKnown, err := s.answerKnownID(r, nil)
	if isKnown {
		return err
	}
	err = cmp.Or(s.checkAge(r), s.merged.checkAbsent(r.key))
	if err == nil && r.checks.mayBeOrphan {
		err = r.checks.fenceError
	}
	if err != nil {
		return err
	}
	return s.refuseWrite(r, nil, cause)
}

// resolveResendScope returns the scope that r names, if it still exists. Otherwise nothing records the floor of the
// first attempt, and only a receipt from every node is certain not to be below it.
func (s *Sequencer) resolveResendScope(r *prefetchedRequest) (*commit.Scope, *api.Error) {
	if len(r.Scope) > 0 {
		named, err := s.Scopes.resolve(r.User, r.Scope)
		if err == nil {
			return named, nil
		}
	}
	return s.Scopes.resolve(r.User, []byte("ALL CLUSTER"))
}

// answerResend sends the receipt of first once it meets writeScope, which is nil if r has an unknown table or
// scope. original is as in commit.Tracker.AddAwait.
func (s *Sequencer) answerResend(
	r *prefetchedRequest, writeScope *commit.Scope, first *storage.RequestRecord, original *commit.Transaction,
) (err *api.Error) {
	if writeScope == nil {
		writeScope, err = s.resolveResendScope(r)
	}
	if err != nil {
		return err
	}
	writeScope, err = s.raiseToMinimum(writeScope, s.writtenTables)
	if err != nil {
		return err
	}
	await := s.awaitReceipt(writeScope, first, original)
	await.IsReplayed = first.Origin != r.Origin
	return nil
}

// isKnownAborted reports whether record's write was aborted, and cannot have committed in entries that a restore or a
// failover has lost.
func (s *Sequencer) isKnownAborted(record *storage.RequestRecord) bool {
	return record.Aborted && !s.state.MayBeLost(record.Version) && !s.state.IsLost(record.Version)
}

// describeRefusal returns the reply to a write that is not admitted. If the last attempt was aborted, no attempt
// so far has taken effect, and ABORTED says so where REFUSED would speak only for this one. A final error needs no such
// distinction.
func (s *Sequencer) describeRefusal(r *prefetchedRequest, refusal *api.Error) *api.Error {
	write := s.findAttempt(r)
	if s.caller.NeedsFinalError || isUnresolved(write) || (write == nil && !s.isKnownAborted(r.record)) {
		return refusal
	}
	return api.Errorf(api.CodeAborted, "the write was aborted, and is not admitted again: %s", refusal.Message)
}

// findCommitted returns the reply of OUTCOME and CANCEL if a write with r's ID has committed, and otherwise nil.
func (s *Sequencer) findCommitted(r *prefetchedRequest) *api.Response {
	response, write := &api.Response{Outcome: api.OutcomeCommitted}, s.findAttempt(r)
	switch {
	case hasCommitted(write):
		response.Version = write.Version
		response.Receipt = s.tracker.DescribeDurability(write.Index, &write.Transaction)
	case r.record.IsCommitted():
		response.Version, response.Receipt = r.record.Version, s.tracker.DescribeDurability(r.record.Index, nil)
	default:
		return nil
	}
	return response
}

func hasCommitted(pending *pendingWrite) bool {
	return pending != nil && pending.State == commit.Committed
}

// isUnresolved reports whether this leader or a later one may yet commit pending, which may be nil.
func isUnresolved(pending *pendingWrite) bool {
	return pending != nil && (pending.State == commit.Pending ||
		(pending.State == commit.Aborted && pending.AbortRecord.State == commit.Pending))
}

func (s *Sequencer) sequenceOutcome(r *prefetchedRequest) {
	write := s.findAttempt(r)
	conflict, cancellation := s.outcomes.firstConflicts[r.key], s.outcomes.cancellations[r.key]
	var finalityError *api.Error
	if r.record.Cancelled || r.record.Conflict != nil {
		finalityError = s.tracker.CheckOutcomeIsFinal(r.record.Index)
	}
	response := s.findCommitted(r)
	switch {
	case response != nil:
	case isUnresolved(write):
		response = &api.Response{Outcome: api.OutcomePending, Version: write.Version}
	case r.record.Cancelled && finalityError != nil:
		// An earlier leader may have answered "cancelled", which no other state may follow.
		response = &api.Response{Error: finalityError}
	case r.record.Conflict != nil && finalityError != nil:
		response = &api.Response{Outcome: api.OutcomePending}
	case (r.record.Cancelled || hasCommitted(cancellation)) && !s.hasAmbiguousCancellation(r):
		response = &api.Response{Outcome: api.OutcomeCancelled}
	case len(s.state.Fences) > 0:
		response = &api.Response{Outcome: api.OutcomeInDoubt}
	case r.record.Conflict != nil || hasCommitted(conflict):
		response = &api.Response{Outcome: api.OutcomeConflict}
	case isUnresolved(conflict):
		response = &api.Response{Outcome: api.OutcomePending}
	case write != nil || s.isKnownAborted(r.record):
		response = &api.Response{Outcome: api.OutcomeAborted}
	default:
		response = &api.Response{Outcome: api.OutcomeNotFound}
	}
	if response.Outcome == api.OutcomeNotFound {
		err := s.checkIDOwner(r)
		if err == nil && r.Since != (api.Position{}) {
			err = s.checkSince(r)
		}
		if err != nil {
			response = &api.Response{Error: err}
		}
	}
	s.answerAtOnce(s.refineOutcome(r, response))
}

// checkIDOwner keeps a mistyped user name from getting "not found" or "cancelled". The IDs of a dropped user remain.
func (s *Sequencer) checkIDOwner(r *prefetchedRequest) *api.Error {
	if len(r.Key) == 0 || r.record.Found || s.findAttempt(r) != nil || s.state.FindUser(string(r.Key)) != nil {
		return nil
	}
	return api.Errorf(api.CodeErr, "user %.255q does not exist, and has no write with this request ID", r.Key)
}

// sequenceCancel aborts the ID's pending write, if there is one, and logs that no attempt may take effect.
func (s *Sequencer) sequenceCancel(r *prefetchedRequest) *api.Error {
	cancelled := &api.Response{Outcome: api.OutcomeCancelled}
	if committed := s.findCommitted(r); committed != nil {
		s.answerAtOnce(committed)
		return nil
	}
	switch earlier := s.outcomes.cancellations[r.key]; {
	case s.hasAmbiguousCancellation(r):
	case r.record.Cancelled:
		s.answerAppliedOutcome(r, cancelled)
		return nil
	case s.observe(earlier):
		return s.answerAfterOutcome(earlier, cancelled)
	}
	if err := cmp.Or(s.checkIDOwner(r), s.checkAge(r), s.checkCancellation()); err != nil {
		s.answerAtOnce(&api.Response{Error: err})
		return nil
	}
	if write := s.findAttempt(r); write != nil && write.State == commit.Pending {
		s.host.CountEvent("pending_write_cancelled")
		s.tracker.CancelWrite(s.now, &write.Transaction)
	}
	s.observe(s.findAttempt(r))
	s.markIDUsed(r)
	s.host.CountEvent("cancellation_logged")
	return s.answerAfterOutcome(s.logOutcome(logentry.Entry{Kind: logentry.KindCancel, ID: r.key}), cancelled)
}

// checkCancellation returns the reason to log no cancellation now, or nil.
func (s *Sequencer) checkCancellation() *api.Error {
	switch {
	case len(s.state.Fences) > 0:
		return errCancelInDoubt
	case s.tracker.HasOverdueOutcome():
		return commit.ErrOutcomeOverdue
	default:
		return s.checkCapacity()
	}
}
