package cluster_test

import (
	"crypto/rand"
	"errors"
	"net"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/devtools/devcluster"
)

func isAllCluster(receipt client.Receipt) bool { return receipt.Rule == "ALL CLUSTER" }

func TestPausedReplicaDegradesStrictAndFailsAll(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	leader := f.waitUntilHealthy()
	gateway, replica := f.connectClient(leader), f.findNodeInOtherGroup(leader)
	f.waitForReceipt(gateway, "bookings", "strict", isAllCluster)

	f.injectFault("pause", replica)
	receipt, err := f.putKey(gateway, "bookings", "degraded", "strict")
	require.NoError(t, err)
	assert.Equal(t, "MAJORITY CLUSTER", receipt.Rule)
	assert.True(t, receipt.Degraded)
	assert.NotContains(t, receipt.ConfirmedBy, replica)
	_, err = f.putKey(gateway, "bookings", "failed", "all")
	assert.True(t, errors.Is(err, client.ErrRefused) || errors.Is(err, client.ErrAborted),
		"expected REFUSED or ABORTED, got %v", err)

	f.injectFault("resume", replica)
	f.waitForReceipt(gateway, "bookings", "all", isAllCluster)
	f.waitForReceipt(gateway, "bookings", "strict", isAllCluster)
	f.checkHistory()
	assert.True(t, f.getItem("bookings", "degraded").Found)
	assert.False(t, f.getItem("bookings", "failed").Found)
}

func TestRedisCLIGetsReceiptFromEveryDataNode(t *testing.T) {
	if _, err := exec.LookPath("redis-cli"); err != nil {
		t.Skip("redis-cli is not installed")
	}
	f := startFixture(t, devcluster.Options{Groups: "a=2,b=1"}, "strict")
	for _, node := range f.cluster.GetManifest().GetDataNodes() {
		hostName, port, err := net.SplitHostPort(node.ClientAddress)
		require.NoError(t, err)
		f.waitUntil("redis-cli prints the first step of strict", func() bool {
			output, err := exec.CommandContext(t.Context(), "redis-cli", "-h", hostName, "-p", port, "PUT", "bookings",
				node.Name, "confirmed").CombinedOutput()
			require.NoError(t, err, "%s", output)
			return strings.Contains(string(output), "rule\nALL CLUSTER\n")
		})
	}
	f.checkHistory()
}

func TestWipedReplicaRebuildsBeyondLogRetention(t *testing.T) {
	f := startFixture(t, devcluster.Options{Groups: "a=2,b=1", Settings: []string{"log_retention=1MiB"}})
	leader := f.waitUntilHealthy()
	first, err := f.putKey(f.Admin, "bookings", "first", "strict")
	require.NoError(t, err)
	value := make([]byte, 256<<10)
	for _, node := range f.cluster.GetManifest().GetDataNodes() {
		gateway := f.connectClient(node.Name)
		f.waitUntil("the first write is trimmed from the log", func() bool {
			_, _ = rand.Read(value)
			_, err := f.Admin.Put(t.Context(), "bookings", "large", value)
			require.NoError(t, err)
			_, err = gateway.GetChanges(t.Context(), client.ChangesQuery{After: first.Position, Limit: 1})
			return errors.Is(err, client.ErrInvalid)
		})
	}
	replica := f.findNodeInOtherGroup(leader)
	f.injectFault("kill", replica)
	f.injectFault("wipe", replica)
	f.waitForReceipts()
	f.injectFault("start", replica)
	f.waitUntilHealthy()
	f.waitForReceipt(f.connectClient(replica), "bookings", "all", isAllCluster)
	assert.Empty(t, f.checkHistory().Losses)
}
