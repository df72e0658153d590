package node_test

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/node/backup"
)

// This is the procedure of docs/operations/maintenance.md for a second member whose data directory is gone.
func TestClusterOfTwoIsRecoveredFromItsFirstMember(t *testing.T) {
	t.Parallel()
	nodes := configureNodes(t, "a1", "b1")
	first, second := nodes[0], nodes[1]
	first.options.Members = first.options.Members[:1]
	startCluster(nodes[:1])
	first.writeRows(0, rowCount, "all")
	connection := first.connectClient()
	addMembers(t, connection, second.options.Members[1:])
	startNodes(second)
	require.Eventually(t, func() bool {
		status, err := connection.GetStatus(t.Context())
		return err == nil && len(status.Nodes) == 2 && status.Nodes[1].Membership != "joining"
	}, testTimeout, pollInterval)
	stopNodes(second)
	first.waitForPage("/readyz", http.StatusServiceUnavailable, "")
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := connection.RemoveNode(ctx, "b1", client.Confirmed)
	require.Error(t, err, "a removal needs both members")

	stopNodes(first)
	recovered := configureNodes(t, "a1")[0]
	recovery, err := backup.OpenRecovery([]string{first.options.DataDirectory})
	require.NoError(t, err)
	require.NoError(t, recovery.CreateCluster(t.Context(), recovered.getTarget()))
	require.NoError(t, recovery.Close())
	startNodes(recovered)
	recovered.waitForMetric("quorate_ready", 1)
	recovered.requireRows(rowCount)
	recovered.writeRows(rowCount, rowCount+1, "all")
}
