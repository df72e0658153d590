package txn

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/engine/commit"
)

// resolveScope returns the request's scope, or the default scope that all its written tables share.
func (s *Sequencer) resolveScope(r *prefetchedRequest) (*commit.Scope, *api.Error) {
	if len(r.Scope) > 0 && len(s.writtenTables) > 0 {
		return s.Scopes.resolveSent(r.User, r.Scope)
	}
	if len(r.Scope) > 0 {
		return s.Scopes.resolve(r.User, r.Scope)
	}
	if len(s.writtenTables) == 0 {
		return s.Scopes.resolve(catalogUser, s.catalog.byName[string(r.Operations[0].Table)].defaultScope)
	}
	first := s.writtenTables[0]
	for _, t := range s.writtenTables[1:] {
		if t.DefaultScope != first.DefaultScope {
			return nil, api.Errorf(api.CodeErr, "tables %q and %q have different default scopes; name one with SCOPE",
				first.Name, t.Name)
		}
	}
	return s.Scopes.resolve(catalogUser, first.defaultScope)
}

// checkAdmission returns the reason to refuse a new write to writtenTables, or nil.
func (s *Sequencer) checkAdmission(writeScope *commit.Scope) *api.Error {
	for _, t := range s.writtenTables {
		err := t.checkMinimumRule(writeScope)
		s.Scopes.recordUse(writeScope, t.MinimumRule, err == nil)
		if err != nil {
			return err
		}
	}
	if err := s.checkCapacity(); err != nil {
		s.tracker.FailedWriteCount++
		return err
	}
	if !writeScope.Monitor.Unreachable {
		return nil
	}
	s.tracker.FailedWriteCount++
	writeScope.RefusedCount++
	cause := s.state.FormatNodes(writeScope.Monitor.Blocking)
	if full := writeScope.Monitor.Blocking & s.DiskFullNodes; full != 0 {
		cause += "; the disk is full on " + s.state.FormatNodes(full)
	}
	return api.Errorf(api.CodeRefused, "the floor %s is unreachable: not confirming in time: %s", writeScope.GetFloor(),
		cause)
}

// GetClientWriteCount returns the number of clients' writes that have been logged.
func (s *Sequencer) GetClientWriteCount() uint64 { return s.clientWriteCount }

// checkCapacity returns the reason to log nothing for a client now, or nil.
func (s *Sequencer) checkCapacity() *api.Error {
	if s.WriteRefusal == nil && !s.overlayBytes.GetAccount(s.caller.User).HasCapacity(0) {
		return errOverlayFull
	}
	return s.WriteRefusal
}

// hasCapacityForEdits reports whether the user's share of the overlay has room for the rows and the entries that the edits
// of r add. A small request can add half of the overlay, and would take the part that is left for other users.
func (s *Sequencer) hasCapacityForEdits(r *prefetchedRequest) bool {
	if !r.transaction.HasDocuments() {
		return true
	}
	t, account := &r.transaction, s.overlayBytes.GetAccount(r.User)
	byteCount := min(t.CountOutputBytes(), api.MaxTransactionBytes) + t.CountIndexChangeBytes() + t.CountIndexChanges()*keyOverheadBytes
	return account.GetAmount() == 0 || account.HasCapacity(byteCount+byteCount/overlayHeadroomDivisor)
}

var errOverlayFull = api.NewOverloadError(
	"this user's share of the leader's memory budget for unapplied writes is full")
