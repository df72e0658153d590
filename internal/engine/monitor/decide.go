package monitor

import (
	"cmp"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/scope"
)

// The percentages are of a step's timeout.
const (
	// minExcessPercent is how much longer than the later steps a late replica takes.
	minExcessPercent = 50
	// risingPercent is the wait at which a rising latency earns a skip, before any write times out.
	risingPercent = 90
)

// ScopeState is the monitor's decision on one scope.
type ScopeState struct {
	// Step is the first step that the monitor has not degraded.
	Step int
	// OperatorStep is the step that an operator has brought into force. The monitor only reads it.
	OperatorStep int
	// SuspendsWrites says that the scope's writes are suspended while it lags. The monitor only reads it.
	SuspendsWrites bool
	// Lag is that of the step with the lowest.
	Lag time.Duration
	// Unreachable is set if no step is predicted to be met before the abort timeout, and during the drain that follows.
	// Blocking then holds the nodes that the floor waits for.
	Unreachable bool
	Blocking    api.NodeSet
	// IsBacklogged says that the scope is Unreachable although a node of Blocking is running. That node has a backlog,
	// which every further log entry lengthens.
	IsBacklogged bool
	// CommitDelay is the minimum latency that LAG CONTROL imposes.
	CommitDelay     time.Duration
	TransitionCount uint64

	// siblingCount is the number of inline scopes of this one's user; nil for a scope of the catalog.
	siblingCount *int
	// skippedTime is the time that Update has not yet accounted for. It skips no scope before the first revision.
	skippedTime time.Duration
	isRevised   bool
	drain       Drain
	limit       transitionLimit

	name       string
	definition *scope.Scope
	// decision is the last one that Update has reported. The monitor has been at a later step since degradedAt, or 0.
	decision   decision
	degradedAt host.Time
	// decidedAt is the time of the event that reported decision.
	decidedAt host.Time
	// steps has no element for the floor.
	steps []stepState
}

type stepState struct {
	// skipped holds the replicas that the step does not wait for. held is those of them that have a fault, a hold or a
	// rising latency.
	skipped, held api.NodeSet
	// skippedAt holds the time at which each replica last entered skipped.
	skippedAt [api.MaxMembers]host.Time
	// cause is api.NoNode unless the step is degraded.
	cause    api.NodeID
	replicas [api.MaxMembers]lateness
	stalls   stallHistory
	// sharedBudget counts the time in which the step waits for a stalled replica that has no fault of its own.
	sharedBudget stallBudget
	// stalledAt is when a replica last stalled.
	stalledAt host.Time
	holds     holds
	// fallbackTimelyAt is when a later step was last expected to be met within this one's timeout.
	fallbackTimelyAt host.Time
}

// updateSteps returns the first step whose rule needs no skipped replica.
func (m *Monitor) updateSteps(now host.Time, elapsed time.Duration, state *ScopeState) int {
	first := len(state.steps)
	fallbackWait := m.waits.findForRule(&state.definition.Steps[first].Rule)
	for i := first - 1; i >= 0; i-- {
		step, definition := &state.steps[i], &state.definition.Steps[i]
		nodes := definition.Rule.GetNodes()
		if i < state.OperatorStep {
			// A fault during an operator's degrade causes no transition, so the next one is no repetition.
			step.holds.recursUntil = 0
		}
		if m.options.Policy == PolicyPredictive {
			m.updateSkipped(now, elapsed, step, definition, fallbackWait)
		}
		if definition.Rule.IsMetBy(nodes &^ step.skipped) {
			first = i
			step.cause = api.NoNode
		} else {
			m.updateCause(now, step)
		}
		if i > 0 {
			fallbackWait = min(fallbackWait, m.waits.findForRule(&definition.Rule))
		}
	}
	return first
}

