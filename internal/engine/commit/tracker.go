package commit

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/gammazero/deque"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/cpucache"
	"github.com/tervola/quorate/internal/engine/telemetry"
	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/host"
)

const (
	waitQueueIdleTimeout = time.Second
	// maxWaitQueueTables bounds the sum of all wait queues' tables. One user may hold half.
	maxWaitQueueTables = 2048
	// metLookahead is how many writes ahead markMet loads. They have left the cache while they waited for the replicas.
	metLookahead = 8
	// minUnresolvedCapacity keeps each frame's confirmation from shrinking Tracker.unresolved, for the next writes to regrow.
	minUnresolvedCapacity = 4096
)

// Tracker resolves the transactions of one epoch. The leader calls it only while it holds the lease.
//
// It answers two separate questions about each write:
//
//   - Does it take effect? It commits once any step of its scope is met and it has no blocker left. A blocker is a
//     Pending write that it has read or must follow, or its own decision or copy while that is not durable.
//   - When does its client learn that? Its receipt is due once the step in force, or an earlier one, is met.
//
// So a write under "ALL, degrade to MAJORITY" commits as soon as a majority holds it, and its readers continue, while
// its receipt still waits for the last node or the timeout. The receipt is sent when both conditions hold.
//
//	           any step is met,
//	           and no blocker is left              the step in force is met
//	Pending ──────────────────────────> Committed ─────────────────────────> receipt
//	   │
//	   │ the abort timeout passes,                 the abort record is traced
//	   └──────────────────────────────> Aborted ───────────────────────────> ABORTED
//	     or a dependency aborts
//
// Every node holds a prefix of the log, so a rule holds up to one index, and the tracker keeps no confirmations for a
// single write. Writes with the same scope and tables are met in index order, and share a waitQueue. A pass therefore
// costs time for each queue and each write that changes its state, but none for a write that keeps waiting. Writes of
// different queues commit out of order; only the dependency graph of Transaction orders them.
//
// These invariants hold:
//
//   - A step is met only at or below the safe index, or on the eligible nodes of a usable table grant. So a failover
//     either has every committed write, or fences its tables.
//   - Committed and Aborted are final. A write commits only after its dependencies, and aborts with any of them.
//   - A client gets ABORTED only once no later leader can lack the abort record. If that takes too long, it gets UNKNOWN.
//   - Each request gets at most one response, and WaitingCount counts those without one.
//   - GetCommitIndex passes an entry only if every later leader would apply or skip it as this one does.
//
// decision.go, suspension.go, overwrites.go and outcomes.go each explain one kind of blocker or record.
type Tracker struct {
	// RefusalWindow is filled by the sequencer, and emptied as the traced index advances.
	RefusalWindow RefusalWindow

	// WaitingCount is the number of requests that have not been answered.
	WaitingCount int
	// FailedWriteCount counts the writes that have timed out, or that were refused for lack of capacity or confirmations.
	FailedWriteCount uint64
	// Nodes is the set of data nodes.
	Nodes api.NodeSet
	// Leader is this node.
	Leader api.NodeID
	// ConfirmationDelay is how long a write under a table grant waits before it is logged. The leader sets it.
	ConfirmationDelay time.Duration
	// MirrorDelay is how long its receipt then waits if NeedsMirror, which may be nil, holds for its client.
	MirrorDelay time.Duration
	NeedsMirror func(Client) bool
	// LogDecision makes a frame decide the writes at indexes, and returns an index in that frame.
	LogDecision func(indexes []uint64) uint64
	// Telemetry may be nil.
	Telemetry *telemetry.Recorder

	host             host.Host
	grants           *Grants
	durable, applied *api.NodeIndexes
	// logAbort appends an abort record for indexes and returns the record's index.
	logAbort func(indexes []uint64) uint64

	waitQueues                   []*waitQueue
	waitQueueTables, waiterBytes fairshare.Accounts
	// passCount counts the calls of Advance.
	passCount uint64
	// unresolved is in index order. The first entry holds back the commit index.
	unresolved deque.Deque[unresolvedEntry]
	suspender  suspender
	aborts     []*abortRecord
	outcomes   outcomeQueue
	conflicts  conflictTimers
	// grantedDecisionIndex is the log index of the newest decision that a table grant has made durable.
	grantedDecisionIndex uint64
	held                 deque.Deque[heldDependent]
	// atRisk holds the indexes acknowledged under ASYNC above the safe index.
	atRisk deque.Deque[uint64]

	// The remaining fields are scratch state of one Advance.
	now, deadline  host.Time
	ready, expired []*Transaction
	// bypassing holds a successor once for each aborted predecessor that still counts as its blocker.
	bypassing []*Transaction
}

