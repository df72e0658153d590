package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

func TestCatalogSequenceCountsChanges(t *testing.T) {
	state, err := NewState("test", []Member{{Name: "a1", Group: "a"}}, nil, nil)
	require.NoError(t, err)
	require.Zero(t, (&State{ClusterVersion: api.FirstClusterVersion}).GetCatalogSequence(), "as in an earlier archive")
	replicated := ReplicatedState{State: state}
	for i, step := range []struct {
		command  Command
		expected uint64
	}{
		{Command{CreateTable: &Table{Name: "t"}}, 2},
		{Command{AlterTable: &AlterTable{Name: "t", MinimumRule: new("MAJORITY CLUSTER")}}, 3},
		{Command{CreateScope: &NamedScope{Name: "s", Text: "ALL CLUSTER"}}, 4},
		{Command{DropScope: "unknown"}, 4},
		{Command{AddMember: &Member{Name: "w1", Role: RoleWitness}}, 4},
	} {
		operator := &OperatorCommand{ID: CommandID{Sequence: uint64(i)}, Command: step.command}
		replicated = replicated.ApplyProposal(&Proposal{Operator: operator})
		require.Equal(t, step.expected, replicated.State.GetCatalogSequence(), i)
	}
}
