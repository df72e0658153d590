package kvstore

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/storage"
	"github.com/tervola/quorate/internal/storage/valuelog"
)

const churnKeyCount, churnWriteCount = 600, 40

func openSeparated(t *testing.T, fs vfs.FS) *Store {
	options := newTestOptions(emptyBallastFS{fs})
	options.RowCacheBytes = 64 << 10
	options.RequiresOldFormat = nil
	s, err := Open(testDirectory, options)
	require.NoError(t, err)
	return s
}

func getValueLog(s *Store) *valuelog.Log { return s.database.(*writeBuffer).separated.log }

// listChurnWrites returns the writes of the entry at index: puts of small and large values, and deletes.
func listChurnWrites(index uint64) (writes []logentry.Write) {
	random := rand.New(rand.NewPCG(index, 1))
	for _, number := range random.Perm(churnKeyCount)[:churnWriteCount] {
		write := newPut(1, formatRowKey(uint64(number)), formatChurnValue(index, formatRowKey(uint64(number))))
		if random.IntN(10) == 0 {
			write.Delete, write.Value = true, nil
		}
		writes = append(writes, write)
	}
	return writes
}

func formatChurnValue(index uint64, key string) string {
	return strings.Repeat(fmt.Sprint(index, key), []int{1, 20, 50}[index%3])
}

func applyChurn(s *Store, entryCount int) (err error) {
	for ; entryCount > 0 && err == nil; entryCount-- {
		err = applyEntries(s, 0, newWriteEntry(listChurnWrites(s.GetApplied().Index+1)...))
	}
	return err
}

func computeChurnRows(lastIndex uint64) map[string]string {
	rows := map[string]string{}
	for index := range lastIndex {
		for _, write := range listChurnWrites(index + 1) {
			if rows[string(write.Key)] = string(write.Value); write.Delete {
				delete(rows, string(write.Key))
			}
		}
	}
	return rows
}

func requireChurnSnapshot(t *testing.T, snapshot *Snapshot) {
	rows := map[string]string{}
	require.NoError(t, snapshot.Scan(1, func(key []byte, value storedvalue.Value) error {
		rows[string(key)] = string(value.Data)
		return nil
	}))
	require.True(t, maps.Equal(computeChurnRows(snapshot.Position.Index), rows), "rows at %v", snapshot.Position)
	require.NoError(t, snapshot.Close())
}

// requireChurnRows compares a scan and a point read of every key with the applied log.
func requireChurnRows(t *testing.T, s *Store) {
	snapshot, err := s.OpenSnapshot()
	require.NoError(t, err)
	requireChurnSnapshot(t, snapshot)
	expected, reads := computeChurnRows(s.GetApplied().Index), make([]storage.RowRead, churnKeyCount)
	for number := range reads {
		reads[number] = storage.RowRead{Table: 1, Key: []byte(formatRowKey(uint64(number)))}
	}
	require.NoError(t, s.GetRows(reads))
	for _, read := range reads {
		require.Equal(t, expected[string(read.Key)], string(read.Value.Data))
	}
}

func waitForValueBytes(t *testing.T, s *Store, maxBytes int64) {
	require.Eventually(t, func() bool {
		return s.Flush() == nil && getValueLog(s).GetTotals().ByteCount <= maxBytes
	}, testTimeout, pollInterval)
}

func TestReadsAndSnapshotsKeepTheirRecordsDuringCollections(t *testing.T) {
	s := openSeparated(t, vfs.NewMem())
	var isDone atomic.Bool
	var readers sync.WaitGroup
	readers.Go(func() {
		for number := uint64(0); !isDone.Load(); number++ {
			key, minIndex := formatRowKey(number%churnKeyCount), s.GetApplied().Index
			value, err := s.Get(1, []byte(key), storedvalue.ReadOptions{})
			if !assert.NoError(t, err) || !value.Found {
				continue
			}
			assert.Equal(t, formatChurnValue(value.Version.Index, key), string(value.Data))
			for index := value.Version.Index + 1; index <= minIndex; index++ {
				for _, write := range listChurnWrites(index) {
					assert.NotEqual(t, key, string(write.Key), "the read has missed the write at index %d", index)
				}
			}
		}
	})
	readers.Go(func() {
		for !isDone.Load() {
			_, _, err := s.ReadRange(storage.RangeQuery{Table: 1, Limit: churnKeyCount})
			assert.NoError(t, err)
		}
	})
	var snapshots []*Snapshot
	for range 5 {
		require.NoError(t, applyChurn(s, 100))
		snapshot, err := s.OpenSnapshot()
		require.NoError(t, err)
		snapshots = append(snapshots, snapshot)
	}
	require.NoError(t, applyChurn(s, 100))
	// The log has received about 7 MB, and each state has about 170 KB.
	waitForValueBytes(t, s, 2_000_000)
	isDone.Store(true)
	readers.Wait()
	for _, snapshot := range snapshots {
		requireChurnSnapshot(t, snapshot)
	}
	waitForValueBytes(t, s, 500_000)
	requireChurnRows(t, s)
	require.NoError(t, s.Close())
}

