// Package fence_test lets fences expire on clusters of real processes.
package fence_test

import (
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
)

func TestMain(m *testing.M) { os.Exit(clustertest.RunTests(m)) }

func connectClient(t *testing.T, node devcluster.Node) *client.Client {
	return clustertest.NewClient(t, client.Options{Addresses: []string{node.ClientAddress}})
}

func runCommand(node devcluster.Node, arguments ...string) (string, error) {
	arguments = append(arguments, "--addr", node.ClientAddress)
	output, err := exec.Command(clustertest.GetExecutable(), arguments...).CombinedOutput()
	return string(output), err
}

func waitForStatus(t *testing.T, connected *client.Client, matches func(client.Status) bool) (status client.Status) {
	t.Helper()
	require.Eventually(t, func() bool {
		var err error
		status, err = connected.GetStatus(t.Context())
		return err == nil && matches(status)
	}, time.Minute, 20*time.Millisecond)
	return status
}

func TestTableGivesUpItsMissingLeaderAfterItsTimeout(t *testing.T) {
	const timeout = 4 * time.Second
	// The first leader must stay, also on a slow machine.
	cluster := clustertest.StartCluster(t, devcluster.Options{Groups: "a=3", Settings: []string{"lease=3s"}})
	nodes := cluster.GetManifest().GetDataNodes()
	output, err := runCommand(nodes[0], "table", "create", "scans", "--grant-threshold=0", "--declare-lost-after=1h")
	require.NoError(t, err, output)
	output, _ = runCommand(nodes[0], "table", "alter", "scans", "--declare-lost-after=-1s")
	assert.Contains(t, output, "negative")
	output, _ = runCommand(nodes[0], "table", "list")
	assert.Contains(t, output, "1h0m0s")
	output, err = runCommand(nodes[0], "table", "alter", "scans", "--declare-lost-after", timeout.String())
	require.NoError(t, err, output)

	putValue := func(writer *client.Client, scope, value string) (client.Receipt, error) {
		return writer.Commit(t.Context(), client.WriteOptions{Scope: scope}, client.Put("scans", "key", []byte(value)))
	}
	first, err := putValue(connectClient(t, nodes[0]), "ALL CLUSTER ON visible ABORT ON (timeout=60s)", "kept")
	require.NoError(t, err)
	leaderIndex := slices.IndexFunc(nodes, func(node devcluster.Node) bool { return node.Name == first.Leader })
	leader, replica := connectClient(t, nodes[leaderIndex]), connectClient(t, nodes[(leaderIndex+1)%len(nodes)])
	waitForStatus(t, leader, func(status client.Status) bool {
		_, err := putValue(leader, "async", "kept")
		return err == nil &&
			slices.ContainsFunc(status.Grants, func(grant client.GrantStatus) bool { return len(grant.Tables) > 0 })
	})
	require.NoError(t, cluster.InjectFault("stall-log", first.Leader))
	lost, err := putValue(leader, "async", "lost")
	require.NoError(t, err)
	require.NoError(t, cluster.InjectFault("kill", first.Leader))

	fence := waitForStatus(t, replica, func(status client.Status) bool {
		return len(status.Fences) == 1 && status.Fences[0].DeclareLostAt != 0
	}).Fences[0]
	assert.Contains(t, fence.Action, "declare_lost_after")
	waitForStatus(t, replica, func(status client.Status) bool { return len(status.Fences) == 0 })
	assert.GreaterOrEqual(t, time.Now().UnixMilli(), fence.DeclareLostAt)
	losses, err := replica.ListLosses(t.Context())
	require.NoError(t, err)
	require.Len(t, losses, 1)
	assert.Equal(t, fence.DeclareLostAt-timeout.Milliseconds(), losses[0].Time)
	_, err = replica.Await(t.Context(), lost.Position, "")
	require.ErrorIs(t, err, client.ErrLost)
	_, err = putValue(replica, "majority", "later")
	require.NoError(t, err)

	require.NoError(t, cluster.InjectFault("heal"))
	require.NoError(t, cluster.InjectFault("start", first.Leader))
	waitForStatus(t, replica, func(status client.Status) bool {
		return slices.ContainsFunc(status.Nodes, func(node client.NodeStatus) bool {
			return node.Name == first.Leader && node.State == "streaming" && node.SetAsideBytes > 0
		})
	})
}
