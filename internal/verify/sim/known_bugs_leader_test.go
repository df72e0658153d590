package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

// The leader's disk takes writes in time, and no replica reports how fast it reads. Correct: another node leads within 3 s.
func TestKnownBugF1240LeaderWhoseReadsAloneAreSlowStays(t *testing.T) {
	config := newScenarioConfig(threeNodes)
	config.control.HandsOverWhenSlow, config.inMemoryProbability = true, 0
	s := startScenario(t, config)
	s.findLeader().setStalled(true, host.QueueRead)
	for _, write := range s.runWrites("a3", "majority", 10*time.Second) {
		require.False(t, write.hasSucceeded())
	}
	require.EqualValues(t, 1, s.state.Epoch)
	s.findLeader().setStalled(false, host.QueueRead)
	s.requireSuccess(s.startCall("a1", api.Request{Kind: api.KindSwitchover, Key: []byte("a2")}))
}

// The link serves its connections in turn, so confirmations and heartbeats pass the requests. Correct: another node leads.
func TestKnownBugF1241LeaderWhoseRequestsAloneArriveSlowlyStays(t *testing.T) {
	s := startStallScenario(t, threeNodes, "majority")
	s.network.limitBandwidth(s.findLeader(), 0.5*writeRate)
	_, leaders := s.observeWrites(15 * time.Second)
	require.Empty(t, leaders)
	require.Less(t, s.countSuccesses(), len(s.calls)*4/5)
}

// The write aborts while its frame travels, so the log counts as blocked, and a successor's rate is not tested.
func TestKnownBugF1352LargeWriteThatTimesOutCausesAnElection(t *testing.T) {
	s, _ := runLargeWriteOnEqualLinks(t, "majority")
	require.Greater(t, s.state.Epoch, uint64(1))
}
