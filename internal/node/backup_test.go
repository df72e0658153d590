package node_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/node/backup"
)

func (n *testNode) getTarget() *backup.Target {
	return &backup.Target{Members: n.options.Members, Name: n.member.Name, Directory: n.options.DataDirectory}
}

func TestRestoredClusterHasTheSameRowsAndVersions(t *testing.T) {
	t.Parallel()
	old, directory := startCluster(configureNodes(t, "a1", "b1", "w1")), t.TempDir()
	old[0].writeRows(0, rowCount, "async")
	position := old[0].runCommand("ADD", "bookings", "counter", "1", "ID", "once").GetField("position").GetText()
	connection := old[1].connectClient()
	manifest, err := backup.Create(t.Context(), connection.RunAdminOperation, directory, nil)
	require.NoError(t, err)
	_, err = backup.Create(t.Context(), connection.RunAdminOperation, directory, nil)
	require.ErrorContains(t, err, "not empty")
	expected := old[0].runCommand("RANGE", "bookings", "", "", "LIMIT", "1000")
	require.Len(t, expected.GetField("rows").Elements, rowCount+1)
	later := old[0].writeRows(rowCount, rowCount+1, "all")
	stopNodes(old...)

	nodes := configureNodes(t, "x1", "y1", "z1")
	for _, name := range []string{manifest.Checkpoint.Files[0].Name, "manifest.json", "SHA256SUMS"} {
		path := filepath.Join(directory, name)
		original, err := os.ReadFile(path)
		require.NoError(t, err)
		flipped := bytes.Clone(original)
		flipped[len(flipped)/2] ^= 1
		for _, damaged := range [][]byte{flipped, original[:len(original)/2]} {
			require.NoError(t, os.WriteFile(path, damaged, 0o600))
			_, err = backup.Restore(t.Context(), directory, nodes[1].getTarget())
			require.ErrorIs(t, err, backup.ErrDamaged, name)
			require.ErrorContains(t, err, name)
		}
		require.NoError(t, os.WriteFile(path, original, 0o600))
	}
	_, err = backup.Restore(t.Context(), directory, nodes[1].getTarget())
	require.NoError(t, err)
	startNodes(nodes...)
	for _, n := range nodes {
		n.waitForMetric("quorate_ready", 1)
		require.Equal(t, expected, n.runCommand("RANGE", "bookings", "", "", "LIMIT", "1000", "AFTER", position))
	}
	require.Equal(t, position,
		nodes[0].runCommand("ADD", "bookings", "counter", "1", "ID", "once").GetField("position").GetText())
	require.Regexp(t, "^LOST", nodes[0].runCommand("AWAIT", later).GetText())
	nodes[2].writeRows(0, 1, "all")
}

func TestRecoveryUsesTheLongestSurvivingLog(t *testing.T) {
	t.Parallel()
	old := startCluster(configureNodes(t, "a1", "b1", "c1"))
	old[0].writeRows(0, 10, "all")
	stopNodes(old[2])
	old[0].writeRows(10, 20, "majority")
	expected := old[0].runCommand("RANGE", "bookings", "", "")
	require.Len(t, expected.GetField("rows").Elements, 20)
	paths := []string{old[2].options.DataDirectory, old[1].options.DataDirectory}
	_, err := backup.OpenRecovery(paths)
	require.Error(t, err, "b1 is running")
	stopNodes(old...)

	recovery, err := backup.OpenRecovery(paths)
	require.NoError(t, err)
	require.Equal(t, "b1", recovery.GetHolderName())
	nodes := configureNodes(t, "b1", "c1", "w1")
	require.NoError(t, recovery.CreateCluster(t.Context(), nodes[0].getTarget()))
	require.NoError(t, recovery.Close())
	startNodes(nodes...)
	nodes[1].waitForMetric("quorate_ready", 1)
	require.Equal(t, expected, nodes[1].runCommand("RANGE", "bookings", "", ""))
	nodes[1].writeRows(0, 1, "all")
}
