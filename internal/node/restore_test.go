package node_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/control"
	"github.com/tervola/quorate/internal/node"
	"github.com/tervola/quorate/internal/node/backup"
	"github.com/tervola/quorate/internal/node/datadir"
)

func TestCopiesOfOneClusterShareNoLaterPosition(t *testing.T) {
	t.Parallel()
	original, directory := startCluster(configureNodes(t, "a1"))[0], t.TempDir()
	shared := original.writeRows(0, 1, "all")
	_, err := backup.Create(t.Context(), original.connectClient().RunAdminOperation, directory, nil)
	require.NoError(t, err)
	stopNodes(original)

	clusters := []*testNode{original}
	for range 2 {
		restored, recovered := configureNodes(t, "a1")[0], configureNodes(t, "a1")[0]
		_, err = backup.Restore(t.Context(), directory, restored.getTarget())
		require.NoError(t, err)
		recovery, err := backup.OpenRecovery([]string{original.options.DataDirectory})
		require.NoError(t, err)
		require.NoError(t, recovery.CreateCluster(t.Context(), recovered.getTarget()))
		require.NoError(t, recovery.Close())
		clusters = append(clusters, restored, recovered)
	}
	startNodes(clusters...)
	positions := map[*testNode]string{}
	for _, n := range clusters {
		n.waitForMetric("quorate_ready", 1)
		n.requireSuccess("AWAIT", shared)
		positions[n] = n.writeRows(0, 1, "all")
		require.True(t, parsePosition(t, shared).Less(parsePosition(t, positions[n])))
	}

	key, _ := formatRow(0)
	for _, n := range clusters {
		for owner, position := range positions {
			if owner == n {
				continue
			}
			require.Regexp(t, "^LOST", n.runCommand("AWAIT", position).GetText())
			require.Regexp(t, "^LOST", n.runCommand("GET", "bookings", key, "AFTER", position).GetText())
			require.Regexp(t, "^CONFLICT",
				n.runCommand("DELETE", "bookings", key, "IFVERSION", position, "ID", position).GetText())
			require.Regexp(t, "^ERR .*SINCE",
				n.runCommand("PUT", "bookings", key, "v", "ID", "since"+position, "SINCE", position).GetText())
			require.Regexp(t, "^ERR .*history", n.runCommand("CHANGES", position).GetText())
		}
		require.Equal(t, positions[n], n.runCommand("GET", "bookings", key).GetField("version").GetText())
	}
}

func TestNewClustersShareNoPosition(t *testing.T) {
	t.Parallel()
	first, second := startCluster(configureNodes(t, "a1"))[0], startCluster(configureNodes(t, "a1", "b1", "w1"))[0]
	foreign := first.writeRows(0, 1, "all")
	own := second.writeRows(0, 10, "all")
	require.NotEqual(t, parsePosition(t, foreign).Epoch, parsePosition(t, own).Epoch)
	require.Regexp(t, "^LOST", second.runCommand("AWAIT", foreign).GetText())
	require.Regexp(t, "^LOST", first.runCommand("AWAIT", own).GetText())
}

func parsePosition(t *testing.T, text string) api.Position {
	position, err := api.ParsePosition(text)
	require.NoError(t, err)
	return position
}

func TestNewClusterRefusesGroupsThatDifferOnlyInLetterCase(t *testing.T) {
	t.Parallel()
	nodes := configureNodes(t, "a1", "A2")
	startNodes(nodes...)
	_, err := node.Initialize(t.Context(), getInitOptions(nodes))
	require.ErrorContains(t, err, `groups "a" and "A" differ only in letter case`)
}

func TestRestoredClusterFormsBesideANodeOfTheOldOne(t *testing.T) {
	t.Parallel()
	nodes := startCluster(configureNodes(t, "a1", "b1", "c1", "d1", "e1"))
	nodes[0].writeRows(0, 1, "all")
	directory, manifest := nodes[0].createBackup()
	restored, empty, old := nodes[0], nodes[1:4], nodes[4]
	stopNodes(nodes[:4]...)
	for _, n := range nodes[:4] {
		n.options.DataDirectory = t.TempDir()
	}
	result, err := backup.Restore(t.Context(), directory, restored.getTarget())
	require.NoError(t, err)
	waitForOrigin := func(clusterID string) {
		for _, n := range empty {
			require.Eventually(t, func() bool {
				origin, _ := (&datadir.Directory{Path: n.options.DataDirectory}).ReadOrigin()
				return origin.ClusterID == clusterID
			}, testTimeout, pollInterval)
		}
	}
	startNodes(empty...)
	waitForOrigin(manifest.State.ClusterID)
	startNodes(restored)
	waitForOrigin(result.State.ClusterID)

	old.cancel()
	if err := old.waitForExit(); err != nil {
		require.ErrorIs(t, err, control.ErrForeignDisk)
	}
	old.options.DataDirectory = t.TempDir()
	startNodes(old)
	key, value := formatRow(0)
	for _, n := range nodes {
		n.waitForMetric("quorate_ready", 1)
		require.Equal(t, value, n.requireSuccess("GET", "bookings", key).GetField("value").GetText())
	}
}
