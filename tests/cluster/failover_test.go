package cluster_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/verify/historycheck"
)

func TestFailoverLosesNothingAndCausesNoErrorOnSurvivors(t *testing.T) {
	for _, test := range []struct {
		name, fault, repair string
		isWholeGroup        bool
	}{
		{"leader killed", "kill", "start", false},
		{"leader paused", "pause", "resume", false},
		{"leader partitioned", "partition", "heal", false},
		{"group killed", "kill", "start", true},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := startFixture(t, devcluster.Options{}, "strict")
			leader := f.waitUntilHealthy()
			failed := []string{leader}
			if test.isWholeGroup {
				failed = f.GetGroup(leader)
			}
			f.injectFault(test.fault, failed...)
			f.waitForFailover(leader)
			statistics := f.waitForReceipts()
			t.Logf("write gap: %v", statistics.LongestGap)
			maps.DeleteFunc(statistics.ErrorCounts, func(gateway string, _ int) bool { return slices.Contains(failed, gateway) })
			assert.Empty(t, statistics.ErrorCounts, statistics.LastError)

			if test.fault == "partition" {
				_, err := f.putKey(f.connectClient(leader), "events", "minority", "async")
				require.Error(t, err, "the old leader accepted a write")
				failed = nil
			}
			f.injectFault(test.repair, failed...)
			assert.Empty(t, f.checkHistory().Losses)
		})
	}
}

func TestStrictWritesSurviveDestructionOfLeaderGroup(t *testing.T) {
	f := startFixture(t, devcluster.Options{}, "strict")
	leader := f.waitUntilHealthy()
	f.injectFault("kill", f.GetGroup(leader)...)
	f.injectFault("wipe", f.GetGroup(leader)...)
	f.waitForFailover(leader)
	f.injectFault("start", f.GetGroup(leader)...)
	assert.Empty(t, f.checkHistory().Losses)
}

func TestEveryScopeSurvivesRestartOfAllNodes(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	var names []string
	for _, node := range f.cluster.GetManifest().Nodes {
		names = append(names, node.Name)
	}
	f.injectFault("kill", names...)
	f.injectFault("start", names...)
	report := f.checkHistory()
	assert.Empty(t, report.Losses)
	assert.Positive(t, report.PromiseResults[historycheck.ConfirmedOnDisk].CheckCount)
}
