package kvstore

import (
	"errors"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/storage"
)

func isRead(operation errorfs.Op) bool {
	return operation.Kind == errorfs.OpFileRead || operation.Kind == errorfs.OpFileReadAt
}

func TestDamagedValueNeverReadsAsAbsent(t *testing.T) {
	f, filePath := newClosedFixture(t, getValueExtension())
	damageFirstBlock(t, f.fs, filePath)
	s, err := Open(testDirectory, newTestOptions(f.fs))
	require.NoError(t, err)
	for range 2 { // The second read would find what the first has cached.
		_, err := s.Get(1, []byte(formatRowKey(1)), storedvalue.ReadOptions{})
		require.ErrorIs(t, err, storage.ErrCorrupt)
	}
	t.Log(s.Close())
}

// Each read of the disk fails in turn, with an error that is not repeated.
func TestFailedReadGivesAnErrorOrTheRow(t *testing.T) {
	t.Parallel()
	f, _ := newClosedFixture(t, getValueExtension())
	for failingIndex, hasFailed := int64(1), true; hasFailed; failingIndex++ {
		var remainingCount atomic.Int64
		s := openWithInjector(t, emptyBallastFS{f.fs.CrashClone(vfs.CrashCloneCfg{})}, func(operation errorfs.Op) error {
			if isRead(operation) && remainingCount.Add(-1) == 0 {
				return syscall.ESTALE
			}
			return nil
		})
		remainingCount.Store(failingIndex)
		for _, index := range []uint64{1, 1, 200, 200} {
			value, err := s.Get(1, []byte(formatRowKey(index)), storedvalue.ReadOptions{})
			require.NotErrorIs(t, err, storage.ErrCorrupt)
			require.True(t, err != nil || string(value.Data) == formatRowValue(index, testValueBytes), failingIndex)
			rows, _, err := s.ReadRange(storage.RangeQuery{Table: 1, Start: []byte(formatRowKey(100)), Limit: 10})
			require.NotErrorIs(t, err, storage.ErrCorrupt)
			require.True(t, err != nil || len(rows) == 10, failingIndex)
		}
		hasFailed = remainingCount.Swap(0) <= 0
		require.NoError(t, verifyRows(s, testValueBytes))
		require.NoError(t, s.Close())
	}
}

func TestReadErrorIsDamageOnlyIfItRepeats(t *testing.T) {
	for _, marker := range []string{tableExtension, getValueExtension(), "MANIFEST-"} {
		t.Run(marker, func(t *testing.T) {
			t.Parallel()
			f, filePath := newClosedFixture(t, marker)
			var remainingCount atomic.Int64
			inject := errorfs.InjectorFunc(func(operation errorfs.Op) error {
				isTarget := isRead(operation) && path.Base(operation.Path) == path.Base(filePath)
				if isTarget && remainingCount.Add(-1) >= 0 {
					return syscall.EIO
				}
				return nil
			})
			openAndScrub := func(failureCount int64) error {
				remainingCount.Store(failureCount)
				image := emptyBallastFS{f.fs.CrashClone(vfs.CrashCloneCfg{})}
				s, err := Open(testDirectory, newTestOptions(errorfs.Wrap(image, inject)))
				if err != nil {
					return err
				}
				remainingCount.Store(failureCount)
				return errors.Join(s.Scrub(allowRead), s.Close())
			}
			require.NoError(t, openAndScrub(2))
			require.ErrorIs(t, openAndScrub(1<<30), storage.ErrCorrupt)
		})
	}
}

// Each write, link and sync of a scrub's checkpoint fails in turn.
func TestFailedWriteOfAScrubIsNoDamage(t *testing.T) {
	t.Parallel()
	f, _ := newClosedFixture(t, getValueExtension())
	var remainingCount atomic.Int64
	s := openWithInjector(t, emptyBallastFS{f.fs}, func(operation errorfs.Op) error {
		isWrite := operation.Kind.ReadOrWrite() == errorfs.OpIsWrite
		if isWrite && strings.Contains(operation.Path, checkpointsName) && remainingCount.Add(-1) == 0 {
			return syscall.EIO
		}
		return nil
	})
	failureCount := 0
	for failingIndex := int64(1); remainingCount.Swap(failingIndex) <= 0; failingIndex++ {
		if err := s.Scrub(allowRead); err != nil {
			require.NotErrorIs(t, err, storage.ErrCorrupt)
			failureCount++
		}
	}
	remainingCount.Store(0)
	require.Greater(t, failureCount, 5)
	require.NoError(t, errors.Join(s.Scrub(allowRead), s.Close()))
}

