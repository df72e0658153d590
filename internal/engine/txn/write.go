package txn

import (
	"cmp"
	"slices"
	"strconv"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/engine/commit"
)

func newWrite(operation *api.Operation, table api.TableID) logentry.Write {
	return logentry.Write{Table: table, Key: operation.Key, Value: operation.Value, Delete: operation.Kind == api.OpDelete}
}

// planWrites builds r.pending as far as the operations alone determine it.
func (r *prefetchedRequest) planWrites() {
	pending := newPendingWrite(len(r.Operations))
	pending.entry.Kind = logentry.KindWrite
	pending.entry.ID = r.key
	pending.entry.Fingerprint = r.Fingerprint
	pending.entry.Origin = r.Origin
	pending.entry.User = r.User
	pending.idLink.hash = r.keyHash
	r.pending = pending
	r.isStatic = true
	for i := range r.Operations {
		operation, key := &r.Operations[i], &r.keys[r.keys[i].firstUse]
		r.isStatic = r.isStatic && !operation.ReadsKey() && operation.TTLSeconds == 0
		if operation.Kind == api.OpCheck {
			continue
		}
		if key.writeCount == 0 {
			pending.entry.Writes = append(pending.entry.Writes, logentry.Write{})
			pending.links = append(pending.links, keyLink{hash: key.hash})
			key.writeCount = int32(len(pending.links))
		}
		pending.entry.Writes[key.writeCount-1] = newWrite(operation, key.table)
	}
}

func (s *Sequencer) sequenceWrite(r *prefetchedRequest) *api.Error {
	s.writtenTables = r.checks.writtenTables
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
		return s.markRefusal(r, err)
	}
	return nil
}

// sequenceNewWrite follows a lookup that has found no outcome of r.
func (s *Sequencer) sequenceNewWrite(r *prefetchedRequest, writeScope *commit.Scope) *api.Error {
	if err := cmp.Or(r.checks.fenceError, s.merged.checkAbsent(r.key), r.checks.dictionaryError); err != nil {
		return err
	}
	if s.DiscardsRevocable && writeScope.IsRevocable {
		r.isDiscarded = true
		return nil
	}
	if err := s.checkAdmission(writeScope); err != nil {
		return s.describeRefusal(r, err)
	}
	if err := s.checkHeldAttempt(r); err != nil {
		return err
	}
	if s.mayPrecedeOtherAttempt(r) {
		r.needsRenewal = true
		return nil
	}
	if s.needsConfirmation(r, writeScope) {
		r.isUnconfirmed = true
		return nil
	}
	s.markIDUsed(r)
	pending := r.pending
	pending.entry.WeakRules = writeScope.WeakRules
	pending.entry.NeedsDecision = writeScope.IsRevocable
	pending.entry.Proof = writeScope.Proof
	for i := 0; !r.isStatic && i < len(r.Operations); i++ {
		if failure := s.evaluate(r, i, pending); failure != nil {
			failure.Operation = i + 1
			return s.answerConflict(r, writeScope, failure)
		}
	}
	if len(writeScope.WeakRules) > 0 && s.checksUnwrittenTable(r) {
		// Without a table grant it commits at the safe index, and is never merged.
		pending.entry.WeakRules = nil
		s.writtenTables = nil
	}
	s.markReplacedCounters(r)
	s.flagReportedIDs(r)
	s.predecessors = s.overlay.appendPredecessors(s.predecessors, pending)
	if err := s.checkSuspension(writeScope); err != nil {
		return err
	}
	s.logWrite(pending, writeScope)
	s.startTimer(r, writeScope)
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
// a deposed leader whose clock has stopped may have an outdated copy of that table.
func (s *Sequencer) checksUnwrittenTable(r *prefetchedRequest) bool {
	return slices.ContainsFunc(r.keys, func(key prefetchedKey) bool {
		return !slices.ContainsFunc(s.writtenTables, func(t *table) bool { return t.ID == key.table })
	})
}

// readKey replaces key's prefetched value if the overlay has a newer one.
func (s *Sequencer) readKey(key *prefetchedKey, name []byte) {
	if link := s.overlay.find(key.hash, key.table, name, &s.dependencies); link != nil {
		key.value = newValue(link.write, link.owner.Version)
	}
}

func newValue(write *logentry.Write, version api.Position) storedvalue.Value {
	if write.Delete {
		return storedvalue.Value{}
	}
	return storedvalue.Value{Found: true, Version: version, ExpiresAt: write.ExpiresAt, Data: write.Value}
}

// evaluate adds the result of one operation to pending, or returns why its condition fails.
func (s *Sequencer) evaluate(r *prefetchedRequest, offset int, pending *pendingWrite) *logentry.Conflict {
	operation, key := &r.Operations[offset], &r.keys[r.keys[offset].firstUse]
	if int(key.firstUse) == offset && operation.ReadsKey() {
		s.readKey(key, operation.Key)
		if operation.ReadsTombstone() {
			s.readTombstone(key, operation.Key)
		}
	}
	if failure := checkCondition(operation, key); failure != nil || operation.Kind == api.OpCheck {
		return failure
	}
	write := newWrite(operation, key.table)
	if operation.TTLSeconds != 0 {
		write.ExpiresAt = s.UnixMillis + int64(operation.TTLSeconds)*1000
		s.ttlWriteCount++
	}
	if operation.Kind == api.OpAdd {
		sum, failure := addToCounter(operation, &key.value)
		if failure != nil {
			return failure
		}
		write.Value = strconv.AppendInt(nil, sum, 10)
		write.ExpiresAt = key.value.ExpiresAt
		pending.entry.Results = append(pending.entry.Results, sum)
	}
	// No client knows this transaction's version yet, so a later IFVERSION on this key fails.
	key.value = newValue(&write, api.Position{Epoch: s.state.Epoch})
	pending.entry.Writes[key.writeCount-1] = write
	return nil
}

func (s *Sequencer) logWrite(pending *pendingWrite, writeScope *commit.Scope) {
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
	pending.Caller = s.caller
	pending.Results = pending.entry.Results
	pending.Leader = s.state.Leader
	pending.account = s.overlayBytes.GetAccount(s.caller.User)
	s.overlay.add(pending)
	s.Hints.filter.recordWrite(pending, pending.Index)

	var grantThreshold time.Duration
	s.tableIDs = s.tableIDs[:0]
	for _, t := range s.writtenTables {
		s.tableIDs = append(s.tableIDs, t.ID)
		grantThreshold = max(grantThreshold, t.GrantThreshold)
	}
	slices.Sort(s.tableIDs)
	s.tracker.AddWrite(s.now, &pending.Transaction, writeScope, s.tableIDs, grantThreshold, s.dependencies)
	s.overlay.setKeyOrders(pending, pending.Follow(len(pending.links), s.predecessors))
	if isSuspended {
		s.suspendNew(pending)
	}
}
