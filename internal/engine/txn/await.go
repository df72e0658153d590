package txn

import (
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/engine/commit"
	"github.com/tervola/quorate/internal/storage"
)

var defaultAwaitScope = []byte("majority")

// resolvePosition returns the log index that holds the write at r.Position.
func (s *Sequencer) resolvePosition(r *prefetchedRequest) (uint64, *api.Error) {
	position := r.Position
	switch {
	case position.Epoch != 0 && r.mergedIndex == 0 && s.state.IsForeign(position):
		return 0, api.Errorf(api.CodeLost, "position %v is not in this cluster's history: a restore or a copy separates them",
			position)
	case position.Epoch == 0 || position.Index == 0 || position.Epoch > s.state.Epoch ||
		(position.Epoch == s.state.Epoch &&
			(position.Index > s.appender.GetLastIndex() || !s.state.History.Contains(position))):
		return 0, api.Errorf(api.CodeErr, "no write has position %v", position)
	case r.mergedIndex != 0:
		return r.mergedIndex, nil
	case r.isAborted && s.state.History.Contains(position) && s.state.MayBeLost(position):
		return 0, api.Errorf(api.CodeLost,
			"the write at %v had not committed in the backup that this cluster was restored from", position)
	// Under a fence the write may still be merged, although a loss record spans it.
	case r.isAborted && s.state.History.Contains(position) && s.state.IsLost(position) &&
		s.state.FindFence(position.Epoch) == nil:
		return 0, api.Errorf(api.CodeLost, "the write at %v had not committed in the log that survived its epoch", position)
	case s.state.History.Contains(position):
		return position.Index, nil
	}
	if s.state.FindFence(position.Epoch) != nil {
		return 0, describeDoubt(position)
	}
	return 0, api.Errorf(api.CodeLost, "the write at %v did not survive the end of its epoch", position)
}

// checkNotAborted follows resolvePosition. original is the write at r.Position, or nil if it is no longer in memory.
func (s *Sequencer) checkNotAborted(r *prefetchedRequest, original *commit.Transaction) *api.Error {
	isAborted := r.isAborted && r.mergedIndex == 0
	if original != nil {
		isAborted = original.State == commit.Aborted
	}
	switch {
	case !isAborted:
		return nil
	case original != nil && original.AbortRecord.State == commit.Pending:
		return api.Errorf(api.CodeUnknown, "the write at %v is being aborted", r.Position)
	case s.state.FindFence(r.Position.Epoch) != nil:
		return describeDoubt(r.Position)
	default:
		return api.Errorf(api.CodeAborted, "the write at %v was aborted", r.Position)
	}
}

// checkAfter returns the reason why a read cannot include the write at r.Position, or nil. The read then depends on
// that write, whichever keys it has.
func (s *Sequencer) checkAfter(r *prefetchedRequest) *api.Error {
	index, err := s.resolvePosition(r)
	if err != nil {
		return err
	}
	if pending := s.overlay.findByIndex(index); pending != nil {
		s.observe(pending)
		return s.checkNotAborted(r, &pending.Transaction)
	}
	return s.checkNotAborted(r, nil)
}

func describeDoubt(position api.Position) *api.Error {
	return api.Errorf(api.CodeUnknown, "position %v is in doubt until the fence of epoch %d is lifted",
		position, position.Epoch)
}

func (s *Sequencer) resolveAwaitScope(r *prefetchedRequest) (*commit.Scope, *api.Error) {
	if len(r.Scope) == 0 {
		return s.Scopes.resolve(r.User, defaultAwaitScope)
	}
	return s.Scopes.resolve(r.User, r.Scope)
}

func (s *Sequencer) sequenceAwait(r *prefetchedRequest) *api.Error {
	awaitScope, err := s.resolveAwaitScope(r)
	if err != nil {
		return err
	}
	index, err := s.resolvePosition(r)
	if err != nil {
		return err
	}
	var original *commit.Transaction
	if pending := s.overlay.findByIndex(index); pending != nil {
		original = &pending.Transaction
		r.awaitedTables = listWrittenTables(&pending.entry)
	} else if r.refusal != nil {
		return r.refusal
	}
	if err := s.checkNotAborted(r, original); err != nil {
		return err
	}
	if slices.Contains(r.awaitedTables, unknownTable) && !s.meetsEveryMinimum(index) {
		return api.Errorf(api.CodeUnknown,
			"the write at %v has left the log, and has not met the minimum rule of a table that it may have changed", r.Position)
	}
	awaitScope, err = s.raiseToMinimum(awaitScope, s.catalog.listTables(r.awaitedTables))
	if err != nil {
		return err
	}
	s.awaitReceipt(awaitScope, &storage.RequestRecord{Index: index, Version: r.Position}, original)
	return nil
}

// awaitReceipt answers the current request with a receipt once write.Index meets awaitScope.
func (s *Sequencer) awaitReceipt(
	awaitScope *commit.Scope, write *storage.RequestRecord, original *commit.Transaction,
) *commit.Transaction {
	transaction := &commit.Transaction{
		Caller: s.caller, Index: write.Index, Version: write.Version, Results: write.Results, ZeroBases: write.ZeroBases,
		Leader: s.state.Leader,
	}
	for _, start := range s.state.History {
		if start.Epoch == write.Version.Epoch &&
			(s.state.GetMember(start.Leader) != nil || s.state.RemovedNames[start.Leader] != "") {
			transaction.Leader = start.Leader
		}
	}
	needs := commit.GrantNeeds{WeakRules: write.WeakRules, Tables: write.Tables}
	s.tracker.AddAwait(s.now, transaction, awaitScope, original, needs)
	return transaction
}

func (s *Sequencer) sequenceVerify() *api.Error {
	awaitScope, err := s.Scopes.resolve(catalogUser, defaultAwaitScope)
	if err == nil {
		index := s.appender.Append(&logentry.Entry{Kind: logentry.KindDigest})
		s.awaitReceipt(awaitScope, &storage.RequestRecord{Index: index, Version: s.getLastPosition()}, nil)
	}
	return err
}
