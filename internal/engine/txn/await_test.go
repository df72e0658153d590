package txn

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

// The write at index 36 waits for a merge. The store shows it as skipped, like the dropped writes around it.
func TestWriteBetweenDroppedOnesIsInDoubtUntilItsFenceLifts(t *testing.T) {
	loss := metadata.Loss{Epoch: 1, AfterIndex: 31, LastIndex: 38, IsPossible: true}
	loss.SetRuns([]uint64{32, 33, 37, 38})
	s := &Sequencer{state: &metadata.State{
		Epoch: 2, History: metadata.History{{Epoch: 1, FirstIndex: 1}, {Epoch: 2, FirstIndex: 40}},
		Losses: []metadata.Loss{loss}, Fences: []metadata.Fence{{Epoch: 1}},
	}}
	r := &prefetchedRequest{
		Request: &api.Request{Position: api.Position{Epoch: 1, Index: 36}}, query: &query{isAborted: true},
	}
	require.Equal(t, api.CodeUnknown, s.checkAfter(r).Code)

	s.state.Fences = nil
	require.Equal(t, api.CodeLost, s.checkAfter(r).Code, "the merge has dropped the write")
	r.mergedIndex = 50
	require.Nil(t, s.checkAfter(r), "the merge has committed the write")
}