// unresolvedEntry is a write at its own index, or at that of its copy.
type unresolvedEntry struct {
	write *Transaction
	index uint64
}

// isResolved reports whether every later leader applies, or skips, the entry as this one would.
func (e unresolvedEntry) isResolved(safeIndex uint64) bool {
	write := e.write
	if write.suspension != nil && e.index == write.Index {
		return write.suspension.recordIndex <= safeIndex
	}
	if write.State == Committed {
		return write.decisionIndex <= safeIndex
	}
	return write.State == Aborted && write.AbortRecord.State != Pending
}

// NewTracker returns a Tracker that reads the nodes' progress from durable and applied.
func NewTracker(
	h host.Host, grants *Grants, durable, applied *api.NodeIndexes, logAbort func([]uint64) uint64,
) *Tracker {
	t := &Tracker{
		host: h, grants: grants, durable: durable, applied: applied, logAbort: logAbort,
		waitQueueTables: fairshare.Accounts{Limit: maxWaitQueueTables, HeadroomDivisor: 1},
		waiterBytes:     fairshare.Accounts{Limit: maxWaiterBytes, HeadroomDivisor: waiterHeadroomDivisor},
	}
	t.unresolved.SetBaseCap(minUnresolvedCapacity)
	return t
}

// findWaitQueue may add a wait queue. Tables matter only to a table grant, so a user who has no capacity for them gets
// the wait queue without tables, whose steps are met at the safe index.
func (t *Tracker) findWaitQueue(user string, s *Scope, tables []api.TableID) *waitQueue {
	if len(s.WeakRules) == 0 {
		tables = nil
	}
	if len(tables) == 0 && s.waitQueueWithoutTables != nil {
		return s.waitQueueWithoutTables
	}
	key := make([]byte, 0, 32)
	for _, table := range tables {
		key = binary.LittleEndian.AppendUint32(key, uint32(table))
	}
	if l := s.waitQueues[string(key)]; l != nil {
		return l
	}
	account := t.waitQueueTables.GetAccount(user)
	if len(tables) > 0 && !account.HasCapacity(len(tables)) {
		t.host.CountEvent("lane_share_exhausted")
		return t.findWaitQueue(user, s, nil)
	}
	l := &waitQueue{
		scope: s, key: string(key), tables: slices.Clone(tables), steps: make([]waitQueueStep, len(s.steps)),
		user: user, charge: newCharge(account, len(tables)),
	}
	s.waitQueues[l.key] = l
	if len(tables) == 0 {
		s.waitQueueWithoutTables = l
	}
	t.waitQueues = append(t.waitQueues, l)
	return l
}

func (t *Tracker) admit(now host.Time, transaction *Transaction, s *Scope, tables []api.TableID) *waitQueue {
	l := t.findWaitQueue(transaction.Caller.User, s, tables)
	s.updateForcedStep(now)
	l.usedAt = now
	transaction.waitQueue = l
	transaction.admittedAt = now
	transaction.admittedStep = uint8(s.forcedStep)
	t.WaitingCount++
	return l
}

// AddWrite tracks a logged write to tables (ascending). Its dependencies are Pending.
func (t *Tracker) AddWrite(
	now host.Time, write *Transaction, s *Scope, tables []api.TableID, grantThreshold time.Duration, dependencies []*Transaction,
) {
	l := t.admit(now, write, s, tables)
	if l.waiting.Len() == 0 {
		l.stepInForce = s.forcedStep
	}
	l.lastIndex = write.Index
	if t.NeedsMirror == nil || !t.NeedsMirror(write.Caller.Client) {
		l.unmirroredIndex = write.Index
	}
	l.grantThreshold = grantThreshold
	l.waiting.PushBack(write)
	write.isWrite = true
	write.isRevocable = s.IsRevocable || HasRevocable(dependencies)
	write.isSuspendable = s.IsRevocable
	if s.IsRevocable {
		l.requireDecision(write)
	}
	write.dependOn(dependencies)
	t.unresolved.PushBack(unresolvedEntry{write, write.Index})
}

// GrantNeeds says which table grants cover a write: those for one of WeakRules that list Tables, which ascends.
type GrantNeeds struct {
	WeakRules []uint64
	Tables    []api.TableID
}

