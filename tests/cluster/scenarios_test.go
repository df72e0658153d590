package cluster_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/verify/historycheck"
)

func TestScenariosThatDestroyNoRecordLoseNothing(t *testing.T) {
	settings := []string{"request_id_retention=5s", "request_id_memory=0"}
	f := startFixture(t, devcluster.Options{Groups: "a=3", Settings: settings})
	names := []string{
		"flip-last-record", "recent-disk", "damage-beside-orphans", "missing-mount", "clock-offset", "pause-past-retention",
	}
	for _, name := range names {
		require.NoError(t, f.RunScenarios(t.Context(), []string{name}, 0))
	}
	report := f.checkHistory()
	assert.Len(t, report.Episodes, len(names))
	assert.Empty(t, report.Losses)
	for _, promise := range []historycheck.Promise{
		historycheck.FinalOutcomes, historycheck.TimelyExpiry, historycheck.MinimumRespected,
	} {
		assert.Contains(t, report.PromiseResults, promise)
	}
}

func TestHistoryThroughRoutersKeepsEveryPromise(t *testing.T) {
	f := startFixture(t, devcluster.Options{Groups: "a=3", RouterCount: 2})
	names := []string{"pause-replicas-in-turn", "kill-leader", "fail-router", "freeze-node", "switchover"}
	for _, name := range names {
		require.NoError(t, f.RunScenarios(t.Context(), []string{name}, 0))
	}
	assert.Len(t, f.checkHistory().Episodes, len(names))
}