// The power fails before every seventh change of a file, while drains, flushes and collections overlap.
func TestEveryPowerLossDuringCollectionsLeavesAPrefix(t *testing.T) {
	fs, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 0))
	var mutex sync.Mutex
	var images []*vfs.MemFS
	operationCount := 0
	s := openSeparated(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			if operationCount++; operationCount > 50 && operationCount%7 == 0 && len(images) < 150 {
				images = append(images, cloneAfterCrash(fs, random))
			}
		}
		return nil
	})))
	require.NoError(t, applyChurn(s, 150))
	waitForValueBytes(t, s, 500_000)
	require.NoError(t, s.Close())
	require.Greater(t, len(images), 20)
	checkImages(t, images, func(t *testing.T, s *Store) {
		require.NoError(t, applyChurn(s, 1))
		requireChurnRows(t, s)
	})
}

// checkImages opens a store on each of images, in parallel subtests.
func checkImages(t *testing.T, images []*vfs.MemFS, check func(*testing.T, *Store)) {
	for index, image := range images {
		t.Run(fmt.Sprint("image_", index), func(t *testing.T) {
			t.Parallel()
			s := openSeparated(t, image)
			check(t, s)
			require.NoError(t, s.Close())
		})
	}
}

func TestCollectionWaitsForTheFlushThatItDependsOn(t *testing.T) {
	fs := vfs.NewCrashableMem()
	var isBlocked atomic.Bool
	release := make(chan struct{})
	s := openSeparated(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isBlocked.Load() && operation.Kind == errorfs.OpCreate && path.Ext(operation.Path) == tableExtension {
			<-release
		}
		return nil
	})))
	require.NoError(t, errors.Join(applyChurn(s, 5), s.Flush()))
	isBlocked.Store(true)
	buffer := s.database.(*writeBuffer)
	require.NoError(t, applyEntries(s, 0, &logentry.Entry{Kind: logentry.KindCatalog, Catalog: &logentry.Catalog{NextTable: 2}}))
	buffer.writeMutex.Lock()
	require.NoError(t, buffer.startDrain())
	buffer.writeMutex.Unlock()
	require.NoError(t, buffer.waitForDrain())
	assertRecordsStay(t, s)

	restarted := openSeparated(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	require.Equal(t, uint64(5), restarted.GetApplied().Index)
	requireChurnRows(t, restarted)
	close(release)
	require.NoError(t, errors.Join(restarted.Close(), s.Close()))
}

func TestCollectionFreesTheSpaceThatAFlushWaitsFor(t *testing.T) {
	var isFull atomic.Bool
	s := openSeparated(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		switch extension := path.Ext(operation.Path); {
		case operation.Kind == errorfs.OpRemove && extension == valuelog.Extension:
			isFull.Store(false)
		case operation.Kind == errorfs.OpFileWrite && extension == tableExtension && isFull.Load():
			return syscall.ENOSPC
		}
		return nil
	})))
	require.NoError(t, errors.Join(applyRows(s, guardedRowCount, testValueBytes), s.Flush()))
	snapshot, err := s.OpenSnapshot()
	require.NoError(t, err)
	require.NoError(t, dropAllTables(s))
	assertRecordsStay(t, s)

	isFull.Store(true)
	require.NoError(t, applyEntries(s, 0, newWriteEntry(newPut(2, "k", "v"))))
	require.ErrorIs(t, s.Flush(), storage.ErrDiskFull)
	require.NoError(t, snapshot.Close())
	waitForValueBytes(t, s, 0)
	require.NoError(t, s.Close())
}

