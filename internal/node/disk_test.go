package node_test

import (
	"math"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/control"
	"github.com/tervola/quorate/internal/node"
	"github.com/tervola/quorate/internal/node/datadir"
	"github.com/tervola/quorate/internal/storage"
	"github.com/tervola/quorate/internal/storage/kvstore"
)

// truncateFiles leaves size bytes of each file that matches pattern.
func truncateFiles(t *testing.T, pattern string, size int64) {
	paths, err := filepath.Glob(pattern)
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		require.NoError(t, os.Truncate(path, size))
	}
}

// requireRebuilt waits for n's new incarnation to apply position, stops it and checks the rows in its store.
func requireRebuilt(n *testNode, position string) {
	t := n.t
	last, err := api.ParsePosition(position)
	require.NoError(t, err)
	n.waitForMetric("quorate_incarnation", 2)
	n.waitForMetric("quorate_ready", 1)
	n.waitForMetric("quorate_applied_index", float64(last.Index))
	require.Eventually(t, func() bool {
		entries, _ := os.ReadDir(n.options.DataDirectory)
		return len(entries) == 1
	}, testTimeout, pollInterval, "the rejected files must be deleted")
	stopNodes(n)
	state, err := kvstore.Open(datadir.GetStorePath(n.options.DataDirectory), kvstore.Options{})
	require.NoError(t, err)
	rows, _, err := state.ReadRange(storage.RangeQuery{Table: 1, Limit: api.MaxRangeRows})
	require.NoError(t, err)
	require.NoError(t, state.Close())
	require.Len(t, rows, rowCount)
	codec := storedvalue.NewCodec(nil)
	for index, row := range rows {
		key, value := formatRow(index)
		decoded, err := codec.Decode(row.Value)
		require.Nil(t, err)
		require.Equal(t, key+value, string(row.Key)+string(decoded))
	}
}

func TestWrongDiskIsRebuilt(t *testing.T) {
	for name, damage := range map[string]func(t *testing.T, root, olderImage string){
		"wiped": func(t *testing.T, root, _ string) { require.NoError(t, os.RemoveAll(root)) },
		"missing_control": func(t *testing.T, root, _ string) {
			require.NoError(t, os.RemoveAll(datadir.GetControlPath(root)))
		},
		"missing_log_and_store": func(t *testing.T, root, _ string) {
			require.NoError(t, os.RemoveAll(datadir.GetLogPath(root)))
			require.NoError(t, os.RemoveAll(datadir.GetStorePath(root)))
		},
		"older_image": func(t *testing.T, root, olderImage string) {
			require.NoError(t, os.RemoveAll(root))
			require.NoError(t, os.CopyFS(root, os.DirFS(olderImage)))
		},
		"truncated_log": func(t *testing.T, root, _ string) { truncateFiles(t, datadir.GetLogPath(root)+"/*.log", 4096+20) },
		"truncated_log_and_store": func(t *testing.T, root, _ string) {
			truncateFiles(t, datadir.GetLogPath(root)+"/*.log", 4096+20)
			truncateFiles(t, datadir.GetStorePath(root)+"/*/*.sst", 200)
		},
	} {
		t.Run(name, func(t *testing.T) {
			leader, replica := findRoles(startCluster(configureNodes(t, "a1", "b1", "c1")))
			leader.writeRows(0, rowCount/2, "all")
			stopNodes(replica)
			olderImage := t.TempDir()
			require.NoError(t, os.CopyFS(olderImage, os.DirFS(replica.options.DataDirectory)))
			startNodes(replica)
			replica.waitForMetric("quorate_ready", 1)
			position := leader.writeRows(rowCount/2, rowCount, "majority")
			// Five idle probes give the replica's stamp time to reach its peers.
			replica.waitForMetric("quorate_applied_index", leader.getMetric("quorate_applied_index")+5)
			stopNodes(replica)

			damage(t, replica.options.DataDirectory, olderImage)
			startNodes(replica)
			replica.waitForMetric("quorate_ready", 1)
			// Damage inside the store is found by the first read that reaches it.
			_, _ = replica.tryCommand("RANGE", "bookings", "", "", "LIMIT", "1000", "AFTER", position)
			requireRebuilt(replica, position)
		})
	}
}

