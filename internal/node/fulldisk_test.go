package node_test

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/node/datadir"
)

// injectStoreError makes each write of the store fail with the result of getError.
func (n *testNode) injectStoreError(getError func() error) {
	n.options.Store.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite {
			return getError()
		}
		return nil
	}))
}

func TestStopOnAFullDiskSucceedsAndLosesNothing(t *testing.T) {
	nodes := configureNodes(t, "a1")
	n := nodes[0]
	var isFull atomic.Bool
	n.options.Store.FlushInterval = time.Hour
	n.injectStoreError(func() error {
		if isFull.Load() {
			return syscall.ENOSPC
		}
		return nil
	})
	startCluster(nodes)
	n.writeRows(0, 10, "all")
	isFull.Store(true)
	stopNodes(n)

	// The store of the first process is still open, as it is until a server exits.
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(n.options.DataDirectory)))
	n.options.DataDirectory, n.options.Store.FS = directory, nil
	startNodes(n)
	n.waitForMetric("quorate_ready", 1)
	key, value := formatRow(9)
	require.Equal(t, value, n.runCommand("GET", "bookings", key).GetField("value").GetText())
}

func TestNodeWithoutBallastStartsInTheSpaceOfItsSpareSegment(t *testing.T) {
	n := startCluster(configureNodes(t, "a1"))[0]
	n.writeRows(0, 10, "all")
	logPath := datadir.GetLogPath(n.options.DataDirectory)
	countSegments := func() int {
		paths, _ := filepath.Glob(logPath + "/*.log")
		return len(paths)
	}
	require.Eventually(t, func() bool { return countSegments() >= 2 }, testTimeout, pollInterval)
	stopNodes(n)
	require.NoError(t, os.Remove(filepath.Join(datadir.GetStorePath(n.options.DataDirectory), "ballast")))

	// The store's first attempts fail in any case, which gives the log the time to take the space.
	const minAttemptCount = 5
	fullCount := countSegments()
	var attemptCount atomic.Int32
	var hasFoundSpace atomic.Bool
	n.injectStoreError(func() error {
		if !hasFoundSpace.Load() && (attemptCount.Add(1) < minAttemptCount || countSegments() >= fullCount) {
			return syscall.ENOSPC
		}
		hasFoundSpace.Store(true)
		return nil
	})
	startNodes(n)
	n.waitForMetric("quorate_ready", 1)
	n.writeRows(10, 20, "all")
}
