package txn

import (
	"cmp"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/engine/commit"
	"github.com/tervola/quorate/internal/engine/txn/evaluate"
)

// planWrites builds r.pending as far as the operations alone determine it. r.keys have their tables and hashes.
func (r *prefetchedRequest) planWrites() {
	pending := newPendingWrite(len(r.Operations))
	pending.entry.Kind = logentry.KindWrite
	pending.entry.ID = r.key
	pending.entry.Fingerprint = r.Fingerprint
	pending.entry.Origin = r.Origin
	pending.entry.User = r.User
	r.pending = pending
	r.transaction = evaluate.Plan(r.Operations, r.keys, &pending.entry)
	pending.hashes = pending.hashes[:len(pending.entry.Writes)]
	for i := range r.Operations {
		if offset := r.transaction.GetWriteOffset(i); offset >= 0 {
			pending.hashes[offset] = r.keys[i].Hash
		}
	}
}

func (s *Sequencer) sequenceWrite(r *prefetchedRequest) *api.Error {
	s.writtenTables = r.checks.writtenTables
	s.caller.NeedsFinalError = s.needsFinalError(r)
	if r.checks.tableError != nil {
		return s.answerUnresolvable(r, r.checks.tableError)
	}
	writeScope, err := s.resolveScope(r)
	if err != nil {
		return s.answerUnresolvable(r, err)
	}
	isKnown, err := s.answerKnownID(r, writeScope)
	if isKnown {
		return err
	}
	if err := s.checkAge(r); err != nil {
		s.answerAtOnce(&api.Response{Error: err})
		return nil
	}
	if err := s.sequenceNewWrite(r, writeScope); err != nil {
		return s.refuseWrite(r, writeScope, err)
	}
	return nil
}

// sequenceNewWrite follows a lookup that has found no outcome of r.
func (s *Sequencer) sequenceNewWrite(r *prefetchedRequest, writeScope *commit.Scope) *api.Error {
	if err := cmp.Or(r.checks.fenceError, s.merged.checkAbsent(r.key), r.checks.dictionaryError); err != nil {
		return err
	}
	if r.CancelsID {
		return errCancelsID
	}
	if s.DiscardsRevocable && writeScope.IsRevocable {
		r.state = stateDiscarded
		return nil
	}
	if err := s.checkAdmission(writeScope); err != nil {
		return s.describeRefusal(r, err)
	}
	if s.needsConfirmation(r, writeScope) {
		r.state = stateUnconfirmed
		return nil
	}
	if isComplete, err := s.completeEdits(r); !isComplete {
		return err
	}
	if err := cmp.Or(r.transaction.FindRejectedPut(), s.checkNow(r)); err != nil {
		return err
	}
	if !s.hasCapacityForEdits(r) {
		return s.describeRefusal(r, errOverlayFull)
	}
	if err := s.checkRecentDeletes(r); err != nil {
		return err
	}
	s.markIDUsed(r)
	pending := r.pending
	pending.entry.WeakRules = writeScope.WeakRules
	pending.entry.NeedsDecision = writeScope.IsRevocable
	pending.entry.Proof = writeScope.Proof
	ttlCount, conflict := s.evaluateWrite(r)
	s.ttlWriteCount += ttlCount
	s.tracker.Telemetry.AddOperations(r.Operations, conflict)
	if conflict != nil {
		return s.answerConflict(r, writeScope, conflict)
	}
	if len(writeScope.WeakRules) > 0 && s.checksUnwrittenTable(r) {
		// Without a table grant it commits at the safe index, and is never merged.
		pending.entry.WeakRules = nil
		s.writtenTables = nil
	}
	s.flagReportedIDs(r)
	s.linkIndexWrites(pending)
	s.predecessors = s.overlay.appendPredecessors(s.predecessors, pending)
	if err := s.checkSuspension(writeScope); err != nil {
		return err
	}
	s.logWrite(pending, r.keyHash, writeScope)
	s.startTimer(r, writeScope)
	s.clientWriteCount++
	return nil
}

