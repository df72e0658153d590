package admin

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

func TestShortTimeoutOfARelevantScopeIsAWarning(t *testing.T) {
	short := []api.ShortTimeout{{Rule: "ALL CLUSTER", TimeoutMicros: 20_000, RoundTripMicros: 30_412}}
	degraded := api.ScopeStatus{Name: "strict", Degraded: true, ShortTimeouts: short}
	require.Equal(t, []string{
		`The scope "strict" waits 20ms for ALL CLUSTER, but the round trip to those nodes takes 30.4ms, so that step is late ` +
			"even while they are healthy. Use a longer timeout, or a rule that nearer nodes meet.",
	}, listTimeoutWarnings([]api.ScopeStatus{{Name: "unused", ShortTimeouts: short}, {Name: "near", Degraded: true}, degraded}))
	require.Len(t, listTimeoutWarnings(slices.Repeat([]api.ScopeStatus{degraded}, 100)), maxTimeoutWarningCount)
}
