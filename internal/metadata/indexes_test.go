package metadata

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

func TestIndexCommands(t *testing.T) {
	state, err := NewState("cluster", []Member{{Name: "a1", Group: "a"}}, []Table{{Name: "t"}, {Name: "other"}}, nil)
	require.NoError(t, err)
	newCommand := func(table, name string) *IndexCommand {
		return &IndexCommand{Table: table, Index: Index{Name: name, Fields: []string{"/a"}}}
	}
	create := func(table, name string) error { return state.clone().createIndex(newCommand(table, name)) }
	state.ClusterVersion = api.ClusterVersion4
	require.ErrorContains(t, create("t", "i"), "upgrade finalize")
	state.ClusterVersion = api.ClusterVersion5
	require.ErrorContains(t, create("t", "$i"), "invalid index name")
	require.NoError(t, state.createIndex(newCommand("other", "i0")))
	for i := range api.MaxTableIndexes {
		require.NoError(t, state.createIndex(newCommand("t", fmt.Sprint("i", i))))
	}
	require.ErrorContains(t, create("t", "more"), "the limit is 16")
	require.ErrorContains(t, create("other", "i0"), "already exists")
	require.ErrorContains(t, create(state.FindIndex(1, "i0").Name, "i"), "unknown table")

	sequence, failure := state.GetCatalogSequence(), &FailIndex{ID: state.FindIndex(1, "i0").ID, Cause: "cause"}
	require.NoError(t, state.failIndex(failure))
	require.ErrorIs(t, state.failIndex(failure), errIgnored)
	require.Equal(t, sequence+1, state.GetCatalogSequence(), "a restore selects its catalog by this")
	require.ErrorContains(t, state.FindTable("t").NewUnknownIndexError("i0"), "cause")
	require.NoError(t, state.createIndex(newCommand("t", "i0")))
	require.Empty(t, state.FindTable("t").FailedIndexes)
	require.Greater(t, state.FindIndex(1, "i0").ID, failure.ID)

	require.NoError(t, state.dropTable("t"))
	require.Len(t, state.Tables, 2)
	require.NotNil(t, state.FindIndex(2, "i0"))
}
