package fence_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
)

func TestDeclareLostNamesTheWriteThatCommitsWithoutADecision(t *testing.T) {
	const scope = "ALL (a) ABORT ON (timeout=60s)"
	// The first leader must stay, also on a slow machine.
	cluster := clustertest.StartCluster(t, devcluster.Options{
		Groups: "a=2,b=5", Settings: []string{"lease=3s", "auto_handover=false"},
	})
	nodes := cluster.GetManifest().GetDataNodes()
	leader, survivor := connectClient(t, nodes[0]), connectClient(t, nodes[2])
	require.Eventually(t, func() bool {
		_, err := runCommand(nodes[0], "switchover", "a1")
		return err == nil
	}, time.Minute, 100*time.Millisecond)
	output, err := runCommand(nodes[0], "table", "create", "seats", "--grant-threshold=0")
	require.NoError(t, err, output)
	putValue := func(ctx context.Context, key string) error {
		_, err := leader.Commit(ctx, client.WriteOptions{Scope: scope}, client.Put("seats", key, []byte("1")))
		return err
	}

	// No majority stores the first write, so its grant stays open. The second reaches b1, but not a2.
	require.NoError(t, cluster.InjectFault("stall-log", "a1,a2,b1"))
	require.NoError(t, putValue(t.Context(), "decided"))
	require.NoError(t, cluster.InjectFault("kill", "a2"))
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() { result <- putValue(ctx, "undecided") }()
	waitForStatus(t, leader, func(status client.Status) bool {
		return status.WaitingCount > 0 && slices.ContainsFunc(status.Nodes, func(node client.NodeStatus) bool {
			return node.Name == "b1" && node.DurableIndex == status.LastIndex
		})
	})
	require.NoError(t, cluster.InjectFault("kill", "a1"))
	cancel()
	require.Error(t, <-result)
	require.NoError(t, cluster.InjectFault("heal"))
	waitForStatus(t, survivor, func(status client.Status) bool {
		return status.Leader != "" && len(status.Fences) == 1 && slices.Equal(status.Fences[0].Awaited, []string{"a1", "a2"})
	})
	for _, name := range []string{"a1", "a2"} {
		output, err = runCommand(nodes[2], "node", "declare-lost", name, "--yes")
		require.NoError(t, err, output)
	}
	losses, err := survivor.ListLosses(t.Context())
	require.NoError(t, err)
	require.Len(t, losses, 1)
	require.Len(t, losses[0].Undecided, 1)
	assert.Regexp(t, "Committed without a decision: 1 writes.*\n +"+losses[0].Undecided[0].String()+"\n", output)
	row, err := survivor.Get(t.Context(), "seats", "undecided", client.ReadOptions{})
	require.NoError(t, err)
	assert.Equal(t, losses[0].Undecided[0], row.Version)
}
