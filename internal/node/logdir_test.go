package node_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/node/backup"
	"github.com/tervola/quorate/internal/node/datadir"
)

// configureSeparateLogs returns three stopped data nodes, each with a log directory.
func configureSeparateLogs(t *testing.T) []*testNode {
	root := t.TempDir() // It must outlive the nodes, and cleanups run in reverse order.
	nodes := configureNodes(t, "a1", "b1", "c1")
	for _, n := range nodes {
		n.options.LogDirectory = filepath.Join(root, n.member.Name)
	}
	return nodes
}

func (n *testNode) requireRows(count int) {
	n.t.Helper()
	n.waitForMetric("quorate_ready", 1)
	require.Len(n.t, n.runCommand("RANGE", "bookings", "", "", "LIMIT", "1000").GetField("rows").Elements, count)
}

func requireUnpaired(n *testNode) {
	n.t.Helper()
	startNodes(n)
	require.ErrorIs(n.t, n.waitForExit(), datadir.ErrUnpaired)
}

// replaceDirectory makes path a copy of image, as the mount of an old disk would.
func replaceDirectory(t *testing.T, path, image string) {
	require.NoError(t, os.RemoveAll(path))
	require.NoError(t, os.CopyFS(path, os.DirFS(image)))
}

func TestWrongMountsOnEveryNodeLoseNothing(t *testing.T) {
	t.Parallel()
	nodes := startCluster(configureSeparateLogs(t))
	nodes[0].writeRows(0, 20, "all")
	require.Positive(t, nodes[0].getMetric("quorate_log_disk_available_bytes"))
	stopNodes(nodes...)
	for offset, n := range nodes {
		own, other := n.options, nodes[(offset+1)%len(nodes)].options
		for _, mounts := range [][2]string{
			{t.TempDir(), own.LogDirectory}, {own.DataDirectory, other.LogDirectory}, {other.DataDirectory, own.LogDirectory},
			{own.LogDirectory, own.DataDirectory},
		} {
			n.options.DataDirectory, n.options.LogDirectory = mounts[0], mounts[1]
			requireUnpaired(n)
		}
		n.options = own
		require.NoError(t, os.Rename(own.LogDirectory, own.LogDirectory+".unmounted"))
		requireUnpaired(n)
		_, err := backup.OpenRecovery([]string{own.DataDirectory})
		require.ErrorIs(t, err, datadir.ErrUnpaired)
		require.NoError(t, os.Rename(own.LogDirectory+".unmounted", own.LogDirectory))
	}
	startNodes(nodes...)
	for _, n := range nodes {
		n.requireRows(20)
		require.Negative(t, n.getMetric(repairs))
	}
}

func TestLogMovesWithoutARepair(t *testing.T) {
	t.Parallel()
	directories := []string{t.TempDir(), t.TempDir(), ""}
	nodes := startCluster(configureNodes(t, "a1", "b1", "c1"))
	moved := nodes[0]
	for step, directory := range directories {
		nodes[1].writeRows(10*step, 10*step+10, "all")
		stopNodes(moved)
		moved.options.LogDirectory = directory
		startNodes(moved)
		moved.requireRows(10*step + 10)
		moved.waitUntilAllConfirm()
		require.Negative(t, moved.getMetric(repairs))
		for offset, candidate := range directories[:2] {
			segments, err := filepath.Glob(filepath.Join(candidate, "*", "*.log"))
			require.NoError(t, err)
			require.Equal(t, offset <= step, len(segments) > 0, "a former log stays")
		}
		target, _ := os.Readlink(datadir.GetLogPath(moved.options.DataDirectory)) // Without a log directory it is no link.
		require.Equal(t, filepath.Clean(directory), filepath.Dir(target))
	}
}

