package commit

import (
	"time"

	"github.com/gammazero/deque"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

// waitQueue holds the transactions that share a scope and a set of written tables. Their steps are met, and
// their timers end, in queue order, so only the head of each queue is examined.
type waitQueue struct {
	scope  *Scope
	key    string
	tables []api.TableID
	// user made the wait queue, and is charged for its tables and its grants.
	user   string
	charge charge
	// grantThreshold is the time that a table grant must save a step. At 0, the grant is open while any write waits.
	grantThreshold time.Duration
	steps          []waitQueueStep
	// lastIndex is the index of the newest write or decision, and stepInForce the step of the last one examined.
	lastIndex   uint64
	stepInForce int
	usedAt      host.Time
	// unmirroredIndex is that of the newest write whose receipt needs no mirror.
	unmirroredIndex uint64
	// The writes up to examinedIndex need no suspension for this wait queue's sake any more.
	examinedIndex uint64

	// waiting holds writes whose step in force is not met. Its first metCount have met some step.
	waiting  deque.Deque[*Transaction]
	metCount int
	// blocked holds writes that wait only for their dependencies.
	blocked deque.Deque[*Transaction]
	// Under a revocable scope, each write is blocked while it is in undecided, and then in decided until its
	// decisionIndex is at most durableDecisionIndex.
	undecided, decided   deque.Deque[*Transaction]
	durableDecisionIndex uint64
	// awaits holds duplicates and AWAIT requests, until a pass has examined and parked them.
	awaits []*Transaction
	// laterAwaits holds the requests that this pass has continued. They join awaits after it has answered those: one that
	// became due without Tracker.markMet would stay parked until its timeout.
	laterAwaits []*Transaction
	parked      parkedAwaits
}

type waitQueueStep struct {
	// The step is met up to metIndex, and can be acknowledged up to visibleIndex <= metIndex.
	metIndex, visibleIndex uint64
	// delayedIndex has satisfied the rule since delayedAt. It is replaced once it is safe.
	delayedIndex uint64
	delayedAt    host.Time
}

func (l *waitQueue) isEmpty() bool {
	return l.waiting.Len()+l.blocked.Len()+len(l.awaits)+len(l.laterAwaits) == 0 && l.parked.isEmpty()
}

// updateSteps recomputes how far each step is met, and returns the highest such index.
func (l *waitQueue) updateSteps(now host.Time, t *Tracker) (metIndex uint64) {
	safeIndex := t.grants.SafeIndex
	for i := range l.steps {
		state, definition := &l.steps[i], &l.scope.steps[i]
		ruleIndex := definition.ruleIndex
		state.metIndex = min(ruleIndex, safeIndex)
		if definition.isWeak && len(l.tables) > 0 {
			if eligible := t.grants.findEligible(definition.fingerprint, l.tables); eligible != 0 {
				state.metIndex = max(state.metIndex, definition.Rule.FindIndex(t.durable, eligible))
			}
			if state.delayedIndex <= safeIndex || i > l.stepInForce {
				state.delayedIndex = min(ruleIndex, l.lastIndex)
				state.delayedAt = now
			}
			// A grant saves the wait for the safe index, but adds the wait for a confirmation of the epoch, and for
			// a mirror. A grant without a net gain would only expose its tables to a fence.
			gain := now - state.delayedAt - t.ConfirmationDelay
			if l.unmirroredIndex <= safeIndex {
				gain -= t.MirrorDelay
			}
			isDelayed := state.delayedIndex > safeIndex && gain > l.grantThreshold
			if i <= l.stepInForce && (isDelayed || (l.grantThreshold == 0 && l.waiting.Len() > 0)) {
				t.grants.request(now, definition, l)
			}
		}
		state.visibleIndex = min(state.metIndex, definition.visibleIndex)
		metIndex = max(metIndex, state.metIndex)
	}
	return metIndex
}

// findMetStep returns the earliest step that index can be acknowledged under, or the number of steps.
func (l *waitQueue) findMetStep(index uint64) int {
	for i := range l.steps {
		if index <= l.steps[i].visibleIndex {
			return i
		}
	}
	return len(l.steps)
}
