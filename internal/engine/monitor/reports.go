package monitor

import "time"

// GetReportedStep returns the step of the scope's last transition. It ignores the skips of short stalls.
func (s *ScopeState) GetReportedStep() int { return s.decision.step }

// FindTimelyStep returns the first step that a write is predicted to meet before that step expires, or else the floor.
// It serves reports only: a delay that all nodes share makes a step expire although the monitor skips no replica.
func (m *Monitor) FindTimelyStep(state *ScopeState) int {
	var deadline time.Duration
	for i := range state.steps {
		step := &state.definition.Steps[i]
		if deadline += step.Timeout; m.waits.findForRule(&step.Rule) <= deadline {
			return i
		}
	}
	return len(state.steps)
}
