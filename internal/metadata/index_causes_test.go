package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

// F958.
func TestFinalizationAndRecoveryRemoveKeysFromTheCausesOfRelease5(t *testing.T) {
	previous := newStateWithUser(t, api.ClusterVersion5)
	previous.History = History{{Epoch: 1, FirstIndex: 1}}
	previous.Tables = []Table{{ID: 1, Name: "t", FailedIndexes: []FailedIndex{
		{Cause: `key "jane": unique index "i" has the same value for key "john"`}, {Cause: RejectionCause},
	}}}
	finalized := previous.clone()
	require.NoError(t, finalized.finalizeUpgrade(api.ClusterVersion6))
	recovered, err := NewRecoveredState("next", previous.Members, "a1", previous, api.Position{Epoch: 1, Index: 1})
	require.NoError(t, err)
	for _, state := range []*State{finalized, recovered} {
		require.Equal(t, []FailedIndex{{Cause: removedCause}, {Cause: RejectionCause}}, state.Tables[0].FailedIndexes)
	}
	require.Contains(t, previous.Tables[0].FailedIndexes[0].Cause, "jane", "a published state is immutable")
}

func TestProposedFailureOmitsItsDetail(t *testing.T) {
	require.NotContains(t, string(EncodeJSON(LeaderCommand{FailIndex: &FailIndex{Detail: "jane"}})), "jane")
}
