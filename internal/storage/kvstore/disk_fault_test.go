package kvstore

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/storage"
)

const testValueBytes = 1000

// openWithInjector opens a store whose file operations first call inject.
func openWithInjector(t *testing.T, fs vfs.FS, inject errorfs.InjectorFunc) *Store {
	s, err := Open(testDirectory, newTestOptions(errorfs.Wrap(fs, inject)))
	require.NoError(t, err)
	return s
}

func TestCrashDuringFlushAndCompactionKeepsPrefix(t *testing.T) {
	s, random := newPebbleFixture(t), rand.New(rand.NewPCG(1, 0))
	for range 8 {
		require.NoError(t, applyRows(s.Store, random.IntN(800), testValueBytes))
		flushedIndex, err := s.GetFlushedIndex()
		require.NoError(t, err)
		s.crashAndReopen(random)
		require.GreaterOrEqual(t, s.GetApplied().Index, flushedIndex)
		require.NoError(t, verifyRows(s.Store, testValueBytes))
	}
	require.NotZero(t, s.GetApplied().Index)
}

func TestPeriodicFlush(t *testing.T) {
	s, err := Open(t.TempDir(), Options{FlushInterval: 10 * time.Millisecond})
	require.NoError(t, err)
	require.NoError(t, applyRows(s, 3, testValueBytes))
	require.Eventually(t, func() bool {
		index, err := s.GetFlushedIndex()
		return err == nil && index == 3
	}, testTimeout, pollInterval)
	require.NoError(t, s.Close())
}

func TestFullDiskBlocksWritesUntilSpaceReturns(t *testing.T) {
	var isFull atomic.Bool
	var failureCount atomic.Int64
	s := openWithInjector(t, vfs.NewMem(), func(operation errorfs.Op) error {
		if isFull.Load() && (operation.Kind == errorfs.OpCreate || operation.Kind == errorfs.OpFileWrite) {
			failureCount.Add(1)
			return syscall.ENOSPC
		}
		return nil
	})
	isFull.Store(true)
	startTime, applyResult := time.Now(), make(chan error, 1)
	go func() { applyResult <- applyRows(s, 3000, testValueBytes) }()
	require.Eventually(t, func() bool { return failureCount.Load() >= 4 }, testTimeout, pollInterval)
	require.GreaterOrEqual(t, time.Since(startTime), retryInterval, "retries must pause")
	require.Empty(t, applyResult)
	require.NoError(t, verifyRows(s, testValueBytes))

	isFull.Store(false)
	require.NoError(t, <-applyResult)
	require.NoError(t, verifyRows(s, testValueBytes))
	require.NoError(t, s.Close())
}

func TestFailedSyncIsReported(t *testing.T) {
	for _, fileName := range []string{".sst", "MANIFEST"} {
		t.Run(fileName, func(t *testing.T) {
			var shouldFail atomic.Bool
			s := openWithInjector(t, vfs.NewMem(), func(operation errorfs.Op) error {
				isSync := operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData
				if isSync && strings.Contains(operation.Path, fileName) && shouldFail.Swap(false) {
					return syscall.EIO
				}
				return nil
			})
			require.NoError(t, applyRows(s, 1, testValueBytes))
			shouldFail.Store(true)
			require.ErrorContains(t, s.Flush(), syscall.EIO.Error())
			_, err := s.GetFlushedIndex()
			require.ErrorContains(t, err, syscall.EIO.Error())
			require.Error(t, applyRows(s, 1, testValueBytes))
			require.Error(t, s.Close())
		})
	}
}

// flipBit changes one bit of a file in the store's database.
func flipBit(t *testing.T, fs vfs.FS, name string, random *rand.Rand) {
	path := fs.PathJoin(testDirectory, dataName, name)
	data, err := readFile(fs, path)
	require.NoError(t, err)
	if len(data) > 0 {
		// Half of the flips hit the footer.
		data[len(data)-1-random.IntN([]int{len(data), min(len(data), 30)}[random.IntN(2)])] ^= 1 << random.IntN(8)
	}
	require.NoError(t, writeFile(fs, path, data))
}

