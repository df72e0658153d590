package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

func (s *scenario) setMemoryState(names string, state api.MemoryState) {
	for _, n := range s.getNodes(names) {
		n.setMemoryState(state)
	}
	s.runFor(time.Second)
}

func TestWritesAreRefusedWhileTheLeaderOrAMajorityLacksMemory(t *testing.T) {
	for names, expected := range map[string]string{"a1,a2": "the leader's memory budget", "a2,a3": "budget of most data nodes"} {
		t.Run(names, func(t *testing.T) {
			s := newScenario(t, threeNodes)
			s.commitWrite("majority", newPut("bookings", "k", "1"))
			s.setMemoryState(names, api.MemoryState{Level: api.MemoryExhausted})
			refused := s.startCall("a2", newWrite("majority", newPut("bookings", "k", "2")))
			s.requireError(api.CodeRefused, refused)
			require.Contains(t, refused.Response.Error.Message, expected)
			require.Contains(t, s.getLeaderStatus().WriteOutage, expected)
			s.requireValue("bookings", "k", "1")
			s.setMemoryState(names, api.MemoryState{Level: api.MemoryLow})
			s.commitWrite("majority", newPut("bookings", "k", "3"))
		})
	}
}

func TestReplicaWithCriticalMemoryConfirmsWithoutApplying(t *testing.T) {
	s := newScenario(t, threeNodes)
	s.setMemoryState("a3", api.MemoryState{Level: api.MemoryCritical})
	index := s.commitWrite("ALL CLUSTER", newPut("bookings", "k", "1")).Position.Index
	s.runFor(time.Second)
	status := s.getReplicaStatus("a3")
	require.Equal(t, "critical", status.MemoryLevel)
	require.Less(t, status.AppliedIndex, index)
	s.setMemoryState("a3", api.MemoryState{Level: api.MemoryExhausted})
	require.GreaterOrEqual(t, s.getReplicaStatus("a3").AppliedIndex, index)
}

func TestLeaderWithCriticalMemoryKeepsApplying(t *testing.T) {
	s := newScenario(t, threeNodes)
	s.setMemoryState("a3", api.MemoryState{Level: api.MemoryCritical})
	s.commitWrite("ALL CLUSTER", newPut("bookings", "k", "1"))
	s.switchLeader("a3")
	s.requireValue("bookings", "k", "1")
	s.setMemoryState("a3", api.MemoryState{})
}

func TestElectionPrefersAWarmStore(t *testing.T) {
	for cold, warm := range map[string]string{"a2": "a3", "a3": "a2"} {
		t.Run(cold, func(t *testing.T) {
			s := newScenario(t, threeNodes)
			s.setMemoryState(cold, api.MemoryState{IsStoreCold: true})
			require.True(t, s.getReplicaStatus(cold).StoreCold)
			epoch := s.state.Epoch
			s.killNodes("a1")
			require.Equal(t, warm, s.waitForElection(epoch+1))
		})
	}
}

// Request IDs are what fills the memory, so a replica that kept them until it applied again would never do so.
func TestReplicaThatDoesNotApplyStillForgetsOldRequestIDs(t *testing.T) {
	s, leader, replica := newShortRetentionScenario(t)
	store := s.findNode(replica).process.store
	oldIndex := s.commitWrite("ALL CLUSTER", newPut("bookings", "k", "1")).Position.Index
	s.runFor(time.Second)
	s.setMemoryState(replica, api.MemoryState{Level: api.MemoryCritical})
	appliedIndex := store.GetApplied().Index
	s.runFor(shortRetention - 2*time.Second)
	require.Less(t, store.GetRequestHorizon().ForgottenIndex, oldIndex)
	s.runFor(beyondRetention)
	require.GreaterOrEqual(t, store.GetRequestHorizon().ForgottenIndex, oldIndex)
	require.Equal(t, appliedIndex, store.GetApplied().Index)

	booking := newIDWrite("", "x", "ALL CLUSTER", newIncrement("sailings", "s"))
	s.requireSuccess(s.startCall(leader, booking))
	s.setMemoryState(replica, api.MemoryState{})
	s.switchLeader(replica)
	require.True(t, s.requireSuccess(s.startCall(replica, booking)).Receipt.Replayed)
}