func TestGarbageLimitsLeaveRoomForTheWritesDuringACollection(t *testing.T) {
	const liveBytes, generationBytes = 500 << 30, 256 << 20
	large := computeGarbageLimits(liveBytes, 1<<50, generationBytes)
	require.Equal(t, garbageLimits{keptBytes: liveBytes / 3, churnBytes: liveBytes / 2}, large)
	for _, spareBytes := range []int64{liveBytes, liveBytes / 2, liveBytes / 5} {
		limits := computeGarbageLimits(liveBytes, spareBytes, generationBytes)
		require.LessOrEqual(t, limits.keptBytes+limits.churnBytes, spareBytes/2)
		computePressure := func(churnBytes int64) float64 {
			usableBytes := uint64(spareBytes - limits.keptBytes - churnBytes)
			return computeAdmissionPressure(new(pebble.Metrics), churnBytes, usableBytes, generationBytes)
		}
		require.Less(t, computePressure(limits.churnBytes), 0.3, "writes are not slowed when a census is due")
		require.Greater(t, computePressure(3*limits.churnBytes), 0.7, "they are before the disk is full")
	}
}

func TestDroppedTableIsFreedWithoutSpaceForANewFile(t *testing.T) {
	var isFull atomic.Bool
	s := openSeparated(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFull.Load() && operation.Kind == errorfs.OpFileWrite && path.Ext(operation.Path) == valuelog.Extension {
			return syscall.ENOSPC
		}
		return nil
	})))
	require.NoError(t, errors.Join(applyRows(s, 500, testValueBytes), s.Flush()))
	isFull.Store(true)
	require.NoError(t, applyEntries(s, 0, &logentry.Entry{Kind: logentry.KindCatalog, Catalog: &logentry.Catalog{NextTable: 2}}))
	require.NoError(t, s.Flush())
	value, err := s.Get(1, []byte(formatRowKey(1)), storedvalue.ReadOptions{})
	require.NoError(t, err)
	require.False(t, value.Found)
	waitForValueBytes(t, s, 0)
	require.NoError(t, s.Close())
}

func TestColdReadIsOneReadOfTheValueLogAfterARestart(t *testing.T) {
	const rowCount = 3000
	fs := vfs.NewMem()
	s := openSeparated(t, fs)
	require.NoError(t, errors.Join(applyRows(s, rowCount, 100), s.Close()))
	var valueReadCount atomic.Int64
	s = openSeparated(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isRead(operation) && path.Ext(operation.Path) == valuelog.Extension {
			valueReadCount.Add(1)
		}
		return nil
	})))
	buffer := s.database.(*writeBuffer)
	require.Eventually(t, func() bool { return buffer.filter.complete.Load() != nil }, testTimeout, pollInterval)
	fallbacks := &countingReader{reader: buffer.base}
	buffer.base = fallbacks
	for index := uint64(1); index <= rowCount; index++ {
		value, err := s.Get(1, []byte(formatRowKey(index)), storedvalue.ReadOptions{})
		require.NoError(t, err)
		require.Equal(t, formatRowValue(index, 100), string(value.Data))
	}
	require.Less(t, fallbacks.byteCount, rowCount, "over 1% of the reads have asked Pebble")
	require.InEpsilon(t, rowCount, valueReadCount.Load(), 0.05)
	require.NoError(t, s.Close())
}

func TestRowsStayRightInAnIndexThatIsTooSmall(t *testing.T) {
	options := newTestOptions(emptyBallastFS{vfs.NewMem()})
	options.RequiresOldFormat, options.IndexBytes = nil, 2304
	s, err := Open(testDirectory, options)
	require.NoError(t, err)
	for range 10 {
		require.NoError(t, errors.Join(applyChurn(s, 20), s.Flush()))
		s.database.(*writeBuffer).cache.reset()
		requireChurnRows(t, s)
	}
	metrics, err := s.GetMetrics()
	require.NoError(t, err)
	require.Less(t, metrics.IndexedRowCount, uint64(churnKeyCount/3))
	require.Equal(t, IndexState{IsFull: true}, s.GetIndexState())
	require.NoError(t, s.Close())
}

