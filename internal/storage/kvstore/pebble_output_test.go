package kvstore

import (
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/codec/logentry"
)

func flushOverlappingRows(t *testing.T, s *Store, valueBytes int) {
	t.Helper()
	const flushCount, rowsPerFlush = 3, 100
	for range flushCount {
		require.NoError(t, applyRows(s, rowsPerFlush, valueBytes))
		// The first row is written again, so that the flushes overlap.
		var writes []logentry.Write
		for _, index := range []uint64{1, s.GetApplied().Index + 1} {
			writes = append(writes, newPut(1, formatRowKey(index), formatRowValue(index, valueBytes)))
		}
		require.NoError(t, applyEntries(s, 0, newWriteEntry(writes...)))
		require.NoError(t, s.Flush())
	}
}

// Each write and sync of a compaction's blob file fails in turn, while its table has space.
func TestFailedBlobFileFailsItsCompactionAndIsDeleted(t *testing.T) {
	const valueBytes = 4 << 10
	var remainingCount atomic.Int64
	failingKinds := []errorfs.OpKind{errorfs.OpFileWrite, errorfs.OpFileSync, errorfs.OpFileSyncData}
	inject := func(operation errorfs.Op) error {
		canFail := strings.HasSuffix(operation.Path, blobExtension) && slices.Contains(failingKinds, operation.Kind)
		if canFail && remainingCount.Add(-1) == 0 {
			return syscall.ENOSPC
		}
		return nil
	}
	s, err := Open(testDirectory, Options{
		FS: errorfs.Wrap(emptyBallastFS{vfs.NewMem()}, errorfs.InjectorFunc(inject)), RequiresOldFormat: requireOldFormat,
	})
	require.NoError(t, err)
	buffer := s.database.(*writeBuffer)
	flushOverlappingRows(t, s, valueBytes)
	countFiles := func() int {
		names, err := s.root.fs.List(s.root.getPath(dataName))
		require.NoError(t, err)
		return len(names)
	}

	fileCount, rows := countFiles(), newPrefixSpan(prefixRow)
	failureCount := int64(0)
	for ; ; failureCount++ {
		remainingCount.Store(failureCount + 1)
		err := buffer.db.Compact(t.Context(), rows.lower, rows.upper, false)
		if remainingCount.Swap(0) > 0 {
			require.NoError(t, err)
			break
		}
		require.ErrorIs(t, err, syscall.ENOSPC)
		require.Eventually(t, func() bool { return countFiles() == fileCount }, testTimeout, pollInterval)
		require.NoError(t, verifyRows(s, valueBytes))
	}
	require.GreaterOrEqual(t, failureCount, int64(3))
	require.NoError(t, verifyRows(s, valueBytes))
	require.NoError(t, s.Close())
}

func TestClosingStoreEndsItsCompactionAndKeepsItsRows(t *testing.T) {
	const valueBytes = 4 << 10
	options := Options{FS: emptyBallastFS{vfs.NewMem()}}
	s, err := Open(testDirectory, options)
	require.NoError(t, err)
	flushOverlappingRows(t, s, valueBytes)
	buffer, rows := s.database.(*writeBuffer), newPrefixSpan(prefixRow)

	buffer.fs.isClosing.Store(true)
	require.ErrorIs(t, buffer.db.Compact(t.Context(), rows.lower, rows.upper, false), errClosing)
	require.NoError(t, s.Close())

	s, err = Open(testDirectory, options)
	require.NoError(t, err)
	require.NoError(t, verifyRows(s, valueBytes))
	require.NoError(t, s.Close())
}
