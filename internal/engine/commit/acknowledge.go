package commit

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/cpucache"
)

// acknowledgeDue answers the wait queue's transactions whose step in force is met, and collects those whose
// abort timeout has passed.
func (t *Tracker) acknowledgeDue(l *waitQueue) {
	for l.waiting.Len() > 0 {
		if l.metCount > metLookahead {
			cpucache.PrefetchForWrite(l.waiting.At(metLookahead))
		}
		write := l.waiting.Front()
		if !t.tryAnswer(write) {
			if !write.isDue {
				break
			}
			l.blocked.PushBack(write)
		}
		l.waiting.PopFront()
		l.metCount = max(l.metCount-1, 0)
	}
	for l.blocked.Len() > 0 && t.tryAnswer(l.blocked.Front()) {
		l.blocked.PopFront()
	}
	t.answerAwaits(l)
	if len(l.laterAwaits) > 0 {
		l.awaits, l.laterAwaits = l.laterAwaits, nil
		t.deadline = t.now
	}
}

// tryAnswer reports whether transaction needs no further attention from its wait queue.
func (t *Tracker) tryAnswer(transaction *Transaction) bool {
	if transaction.isAnswered || transaction.State == Aborted {
		return true
	}
	l := transaction.waitQueue
	inForce, deadline := l.scope.findStepInForce(t.now, transaction)
	if !transaction.isDue {
		if transaction.isWrite {
			l.stepInForce = inForce
		}
		if step := l.findMetStep(transaction.Index); step <= inForce {
			if delayEnd := transaction.admittedAt + l.scope.Monitor.CommitDelay; t.now < delayEnd {
				t.deadline = min(t.deadline, delayEnd)
				return false
			}
			t.recordMetStep(transaction, step, transaction.Index)
		}
	}
	if transaction.waitsForDecision() && inForce == len(l.steps)-1 {
		deadline += recordTimeout
	}
	switch {
	case transaction.isDue && transaction.State == Committed:
		t.sendReceipt(transaction)
	case l.scope.isUnsatisfiable && !transaction.isDue:
		t.failReceipt(transaction, causeRemoval) // abortUnsatisfiable has left no Pending write in l.waiting.
	case t.now < deadline:
		t.deadline = min(t.deadline, deadline)
		return false
	case transaction.isWrite && transaction.State == Pending:
		t.FailedWriteCount++
		t.expired = append(t.expired, transaction)
	default:
		t.host.CountEvent("receipt_timeout")
		t.failReceipt(transaction, causeTimeout)
	}
	return true
}

func (t *Tracker) failReceipt(transaction *Transaction, cause abortCause) {
	t.startResponse(transaction).Error = api.Errorf(api.CodeUnknown, "the write at %v has not met %s %s",
		transaction.Version, transaction.waitQueue.scope.GetFloor(), cause)
}

func (t *Tracker) recordMetStep(transaction *Transaction, step int, index uint64) {
	transaction.isDue = true
	transaction.metStep = uint8(step)
	transaction.confirmedBy = t.listConfirmers(index, transaction.waitQueue.scope.steps[step].Rule)
}

// findReceiptIndex returns the index at which the rule of a due receipt must hold. A rule that speaks of applied
// writes concerns the copy of a suspended one.
func (t *Tracker) findReceiptIndex(transaction *Transaction) uint64 {
	write := transaction
	if !write.isWrite {
		write = transaction.original
	}
	index := t.findDurabilityIndex(transaction.Index, write)
	rule, resumeIndex := &transaction.waitQueue.scope.steps[transaction.metStep].Rule, write.GetResumeIndex()
	if resumeIndex > index && rule.HasVisibleTerm() {
		return resumeIndex
	}
	return index
}

// awaitLaterIndex reports whether a due receipt must wait until its rule holds at a later index. The request then
// continues as an await of that index.
func (t *Tracker) awaitLaterIndex(transaction *Transaction) bool {
	if transaction.isContinued {
		return false
	}
	index := t.findReceiptIndex(transaction)
	if index == transaction.Index {
		return false
	}
	if step := transaction.waitQueue.findMetStep(index); step <= int(transaction.metStep) {
		t.recordMetStep(transaction, step, index)
		return false
	}
	t.markAnswered(transaction)
	t.WaitingCount++
	l := transaction.waitQueue
	l.laterAwaits = append(l.laterAwaits, &Transaction{
		Caller: transaction.Caller, Index: index, Version: transaction.Version, Results: transaction.Results, ZeroBases: transaction.ZeroBases,
		Leader: transaction.Leader, IsReplayed: transaction.IsReplayed, waitQueue: l, admittedAt: t.now,
		admittedStep: transaction.metStep, isContinued: true, continuesWrite: transaction.isWrite, Timer: transaction.Timer,
	})
	t.deadline = t.now
	return true
}

func (t *Tracker) sendReceipt(transaction *Transaction) {
	if t.awaitLaterIndex(transaction) {
		return
	}
	s := transaction.waitQueue.scope
	step, reason := &s.steps[transaction.metStep], s.findReason(t.now, transaction)
	if transaction.isWrite || transaction.continuesWrite {
		step.receiptCounts[reason]++
		t.Telemetry.AddReceipt(t.now, transaction.Timer, int(transaction.metStep))
		if step.Rule.Async && transaction.Index > t.grants.SafeIndex {
			t.atRisk.PushBack(transaction.Index)
		}
	}
	// The rule was evaluated for this leader. It need not hold for the one that accepted an inherited write.
	if step.dependsOnLeader {
		transaction.Leader = t.Leader
	}
	t.startResponse(transaction).Receipt = api.Receipt{
		Position: transaction.Version, Rule: step.Rule.Text, ConfirmedBy: transaction.confirmedBy,
		Results: transaction.Results, ZeroBases: transaction.ZeroBases,
		Degraded: transaction.metStep > 0, AtRisk: step.Rule.Async, Reason: reason, Leader: transaction.Leader,
		Replayed: transaction.IsReplayed,
	}
}
