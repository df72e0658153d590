package monitor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestManyInlineScopesOfOneUserDegradeWithoutEvents(t *testing.T) {
	tr := newHealthyTrace(t, strictText)
	var states []*ScopeState
	for range 100 {
		states = append(states, tr.monitor.TrackInline("heavy", tr.state.definition))
	}
	states = append(states, tr.monitor.TrackInline("light", tr.state.definition))
	tr.advanceTime(time.Second, setFaultyLatency(100*ms))
	require.Len(t, tr.events, 2, "the named scope's, and that of the other user")
	for _, state := range states {
		require.Equal(t, 1, state.Step)
	}
}
