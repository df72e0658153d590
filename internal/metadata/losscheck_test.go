package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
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
