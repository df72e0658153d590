package txn

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

func TestValueForADroppedTableIsNotWrittenToItsSuccessor(t *testing.T) {
	// The header of a frame that names dictionary 7.
	put := newOperation(api.OpPut, "k", "\xff\x28\xb5\x2f\xfd\x21\x07\x01\x09\x00\x00v")
	f := newFixture(t)
	state := *f.sequencer.state
	state.Tables = []metadata.Table{
		{ID: 1, Name: "t", DefaultScope: "ALL CLUSTER", Dictionaries: []metadata.Dictionary{{ID: 7}}},
	}
	f.sequencer.SetState(&state, nil)
	require.Nil(t, f.write(put).Error)

	recreated := state
	recreated.Tables = []metadata.Table{{ID: 2, Name: "t", DefaultScope: "ALL CLUSTER"}}
	recreated.NextTable = 3
	f.sequencer.SetState(&recreated, nil)
	lastIndex, err := f.GetLastIndex(), f.write(put).Error
	require.NotNil(t, err)
	require.Equal(t, api.CodeRefused, err.Code)
	require.Equal(t, lastIndex, f.GetLastIndex())
}
