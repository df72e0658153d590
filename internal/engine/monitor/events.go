package monitor

import (
	"cmp"
	"fmt"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

// Event is a change of a scope's step in force, or of its cause.
type Event struct {
	Scope            string
	FromStep, ToStep int
	// Rule is the text of ToStep's rule.
	Rule string
	// Reason says who degraded the scope, or who had.
	Reason api.Reason
	// Node is the replica that causes the degrade, or caused it; api.NoNode for an operator's action.
	Node   api.NodeID
	Detail string
	// Age is how long ago the change took place.
	Age time.Duration
}

// decision is a scope's step in force with its cause. The zero value is the first step.
type decision struct {
	step   int
	reason api.Reason
	node   api.NodeID
}

// GetStepInForce returns the later of the monitor's and the operator's step, and whose it is.
func (s *ScopeState) GetStepInForce() (step int, reason api.Reason) {
	switch operatorStep := min(s.OperatorStep, len(s.steps)); {
	case s.Step > operatorStep:
		return s.Step, api.ReasonMonitor
	case operatorStep > 0:
		return operatorStep, api.ReasonOperator
	}
	return 0, api.ReasonNone
}

func (s *ScopeState) getDecision() decision {
	step, reason := s.GetStepInForce()
	switch reason {
	case api.ReasonMonitor:
		return decision{step, reason, s.steps[step-1].cause}
	case api.ReasonOperator:
		return decision{step, reason, api.NoNode}
	default:
		return decision{}
	}
}

// findChange returns the present decision, and whether it is due to be reported. The skip of a short stall gives the
// receipts that the timeout would give, and is no event and no transition.
func (s *ScopeState) findChange(now host.Time) (next decision, isDue bool) {
	next = s.getDecision()
	if next.reason != api.ReasonMonitor || next.step <= s.decision.step {
		s.degradedAt = 0
		return next, next != s.decision
	}
	s.degradedAt = cmp.Or(s.degradedAt, now)
	rule := &s.definition.Steps[next.step-1].Rule
	return next, !rule.IsMetBy(rule.GetNodes()&^s.steps[next.step-1].held) || now-s.degradedAt >= lastingLateness
}

// findChangeTime returns when next came about. A replica that becomes the cause of a degraded step may have been late
// for long, behind the previous cause.
func (s *ScopeState) findChangeTime(now host.Time, next decision) host.Time {
	if next.step != s.decision.step || next.reason != api.ReasonMonitor || s.decision.reason != api.ReasonMonitor {
		return cmp.Or(s.degradedAt, now)
	}
	step := &s.steps[next.step-1]
	return min(now, max(step.skippedAt[next.node], step.replicas[next.node].lateSince, s.decidedAt+time.Millisecond))
}

func (s *ScopeState) acceptChange(now host.Time, next decision) {
	s.decidedAt = s.findChangeTime(now, next)
	if next.step != s.decision.step {
		s.TransitionCount++
	}
	s.decision = next
	s.degradedAt = 0
}

// selectCause returns next, or the decision that it restores.
func (s *ScopeState) selectCause(next decision) decision {
	if next.step < s.decision.step {
		return s.decision
	}
	return next
}

// limitTransitions holds the replicas that next skips until the limit allows a restore. It ignores an operator's commands.
func (s *ScopeState) limitTransitions(now host.Time, next decision) {
	if next.step == s.decision.step || s.selectCause(next).reason != api.ReasonMonitor {
		return
	}
	s.limit.recordTransition(now)
	if next.reason != api.ReasonMonitor {
		return
	}
	if restoreAt, isDelayed := s.limit.planRestore(now); isDelayed {
		for i := range next.step {
			s.steps[i].holds.repeatUntil(restoreAt, s.steps[i].skipped)
		}
	}
}

// describeChange returns the event that leads from state.decision to next.
func (m *Monitor) describeChange(now host.Time, state *ScopeState, next decision) Event {
	cause := state.selectCause(next)
	event := Event{
		Scope: state.name, FromStep: state.decision.step, ToStep: next.step,
		Rule: state.definition.Steps[next.step].Rule.Text, Reason: cause.reason, Node: cause.node,
		Detail: "an operator's command", Age: now - state.findChangeTime(now, next),
	}
	if cause.reason == api.ReasonMonitor {
		skipped := &state.definition.Steps[cause.step-1]
		wait := m.waits.findForRule(&skipped.Rule).Round(100 * time.Microsecond)
		event.Detail = fmt.Sprintf("predicted wait for %s is %v against a timeout of %v; %s",
			skipped.Rule.Text, wait, skipped.Timeout, m.replicas.DescribeNode(now, cause.node))
		if holds := &state.steps[cause.step-1].holds; holds.isRepeated(now) {
			event.Detail += fmt.Sprintf("; a repeated fault, so the restore waits for at least %v",
				(holds.repeatsUntil - now).Round(time.Second))
		}
		if event.ToStep >= event.FromStep && wait <= skipped.Timeout {
			// The event is reported after its cause, or the scope is held, so the figures alone would deny the degrade.
			event.Detail = "it was late, and has not been in time for long enough; now the " + event.Detail
		}
	}
	return event
}