// startTimer follows logWrite, which may have left tables out of tableIDs.
func (s *Sequencer) startTimer(r *prefetchedRequest, writeScope *commit.Scope) {
	s.tableIDs = s.tableIDs[:0]
	for _, t := range r.checks.writtenTables {
		s.tableIDs = append(s.tableIDs, t.ID)
	}
	r.pending.Timer = s.tracker.Telemetry.AddWrite(s.now, writeScope.Telemetry, r.pending.Index, s.tableIDs)
}

// checksUnwrittenTable reports whether r reads a table that a fence for its writes would not cover. With trust_clocks,
// a deposed leader may have an outdated copy of that table if two clocks have stopped.
func (s *Sequencer) checksUnwrittenTable(r *prefetchedRequest) bool {
	return slices.ContainsFunc(r.keys, func(key evaluate.Key) bool {
		return !slices.ContainsFunc(s.writtenTables, func(t *table) bool { return t.ID == key.Table })
	})
}

// getEnvironment returns the environment of an evaluation at the end of the log.
func (s *Sequencer) getEnvironment() *evaluate.Environment {
	s.environment.UnixMillis = s.UnixMillis
	return &s.environment
}

// overlayRefresher is the evaluate.Refresher that reads the overlay, and adds the current request's dependencies.
type overlayRefresher struct{ sequencer *Sequencer }

// RefreshKey implements evaluate.Refresher.
func (r overlayRefresher) RefreshKey(operation *api.Operation, key *evaluate.Key) {
	r.sequencer.isRefreshing = true
	r.sequencer.readKey(key, operation.Key)
	if operation.ReadsTombstone() {
		r.sequencer.readTombstone(key, operation.Key)
	}
	r.sequencer.isRefreshing = false
}

// readKey replaces key's prefetched value if the overlay has a newer one.
func (s *Sequencer) readKey(key *evaluate.Key, name []byte) {
	if link := s.overlay.find(key.Hash, key.Table, name, &s.dependencies); link != nil {
		key.Value = evaluate.NewValue(link.write, link.owner.Version)
	}
}

// logWrite takes the hash of the entry's ID, if it has one.
func (s *Sequencer) logWrite(pending *pendingWrite, idHash uint64, writeScope *commit.Scope) {
	// Logged dependencies serve a merge, which takes only entries with a weak rule, and a successor that aborts one.
	if len(pending.entry.WeakRules) > 0 || commit.HasRevocable(s.dependencies) {
		for _, dependency := range s.dependencies {
			pending.entry.Dependencies = append(pending.entry.Dependencies, dependency.Index)
		}
	}
	isSuspended := s.appendEntry(pending)
	if len(pending.entry.WeakRules) > 0 {
		s.WeakIndex = pending.Index
	}
	pending.Version = api.Position{Epoch: s.state.Epoch, Index: pending.Index}
	s.recentDeletes.addEntry(pending)
	pending.Caller = s.caller
	pending.Results, pending.ZeroBases = pending.entry.Results, pending.entry.ZeroBases
	pending.Leader = s.state.Leader
	pending.account = s.overlayBytes.GetAccount(s.caller.User)

	var grantThreshold time.Duration
	s.tableIDs = s.tableIDs[:0]
	for _, t := range s.writtenTables {
		s.tableIDs = append(s.tableIDs, t.ID)
		grantThreshold = max(grantThreshold, t.GrantThreshold)
	}
	slices.Sort(s.tableIDs)
	s.tracker.AddWrite(s.now, &pending.Transaction, writeScope, s.tableIDs, grantThreshold, s.dependencies)
	s.overlay.add(pending, idHash, pending.Follow(len(pending.hashes), s.predecessors))
	if isSuspended {
		s.suspendNew(pending)
	}
}
