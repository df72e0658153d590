package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

func (s *scenario) getReplicaStatus(name string) api.ReplicaStatus {
	replicas := s.getLeaderStatus().Replicas
	return replicas[slices.IndexFunc(replicas, func(replica api.ReplicaStatus) bool { return replica.Name == name })]
}

func (s *scenario) getScopeStatus(name string) api.ScopeStatus {
	scopes := s.getLeaderStatus().Scopes
	return scopes[slices.IndexFunc(scopes, func(scope api.ScopeStatus) bool { return scope.Name == name })]
}

func (s *scenario) switchLeader(successor string) {
	epoch := s.state.Epoch
	s.requireSuccess(s.startCall(s.findLeader().name, api.Request{Kind: api.KindSwitchover, Key: []byte(successor)}))
	require.Equal(s.t, successor, s.waitForElection(epoch+1))
	s.requireCondition(func() bool { return s.getLeaderStatus() != nil })
}

// stallQueue stops one kind of a node's disk work until the end of the test, or the returned function.
func (s *scenario) stallQueue(name string, queue host.Queue) (resume func()) {
	n := s.findNode(name)
	n.setStalled(true, queue)
	resume = func() { n.setStalled(false, queue) }
	s.t.Cleanup(resume)
	return resume
}

func TestLagSurvivesSwitchover(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.stallQueue("c3", host.QueueLog)
	s.runFor(12 * time.Second)
	s.switchLeader("b1")
	for range 40 {
		if status := s.getReplicaStatus("c3"); status.LagUnknown {
			require.Contains(t, []string{"unknown", "unreachable"}, status.State)
		} else {
			require.Equal(t, "catching_up", status.State)
			require.InDelta(t, 12_200, status.LagMillis, 700)
		}
		s.runFor(10 * time.Millisecond)
	}
	assert.False(t, s.getReplicaStatus("c3").LagUnknown)
	assert.Equal(t, "streaming", s.getReplicaStatus("c2").State)
}

func TestNewLeaderCallsNoReplicaUnreachableBeforeItCouldHearIt(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.killNodes("c3")
	s.runFor(time.Second)
	s.switchLeader("b1")
	for _, replica := range s.getLeaderStatus().Replicas {
		assert.NotEqual(t, "unreachable", replica.State, replica.Name)
	}
	s.runFor(time.Second)
	status := s.getReplicaStatus("c3")
	assert.Equal(t, "unreachable", status.State)
	assert.True(t, status.LagUnknown)
}

func TestReplicaWithUnappliedLogIsNotStreaming(t *testing.T) {
	s := newScenario(t, threeNodes)
	resume := s.stallQueue("a3", host.QueueApply)
	for range 3 {
		s.commitWrite("strict", newPut("bookings", "k", "1"))
		s.runFor(1500 * time.Millisecond)
	}
	status := s.getReplicaStatus("a3")
	assert.Equal(t, "catching_up", status.State)
	assert.True(t, status.Applying)
	assert.Equal(t, "streaming", s.getReplicaStatus("a2").State)
	resume()
	s.runFor(time.Second)
	assert.Equal(t, "streaming", s.getReplicaStatus("a3").State)
}

func TestIdleReplicasAreStreaming(t *testing.T) {
	s := newScenario(t, threeNodes)
	for range 100 {
		s.runFor(70 * time.Millisecond)
		require.Equal(t, "streaming", s.getReplicaStatus("a3").State)
	}
}

func TestAddedNodeHasNoLagUntilItIsHeard(t *testing.T) {
	s := newScenario(t, threeNodes)
	s.runFor(5 * time.Second)
	s.blockChannel("a1,a2,a3", host.ChannelReplication)
	s.proposeOn(s.findLeader(), metadata.Command{AddMember: &metadata.Member{Name: "a4", Group: "a"}}, nil)
	s.requireCondition(func() bool { return len(s.getLeaderStatus().Replicas) == 4 })
	status := s.getReplicaStatus("a4")
	assert.True(t, status.LagUnknown)
	assert.Zero(t, status.LagMillis)
}

func TestScopeNamesItsPresentCause(t *testing.T) {
	s := newScenario(t, threeByThree)
	resume := s.stallQueue("c3", host.QueueLog)
	s.runFor(time.Second)
	s.stallQueue("b2", host.QueueLog)
	s.runFor(2 * time.Second)
	assert.Equal(t, []string{"b2", "c3"}, s.getScopeStatus("strict").Replicas)
	resume()
	s.runFor(3 * time.Second)
	assert.Equal(t, []string{"b2"}, s.getScopeStatus("strict").Replicas)
	assert.Equal(t, []string{"b2"}, s.getScopeStatus("all").Replicas)
	assert.Empty(t, s.getScopeStatus("majority").Replicas)
}

func TestScopeThatAnOperatorHoldsIsNotRestored(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.proposeOn(s.findLeader(), metadata.Command{DegradeScope: &metadata.NamedScope{Name: "strict"}}, nil)
	s.runFor(time.Second)
	resume := s.stallQueue("c3", host.QueueLog)
	s.runFor(2 * time.Second)
	resume()
	s.runFor(3 * time.Second)
	events := slices.DeleteFunc(s.getLeaderStatus().Events, func(event api.ScopeEvent) bool {
		return event.Scope != "strict"
	})
	require.Len(t, events, 1)
	assert.True(t, events[0].Degraded)
	assert.Equal(t, "operator", events[0].Reason)
}

func TestLossOfHalfOfTheDataNodesIsAnOutageOnlyForTablesThatNeedMore(t *testing.T) {
	for defaultScope, hasOutage := range map[string]bool{"strict": true, "group_strict": false} {
		t.Run(defaultScope, func(t *testing.T) {
			config := newScenarioConfig(topology{4, 3, true})
			config.tables = []metadata.Table{{Name: "bookings", DefaultScope: defaultScope}}
			s := startScenario(t, config)
			s.killNodes("c1,c2,c3,d1,d2,d3")
			s.runFor(4 * time.Second)
			assert.Equal(t, hasOutage, s.findNode("b1").process.gateway.GetStats().Leader.WriteOutage != "")
			s.startNodes("c1,c2,c3,d1,d2,d3")
			s.requireCondition(func() bool { return s.getLeaderStatus().WriteOutage == "" })
		})
	}
}
