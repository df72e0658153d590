package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPendingLossFollowsALowerFork(t *testing.T) {
	published := []PendingLoss{{Epoch: 1, AfterIndex: 9}}
	state := &State{Epoch: 3, PendingLosses: published}
	state.updatePendingLosses(History{{Epoch: 1, FirstIndex: 1}, {Epoch: 2, FirstIndex: 10}}, 7, Coverage{})
	require.Equal(t, []PendingLoss{{Epoch: 1, AfterIndex: 7}}, state.PendingLosses)
	require.Equal(t, uint64(9), published[0].AfterIndex)
}
