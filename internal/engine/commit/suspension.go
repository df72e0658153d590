package commit

import (
	"slices"
	"time"

	"github.com/gammazero/deque"

	"github.com/tervola/quorate/internal/host"
)

// Replicas apply the log in order, so one write that waits for a slow node would stop them all. Such a write is
// suspended instead: a frame's header tells the replicas to skip it and keep it as an intent, and the commit index
// passes it once that frame is safe. The write stays Pending on the leader, so only the requests that use its
// keys wait for it. When it has met a step it is resumed: the leader logs it again under its original version.
//
//	logged at i ──rule lags──> suspended ──step met at i──> resumed at j ──j is safe──> committed
//
// It commits only when that copy is safe, so a successor, which drops every intent, loses nothing acknowledged.
// For the same reason, whatever read a suspended write is suspended too, in the same frame or an earlier one.
// Such a dependent is resumed right after what it read, before its own step is met if any epoch's start would
// meet that step. Otherwise the writes to a busy key would never leave the slow path.
//
// With two data nodes, one rollback can destroy a copy that is safe. So there it must reach both nodes, and a write
// that the other node is not confirming is aborted instead of resumed.
// See journal/waiting-writes.md.

const (
	// suspensionLag is how far a scope may trail the safe index before its writes are suspended.
	suspensionLag = 200 * time.Millisecond
	// safeMarkInterval is the resolution of that lag.
	safeMarkInterval = suspensionLag / 8
)

// suspension is the state of a suspended Transaction.
type suspension struct {
	// recordIndex is in the frame that announced the suspension.
	recordIndex uint64
	// resumeIndex is the index of the copy, or 0. Until it is safe, it counts as one of the transaction's blockers.
	resumeIndex uint64
	isQueued    bool
}

// suspender is the part of a Tracker that decides what to suspend and resume.
type suspender struct {
	// marks holds recent safe indexes, oldest first. laggingIndex has been safe for suspensionLag.
	marks        deque.Deque[safeMark]
	laggingIndex uint64
	// resumable waits for TakeResumable, and resumed, in order of resumeIndex, for the safe index. resolved
	// waits for TakeApplied.
	resumable, resumed, resolved deque.Deque[*Transaction]
	// unresumable waits for the next Advance, which aborts it.
	unresumable []*Transaction
}

type safeMark struct {
	at    host.Time
	index uint64
}

// IsSuspended reports whether the transaction was ever suspended.
func (t *Transaction) IsSuspended() bool { return t.suspension != nil }

// GetResumeIndex returns the index of a resumed transaction's copy, or 0.
func (t *Transaction) GetResumeIndex() uint64 {
	if t == nil || t.suspension == nil {
		return 0
	}
	return t.suspension.resumeIndex
}

// HasSuspended reports whether an entry with these dependencies must be suspended from the start.
func HasSuspended(dependencies []*Transaction) bool {
	return slices.ContainsFunc(dependencies, (*Transaction).waitsForResume)
}

func (t *Transaction) waitsForResume() bool {
	return t.suspension != nil && t.suspension.resumeIndex == 0
}

// IsLagging reports whether a write under s would be suspended now.
func (t *Tracker) IsLagging(s *Scope) bool {
	return s.IsRevocable && !slices.ContainsFunc(s.steps, func(candidate step) bool {
		return candidate.Rule.FindIndex(t.durable, t.Nodes) >= t.suspender.laggingIndex
	})
}

// GetSafeIndex returns Grants.SafeIndex.
func (t *Tracker) GetSafeIndex() uint64 { return t.grants.SafeIndex }

func (t *Tracker) markSafeIndex() {
	s := &t.suspender
	if s.marks.Len() == 0 || t.now-s.marks.Back().at >= safeMarkInterval {
		s.marks.PushBack(safeMark{t.now, t.grants.SafeIndex})
	}
	for t.now-s.marks.Front().at >= suspensionLag {
		s.laggingIndex = s.marks.PopFront().index
	}
}

