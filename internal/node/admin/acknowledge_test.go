package admin_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/lostwrite"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/node/admin"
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

// reportingCluster answers each range with rows.
type reportingCluster struct {
	*mockCluster
	rows []api.Row
}

func (c *reportingCluster) Execute(context.Context, *api.Request) (api.Response, error) {
	return api.Response{Rows: c.rows}, nil
}

// F1120.
func TestAcknowledgementIsFinalOnlyOnceEveryGatewayHasReported(t *testing.T) {
	cluster := &reportingCluster{mockCluster: newMockCluster(t)}
	handler := admin.New(cluster)
	gateways := []metadata.Gateway{{GatewayID: metadata.GatewayID{Router: 1}}, {GatewayID: metadata.GatewayID{Router: 2}}}
	cluster.state.Losses = []metadata.Loss{{Epoch: 1, Tables: []api.TableID{1}, IsListed: true, Gateways: gateways}}
	cluster.state.Tables = append(cluster.state.Tables, metadata.Table{ID: 2, Name: metadata.FormatLostWriteTableName(1)})
	for _, gateway := range gateways {
		cluster.rows = append(cluster.rows, api.Row{Key: gateway.EncodeReportKey(), Value: lostwrite.EncodeIndex(0)})
		_, err := handler.Handle(t.Context(), "", api.AdminLossAcknowledge, []byte(`{"epoch": 1}`))
		require.NoError(t, err)
	}
	require.Equal(t, &metadata.DeferLossWarning{Epoch: 1, ReportCount: 1}, cluster.proposals[0].DeferLossWarning)
	require.EqualValues(t, 1, cluster.proposals[1].AcknowledgeLosses)
}
