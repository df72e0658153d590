package monitor

import "github.com/tervola/quorate/internal/api"

// GetAwaited returns the replicas because of which the monitor has degraded the scope, or refuses its writes.
func (s *ScopeState) GetAwaited() (nodes api.NodeSet) {
	for i := range s.Step {
		nodes |= s.steps[i].skipped
	}
	if s.Unreachable {
		nodes |= s.Blocking
	}
	return nodes
}
