package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

func newPossibleLossState(clusterVersion int) *State {
	return &State{ClusterVersion: clusterVersion, Losses: []Loss{{Epoch: 1, IsPossible: true, Gateways: make([]Gateway, 1)}}}
}

// The tombstones are gone, so a resubmission could undo a delete.
func TestLossThatWasAcknowledgedBeforeTheUpgradeWarnsAgainWithoutAResubmission(t *testing.T) {
	state := newPossibleLossState(api.ClusterVersion5)
	loss := &state.Losses[0]
	require.NoError(t, state.acknowledgeLosses(1))
	state.ClusterVersion = api.ClusterVersion6
	require.NoError(t, state.acknowledgeLosses(1))
	require.NoError(t, state.confirmLoss(1))
	require.True(t, loss.NeedsWarning())
	require.False(t, loss.AllowsResubmission())
	require.NoError(t, state.acknowledgeLosses(1))
	require.False(t, loss.NeedsWarning())
}

func TestDeletionOfTheListMakesAnAcknowledgementFinal(t *testing.T) {
	state := newPossibleLossState(api.ClusterVersion6)
	require.NoError(t, state.acknowledgeLosses(1))
	require.True(t, state.Losses[0].AllowsResubmission())
	require.NoError(t, state.deleteLostWrites(1))
	require.Equal(t, Loss{Epoch: 1, IsPossible: true, IsAcknowledged: true}, state.Losses[0])
}

func TestRecoveryMakesAnAcknowledgementFinal(t *testing.T) {
	previous := newPossibleLossState(api.ClusterVersion6)
	require.NoError(t, previous.acknowledgeLosses(1))
	state, err := NewRecoveredState("cluster", []Member{{Name: "a1", Group: "a"}}, "a1", previous, api.Position{})
	require.NoError(t, err)
	require.False(t, state.Losses[0].AllowsResubmission() || state.Losses[0].NeedsWarning())
	require.True(t, previous.Losses[0].IsWarningDeferred)
}