// AddAwait sends a receipt once await.Index meets s, and otherwise UNKNOWN. original is the write at that
// index, which has not aborted, or nil if it is no longer in memory. needs then describes it, as far as it is known.
func (t *Tracker) AddAwait(now host.Time, await *Transaction, s *Scope, original *Transaction, needs GrantNeeds) {
	isSlow := t.IsLagging(s) || (original != nil && HasSuspended([]*Transaction{original}))
	if !t.admitWaiter(await, 1, isSlow) {
		return
	}
	var tables []api.TableID
	await.original = original
	if original != nil {
		if original.State == Pending {
			await.dependOn([]*Transaction{original})
		}
		needs = GrantNeeds{original.waitQueue.scope.WeakRules, original.waitQueue.tables}
	}
	// A merge takes an entry only for a grant of one of the entry's own steps.
	if slices.Equal(s.WeakRules, needs.WeakRules) {
		tables = needs.Tables
	}
	l := t.admit(now, await, s, tables)
	l.awaits = append(l.awaits, await)
}

// AddRead sends response once dependencies, which are Pending, have committed.
func (t *Tracker) AddRead(caller Caller, response *api.Response, dependencies []*Transaction) {
	t.addWaiter(caller, response, dependencies)
}

// addWaiter returns nil if it has answered the request.
func (t *Tracker) addWaiter(caller Caller, response *api.Response, dependencies []*Transaction) *Transaction {
	response.Tag = caller.Tag
	response.Kind = caller.Kind
	if len(dependencies) == 0 {
		*caller.Respond() = *response
		return nil
	}
	read := &Transaction{Caller: caller, isMet: true, response: new(*response)}
	if !t.admitWaiter(read, len(dependencies), HasSuspended(dependencies)) {
		return nil
	}
	t.WaitingCount++
	read.dependOn(dependencies)
	return read
}

// GetCommitIndex returns the highest index up to which every entry is resolved and safe, or 0.
func (t *Tracker) GetCommitIndex() uint64 {
	for t.unresolved.Len() > 0 {
		if first := t.unresolved.Front(); !first.isResolved(t.grants.SafeIndex) {
			return min(t.grants.SafeIndex, first.index-1)
		}
		t.unresolved.PopFront()
	}
	return t.grants.SafeIndex
}

// IsResolvedThrough reports whether the log, which ends at lastIndex, is safe and has no Pending transaction. Any
// request that still waits then lacks only a receipt.
func (t *Tracker) IsResolvedThrough(lastIndex uint64) bool {
	s := &t.suspender
	pendingCount := len(t.aborts) + t.outcomes.records.Len() + s.resumable.Len() + s.resumed.Len() + len(s.unresumable)
	return pendingCount == 0 && t.GetCommitIndex() == lastIndex
}

// HasUnmetWrite reports whether a write that was admitted before admittedBefore has met no step yet.
func (t *Tracker) HasUnmetWrite(admittedBefore host.Time) bool {
	return slices.ContainsFunc(t.waitQueues, func(l *waitQueue) bool {
		return l.metCount < l.waiting.Len() && l.waiting.At(l.metCount).admittedAt < admittedBefore
	})
}

// GetAtRiskCount returns the number of writes acknowledged under ASYNC that are not yet safe.
func (t *Tracker) GetAtRiskCount() int { return t.atRisk.Len() }

// Advance commits, acknowledges and aborts what is due, and returns when the next timer ends. It has four stages:
//
//  1. It collects in t.ready whatever may commit: the transactions that have met a step, and those whose last blocker
//     has ended. Nothing commits yet.
//  2. commitReady commits those, and then the dependents that they unblock, so a chain of writes to one key commits in
//     one pass. Nothing may abort between these two stages, because commitReady does not check a state again.
//  3. acknowledgeQueues sends the receipts that are due, and collects in t.expired the writes whose abort timeout has
//     passed. It follows the commits, so a write whose confirmation and timeout fall in one pass commits.
//  4. It aborts the expired writes and their dependents under one record. Their clients get a response in a later pass,
//     when resolveAborts finds that record traced.
func (t *Tracker) Advance(now host.Time) (deadline host.Time) {
	t.now = now
	t.deadline = math.MaxInt64
	t.passCount++

	for _, l := range t.waitQueues {
		// An empty wait queue keeps its grant until its writes are safe.
		if !l.isEmpty() || l.lastIndex > t.grants.SafeIndex {
			t.evaluateQueue(l)
		}
	}
	t.markSafeIndex()
	t.releaseResumed()
	t.releaseHeld()
	t.releaseBypassing()
	t.resolveAborts()
	t.resolveOutcomes()

	t.commitReady()

	// These writes can never meet a step. Stage 3 would answer UNKNOWN for one that is still Pending.
	t.abortUnsatisfiable()
	t.acknowledgeQueues()
	t.expireConflicts()

	t.abortExpired(causeTimeout)
	t.abortUnresumable() // It reuses t.expired.
	for t.atRisk.Len() > 0 && t.atRisk.Front() <= t.grants.SafeIndex {
		t.atRisk.PopFront()
	}
	return t.deadline
}

