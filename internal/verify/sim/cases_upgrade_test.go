package sim

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/control"
)

// restartWithRelease stops the named nodes one at a time, and commits a write on all data nodes after each start.
func (s *scenario) restartWithRelease(names string, hasNextRelease bool) {
	s.t.Helper()
	for _, n := range s.getNodes(names) {
		n.stopCleanly()
		n.hasNextRelease = hasNextRelease
		n.start()
		s.runFor(2 * time.Second)
		s.commitWrite("all", newIncrement("sailings", "restarts"))
	}
}

func TestEarlierReleaseReturnsUntilFinalization(t *testing.T) {
	s := newScenario(t, threeNodes)
	s.restartWithRelease("a1,a2,a3", true)
	s.restartWithRelease("a1,a2,a3", false)
	s.restartWithRelease("a1,a2,a3", true)
	s.finalizeUpgrade()
	s.runFor(time.Second)
	require.Equal(t, api.TestClusterVersion, s.state.GetClusterVersion())
	require.Zero(t, s.eventCounts["control_malformed_message"])

	reverted := s.findNode("a2")
	reverted.stopCleanly()
	before := reverted.disk.control.Clone()
	_, err := control.ReadDisk(before)
	require.ErrorContains(t, err, fmt.Sprint("has format version ", api.TestClusterVersion))
	require.NotErrorIs(t, err, control.ErrCorrupt, "a repair would set the files aside")
	reverted.hasNextRelease = false
	reverted.start()
	require.False(t, reverted.isRunning())
	require.Equal(t, before, reverted.disk.control)
	s.restartWithRelease("a2", true)
	s.requireValue("sailings", "restarts", "10")
}

func TestEarlierReleaseThatMissedTheFinalizationTakesNoPart(t *testing.T) {
	s := newScenario(t, threeNodes)
	s.restartWithRelease("a1,a2,a3", true)
	s.killNodes("a3")
	s.finalizeUpgrade()
	s.runFor(2 * time.Second)
	require.Equal(t, api.TestClusterVersion, s.state.GetClusterVersion())
	reverted := s.findNode("a3")
	reverted.hasNextRelease = false
	reverted.start()
	s.runFor(time.Second)
	require.Nil(t, reverted.process.view.State)
	require.Positive(t, s.eventCounts["control_malformed_message"], "the wire format has changed")
	s.restartWithRelease("a3", true)
}

func TestEarlierReleaseStopsWhenItAppliesTheFinalization(t *testing.T) {
	s := newScenario(t, threeNodes)
	controller := s.findNode(s.state.GetNodeName(s.findLeader().process.control.GetController()))
	s.finalizeUpgrade()
	s.requireCondition(func() bool { return !controller.isRunning() })
	_, err := control.ReadDisk(controller.disk.control)
	require.NoError(t, err, "it has not stored the later state")
	for _, n := range s.nodes {
		n.kill()
		n.start()
	}
	s.requireCondition(func() bool { return s.state.GetClusterVersion() == api.TestClusterVersion })
}

func TestSeedsThatUpgradeDuringFaults(t *testing.T) {
	summary := RunSeeds(SeedRange{First: firstUpgradeSeed, Count: 60, WorkerCount: runtime.GOMAXPROCS(0)})
	for _, result := range summary.Failed {
		t.Errorf("%v\nreplay: go run ./cmd/quorate-verify simulate --trace --seed %d", result.Failure, result.Seed)
	}
	for _, name := range []string{"release_reverted", "upgrade_finalized"} {
		assert.Contains(t, summary.Events, name)
	}
}
