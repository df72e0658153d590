package commit

import (
	"math"

	"github.com/tidwall/btree"

	"github.com/tervola/quorate/internal/host"
)

// Awaits arrive in no order of index, so no queue's head can stand for them. One that cannot be answered in the pass
// of its arrival is parked: sorted by the end of its timer, and by its index under the step in force. A pass wakes
// only those for which one of the two has come, so the others cost it nothing.

// parkedAwaits belongs to one wait queue. Every element of a byStep is also in byTimer.
type parkedAwaits struct {
	byTimer *parkedTree
	byStep  []*parkedTree
	// forcedStep and forcedAt were copied from the Scope when the timers were computed.
	forcedStep int
	forcedAt   host.Time
	totalCount uint64
}

type parkedTree = btree.BTreeG[*parkedAwait]

type parkedAwait struct {
	await *Transaction
	// number breaks ties.
	number uint64
	wakeAt host.Time
	// stepTree is nil if no index is awaited any more.
	stepTree *parkedTree
}

func newParkedTree(getKey func(*parkedAwait) uint64) *parkedTree {
	isLess := func(a, b *parkedAwait) bool {
		return getKey(a) < getKey(b) || (getKey(a) == getKey(b) && a.number < b.number)
	}
	return btree.NewBTreeGOptions(isLess, btree.Options{NoLocks: true})
}

func (p *parkedAwaits) isEmpty() bool { return p.byTimer == nil || p.byTimer.Len() == 0 }

// answerAwaits answers or parks each of the wait queue's awaits that is not parked.
func (t *Tracker) answerAwaits(l *waitQueue) {
	deadline := t.deadline
	for _, await := range l.awaits {
		t.deadline = math.MaxInt64
		if !t.tryAnswer(await) {
			l.parkAwait(t.now, await, t.deadline)
		}
	}
	l.awaits = nil
	t.deadline = deadline
	if !l.parked.isEmpty() {
		first, _ := l.parked.byTimer.Min()
		t.deadline = min(deadline, first.wakeAt)
	}
}

func (l *waitQueue) parkAwait(now host.Time, await *Transaction, wakeAt host.Time) {
	p := &l.parked
	if p.byTimer == nil {
		p.byTimer = newParkedTree(func(parked *parkedAwait) uint64 { return uint64(parked.wakeAt) })
		for range l.steps {
			p.byStep = append(p.byStep, newParkedTree(func(parked *parkedAwait) uint64 { return parked.await.Index }))
		}
	}
	p.totalCount++
	await.parked = &parkedAwait{await: await, number: p.totalCount, wakeAt: wakeAt}
	p.byTimer.Set(await.parked)
	if inForce, _ := l.scope.findStepInForce(now, await); !await.isDue && l.findMetStep(await.Index) > inForce {
		await.parked.stepTree = p.byStep[inForce]
		await.parked.stepTree.Set(await.parked)
	}
}

func (l *waitQueue) unparkAwait(await *Transaction) {
	l.parked.byTimer.Delete(await.parked)
	if await.parked.stepTree != nil {
		await.parked.stepTree.Delete(await.parked)
	}
	await.parked = nil
}

// wakeAwaits returns to l.awaits those whose timer has ended or changed, or whose step in force is met.
func (l *waitQueue) wakeAwaits(now host.Time) {
	p := &l.parked
	hasNewTimers := p.forcedStep != l.scope.forcedStep || p.forcedAt != l.scope.forcedAt || l.scope.isUnsatisfiable
	p.forcedStep = l.scope.forcedStep
	p.forcedAt = l.scope.forcedAt
	if p.isEmpty() {
		return
	}
	l.wakeWhile(p.byTimer, func(parked *parkedAwait) bool { return hasNewTimers || parked.wakeAt <= now })
	for step, tree := range p.byStep {
		l.wakeWhile(tree, func(parked *parkedAwait) bool { return l.findMetStep(parked.await.Index) <= step })
	}
}

func (l *waitQueue) wakeWhile(tree *parkedTree, isDue func(*parkedAwait) bool) {
	for first, found := tree.Min(); found && isDue(first); first, found = tree.Min() {
		l.unparkAwait(first.await)
		l.awaits = append(l.awaits, first.await)
	}
}
