package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

// newTwoGroupState has a1 lead groups a and b of three nodes each.
func newTwoGroupState(t *testing.T, table metadata.Table, sentScopes ...string) *metadata.State {
	var members []metadata.Member
	for _, name := range []string{"a1", "a2", "a3", "b1", "b2", "b3"} {
		members = append(members, metadata.Member{Name: name, Group: name[:1]})
	}
	table.Name = "t"
	state, err := metadata.NewState("test", members, []metadata.Table{table}, nil)
	require.NoError(t, err)
	state.Leader = state.FindMember("a1").ID
	state.SentScopes = sentScopes
	return state
}

func TestStatusWarnsOfUnmetFloorsInUse(t *testing.T) {
	for expected, state := range map[string]*metadata.State{
		"":                                    newTwoGroupState(t, metadata.Table{}),
		`"t" is unreachable, with a2,a3 down`: newTwoGroupState(t, metadata.Table{DefaultScope: "group_strict"}),
		`of scope "group_strict"`:             newTwoGroupState(t, metadata.Table{}, "group_strict"),
		"of the inline scope":                 newTwoGroupState(t, metadata.Table{}, "ANY 2 ORIGIN_GROUP"),
	} {
		leader := api.LeaderStatus{Epoch: state.Epoch}
		for _, name := range []string{"a1", "b1", "b2", "b3"} {
			leader.Replicas = append(leader.Replicas, api.ReplicaStatus{Name: name, State: "streaming"})
		}
		warnings := listWarnings(state, &leader, 0, 0)
		if expected == "" {
			require.Empty(t, warnings)
			continue
		}
		require.Len(t, warnings, 1)
		require.Contains(t, warnings[0], expected)
	}
}

func TestSwitchoverNeedsConfirmationForAnInlineScopeInUse(t *testing.T) {
	state := newTwoGroupState(t, metadata.Table{})
	after := new(*state)
	after.Leader = state.FindMember("b1").ID
	running := state.GetVotingReplicas().Without(state.FindMember("b2").ID)
	nodes := availability{reachable: running, confirming: running}
	require.NoError(t, checkOutage(state, after, nodes))
	state.SentScopes = []string{"ALL ORIGIN_GROUP"}
	after.SentScopes = state.SentScopes
	require.ErrorContains(t, checkOutage(state, after, nodes), `scope "ALL ORIGIN_GROUP" would be unreachable`)
}
