package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/scope"
)

func TestRecoveredStateKeepsOnlyTheLostWriteTablesOfLossRecords(t *testing.T) {
	members := []Member{{Name: "a1", Group: "a"}}
	previous, err := NewState("old", members, []Table{{Name: "events"}}, nil)
	require.NoError(t, err)
	previous.History = History{{Epoch: 1, FirstIndex: 1}}
	previous.Losses = []Loss{{Epoch: 1}}
	for _, epoch := range []uint64{1, 2} {
		previous.addInternalTable(FormatLostWriteTableName(epoch), "MAJORITY CLUSTER")
	}
	state, err := NewRecoveredState("new", members, "a1", previous, api.Position{Epoch: 1, Index: 1})
	require.NoError(t, err)
	require.NotNil(t, state.FindLostWriteTable(1))
	require.Nil(t, state.FindLostWriteTable(2))
}

func TestRecoveredStateDropsTheTableOfALossCheck(t *testing.T) {
	members := []Member{{Name: "a1", Group: "a"}}
	previous, err := NewState("old", members, []Table{{Name: "events"}}, nil)
	require.NoError(t, err)
	previous.History = History{{Epoch: 1, FirstIndex: 1}}
	previous.LossChecks = []LossCheck{{Loss: Loss{Epoch: 1}}}
	previous.addInternalTable(FormatLostWriteTableName(1), "MAJORITY CLUSTER")
	state, err := NewRecoveredState("new", members, "a1", previous, api.Position{Epoch: 1, Index: 1})
	require.NoError(t, err)
	require.Nil(t, state.FindLostWriteTable(1))
	require.NotNil(t, state.FindTable("events"))
}

// Both data nodes have restarted. a1 has led epoch 1, with a log grant that only holder meets.
func TestFailoverAwaitsTheLeadersGatewayIfAnotherSoleHolderHasCrashed(t *testing.T) {
	const leader, replica = api.NodeID(0), api.NodeID(1)
	for name, test := range map[string]struct {
		holder         api.NodeID
		cleanlyStopped api.NodeSet
		isAwaited      bool
	}{
		"leader":                  {leader, 0, false},
		"replica":                 {replica, 0, true},
		"cleanly stopped replica": {replica, api.NodeSet(0).With(replica), false},
	} {
		state, err := NewState("c", []Member{{Name: "a1", Group: "a"}, {Name: "b1", Group: "b"}}, []Table{{Name: "t"}}, nil)
		require.NoError(t, err)
		state.Epoch, state.FirstGatewayEpoch = 2, 1
		state.History = History{{Epoch: 1, FirstIndex: 1, Leader: leader}, {Epoch: 2, FirstIndex: 5}}
		holders := api.NodeSet(0).With(test.holder)
		state.Grants = []Grant{{Epoch: 1, Rule: scope.NewRule("half", holders, 1), Eligible: holders}}
		state.Gateways = []Gateway{{Epoch: 1, GatewayID: GatewayID{Node: leader}}}
		nodes := state.GetVotingReplicas()
		state.addFailoverChecks(Coverage{Accounted: nodes, Uncertain: nodes, CleanlyStopped: test.cleanlyStopped})
		require.Equal(t, test.isAwaited, state.FindLossCheck(1) != nil, name)
	}
}
