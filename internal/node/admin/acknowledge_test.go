package admin_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

func TestListIsKeptWhileALaterLossOfItsTablesMayBeResubmitted(t *testing.T) {
	cluster := newMockCluster(t)
	loss := metadata.Loss{Epoch: 1, Tables: []api.TableID{1}, IsListed: true, Gateways: make([]metadata.Gateway, 1)}
	cluster.state.Losses = []metadata.Loss{loss, loss}
	cluster.state.Losses[1].Epoch = 2
	deleteList := func() error {
		_, err := cluster.Handle(t.Context(), "", api.AdminLossAcknowledge, []byte(`{"epoch": 1, "delete_writes": true}`))
		return err
	}
	require.ErrorContains(t, deleteList(), "acknowledge epoch 2 first")
	require.Empty(t, cluster.proposals)
	cluster.state.Losses[1].IsAcknowledged = true
	require.NoError(t, deleteList())
}
