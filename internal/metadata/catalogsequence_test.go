package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

func TestCatalogSequenceCountsChangesFromClusterVersion4(t *testing.T) {
	state, err := NewState("test", []Member{{Name: "a1", Group: "a"}}, nil, nil)
	require.NoError(t, err)
	state.ClusterVersion = api.FirstClusterVersion
	replicated := ReplicatedState{State: state}
	for i, step := range []struct {
		command  Command
		expected uint64
	}{
		{Command{CreateTable: &Table{Name: "t"}}, 0},
		{Command{FinalizeUpgrade: api.ClusterVersion4}, 1},
		{Command{AlterTable: &AlterTable{Name: "t", MinimumRule: new("MAJORITY CLUSTER")}}, 2},
		{Command{CreateScope: &NamedScope{Name: "s", Text: "ALL CLUSTER"}}, 3},
		{Command{DropScope: "unknown"}, 3},
		{Command{AddMember: &Member{Name: "w1", Role: RoleWitness}}, 3},
	} {
		operator := &OperatorCommand{ID: CommandID{Sequence: uint64(i)}, Command: step.command}
		replicated = replicated.ApplyProposal(&Proposal{Operator: operator})
		require.Equal(t, step.expected, replicated.State.GetCatalogSequence(), i)
	}
}
