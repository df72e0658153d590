package node_test

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/control"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/node"
)

func TestClusterServesAndSurvivesRestart(t *testing.T) {
	nodes := startCluster(configureNodes(t, "a1", "b1", "c1", "w1"))
	leader, replica := findRoles(nodes)
	position := replica.writeRows(0, 10, "all")
	require.EqualValues(t, 10, leader.getMetric(`quorate_commits_total{reason="none",rule="ALL CLUSTER",scope="all"}`))
	require.Contains(t, nodes[3].runCommand("GET", "bookings", "key").GetText(), "REFUSED this node is a witness")
	status, _ := leader.fetchPage("/debug/pprof/heap")
	require.Equal(t, http.StatusNotFound, status)

	stopNodes(nodes...)
	startNodes(nodes...)
	_, err := node.Initialize(t.Context(), getInitOptions(nodes))
	require.ErrorIs(t, err, node.ErrAlreadyInitialized)
	key, value := formatRow(9)
	for _, n := range nodes[:3] {
		n.waitForMetric("quorate_ready", 1)
		require.Equal(t, value, n.runCommand("GET", "bookings", key).GetField("value").GetText())
		require.Equal(t, value, n.runCommand("GET", "bookings", key, "AFTER", position).GetField("value").GetText())
		require.EqualValues(t, 1, n.getMetric("quorate_incarnation"))
	}
}

func TestLeaderHandsOverAtShutdown(t *testing.T) {
	nodes := configureNodes(t, "a1", "b1", "c1")
	leader, replica := findRoles(startCluster(nodes))
	replica.writeRows(0, 1, "all")
	epoch := replica.getMetric("quorate_epoch")
	stopNodes(leader)
	require.Greater(t, replica.getMetric("quorate_epoch"), epoch, "the next epoch must begin before the leader exits")
	replica.writeRows(1, 2, "majority")
}

func TestEmptyNodeWaitsAndIncompleteInitChangesNothing(t *testing.T) {
	nodes := configureNodes(t, "a1", "b1", "c1")
	startNodes(nodes[:2]...)
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	_, err := node.Initialize(ctx, getInitOptions(nodes))
	require.ErrorContains(t, err, "node c1")
	require.Eventually(t, func() bool {
		status, body := nodes[0].fetchPage("/readyz")
		return status == http.StatusServiceUnavailable && strings.Contains(body, "quorate init")
	}, testTimeout, pollInterval)
	status, _ := nodes[0].fetchPage("/healthz")
	require.Equal(t, http.StatusOK, status)
	require.Contains(t, nodes[0].runCommand("PING").GetText(), "REFUSED this node belongs to no cluster yet")

	stopNodes(nodes...)
	startCluster(nodes)[0].writeRows(0, 1, "all")
}

func TestUnsafeStartsAreRefused(t *testing.T) {
	running := startCluster(configureNodes(t, "a1"))[0]
	options := configureNodes(t, "b1")[0].options
	options.DataDirectory = running.options.DataDirectory
	require.ErrorContains(t, node.Run(t.Context(), options), "in use by another process")

	// The directory is still locked, so the node would not listen even without the address check.
	exposed := options
	exposed.Members = []metadata.Member{{Name: "b1", PeerAddress: "127.0.0.1:0", ClientAddress: ":0"}}
	require.ErrorContains(t, node.Run(t.Context(), exposed), "pass --insecure")

	stopNodes(running)
	require.ErrorIs(t, node.Run(t.Context(), options), control.ErrForeignDisk)
	options.Name = "z9"
	require.ErrorContains(t, node.Run(t.Context(), options), `no node "z9"`)
}

func TestFaultFileDelaysWrites(t *testing.T) {
	nodes := configureNodes(t, "a1")
	nodes[0].options.FaultFile = filepath.Join(t.TempDir(), "delay")
	require.NoError(t, os.WriteFile(nodes[0].options.FaultFile, []byte("40ms\n"), 0o600))
	startCluster(nodes)[0].writeRows(0, 1, "all")
	start := time.Now()
	nodes[0].writeRows(0, 5, "all")
	require.GreaterOrEqual(t, time.Since(start), 200*time.Millisecond)
}