func TestWipedNodeIsRebuiltFromCheckpointAfterTrim(t *testing.T) {
	nodes := configureNodes(t, "a1", "b1", "c1")
	for _, n := range nodes {
		n.options.Engine.Replication.RetainBytes = 1
		n.options.Store.FlushInterval = pollInterval
	}
	leader, replica := findRoles(startCluster(nodes))
	position := leader.writeRows(0, rowCount, "all")
	for _, n := range nodes {
		require.Eventually(t, func() bool {
			_, err := os.Stat(filepath.Join(datadir.GetLogPath(n.options.DataDirectory), "000000000001.log"))
			return os.IsNotExist(err)
		}, testTimeout, pollInterval)
	}
	stopNodes(replica)
	require.NoError(t, os.RemoveAll(replica.options.DataDirectory))
	startNodes(replica)
	requireRebuilt(replica, position)
}

func TestDamagedFilesStayWhileNoRebuildIsPossible(t *testing.T) {
	nodes := startCluster(configureNodes(t, "a1"))
	nodes[0].writeRows(0, 10, "all")
	stopNodes(nodes...)
	truncateFiles(t, datadir.GetLogPath(nodes[0].options.DataDirectory)+"/*.log", 4096+20)
	startNodes(nodes...)
	nodes[0].waitForMetric(`quorate_events_total{event="disk_set_aside"}`, 1)
	stopNodes(nodes...)
	startNodes(nodes...)
	_, err := node.Initialize(t.Context(), getInitOptions(nodes))
	require.ErrorContains(t, err, "holds the data of an earlier cluster")
	segments, err := filepath.Glob(nodes[0].options.DataDirectory + "/rejected-*/log/*.log")
	require.NoError(t, err)
	require.NotEmpty(t, segments)
}

func TestDiskOfAnotherClusterIsRefused(t *testing.T) {
	nodes := startCluster(configureNodes(t, "a1", "b1", "c1"))
	foreign := startCluster(configureNodes(t, "c1"))[0]
	stopNodes(nodes[2], foreign)
	nodes[2].options.DataDirectory = foreign.options.DataDirectory
	startNodes(nodes[2])
	require.ErrorIs(t, nodes[2].waitForExit(), control.ErrForeignDisk)
	require.DirExists(t, datadir.GetLogPath(foreign.options.DataDirectory))
}

// hiddenDescriptorFS makes the log write through the vfs.File, where errors can be injected.
type hiddenDescriptorFS struct{ vfs.FS }

type hiddenDescriptorFile struct{ vfs.File }

func (hiddenDescriptorFile) Fd() uintptr { return vfs.InvalidFd }

func (f hiddenDescriptorFS) OpenReadWrite(
	name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption,
) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(name, category, options...)
	return hiddenDescriptorFile{file}, err
}

// injectLogError makes the log's operations of one kind fail with err while the returned flag is set.
func (n *testNode) injectLogError(kind errorfs.OpKind, err error) *atomic.Bool {
	isEnabled := new(atomic.Bool)
	n.options.Log.FS = hiddenDescriptorFS{errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == kind && isEnabled.Load() {
			return err
		}
		return nil
	}))}
	return isEnabled
}

func TestFailedSyncStopsTheNodeWithoutAConfirmation(t *testing.T) {
	nodes := configureNodes(t, "a1", "b1", "c1")
	isFailing := nodes[2].injectLogError(errorfs.OpFileSyncData, syscall.EIO)
	startCluster(nodes)[0].writeRows(0, 1, "all")
	isFailing.Store(true)
	require.Equal(t, resp.TypeError, nodes[0].runCommand("PUT", "bookings", "key", "value", "SCOPE", "all").Type)
	require.ErrorIs(t, nodes[2].waitForExit(), syscall.EIO)
	nodes[0].writeRows(1, 2, "majority")
}

func TestFullDiskRefusesWritesUntilSpaceReturns(t *testing.T) {
	nodes := configureNodes(t, "a1")
	isFull := nodes[0].injectLogError(errorfs.OpFileWriteAt, syscall.ENOSPC)
	n := startCluster(nodes)[0]
	n.writeRows(0, 1, "all")
	isFull.Store(true)
	requireDiskFullRefusal(n)
	isFull.Store(false)
	require.Eventually(t, func() bool { return n.runCommand("PUT", "bookings", "key", "value").Type != resp.TypeError },
		testTimeout, pollInterval)

	stopNodes(n)
	n.options.DiskReserveBytes = math.MaxInt64
	startNodes(n)
	n.waitForMetric("quorate_disk_full", 1)
	requireDiskFullRefusal(n)
}

func requireDiskFullRefusal(n *testNode) {
	require.EventuallyWithT(n.t, func(t *assert.CollectT) {
		assert.Regexp(t, "^REFUSED .*disk is full", n.runCommand("PUT", "bookings", "key", "value").GetText())
	}, testTimeout, pollInterval)
	key, value := formatRow(0)
	require.Equal(n.t, value, n.runCommand("GET", "bookings", key).GetField("value").GetText())
}
