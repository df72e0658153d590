package txn

import (
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/engine/commit"
	"github.com/tervola/quorate/internal/metadata"
)

// A client that gets no reply resends its write, and a proxy or a paused process may deliver the first attempt after
// the reply to the resend. No server can tell that attempt from a retry. So from cluster version 5 on there is no retry
// under the same ID: the leader cancels a client's ID before it answers REFUSED or ABORTED, and answers once the
// cancellation is safe. Every other attempt then finds that record, wherever it has waited and whoever leads.
//
// refuseWrite is the only source of those errors. The commit tracker reports an abort as provisional, and a gateway that
// is about to pass it on sends the write again with CancelsID, which the sequencer refuses. That second lookup of the ID
// also finds any attempt that has followed the abort.
//
// From cluster version 6 on, the same holds for an ERR that depends on the catalog, such as that of an unknown table.
//
// A refusal without a cancellation stays unmarked, and its client gets UNKNOWN. See journal/final-errors.md.

var (
	errCancelsID          = api.Errorf(api.CodeRefused, "the gateway has asked to cancel the ID of this aborted write")
	errIDOfAnotherRequest = api.Errorf(api.CodeRefused,
		"the request ID was cancelled for one request, and may belong to another whose write is missing or lost")
)

// needsFinalError reports whether a REFUSED or an ABORTED for r must be final for its ID. The attempts under a generated
// ID are all its gateway's, and the failure of a resubmission must leave the lost write's ID to the next one.
func (s *Sequencer) needsFinalError(r *prefetchedRequest) bool {
	return r.Origin != 0 && s.state.GetClusterVersion() >= api.ClusterVersion5
}

// refuseWrite follows a lookup that has found no outcome of r, and checkAge. It returns the reply for cause, or nil if
// that is on its way. writeScope is nil if r has an unknown table or scope.
func (s *Sequencer) refuseWrite(r *prefetchedRequest, writeScope *commit.Scope, cause *api.Error) *api.Error {
	mayBeInOtherLog := r.checks.mayBeOrphan || s.merged.checkAbsent(r.key) != nil
	finalError := cause
	if cause.Code == api.CodeErr && r.Origin != 0 && s.state.GetClusterVersion() >= api.ClusterVersion6 {
		cause = api.Errorf(api.CodeRefused, "%s", cause.Message).WithReason(cause.Reason) // Its client gets UNKNOWN.
	} else {
		finalError = cause.MarkAllAttempts()
	}
	switch {
	case cause.Code != api.CodeRefused || r.Origin == 0 || mayBeInOtherLog:
		return cause
	case !s.caller.NeedsFinalError && !isUnresolved(s.findAttempt(r)):
		return finalError
	case !s.caller.NeedsFinalError || s.isShed(r, writeScope, cause) || !s.admitsCancellation() || s.isListedAsLost(r):
		s.host.CountEvent("refusal_not_final")
		return cause
	}
	// The cancellation rests on nothing that r has read, and follows the abort record of any earlier attempt in the log.
	s.dependencies, s.predecessors = s.dependencies[:0], s.predecessors[:0]
	s.host.CountEvent("final_error_logged")
	record := s.logOutcome(logentry.Entry{Kind: logentry.KindCancel, ID: r.key})
	if !r.CancelsID {
		s.tracker.RefusalWindow.Add(s.now, record.Index)
	}
	return s.answerAfterOutcome(record, &api.Response{Error: finalError})
}

// isShed reports whether the refusal of r relieves the leader, a lagging replica or the majority's links. Its clients
// could otherwise log cancellations faster than a replica receives them. The window protects only the majority, because
// a refusal waits for no other replica. The cancellations after aborts are no more than the writes that were admitted.
func (s *Sequencer) isShed(r *prefetchedRequest, writeScope *commit.Scope, cause *api.Error) bool {
	isBacklogged := writeScope != nil && writeScope.Monitor.IsBacklogged
	return cause.IsOverload() || (!r.CancelsID && (isBacklogged || s.tracker.RefusalWindow.IsFull(s.now)))
}

// admitsCancellation reports whether the leader would admit a write that commits at the safe index. Otherwise a
// cancellation would lengthen the backlog that has caused the refusal, and its client would wait for it in vain.
func (s *Sequencer) admitsCancellation() bool {
	majority, err := s.Scopes.resolve(catalogUser, []byte("majority"))
	isSafeIndexTimely := (err == nil && !majority.Monitor.Unreachable) || s.tracker.HasSecondLogGrant()
	return isSafeIndexTimely && !s.tracker.HasOverdueOutcome() && s.checkCapacity() == nil
}

// isListedAsLost reports whether r's ID is that of an acknowledged write which is missing, or may be resubmitted.
func (s *Sequencer) isListedAsLost(r *prefetchedRequest) bool {
	return slices.ContainsFunc(s.catalog.flaggedTables, func(table api.TableID) bool {
		return s.readLostRow(r, table, metadata.LostKindID).Found
	})
}

// hasAmbiguousCancellation reports whether r's ID has a cancellation that need not apply to the write that r means.
//
// CANCEL logs nothing during a fence, but the refusal of a write to other tables does. If its client has reused the ID
// of a missing write, the merge still commits that write, or an operator resubmits it. So that cancellation proves
// nothing about a write that may be missing, or whose ID a list of lost writes flags as unused.
func (s *Sequencer) hasAmbiguousCancellation(r *prefetchedRequest) bool {
	epoch := s.state.Epoch
	if r.record.Cancelled {
		epoch = r.record.Version.Epoch
	} else if _, cancellation := s.outcomes.findFinal(r); cancellation == nil {
		return false
	}
	followsFence := slices.ContainsFunc(s.state.Fences, func(fence metadata.Fence) bool { return fence.Epoch < epoch })
	isUnused := slices.ContainsFunc(s.catalog.flaggedTables, func(table api.TableID) bool { return s.isUnusedID(r, table) })
	return isUnused || s.merged.checkAbsent(r.key) != nil ||
		(followsFence && (r.checks.mayBeOrphan || r.Kind != api.KindWrite))
}
