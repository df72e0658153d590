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

// readFeedUntil returns the first change of key that follows position.
func (f *fixture) readFeedUntil(gateway *client.Client, position client.Position, key string) (found client.Change) {
	f.t.Helper()
	f.waitUntil("the feed has "+key, func() bool {
		page, err := gateway.GetChanges(f.t.Context(), client.ChangesQuery{After: position, Table: "bookings"})
		require.NoError(f.t, err)
		position = page.Next
		for _, change := range page.Changes {
			if change.Key == key {
				found = change
				return true
			}
		}
		return false
	})
	return found
}

func TestWaitingWriteStopsNothingElse(t *testing.T) {
	f := startFixture(t, devcluster.Options{}, "strict")
	leader := f.waitUntilHealthy()
	replica := f.findNodeInOtherGroup(leader)
	gateway := f.connectClient(replica)
	stopped := f.findNode(func(node devcluster.Node) bool { return node.Name != leader && node.Name != replica })
	start, err := f.putKey(gateway, "bookings", "start", "majority")
	require.NoError(t, err)
	f.injectFault("kill", stopped.Name)

	waiter, err := client.New(client.Options{
		Addresses: []string{f.getNode(replica).ClientAddress}, ReplyTimeout: 2 * time.Minute,
	})
	require.NoError(t, err)
	defer waiter.Close()
	var receipt client.Receipt
	result := make(chan error, 1)
	go func() {
		options := client.WriteOptions{Scope: "ALL CLUSTER ABORT ON (timeout=60s)", RequestID: "waiting"}
		var err error
		receipt, err = waiter.Commit(t.Context(), options, client.Put("bookings", "waiting", []byte("v")))
		result <- err
	}()
	f.waitUntil("the write is logged", func() bool {
		outcome, err := f.Admin.GetOutcome(t.Context(), "waiting")
		return err == nil && outcome.State == "pending"
	})

	expiring := client.Put("bookings", "expiring", []byte("v")).WithTTL(time.Second)
	_, err = gateway.Commit(t.Context(), client.WriteOptions{Scope: "MAJORITY CLUSTER ON visible"}, expiring)
	require.NoError(t, err)
	expiry := f.readFeedUntil(gateway, f.readFeedUntil(gateway, start.Position, "expiring").Position, "expiring")
	require.False(t, f.getItem("bookings", "expiring").Found)
	backup := exec.Command(clustertest.GetExecutable(), "backup", "--addr", f.getNode(replica).ClientAddress,
		"--output", filepath.Join(t.TempDir(), "backup"))
	output, err := backup.CombinedOutput()
	require.NoError(t, err, string(output))
	require.Empty(t, result)

	f.injectFault("start", stopped.Name)
	require.NoError(t, <-result)
	require.Equal(t, "ALL CLUSTER", receipt.Rule)
	require.Equal(t, receipt.Position, f.readFeedUntil(gateway, expiry.Position, "waiting").Version)
	f.checkHistory()
}
