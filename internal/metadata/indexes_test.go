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

func TestPredecessorsEndWithTheirIndex(t *testing.T) {
	replaced, err := NewState("cluster", []Member{{Name: "a1", Group: "a"}}, []Table{{Name: "t"}}, nil)
	require.NoError(t, err)
	replaced.ClusterVersion = api.ClusterVersion5
	command := &IndexCommand{Table: "t", Index: Index{Name: "i", Fields: []string{"/a"}, IsUnique: true}}
	require.NoError(t, replaced.createIndex(command))
	for range 2 {
		replaced.replaceIndex(new(*replaced.FindIndex(1, "i")), true)
	}
	require.Equal(t, []api.TableID{2, 3}, replaced.FindIndex(1, "i").Index.Predecessors)
	for name, test := range map[string]struct {
		change   func(*State)
		expected []api.TableID
	}{
		"finish":        {func(s *State) { require.NoError(t, s.finishIndex(&FinishIndex{ID: 4})) }, []api.TableID{1, 4}},
		"fail":          {func(s *State) { require.NoError(t, s.failIndex(&FailIndex{ID: 4})) }, []api.TableID{1}},
		"drop":          {func(s *State) { require.NoError(t, s.dropIndex(command)) }, []api.TableID{1}},
		"drop table":    {func(s *State) { require.NoError(t, s.dropTable("t")) }, nil},
		"recover":       {func(s *State) { s.RemoveIndexPredecessors(false) }, []api.TableID{1, 4}},
		"recover early": {func(s *State) { s.RemoveIndexPredecessors(true) }, []api.TableID{1, 5}},
	} {
		state := replaced.clone()
		test.change(state)
		var remaining []api.TableID
		for _, table := range state.Tables {
			remaining = append(remaining, table.ID)
			require.True(t, table.Index == nil || (table.Index.IsRebuilt && len(table.Index.Predecessors) == 0), name)
		}
		require.Equal(t, test.expected, remaining, name)
	}
}