func TestTruncatedFileIsDamage(t *testing.T) {
	directory := t.TempDir()
	s, err := Open(directory, newTestOptions(emptyBallastFS{vfs.Default}))
	require.NoError(t, err)
	require.NoError(t, errors.Join(applyRows(s, 50, testValueBytes), s.Flush()))
	_, err = s.Get(1, []byte(formatRowKey(1)), storedvalue.ReadOptions{}) // It opens the blob file.
	require.NoError(t, err)
	names, err := vfs.Default.List(s.root.getPath(dataName))
	require.NoError(t, err)
	for _, name := range names {
		if path.Ext(name) == getValueExtension() {
			require.NoError(t, syscall.Truncate(s.root.getPath(dataName, name), 0))
		}
	}
	_, err = s.Get(1, []byte(formatRowKey(50)), storedvalue.ReadOptions{})
	require.ErrorIs(t, err, storage.ErrCorrupt)
	t.Log(s.Close())
}

func TestDamagedStoreClosesAfterItsFlush(t *testing.T) {
	directory := t.TempDir()
	var isSlow atomic.Bool
	flushBegun := make(chan struct{})
	delayFlush := sync.OnceFunc(func() {
		close(flushBegun)
		time.Sleep(5 * retryInterval)
	})
	options := newTestOptions(errorfs.Wrap(emptyBallastFS{vfs.Default}, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isSlow.Load() && op.Kind == errorfs.OpCreate && path.Ext(op.Path) == tableExtension {
			delayFlush()
		}
		return nil
	})))
	s, err := Open(directory, options)
	require.NoError(t, err)
	require.NoError(t, applyRows(s, 1, testValueBytes))
	isSlow.Store(true)
	go func() { _ = s.Flush() }()
	<-flushBegun

	_, err = Open(directory, options)
	require.ErrorIs(t, err, errLocked)
	require.NotErrorIs(t, err, storage.ErrCorrupt)

	s.health.setFailure(storage.ErrCorrupt)
	require.NotErrorIs(t, s.Close(), ErrStillOpen)
	s, err = Open(directory, options)
	require.NoError(t, err)
	require.NoError(t, s.Close())
}

// Each sync of the database's directory fails in turn. Two of them follow the move of a marker.
func TestFailedDirectorySyncFailsTheOpen(t *testing.T) {
	t.Parallel()
	f, _ := newClosedFixture(t, getValueExtension())
	for failingIndex := int64(1); ; failingIndex++ {
		var syncCount atomic.Int64
		image := emptyBallastFS{f.fs.CrashClone(vfs.CrashCloneCfg{})}
		s, err := Open(testDirectory, newTestOptions(errorfs.Wrap(image, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSync && path.Base(op.Path) == dataName && syncCount.Add(1) == failingIndex {
				return syscall.EIO
			}
			return nil
		}))))
		if err == nil {
			require.Greater(t, failingIndex, int64(2))
			t.Log(s.Close())
			return
		}
		require.ErrorContains(t, err, syscall.EIO.Error())
		require.NotErrorIs(t, err, storage.ErrCorrupt)
	}
}

func TestFailedSyncOfARewrittenBlobFileStopsTheStore(t *testing.T) {
	var rewriteOutput atomic.Value
	fileSystem := errorfs.Wrap(emptyBallastFS{vfs.NewMem()}, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isSync := operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData
		if isSync && operation.Path == rewriteOutput.Load() {
			return syscall.EIO
		}
		return nil
	}))
	s, err := Open(testDirectory, Options{
		FS: rewriteObserverFS{fileSystem, &rewriteOutput}, FlushInterval: 100 * time.Millisecond, RequiresOldFormat: requireOldFormat,
	})
	require.NoError(t, err)
	compactAll := func() error {
		return s.health.runUntilBlocked(runGoroutine, func() error {
			return errors.Join(s.Flush(), s.database.(*writeBuffer).db.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
		})
	}
	require.NoError(t, errors.Join(applyRows(s, 5000, testValueBytes), compactAll()))
	for count := uint64(1); count <= 4500 && err == nil; count++ {
		deletion := newPut(1, formatRowKey(count+1), "")
		deletion.Delete = true
		if err = applyEntries(s, 0, newWriteEntry(deletion)); err == nil && count%100 == 0 {
			err = compactAll()
		}
	}
	require.Eventually(t, func() bool {
		_, err = s.GetFlushedIndex()
		return err != nil
	}, testTimeout, pollInterval)
	require.ErrorIs(t, err, errEngineFailed)
}

// rewriteObserverFS records the path of the last output of a blob file's rewrite.
type rewriteObserverFS struct {
	vfs.FS
	output *atomic.Value
}

func (f rewriteObserverFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == rewriteCategory {
		f.output.Store(name)
	}
	return f.FS.Create(name, category)
}
