package monitor

import (
	"time"

	"github.com/tervola/quorate/internal/scope"
)

// GetShortestTimeout returns the shortest timeout of a first step among the catalog's scopes.
func (m *Monitor) GetShortestTimeout() time.Duration {
	timeout := scope.MaxDuration
	for _, state := range m.scopes {
		if state.siblingCount == nil {
			timeout = min(timeout, state.definition.Steps[0].Timeout)
		}
	}
	return timeout
}