func TestDamagedFileNeverGivesWrongRows(t *testing.T) {
	t.Parallel()
	original, random := newPebbleFixture(t), rand.New(rand.NewPCG(1, 0))
	require.NoError(t, applyRows(original.Store, 200, testValueBytes))
	require.NoError(t, original.Close())
	names, err := original.fs.List(original.root.getPath(dataName))
	require.NoError(t, err)
	detectedCount := 0
	for trial := range 20 * len(names) {
		fs, name := original.fs.CrashClone(vfs.CrashCloneCfg{}), names[trial%len(names)]
		if trial < len(names) {
			require.NoError(t, fs.RemoveAll(original.root.getPath(dataName, name)))
		} else if name != "LOCK" {
			flipBit(t, fs, name, random)
		}
		s, err := Open(testDirectory, newTestOptions(emptyBallastFS{fs}))
		if err == nil {
			err = verifyRows(s, testValueBytes)
			// Pebble takes damage at the end of its manifest for a torn write, and opens an earlier state.
			require.True(t, s.GetApplied().Index == 200 || strings.Contains(name, "MANIFEST"), name)
			if closeErr := s.Close(); closeErr != nil {
				require.ErrorIs(t, closeErr, storage.ErrCorrupt, name)
			}
		}
		if err != nil {
			require.ErrorIs(t, err, storage.ErrCorrupt, name)
			detectedCount++
		}
	}
	require.NotZero(t, detectedCount)
}

func TestDamagedBlobFileIsDetectedBeforeRewrite(t *testing.T) {
	const rowCount, deletedCount = 5000, 4500
	// A compaction of many deletions rewrites the values itself. Small ones leave garbage, and Pebble rewrites the file.
	for name, deletesPerFlush := range map[string]uint64{"compaction": deletedCount, "file rewrite": 100} {
		t.Run(name, func(t *testing.T) {
			fileSystem := vfs.NewMem()
			options := Options{FS: emptyBallastFS{fileSystem}, FlushInterval: time.Hour, RequiresOldFormat: requireOldFormat}
			s, err := Open(testDirectory, options)
			require.NoError(t, err)
			compactAll := func() error {
				return errors.Join(s.Flush(), s.database.(*writeBuffer).db.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
			}
			require.NoError(t, applyRows(s, rowCount, testValueBytes))
			require.NoError(t, compactAll())
			require.NoError(t, s.Close())
			names, err := fileSystem.List(s.root.getPath(dataName))
			require.NoError(t, err)
			names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, blobExtension) })
			require.Len(t, names, 1)
			damageFirstBlock(t, fileSystem, s.root.getPath(dataName, names[0]))

			options.FlushInterval = 100 * time.Millisecond
			s, err = Open(testDirectory, options)
			require.NoError(t, err)
			// The first row stays. Each call fails once the damage is found.
			for count := uint64(1); count <= deletedCount && err == nil; count++ {
				err = applyEntries(s, 0, newWriteEntry(logentry.Write{
					Table: 1, Key: []byte(formatRowKey(count + 1)), Delete: true,
				}))
				if err == nil && count%deletesPerFlush == 0 {
					err = compactAll()
				}
			}
			require.Eventually(t, func() bool {
				_, err := s.GetFlushedIndex()
				return errors.Is(err, storage.ErrCorrupt)
			}, testTimeout, pollInterval)
			if deletesPerFlush < deletedCount {
				require.NotNil(t, s.database.(*writeBuffer).fs.rewriteInput.Load())
			}
			require.ErrorIs(t, s.Close(), storage.ErrCorrupt)
		})
	}
}

func damageFirstBlock(t *testing.T, fs vfs.FS, path string) {
	data, err := readFile(fs, path)
	require.NoError(t, err)
	data[10]++
	require.NoError(t, writeFile(fs, path, data))
}

func TestLaterFormatIsNotCorruption(t *testing.T) {
	s := newPebbleFixture(t)
	require.NoError(t, s.Close())
	require.NoError(t, writeFile(s.fs, s.root.getPath(dataName, "marker.format-version.000099.099"), nil))
	_, err := Open(testDirectory, newTestOptions(s.fs))
	require.ErrorContains(t, err, "version 99")
	require.NotErrorIs(t, err, storage.ErrCorrupt)
}
