package kvstore

import (
	"context"
	"math"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/codec/logentry"
)

// Each test here is an expected failure: it asserts the wrong behaviour in journal/bugs/f54-full-disk-stays-full.md.

// Correct: the store frees the deleted rows, although the disk has no room for a new file.
func TestKnownBugF54GarbageStaysWithoutRoomForOneCompaction(t *testing.T) {
	const rowCount, deletedCount = 100, 90
	var isFull atomic.Bool
	s := openWithInjector(t, vfs.NewMem(), func(operation errorfs.Op) error {
		if isFull.Load() && operation.Kind == errorfs.OpFileWrite && isDataFile(operation.Path) {
			return syscall.ENOSPC
		}
		return nil
	})
	buffer := s.database.(*writeBuffer)
	buffer.scheduler.runningCount.Add(math.MaxInt32) // No compaction starts before the disk is full.
	phase := buffer.separated.reads.beginRead()      // Nor does a rewrite of the value log.
	require.NoError(t, applyRows(s, rowCount, testValueBytes))
	require.NoError(t, s.Flush())
	for index := range uint64(deletedCount) {
		deletion := logentry.Write{Table: 1, Key: []byte(formatRowKey(index + 2)), Delete: true}
		require.NoError(t, applyEntries(s, 0, newWriteEntry(deletion)))
	}
	require.NoError(t, s.Flush())
	isFull.Store(true)
	buffer.scheduler.runningCount.Add(-math.MaxInt32)
	buffer.separated.reads.endRead(phase)
	require.ErrorIs(t, buffer.db.Compact(t.Context(), []byte{0}, []byte{0xff}, false), syscall.ENOSPC)
	valueBytes := buffer.db.Metrics().BlobFiles.ValueSize + uint64(buffer.separated.log.GetTotals().ByteCount)
	require.GreaterOrEqual(t, valueBytes, uint64(rowCount*testValueBytes))
	isFull.Store(false)
	require.NoError(t, s.Close())
}

// Not even the log has a spare segment to give up.
// Correct: the store opens, so that the node can serve reads and free its garbage.
func TestKnownBugF54StoreWithoutBallastDoesNotOpenOnAFullDisk(t *testing.T) {
	const maxAttemptCount = 5
	fs := createClosedStore(t)
	require.NoError(t, fs.Remove(fs.PathJoin(testDirectory, ballastName)))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var attemptCount atomic.Int32
	options := newTestOptions(errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind != errorfs.OpFileWrite {
			return nil
		}
		if attemptCount.Add(1) == maxAttemptCount {
			cancel()
		}
		return syscall.ENOSPC
	})))
	options.CancelOpen = ctx.Done()
	_, err := Open(testDirectory, options)
	require.ErrorContains(t, err, syscall.ENOSPC.Error())
	require.Error(t, ctx.Err(), "Open must have waited until CancelOpen")
}
