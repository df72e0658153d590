package metadata

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

func newReadReplicaState(t *testing.T) *State {
	state, err := NewState("cluster", []Member{
		{Name: "a1", Group: "a"}, {Name: "a2", Group: "a"}, {Name: "a3", Group: "a"},
		{Name: "r1", Group: "r", Role: RoleReadReplica}, {Name: "r2", Group: "r", Role: RoleReadReplica},
	}, nil, nil)
	require.NoError(t, err)
	state.Leader = 0
	return state
}

func TestReadReplicaIsInNoMajorityAndNoRule(t *testing.T) {
	state := newReadReplicaState(t)
	for _, nodes := range []api.NodeSet{
		state.GetVoters(), state.GetMembership().GetQuorumMembers(), state.GetTopology().GetNodes(), state.GetCaughtUpReplicas(),
	} {
		require.Equal(t, "a1,a2,a3", state.FormatNodes(nodes))
	}
	require.False(t, state.CanPromote(state.FindMember("r1")))
	require.ErrorContains(t, state.createScope(&NamedScope{Name: "remote", Text: "ANY 1 (r)"}), `group "r"`)
	decoded := &State{}
	require.NoError(t, json.Unmarshal(EncodeJSON(state), decoded))
	require.Equal(t, state.Members, decoded.Members)
}

func TestChangesOfRoleDoNotOverlap(t *testing.T) {
	state := newReadReplicaState(t)
	require.NoError(t, state.beginPromotion("r1"))
	require.ErrorContains(t, state.beginPromotion("r2"), "still being added")
	require.ErrorContains(t, state.beginDemotion("a3"), "still being added")

	state = newReadReplicaState(t)
	voter := *state.FindMember("a3")
	require.NoError(t, state.beginDemotion("a3"))
	require.ErrorContains(t, state.beginPromotion("r1"), "still being demoted")
	require.NoError(t, state.deleteMember(&MemberIncarnation{voter.ID, voter.Incarnation}))
	require.Len(t, state.ListMembersWithDemoted(), len(state.Members)+1)
	require.ErrorContains(t, state.addMember(&Member{Name: "r3", Group: "r", Role: RoleReadReplica}), "still being demoted")
	require.ErrorContains(t, state.beginPromotion("a3"), "still being demoted")
	require.NoError(t, state.confirmQuorum(&ConfirmQuorum{state.Epoch, state.PendingQuorumVersion}))
	require.Equal(t, "a3,r1,r2", state.FormatNodes(state.GetReadReplicas()))
	require.Greater(t, state.GetMember(voter.ID).Incarnation, voter.Incarnation)
}

func TestReadReplicasNeedClusterVersion5(t *testing.T) {
	state, err := NewState("cluster", []Member{{Name: "a1", Group: "a"}, {Name: "a2", Group: "a"}}, nil, nil)
	require.NoError(t, err)
	state.ClusterVersion = api.ClusterVersion4
	for _, command := range []Command{{DemoteMember: "a2"}, {AddMember: &Member{Name: "r1", Group: "r", Role: RoleReadReplica}}} {
		_, err := state.PreviewCommand(command)
		require.ErrorContains(t, err, "need cluster version 5")
	}
}
