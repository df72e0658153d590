package txn

import (
	"fmt"

	"github.com/gammazero/deque"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/engine/commit"
)

// outcomeOverlay indexes the conflicts and cancellations that a prefetch may not have seen in the store. They are
// kept apart from the writes, because they are never spilled and must not hold back a spill.
type outcomeOverlay struct {
	// records is in index order. Each map holds the newest record of its key.
	records                       deque.Deque[*pendingWrite]
	conflicts                     map[conflictKey]*pendingWrite
	firstConflicts, cancellations map[api.RequestID]*pendingWrite
	// idCounts counts the records by the hash of their ID. It stays in the cache, and spares most new writes the maps.
	idCounts [2048]uint32
	seed     hashSeed
}

type conflictKey struct {
	key         api.RequestID
	fingerprint uint64
}

func newOutcomeOverlay(seed hashSeed) outcomeOverlay {
	return outcomeOverlay{
		seed:           seed,
		conflicts:      map[conflictKey]*pendingWrite{},
		firstConflicts: map[api.RequestID]*pendingWrite{},
		cancellations:  map[api.RequestID]*pendingWrite{},
	}
}

func (o *outcomeOverlay) getIDCount(idHash uint64) *uint32 {
	return &o.idCounts[idHash%uint64(len(o.idCounts))]
}

// findFinal returns the newest conflict of r, and the newest cancellation of its ID. Either may be nil.
func (o *outcomeOverlay) findFinal(r *prefetchedRequest) (conflict, cancellation *pendingWrite) {
	if *o.getIDCount(r.keyHash) == 0 {
		return nil, nil
	}
	return o.conflicts[conflictKey{r.key, r.Fingerprint}], o.cancellations[r.key]
}

func (o *outcomeOverlay) add(record *pendingWrite) {
	logged := &record.entry
	*o.getIDCount(o.seed.hashKey(0, logged.ID[:]))++
	if logged.Kind == logentry.KindCancel {
		o.cancellations[logged.ID] = record
	} else {
		o.conflicts[conflictKey{logged.ID, logged.Fingerprint}] = record
		if !logged.IsLaterConflict {
			o.firstConflicts[logged.ID] = record
		}
	}
	record.bytes = logged.EstimateSize() + pendingWriteOverheadBytes
	record.account.Add(record.bytes)
	o.records.PushBack(record)
}

// evict drops the records up to appliedIndex, except suspended ones.
func (o *outcomeOverlay) evict(appliedIndex uint64) {
	for o.records.Len() > 0 && o.records.Front().Index <= appliedIndex {
		if record := o.records.PopFront(); !record.IsSuspended() {
			o.remove(record)
		}
	}
}

func (o *outcomeOverlay) remove(record *pendingWrite) {
	*o.getIDCount(o.seed.hashKey(0, record.entry.ID[:]))--
	deleteIfNewest(o.conflicts, conflictKey{record.entry.ID, record.entry.Fingerprint}, record)
	deleteIfNewest(o.firstConflicts, record.entry.ID, record)
	deleteIfNewest(o.cancellations, record.entry.ID, record)
	record.account.Add(-record.bytes)
}

func deleteIfNewest[Key, Record comparable](records map[Key]Record, key Key, record Record) {
	if records[key] == record {
		delete(records, key)
	}
}

// answerConflict answers a write whose condition failed. If the client chose the ID, other attempts may be on their
// way, so the conflict is logged first. The attempts under a generated ID are this gateway's, on discarded streams.
func (s *Sequencer) answerConflict(r *prefetchedRequest, writeScope *commit.Scope, conflict *logentry.Conflict) *api.Error {
	if r.Origin == 0 {
		s.tracker.AddConflict(s.caller, describeConflict(r, conflict), s.dependencies, s.now+writeScope.GetAbortTimeout())
		return nil
	}
	if s.tracker.HasOverdueOutcome() {
		return commit.ErrOutcomeOverdue
	}
	// Depending on the ID's first conflict ensures that OUTCOME finds one whenever a later one has committed.
	isLater := r.record.Conflict != nil || s.observe(s.outcomes.firstConflicts[r.key])
	if err := s.checkSuspension(nil); err != nil {
		return err
	}
	s.host.CountEvent("conflict_logged")
	conflict.IsOriginal = true
	record := s.logOutcome(logentry.Entry{
		Kind: logentry.KindConflict, ID: r.key, Fingerprint: r.Fingerprint, Conflict: conflict, IsLaterConflict: isLater,
	})
	return s.answerAfterConflict(r, writeScope, record)
}

// answerAfterConflict is answerAfterOutcome, within the timeout of writeScope if record waits for a write. writeScope
// may be nil.
func (s *Sequencer) answerAfterConflict(r *prefetchedRequest, writeScope *commit.Scope, record *pendingWrite) *api.Error {
	response := describeConflict(r, record.entry.Conflict)
	if !record.IsBlocked() || s.tracker.HasOverdueOutcome() {
		return s.answerAfterOutcome(record, response)
	}
	s.dependencies = s.dependencies[:0]
	s.dependencies.observe(record)
	s.tracker.AddConflict(s.caller, response, s.dependencies, s.now+writeScope.GetAbortTimeout())
	return nil
}

// logOutcome logs a conflict or a cancellation that rests on the current request's dependencies.
func (s *Sequencer) logOutcome(logged logentry.Entry) *pendingWrite {
	record := &pendingWrite{entry: logged, account: s.overlayBytes.GetAccount(s.caller.User)}
	record.Caller.User = s.caller.User
	for _, dependency := range s.dependencies {
		record.entry.Dependencies = append(record.entry.Dependencies, dependency.Index)
	}
	isSuspended := s.appendEntry(record)
	s.outcomes.add(record)
	s.tracker.AddOutcome(s.now, &record.Transaction, s.dependencies)
	if isSuspended {
		s.suspendNew(record)
	}
	return record
}

// answerAfterOutcome sends response once record, which has not aborted, has committed.
func (s *Sequencer) answerAfterOutcome(record *pendingWrite, response *api.Response) *api.Error {
	s.dependencies = s.dependencies[:0]
	if record.State == commit.Pending && s.tracker.HasOverdueOutcome() {
		return commit.ErrOutcomeOverdue
	}
	s.dependencies.observe(record)
	s.tracker.AddRead(s.caller, response, s.dependencies)
	return nil
}

// describeConflict returns the reply to r, of whose operations conflict names one.
func describeConflict(r *prefetchedRequest, conflict *logentry.Conflict) *api.Response {
	// Only a collision of fingerprints could make a recorded conflict name an operation that r lacks.
	key := r.Operations[min(conflict.Operation, len(r.Operations))-1].Key
	text := fmt.Sprintf("on key %.128q: %s", key, conflict.Cause)
	return &api.Response{Error: api.NewConflictError(conflict.Conflict, text)}
}
