package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

func TestLeavingMemberOfRestoredClusterIsNeverTheSecondVoter(t *testing.T) {
	previous := newServingState(t)
	s, err := NewRecoveredState("restored", previous.Members[:3], "a1", previous, api.Position{Epoch: 1, Index: 50})
	require.NoError(t, err)
	require.NoError(t, s.setLeader(&SetLeader{Epoch: 2, Reports: newReports(s, setA1, 50)}))
	require.NoError(t, s.applyLeaderCommand(new(newGrantsCommand(s))))
	for _, name := range []string{"a2", "a3"} {
		require.NoError(t, s.joinMember(&JoinRequest{Name: name, Previous: s.FindMember(name).Incarnation, Token: 1}))
	}
	require.NoError(t, s.removeMember("a3"))
	remaining, leaving := s.FindMember("a2"), s.FindMember("a3")
	require.False(t, s.CanPromote(leaving))

	require.NoError(t, s.promoteMember(&MemberIncarnation{remaining.ID, remaining.Incarnation}))
	require.False(t, s.CanPromote(leaving), "one change of the quorum at a time")
	require.NoError(t, s.confirmQuorum(&ConfirmQuorum{s.Epoch, s.PendingQuorumVersion}))
	require.True(t, s.CanPromote(leaving))
}

// Two of the five data nodes have joined, so no write was admitted, and a further removal is the way to a majority.
func TestLeavingMemberThatStartsDoesNotBlockTheNextRemoval(t *testing.T) {
	previous := newServingState(t)
	s, err := NewRecoveredState("restored", previous.Members[:5], "a1", previous, api.Position{Epoch: 1, Index: 50})
	require.NoError(t, err)
	require.NoError(t, s.setLeader(&SetLeader{Epoch: 2, Reports: newReports(s, setA1, 50)}))
	require.NoError(t, s.applyLeaderCommand(new(newGrantsCommand(s))))
	for _, name := range []string{"a2", "b2"} {
		require.NoError(t, s.joinMember(&JoinRequest{Name: name, Previous: s.FindMember(name).Incarnation, Token: 1}))
	}
	joined := s.FindMember("a2")
	require.NoError(t, s.promoteMember(&MemberIncarnation{joined.ID, joined.Incarnation}))
	require.NoError(t, s.confirmQuorum(&ConfirmQuorum{s.Epoch, s.PendingQuorumVersion}))
	require.NoError(t, s.removeMember("b2"))

	require.False(t, s.CanPromote(s.FindMember("b2")))
	require.NoError(t, s.removeMember("b1"))
}

// F1361: a new node in the slot of a removed one would count as a data node of the fence's epoch.
func TestAddedMemberGetsNoSlotOfAFencedTopology(t *testing.T) {
	s := newServingState(t)
	removedSlot := GetFirstNode(^SelectMembers(s.Members, func(*Member) bool { return true }))
	s.Fences = []Fence{{Epoch: 1, Topologies: []api.NodeSet{s.GetTopology().GetNodes().With(removedSlot)}}}
	s.NextSlot = api.MaxMembers
	require.NoError(t, s.addMember(&Member{Name: "a4", Group: "a"}))
	require.NotEqual(t, removedSlot, s.FindMember("a4").ID)
}
