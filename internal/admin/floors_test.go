package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/control"
)

// newTwoGroupState has a1 lead groups a and b of three nodes each.
func newTwoGroupState(t *testing.T, table control.Table, sentScopes ...string) *control.State {
	var members []control.Member
	for _, name := range []string{"a1", "a2", "a3", "b1", "b2", "b3"} {
		members = append(members, control.Member{Name: name, Group: name[:1]})
	}
	table.Name = "t"
	state, err := control.NewState("test", members, []control.Table{table}, nil)
	require.NoError(t, err)
	state.Leader, state.SentScopes = state.FindMember("a1").ID, sentScopes
	return state
}

func TestStatusWarnsOfUnmetFloorsInUse(t *testing.T) {
	for expected, state := range map[string]*control.State{
		"":                                    newTwoGroupState(t, control.Table{}),
		`"t" is unreachable, with a2,a3 down`: newTwoGroupState(t, control.Table{DefaultScope: "group_strict"}),
		`of scope "group_strict"`:             newTwoGroupState(t, control.Table{}, "group_strict"),
		"of the inline scope":                 newTwoGroupState(t, control.Table{}, "ANY 2 ORIGIN_GROUP"),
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
	state := newTwoGroupState(t, control.Table{})
	after := new(*state)
	after.Leader = state.FindMember("b1").ID
	running := state.GetReplicas().Without(state.FindMember("b2").ID)
	nodes := availability{reachable: running, confirming: running}
	require.NoError(t, checkOutage(state, after, nodes))
	state.SentScopes = []string{"ALL ORIGIN_GROUP"}
	after.SentScopes = state.SentScopes
	require.ErrorContains(t, checkOutage(state, after, nodes), `scope "ALL ORIGIN_GROUP" would be unreachable`)
}