// In each case only the faulty node and one other hold the last rows.
func TestOneFaultOfEitherDiskLosesNoMajorityWrite(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(t *testing.T, n *testNode, oldData, oldLog string){
		"old_data": func(t *testing.T, n *testNode, oldData, _ string) {
			replaceDirectory(t, n.options.DataDirectory, oldData)
		},
		"old_log": func(t *testing.T, n *testNode, _, oldLog string) {
			replaceDirectory(t, n.options.LogDirectory, oldLog)
		},
		"lost_log": func(t *testing.T, n *testNode, _, _ string) {
			require.NoError(t, os.RemoveAll(n.options.LogDirectory))
			require.NoError(t, os.Remove(datadir.GetLogPath(n.options.DataDirectory)))
		},
		"lost_data": func(t *testing.T, n *testNode, _, _ string) { replaceDataDisk(t, n) },
		"damaged_log": func(t *testing.T, n *testNode, _, _ string) {
			truncateFiles(t, filepath.Join(datadir.GetLogPath(n.options.DataDirectory), "*.log"), 100)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodes := startCluster(configureSeparateLogs(t))
			faulty, holder, lagging := nodes[0], nodes[1], nodes[2]
			holder.writeRows(0, 10, "all")
			stopNodes(faulty)
			oldData, oldLog := copyDirectory(t, faulty.options.DataDirectory), copyDirectory(t, faulty.options.LogDirectory)
			startNodes(faulty)
			holder.waitUntilAllConfirm()
			holder.writeRows(10, 20, "all")
			stopNodes(lagging)
			holder.writeRows(20, 30, "majority")
			stopNodes(faulty, holder)
			injectFault(t, faulty, oldData, oldLog)
			startNodes(faulty, lagging, holder)
			for _, n := range nodes {
				n.requireRows(30)
			}
			faulty.waitUntilAllConfirm()
			faulty.writeRows(30, 31, "all")
			waitUntilReleased(faulty)
			entries, err := os.ReadDir(faulty.options.LogDirectory)
			require.NoError(t, err)
			require.Len(t, entries, 1, "only the log must remain")
		})
	}
}

func TestRecoveryReadsSeparateLogs(t *testing.T) {
	t.Parallel()
	old := startCluster(configureSeparateLogs(t))
	emptyStore := t.TempDir()
	old[0].writeRows(0, 10, "all")
	stopNodes(old...)
	replaceDirectory(t, datadir.GetStorePath(old[1].options.DataDirectory), emptyStore) // Only the log has the rows.
	recovery, err := backup.OpenRecovery([]string{old[1].options.DataDirectory})
	require.NoError(t, err)
	nodes := configureSeparateLogs(t)
	require.NoError(t, recovery.CreateCluster(t.Context(), nodes[0].getTarget()))
	require.NoError(t, recovery.Close())
	startNodes(nodes...)
	nodes[1].requireRows(10)
	nodes[0].writeRows(10, 11, "all")
}

func TestSeparateLogSuppliesOrphansAfterTheDataDiskIsLost(t *testing.T) {
	logDirectory := t.TempDir()
	c := createFencedImage(t).startSurvivors(t)
	c.holder.options.LogDirectory = logDirectory
	directory, err := datadir.LockWithLog(c.holder.options.DataDirectory, logDirectory)
	require.NoError(t, err)
	require.NoError(t, directory.RelocateLog())
	require.NoError(t, directory.Close())
	replaceDataDisk(t, c.holder)
	startNodes(c.holder)
	require.True(t, c.waitForHolder(), "without its stamp, the log is not provably whole")
	require.Zero(t, c.declareHolderLost())
}

// replaceDataDisk empties the data directory, and follows the advice of the error that results.
func replaceDataDisk(t *testing.T, n *testNode) {
	link := datadir.GetLogPath(n.options.DataDirectory)
	target, err := os.Readlink(link)
	require.NoError(t, err)
	replaceDirectory(t, n.options.DataDirectory, t.TempDir())
	requireUnpaired(n)
	require.NoError(t, os.Symlink(target, link))
}
