package kvstore

import (
	"math"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/codec/logentry"
)

// scarceFS reports a nearly full disk.
type scarceFS struct{ vfs.FS }

func (scarceFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: maxScarceBytes - 1, TotalBytes: 1 << 40}, nil
}

func TestCompactionWithoutSpaceDeletesItsOutput(t *testing.T) {
	var isFull atomic.Bool
	s := openWithInjector(t, vfs.NewMem(), func(operation errorfs.Op) error {
		if isFull.Load() && operation.Kind == errorfs.OpFileWrite && isDataFile(operation.Path) {
			return syscall.ENOSPC
		}
		return nil
	})
	buffer := s.database.(*writeBuffer)
	buffer.scheduler.runningCount.Add(math.MaxInt32)
	for range 3 {
		require.NoError(t, applyRows(s, 20, testValueBytes))
		require.NoError(t, s.Flush())
	}
	countFiles := func() int {
		names, err := s.root.fs.List(s.root.getPath(dataName))
		require.NoError(t, err)
		return len(names)
	}
	fileCount := countFiles()
	isFull.Store(true)
	buffer.scheduler.runningCount.Add(-math.MaxInt32)
	require.ErrorIs(t, buffer.db.Compact(t.Context(), []byte{0}, []byte{0xff}, false), syscall.ENOSPC)
	require.Eventually(t, func() bool { return countFiles() == fileCount }, testTimeout, pollInterval)

	isFull.Store(false)
	require.NoError(t, buffer.db.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
	require.NoError(t, verifyRows(s, testValueBytes))
	require.NoError(t, s.Close())
}

func TestScarceSpaceFreesGarbageBelowTheNormalTarget(t *testing.T) {
	const rowCount, deletedCount = 100, 15
	fs := scarceFS{emptyBallastFS{vfs.NewMem()}}
	s, err := Open(testDirectory, Options{FS: fs, FlushInterval: 100 * time.Millisecond, RequiresOldFormat: isOldFormatTested})
	require.NoError(t, err)
	require.NoError(t, applyRows(s, rowCount, testValueBytes))
	require.NoError(t, s.Flush())
	for index := range uint64(deletedCount) {
		require.NoError(t, applyEntries(s, 0, newWriteEntry(logentry.Write{
			Table: 1, Key: []byte(formatRowKey(index + 2)), Delete: true,
		})))
	}
	require.NoError(t, s.Flush())
	db := s.database.(*writeBuffer).db
	require.NoError(t, db.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
	require.Eventually(t, func() bool {
		// Pebble looks for a rewrite after each flush.
		isFlushed := applyEntries(s, 0, newWriteEntry(newPut(2, "k", "v"))) == nil && s.Flush() == nil
		return isFlushed && db.Metrics().BlobFiles.ValueSize+uint64(getValueLog(s).GetTotals().ByteCount) < (rowCount-deletedCount/2)*testValueBytes
	}, testTimeout, retryInterval)
	require.NoError(t, s.Close())
}