// evaluateQueue compares one wait queue with the nodes' progress. A decision needs only that a rule holds, but a commit
// also needs a grant. So decideMet precedes updateSteps, which counts the new decision as the
// queue's last entry when it measures the need for a grant.
func (t *Tracker) evaluateQueue(l *waitQueue) {
	l.scope.updateForcedStep(t.now)
	l.scope.updateIndexes(t)
	t.decideMet(l)
	metIndex := l.updateSteps(t.now, t)
	t.releaseDecided(l, metIndex)
	l.wakeAwaits(t.now)
	t.markMet(l, metIndex)
}

// acknowledgeQueues also removes the wait queues that are idle afterwards.
func (t *Tracker) acknowledgeQueues() {
	t.waitQueues = slices.DeleteFunc(t.waitQueues, func(l *waitQueue) bool {
		t.acknowledgeDue(l)
		isObsolete := l.scope.IsRemoved && l.lastIndex <= t.grants.SafeIndex
		isIdle := l.isEmpty() && (isObsolete || t.now-l.usedAt > waitQueueIdleTimeout)
		if isIdle {
			delete(l.scope.waitQueues, l.key)
			l.scope.waitQueueWithoutTables = l.scope.waitQueues[""]
			l.charge.release()
		}
		return isIdle
	})
}

func (t *Tracker) markMet(l *waitQueue, metIndex uint64) {
	for ; l.metCount < l.waiting.Len() && l.waiting.At(l.metCount).Index <= metIndex; l.metCount++ {
		if next := l.metCount + metLookahead; next < l.waiting.Len() {
			cpucache.PrefetchForWrite(l.waiting.At(next))
		}
		t.setMet(l.waiting.At(l.metCount))
	}
	for _, await := range l.awaits {
		if !await.isMet && await.Index <= metIndex {
			t.setMet(await)
		}
	}
}

func (t *Tracker) setMet(transaction *Transaction) {
	transaction.isMet = true
	t.queueIfReady(transaction)
}

func (t *Tracker) releaseBlocker(transaction *Transaction) {
	transaction.blockerCount--
	t.queueIfReady(transaction)
}

func (t *Tracker) queueIfReady(transaction *Transaction) {
	if transaction.suspension != nil {
		t.queueIfResumable(transaction)
	}
	if transaction.isMet && transaction.blockerCount == 0 && transaction.State == Pending {
		t.ready = append(t.ready, transaction)
	}
}

// commitReady commits the ready transactions and, transitively, the dependents that they unblock.
func (t *Tracker) commitReady() {
	for i := 0; i < len(t.ready); i++ {
		transaction := t.ready[i]
		transaction.State = Committed
		for offset, dependent := range transaction.listBlocked() {
			if offset < len(transaction.dependents) && t.holdDependent(transaction, dependent) {
				continue
			}
			dependent.blockerCount--
			if transaction.suspension != nil {
				dependent.resumedBlockerCount--
			}
			t.queueIfReady(dependent)
		}
		transaction.dependents = nil
		transaction.unlinkKeys()
		t.queueIfSuspended(transaction)
		switch {
		case transaction.isAnswered:
		case transaction.response != nil:
			*t.startResponse(transaction) = *transaction.response
		case transaction.isDue:
			if step := transaction.waitQueue.findMetStep(transaction.Index); step <= int(transaction.metStep) {
				t.recordMetStep(transaction, step, transaction.Index)
			}
			t.sendReceipt(transaction)
		}
	}
	clear(t.ready)
	t.ready = t.ready[:0]
}

func (t *Tracker) startResponse(transaction *Transaction) *api.Response {
	t.markAnswered(transaction)
	return transaction.Caller.Respond()
}