// updateSkipped skips the late replicas whose stall exceeds the timeout by the grace period, those whose latency is
// rising, and those that are held. fallbackWait is how long the fastest later step takes.
func (m *Monitor) updateSkipped(
	now host.Time, elapsed time.Duration, step *stepState, definition *scope.Step, fallbackWait time.Duration,
) {
	timeout, nodes := definition.Timeout, definition.Rule.GetNodes()
	step.stalls.advance(now)
	grace := step.stalls.getGrace(timeout)
	isStarting := m.replicas.GetEpochAge(now) <= stallTimeout
	if isStarting {
		// The replicas learn of a new leader at different times.
		grace = maxGrace
		elapsed = 0
	}
	// A delay that the later steps share is the leader's, or common to the nodes.
	lateWait := max(timeout, fallbackWait+timeout*minExcessPercent/100)
	if fallbackWait <= timeout {
		step.fallbackTimelyAt = now
	}
	isFallbackUsuallyTimely := now-step.fallbackTimelyAt < maxGrace
	previous := step.skipped
	step.skipped = nodes & m.replicas.GetSuspects()
	var stalled api.NodeSet
	for node := range nodes.All() {
		record, wait := &step.replicas[node], m.waits.get(node)
		wasHeld := step.held.Contains(node)
		switch {
		case wait > lateWait:
			record.addLateTime(now, elapsed)
			// A replica that still confirms has not failed, and a queue of a few milliseconds drains by itself.
			excess := max(m.replicas.GetConfirmGap(now, node), now-record.lateSince) - timeout
			record.peakExcess = max(record.peakExcess, excess)
			// If the later steps time out as well, the step has no strict receipts between the stalls, and cannot flap.
			if min(now-record.lateSince, wait-timeout) > minStallExcess && !isStarting && isFallbackUsuallyTimely {
				stalled = stalled.With(node)
			}
			// While the later steps also exceed the timeout, an early skip would speed up no write.
			isDue := (excess >= grace && fallbackWait <= timeout) || now-record.lateSince > maxGrace
			if isDue || previous.Contains(node) {
				step.skipped = step.skipped.With(node)
			}
		case wait > timeout && previous.Contains(node) && record.lateSince != 0 && isFallbackUsuallyTimely:
			// A stall of all nodes hides a slow replica, which has not recovered.
			step.skipped = step.skipped.With(node)
		default:
			if record.lateSince != 0 && !wasHeld {
				step.stalls.addStall(record.peakExcess)
			}
			record.addTimelyTime(now, elapsed)
		}
		if (wasHeld || wait >= timeout*risingPercent/100) && m.replicas.IsLatencyRising(node, timeout, wait) {
			record.recordRise(now)
		}
	}
	step.held = step.updateHolds(now, elapsed, definition, stalled)
	step.skipped |= step.held
	for node := range (step.skipped &^ previous).All() {
		step.skippedAt[node] = now
	}
}

// updateCause prefers a replica's lasting lateness to a hold, and that to a brief skip. It keeps the cause if it can, also
// between that replica's holds, so that stalls that move between the replicas are not an event each.
func (m *Monitor) updateCause(now host.Time, step *stepState) {
	var lasting api.NodeSet
	for node := range step.skipped.All() {
		if step.replicas[node].getLateTime(now) >= lastingLateness {
			lasting = lasting.With(node)
		}
	}
	candidates := cmp.Or(lasting, step.held, step.skipped)
	if step.cause != api.NoNode &&
		(candidates.Contains(step.cause) || (lasting == 0 && step.holds.isActive(now-repeatedHold, step.cause))) {
		return
	}
	step.cause = api.NoNode
	for node := range candidates.All() {
		if step.cause == api.NoNode || m.waits.get(node) > m.waits.get(step.cause) {
			step.cause = node
		}
	}
}

// updateReachability expects a stall to last as long again as it already has.
func (m *Monitor) updateReachability(now host.Time, state *ScopeState) {
	floor := &state.definition.Steps[len(state.steps)]
	lag, abortTimeout := m.lags.findForRule(&floor.Rule), floor.Timeout
	for i := range state.steps {
		step := &state.definition.Steps[i]
		lag = min(lag, m.lags.findForRule(&step.Rule))
		abortTimeout = abortTimeout + step.Timeout
	}
	isLate := m.replicas.GetEpochAge(now) > stallTimeout && lag > min(abortTimeout, max(abortTimeout/2, stallTimeout))
	if isLate && state.SuspendsWrites {
		state.drain.Start(now, lag)
	}
	state.Lag = lag
	state.Unreachable = state.drain.Update(now, lag) || isLate
	if state.Unreachable {
		state.Blocking = m.lags.selectAtLeast(floor.Rule.GetNodes(), lag)
	}
	state.IsBacklogged = state.Unreachable && state.Blocking&m.replicas.SelectReachable(now) != 0
}

// updateCommitDelay raises the delay from zero to its maximum as the time that a replica needs for its backlog
// goes from MaxLagTime to twice that. The lag itself responds to a delay too late, and would make it oscillate
// (journal/degrade-policy.md). A stalled replica gains nothing from a delay, so it causes none.
func (m *Monitor) updateCommitDelay(now host.Time, state *ScopeState) {
	control := state.definition.Lag
	if control == nil {
		return
	}
	var share float64
	for node := range m.lags.selectAtLeast(m.replicas.GetNodes(), control.MaxLagTime).All() {
		confirmedAt, confirmedLag := m.replicas.GetLastConfirm(node)
		if confirmedLag >= control.MaxLagTime && now-confirmedAt <= stallTimeout {
			backlogSeconds := m.replicas.EstimateBacklogSeconds(node)
			share = max(share, backlogSeconds/max(control.MaxLagTime, updateInterval).Seconds()-1)
		}
	}
	state.CommitDelay = time.Duration(min(share, 1) * float64(control.MaxCommitDelay))
}