func TestDeletedRowsAreFreedWhateverTheirSizeAndTheIndexKnows(t *testing.T) {
	const smallRowCount, largeRowCount, largeRowBytes = 4000, 8, 200_000
	for name, indexBytes := range map[string]int64{"complete index": 0, "small index": 2304} {
		t.Run(name, func(t *testing.T) {
			options := newTestOptions(emptyBallastFS{vfs.NewMem()})
			options.RequiresOldFormat, options.IndexBytes = nil, indexBytes
			s, err := Open(testDirectory, options)
			require.NoError(t, err)
			require.NoError(t, errors.Join(applyRows(s, largeRowCount, largeRowBytes), applyRows(s, smallRowCount, 100), s.Close()))
			s, err = Open(testDirectory, options)
			require.NoError(t, err)
			collector := &s.database.(*writeBuffer).collector
			require.Eventually(t, func() bool { return collector.censusCount.Load() > 0 }, testTimeout, pollInterval)
			for index := range uint64(largeRowCount) {
				deletion := logentry.Write{Table: 1, Key: []byte(formatRowKey(index + 1)), Delete: true}
				require.NoError(t, applyEntries(s, 0, newWriteEntry(deletion)))
			}
			waitForValueBytes(t, s, largeRowCount*largeRowBytes/2)
			require.NoError(t, s.Close())
		})
	}
}

// Release 0.4.0 would decode a pointer as a row, unless the progress record makes it refuse the store.
func TestNoPointerPrecedesItsFormatVersion(t *testing.T) {
	var separates atomic.Bool
	options := newTestOptions(scarceFS{emptyBallastFS{vfs.NewMem()}}) // The conversion waits for space.
	options.RequiresOldFormat = func() bool { return !separates.Load() }
	s, err := Open(testDirectory, options)
	require.NoError(t, err)
	require.NoError(t, applyRows(s, 5, testValueBytes))
	separates.Store(true)
	require.NoError(t, s.Flush())
	require.Zero(t, getValueLog(s).GetTotals().RecordCount)

	// A snapshot divides a drain into batches, and a crash may keep only the first.
	separates.Store(false)
	require.NoError(t, applyRows(s, 5, testValueBytes))
	snapshot, err := s.OpenSnapshot()
	require.NoError(t, err)
	separates.Store(true)
	require.NoError(t, errors.Join(applyRows(s, 3, testValueBytes), s.Flush(), snapshot.Close()))
	require.Equal(t, int64(3), getValueLog(s).GetTotals().RecordCount)
	require.NoError(t, errors.Join(verifyRows(s, testValueBytes), s.Close()))
}

// A node that has just started requires the old format until it knows the cluster's version.
func TestStoreWithPointersNeverReturnsToTheOldFormat(t *testing.T) {
	fs := vfs.NewMem()
	s := openSeparated(t, fs)
	require.NoError(t, errors.Join(applyChurn(s, 12), s.Close()))
	options := newTestOptions(emptyBallastFS{fs})
	options.RequiresOldFormat = requireOldFormat
	s, err := Open(testDirectory, options)
	require.NoError(t, err)
	require.NoError(t, errors.Join(applyChurn(s, 12), s.Flush()))
	requireChurnRows(t, s)
	stored, err := readProgress(s.database)
	require.NoError(t, err)
	require.True(t, stored.mayHavePointers)
	require.NoError(t, s.Close())
}

func TestImportWritesTheFormatVersionOfItsOwnLayout(t *testing.T) {
	for _, isTargetSeparated := range []bool{false, true} {
		openStore := func(isSeparated bool) *Store {
			options := newTestOptions(emptyBallastFS{vfs.NewMem()})
			options.RequiresOldFormat = func() bool { return !isSeparated }
			s, err := Open(testDirectory, options)
			require.NoError(t, err)
			return s
		}
		source, target := openStore(!isTargetSeparated), openStore(isTargetSeparated)
		require.NoError(t, applyRows(source, 20, testValueBytes))
		snapshot, err := source.OpenSnapshot()
		require.NoError(t, err)
		page, _, err := snapshot.ExportPage(ExportQuery{})
		require.NoError(t, err)
		require.NoError(t, target.Import(func(yield func([]byte, error) bool) { yield(page, nil) }, nil))
		stored, err := readProgress(target.database)
		require.NoError(t, err)
		require.Equal(t, isTargetSeparated, stored.mayHavePointers)
		require.Equal(t, isTargetSeparated, getValueLog(target).GetTotals().RecordCount > 0)
		require.NoError(t, errors.Join(verifyRows(target, testValueBytes), source.Close(), target.Close()))
	}
}
