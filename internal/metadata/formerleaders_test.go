package metadata

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

func TestReceiptNamesItsLeaderAfterTheSlotIsReused(t *testing.T) {
	state, err := NewState("cluster", []Member{{Name: "a1", Group: "a"}, {Name: "a2", Group: "a"}}, nil, nil)
	require.NoError(t, err)
	state.Epoch = 2
	state.History = History{{Epoch: 1, FirstIndex: 1, Leader: 0}, {Epoch: 2, FirstIndex: 10, Leader: 1}}
	requireNames := func(state *State) {
		t.Helper()
		for i, name := range []string{"a1", "a2"} {
			receipt := api.Receipt{Position: api.Position{Epoch: uint64(i + 1)}, Leader: api.NodeID(i)}
			require.Equal(t, name, state.GetLeaderName(&receipt))
		}
	}
	deleteMember := func(name string) {
		member := state.FindMember(name)
		member.Leaving = true
		require.NoError(t, state.deleteMember(&MemberIncarnation{Node: member.ID, Incarnation: member.Incarnation}))
		state.PendingQuorumVersion = 0
		state.Departing = ""
	}
	state.Leader = 1
	deleteMember("a1")
	for i := range 2 * api.MaxMembers {
		name := fmt.Sprint("new", i)
		require.NoError(t, state.addMember(&Member{Name: name, Group: "a"}))
		requireNames(state)
		deleteMember(name)
	}

	members := []Member{{Name: "b1", Group: "b"}, {Name: "b2", Group: "b"}}
	restored, err := NewRecoveredState("restored", members, "b1", state, api.Position{Epoch: 2, Index: 10})
	require.NoError(t, err)
	requireNames(restored)
	for _, rule := range []string{"ASYNC", "ALL ORIGIN_GROUP"} {
		receipt := api.Receipt{Position: api.Position{Epoch: 1}, Rule: rule, Leader: 1}
		require.Equal(t, "b2", restored.GetLeaderName(&receipt), "the leader that evaluated %s", rule)
	}
}
