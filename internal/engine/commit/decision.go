package commit

import (
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/scope"
)

// A new leader serves only once the writes that it inherits meet a log grant. That is enough for a scope with a step
// that every log grant implies. Any other scope is revocable: only its own leader can know that one of its writes has
// met a step. That leader says so in a later frame's header, the decision, and the write commits once the decision is
// as durable as any acknowledged entry: safe, or confirmed under a table grant for one of the write's steps.
//
//	logged at i ──a step holds at i──> decided at j ──j is safe or meets a table grant──> committed
//
// So a write without a decision was neither acknowledged nor read, and a successor aborts it: at once, or by the merge
// if the decision may be behind a fence. The copy of a suspended write serves as its decision.
// One rollback can destroy a decision that has one copy, so such a write's entry names the holders that replace it.
// See journal/inherited-writes.md.

// isRevocable reports whether a log grant can be met while none of steps is.
func isRevocable(steps []scope.Step, baseRule scope.Rule) bool {
	// With an even number of data nodes, a successor may serve under the grant for half of them.
	dataNodes := baseRule.GetNodes()
	weakestLogRule := scope.NewRule("", dataNodes, (dataNodes.Count()+1)/2)
	for _, step := range steps {
		// The leader that inherits a write meets ASYNC by itself.
		if step.Rule.Async || weakestLogRule.Implies(step.Rule) {
			return false
		}
	}
	return true
}

// findProof returns nil if a decision under steps is durable only on two nodes or more.
func findProof(steps []scope.Step, dataNodes api.NodeSet) *logentry.Proof {
	var sufficient api.NodeSet
	for node := range dataNodes.All() {
		alone := api.NodeSet(0).With(node)
		if slices.ContainsFunc(steps, func(step scope.Step) bool { return step.Rule.IsMetBy(alone) }) {
			sufficient |= alone
		}
	}
	switch {
	case sufficient != 0:
		return &logentry.Proof{Nodes: sufficient, Count: 1}
	case isSafeOnOneNode(dataNodes):
		// After a restart of either node, the failover waits for both reports.
		return &logentry.Proof{Nodes: dataNodes, Count: 2}
	default:
		return nil
	}
}

// isSafeOnOneNode reports whether the grant for half of dataNodes needs only one.
func isSafeOnOneNode(dataNodes api.NodeSet) bool { return dataNodes.Count() == 2 }

// requireDecision blocks a new write under a revocable scope.
func (l *waitQueue) requireDecision(write *Transaction) {
	write.blockerCount++
	l.undecided.PushBack(write)
}

// decideMet logs the decision of the wait queue's writes for which a step holds. It does not wait until they are safe,
// since the decision follows them in the log.
func (t *Tracker) decideMet(l *waitQueue) {
	var ruleIndex uint64
	for i := range l.scope.steps {
		ruleIndex = max(ruleIndex, l.scope.steps[i].ruleIndex)
	}
	var indexes []uint64
	for l.undecided.Len() > 0 && (l.undecided.Front().Index <= ruleIndex || l.undecided.Front().State == Aborted) {
		switch write := l.undecided.PopFront(); {
		case write.State == Aborted:
		case write.IsSuspended():
			t.releaseBlocker(write)
		default:
			indexes = append(indexes, write.Index)
			l.decided.PushBack(write)
		}
	}
	if len(indexes) == 0 {
		return
	}
	l.lastIndex = t.LogDecision(indexes)
	for i := l.decided.Len() - len(indexes); i < l.decided.Len(); i++ {
		l.decided.At(i).decisionIndex = l.lastIndex
	}
}

// releaseDecided lets the wait queue's writes commit whose decisions are durable. metIndex is the result of
// updateSteps.
func (t *Tracker) releaseDecided(l *waitQueue, metIndex uint64) {
	safeIndex := t.grants.SafeIndex
	if !isSafeOnOneNode(l.scope.nodes) {
		// The cluster may since have shrunk to two data nodes, for which these entries carry no proof.
		safeIndex = t.grants.redundantIndex
	}
	l.durableDecisionIndex = max(l.durableDecisionIndex, metIndex, safeIndex)
	for l.decided.Len() > 0 && l.decided.Front().decisionIndex <= l.durableDecisionIndex {
		write := l.decided.PopFront()
		if write.decisionIndex > t.grants.SafeIndex {
			t.grantedDecisionIndex = max(t.grantedDecisionIndex, write.decisionIndex)
		}
		t.releaseBlocker(write)
	}
}

// waitsForDecision reports whether the write's decision is logged, but not durable yet.
func (t *Transaction) waitsForDecision() bool {
	return t.decisionIndex > t.waitQueue.durableDecisionIndex
}

// findDurabilityIndex returns the index at which to evaluate a rule for the committed write at index. That is its
// decision's until the decision is safe, because the write survives only with it. write is nil if it is no longer in
// memory.
func (t *Tracker) findDurabilityIndex(index uint64, write *Transaction) uint64 {
	var decisionIndex uint64
	if write != nil {
		decisionIndex = write.decisionIndex
	} else if index > t.GetCommitIndex() {
		decisionIndex = t.grantedDecisionIndex
	}
	if decisionIndex <= t.grants.SafeIndex {
		return index
	}
	return max(index, decisionIndex)
}

// heldDependent waits until the decision of a committed dependency is safe.
type heldDependent struct {
	dependent     *Transaction
	decisionIndex uint64
}

// holdDependent reports whether dependent stays blocked although write has committed. While write's decision is not
// safe, a successor may have dependent's entry without it, and would abort dependent. That cannot happen if
// dependent's entry, or its own decision, follows that decision in the log.
func (t *Tracker) holdDependent(write, dependent *Transaction) bool {
	if write.decisionIndex <= t.grants.SafeIndex || !dependent.isWrite {
		return false
	}
	isUndecided := dependent.waitQueue != nil && dependent.waitQueue.scope.IsRevocable && dependent.decisionIndex == 0
	if isUndecided || max(dependent.Index, dependent.decisionIndex) >= write.decisionIndex {
		return false
	}
	t.held.PushBack(heldDependent{dependent, write.decisionIndex})
	return true
}

func (t *Tracker) releaseHeld() {
	for t.held.Len() > 0 && t.held.Front().decisionIndex <= t.grants.SafeIndex {
		t.releaseBlocker(t.held.PopFront().dependent)
	}
}