// SuspendLagging suspends the unmet writes of the scopes that lag, with whatever read them, and returns them. The
// caller announces them in the frame that holds recordIndex. Call it after Advance.
func (t *Tracker) SuspendLagging(recordIndex uint64) (suspended []*Transaction) {
	for _, l := range t.waitQueues {
		if l.metCount == l.waiting.Len() || l.examinedIndex == l.lastIndex || !t.IsLagging(l.scope) {
			continue
		}
		for i := l.waiting.Len() - 1; i >= l.metCount && l.waiting.At(i).Index > l.examinedIndex; i-- {
			suspended = t.appendIfSuspendable(suspended, l.waiting.At(i), recordIndex)
		}
		l.examinedIndex = l.lastIndex
	}
	for i := 0; i < len(suspended); i++ {
		for _, dependent := range suspended[i].listBlocked() {
			suspended = t.appendIfSuspendable(suspended, dependent, recordIndex)
		}
	}
	return suspended
}

func (t *Tracker) appendIfSuspendable(suspended []*Transaction, write *Transaction, recordIndex uint64) []*Transaction {
	if !write.isWrite || write.State != Pending || write.suspension != nil {
		return suspended
	}
	t.Suspend(write, recordIndex)
	return append(suspended, write)
}

// Suspend suspends a Pending write or outcome record. The caller announces it in the frame that holds recordIndex.
func (t *Tracker) Suspend(write *Transaction, recordIndex uint64) {
	write.suspension = &suspension{recordIndex: recordIndex}
	write.blockerCount++
}

// queueIfResumable queues a suspended transaction whose blockers have all been resumed. Its copy needs no decision,
// so a successor would commit it: a revocable one must first have met a step.
func (t *Tracker) queueIfResumable(write *Transaction) {
	s := write.suspension
	if s.isQueued || write.State != Pending || write.blockerCount-1 > write.resumedBlockerCount {
		return
	}
	if write.isMet || write.waitQueue == nil || !write.waitQueue.scope.IsRevocable {
		s.isQueued = true
		t.suspender.resumable.PushBack(write)
	}
}

// TakeResumable returns the next transaction to resume, or nil. The caller logs its copy and calls Resume.
func (t *Tracker) TakeResumable() *Transaction {
	for queue := &t.suspender.resumable; queue.Len() > 0; {
		switch write := queue.PopFront(); {
		case write.State != Pending:
		case write.isWrite && t.grants.redundantIndex < min(write.Index, t.grants.SafeIndex):
			t.suspender.unresumable = append(t.suspender.unresumable, write)
		default:
			return write
		}
	}
	return nil
}

// Resume records that write's copy has been logged at index.
func (t *Tracker) Resume(write *Transaction, index uint64) {
	write.suspension.resumeIndex = index
	t.suspender.resumed.PushBack(write)
	t.unresolved.PushBack(unresolvedEntry{write, index})
	for _, dependent := range write.listBlocked() {
		dependent.resumedBlockerCount++
		t.queueIfReady(dependent)
	}
}

// releaseResumed lets the transactions commit whose copies are safe.
func (t *Tracker) releaseResumed() {
	for queue := &t.suspender.resumed; queue.Len() > 0 && t.isCopyDurable(queue.Front()); {
		t.releaseBlocker(queue.PopFront())
	}
}

func (t *Tracker) isCopyDurable(resumed *Transaction) bool {
	if resumed.isWrite && resumed.State == Pending {
		return resumed.GetResumeIndex() <= t.grants.redundantIndex
	}
	return resumed.GetResumeIndex() <= t.grants.SafeIndex
}

func (t *Tracker) abortUnresumable() {
	t.expired = t.suspender.unresumable
	t.suspender.unresumable = nil
	t.abortExpired(causeSingleNode)
}

// queueIfSuspended hands a transaction that has just committed or aborted to TakeApplied.
func (t *Tracker) queueIfSuspended(write *Transaction) {
	if write.suspension != nil {
		t.suspender.resolved.PushBack(write)
	}
}

// TakeApplied returns the next suspended transaction whose copy or abort record is at most appliedIndex, or nil.
func (t *Tracker) TakeApplied(appliedIndex uint64) *Transaction {
	queue := &t.suspender.resolved
	if queue.Len() == 0 {
		return nil
	}
	outcomeIndex := queue.Front().GetResumeIndex()
	if record := queue.Front().AbortRecord; record != nil {
		outcomeIndex = record.Index
	}
	if outcomeIndex > appliedIndex {
		return nil
	}
	return queue.PopFront()
}
