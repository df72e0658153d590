package cluster_test

import (
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
)

func TestRestoredClusterReportsSuspendedWriteAsLost(t *testing.T) {
	f := startFixture(t, devcluster.Options{Groups: threeNodes.Groups, Settings: []string{"lease=3s"}}, "majority")
	leader := f.waitUntilHealthy()
	paused, address := f.findNodeInOtherGroup(leader), f.getNode(leader).ClientAddress
	writer, err := client.New(client.Options{Addresses: []string{address}, ReplyTimeout: 2 * time.Minute})
	require.NoError(t, err)
	defer writer.Close()
	f.injectFault("pause", paused)
	var receipt client.Receipt
	result := make(chan error, 1)
	go func() {
		options := client.WriteOptions{Scope: "ALL CLUSTER ABORT ON (timeout=60s)", RequestID: "waiting"}
		var err error
		receipt, err = writer.Commit(t.Context(), options, client.Put("bookings", "waiting", []byte("v")))
		result <- err
	}()
	gateway := f.connectClient(leader)
	f.waitUntil("the write is logged", func() bool {
		outcome, err := gateway.GetOutcome(t.Context(), "waiting")
		return err == nil && outcome.State == "pending"
	})
	later, err := f.putKey(gateway, "bookings", "later", "majority")
	require.NoError(t, err)
	directory := filepath.Join(t.TempDir(), "backup")
	backup := exec.CommandContext(t.Context(), clustertest.GetExecutable(), "backup", "--addr", address,
		"--output", directory)
	output, err := backup.CombinedOutput()
	require.NoError(t, err, string(output))
	f.injectFault("resume", paused)
	require.NoError(t, <-result)
	f.checkHistory()

	restored := clustertest.StartCluster(t, devcluster.Options{Groups: threeNodes.Groups, BackupDirectory: directory})
	for _, node := range restored.GetManifest().GetDataNodes() {
		reader, err := client.New(client.Options{Addresses: []string{node.ClientAddress}})
		require.NoError(t, err)
		t.Cleanup(reader.Close)
		_, err = reader.Get(t.Context(), "bookings", "waiting", client.ReadOptions{After: receipt.Position})
		require.ErrorIs(t, err, client.ErrLost)
		item, err := reader.Get(t.Context(), "bookings", "later", client.ReadOptions{After: later.Position})
		require.NoError(t, err)
		require.True(t, item.Found)
		losses, err := reader.ListLosses(t.Context())
		require.NoError(t, err)
		require.Contains(t, losses, client.Loss{
			Epoch: receipt.Position.Epoch, AfterIndex: receipt.Position.Index - 1, LastIndex: receipt.Position.Index,
			Tables: []string{"bookings"}, State: "lost",
		})
	}
	require.Contains(t, string(output), "lacks 1 writes to [bookings]")
}
