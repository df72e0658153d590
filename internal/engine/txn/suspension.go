package txn

import (
	"maps"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/engine/commit"
	"github.com/tervola/quorate/internal/engine/monitor"
	"github.com/tervola/quorate/internal/host"
)

const (
	// Suspended entries may take one part in suspendedShare of the overlay's budget.
	suspendedShare = 8
	// maxPassKeys bounds what one pass resumes or releases, so that a returning replica delays no other request.
	maxPassKeys = 256
)

var errSuspendedFull = api.NewOverloadError(
	"this user's share of the leader's memory budget for writes that wait for a lagging node is full")

// suspendedSet holds the entries that commit.Tracker has suspended. They stay in their overlay after the applied
// index has passed them, until their copy or their abort record is applied too.
type suspendedSet struct {
	byIndex map[uint64]*pendingWrite
	// keys holds the written keys in order, so that a range visits only its own.
	keys sortedKeys
	// lastResumeIndex is the index of the newest copy.
	lastResumeIndex uint64
	// isReleasing says that the last release has reached maxPassKeys.
	isReleasing bool
	// drains prolongs the refusals for a full budget.
	drains map[userScope]*monitor.Drain
}

type userScope struct {
	user  string
	scope *commit.Scope
}

func newSuspendedSet() suspendedSet {
	return suspendedSet{byIndex: map[uint64]*pendingWrite{}, keys: newSortedKeys(), drains: map[userScope]*monitor.Drain{}}
}

// visitQueue visits the entries that take returns, up to maxPassKeys. It reports whether take may have more.
func (s *suspendedSet) visitQueue(take func() *commit.Transaction, visit func(*pendingWrite)) (hasMore bool) {
	for keyCount := 0; keyCount < maxPassKeys; {
		write := take()
		if write == nil {
			return false
		}
		pending := s.byIndex[write.Index]
		keyCount += max(len(pending.hashes), 1)
		visit(pending)
	}
	return true
}

func (s *Sequencer) addSuspended(pending *pendingWrite) {
	set := &s.overlay.suspended
	set.byIndex[pending.Index] = pending
	set.keys.addWrites(pending.entry.ListRowWrites())
	s.suspendedBytes.GetAccount(pending.Caller.User).Add(pending.bytes)
}

func (s *Sequencer) waitsForSuspended() bool {
	return commit.HasSuspended(s.dependencies) || commit.HasSuspendedPredecessor(s.predecessors)
}

// appendEntry logs the current request's entry. If that waits for a suspended one, its own frame suspends it.
func (s *Sequencer) appendEntry(pending *pendingWrite) (isSuspended bool) {
	isSuspended = s.waitsForSuspended()
	if isSuspended {
		s.appender.Suspend(s.appender.GetLastIndex() + 1)
	}
	pending.Index = s.appender.Append(&pending.entry)
	return isSuspended
}

// suspendNew completes appendEntry once the tracker has the entry.
func (s *Sequencer) suspendNew(pending *pendingWrite) {
	s.tracker.Suspend(&pending.Transaction, pending.Index)
	s.addSuspended(pending)
}

// checkSuspension refuses an entry that would be suspended beyond the budget. writeScope is nil for an outcome record.
func (s *Sequencer) checkSuspension(writeScope *commit.Scope) *api.Error {
	set, key := &s.overlay.suspended, userScope{s.caller.User, writeScope}
	isFull := !s.suspendedBytes.GetAccount(s.caller.User).HasCapacity(0)
	if isFull && writeScope != nil && s.tracker.IsLagging(writeScope) {
		set.startDrain(s.host.Now(), key)
		return errSuspendedFull
	}
	if drain := set.drains[key]; drain != nil {
		if drain.Update(s.host.Now(), writeScope.Monitor.Lag) {
			return errSuspendedFull
		}
		delete(set.drains, key)
	}
	if isFull && s.waitsForSuspended() {
		return errSuspendedFull
	}
	return nil
}

func (s *suspendedSet) startDrain(now host.Time, key userScope) {
	if s.drains[key] == nil {
		maps.DeleteFunc(s.drains, func(_ userScope, drain *monitor.Drain) bool { return drain.HasEnded(now) })
		s.drains[key] = new(monitor.Drain)
	}
	s.drains[key].Start(now, key.scope.Monitor.Lag)
}

// AdvanceSuspension logs the suspensions and resumptions that the tracker's last Advance has made due. It reports
// whether any remain, or any release.
func (s *Sequencer) AdvanceSuspension() (hasMore bool) {
	set := &s.overlay.suspended
	hasMore = set.visitQueue(s.tracker.TakeResumable, s.resume) || set.isReleasing
	suspended := s.tracker.SuspendLagging(s.appender.GetLastIndex() + 1)
	for _, write := range suspended {
		s.appender.Suspend(write.Index)
		pending := s.overlay.findByIndex(write.Index)
		if pending == nil {
			pending = s.outcomes.records.At(findOffset(&s.outcomes.records, write.Index))
		}
		s.addSuspended(pending)
	}
	if len(suspended) > 0 {
		s.host.CountEvent("write_suspended")
		s.appender.Append(&logentry.Entry{Kind: logentry.KindNoop})
	}
	return hasMore
}

func (s *Sequencer) resume(pending *pendingWrite) {
	resumed := pending.entry
	resumed.Dependencies = nil
	if conflict := resumed.Conflict; conflict != nil {
		resumed.Conflict = &logentry.Conflict{Conflict: conflict.Conflict, Cause: conflict.Cause}
	}
	if resumed.Kind == logentry.KindWrite {
		resumed = logentry.NewCopy(logentry.KindResumed, &pending.entry, pending.Version)
	}
	index := s.appender.Append(&resumed)
	s.host.CountEvent("write_resumed")
	s.tracker.Resume(&pending.Transaction, index)
	s.overlay.suspended.lastResumeIndex = index
}

// releaseSuspended evicts the suspended entries whose outcome every prefetch sees at appliedIndex.
func (s *Sequencer) releaseSuspended(appliedIndex uint64) {
	set := &s.overlay.suspended
	takeApplied := func() *commit.Transaction { return s.tracker.TakeApplied(appliedIndex) }
	set.isReleasing = set.visitQueue(takeApplied, s.release)
}

func (s *Sequencer) release(pending *pendingWrite) {
	set := &s.overlay.suspended
	delete(set.byIndex, pending.Index)
	set.keys.removeWrites(pending.entry.ListRowWrites())
	s.suspendedBytes.GetAccount(pending.Caller.User).Add(-pending.bytes)
	if pending.entry.Kind == logentry.KindWrite {
		s.overlay.removeRetained(pending)
	} else {
		s.outcomes.remove(pending)
	}
}
