package kvstore

import (
	"errors"
	"fmt"
	"hash/maphash"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/storage/valuelog"
)

// These tests cover journal/bugs/f965-garbage-stays.md.

const overwrittenValueBytes = 100

// overwriteRows replaces the first count of a permutation of the rows of applyRows, and keeps their values.
func overwriteRows(t *testing.T, s *Store, permutation []int, count int) {
	for _, number := range permutation[:count] {
		index := uint64(number + 1)
		require.NoError(t, applyEntries(s, 0, newWriteEntry(newPut(1, formatRowKey(index), formatRowValue(index, overwrittenValueBytes)))))
	}
	require.NoError(t, s.Flush())
}

func requireOverwrittenRows(t *testing.T, snapshot *Snapshot, rowCount int) {
	var index uint64
	require.NoError(t, snapshot.Scan(1, func(_ []byte, value storedvalue.Value) error {
		index++
		require.Equal(t, formatRowValue(index, overwrittenValueBytes), string(value.Data))
		return nil
	}))
	require.Equal(t, uint64(rowCount), index)
	require.NoError(t, snapshot.Close())
}

func openSnapshot(t *testing.T, s *Store) *Snapshot {
	snapshot, err := s.OpenSnapshot()
	require.NoError(t, err)
	return snapshot
}

type fillingFS struct {
	vfs.FS
	isScarce *atomic.Bool
}

func (fs fillingFS) GetDiskUsage(directory string) (vfs.DiskUsage, error) {
	if fs.isScarce.Load() {
		return scarceFS{}.GetDiskUsage(directory)
	}
	return vfs.DiskUsage{AvailBytes: 1 << 40, TotalBytes: 1 << 40}, nil
}

func TestIdleStoreFreesGarbageOnceSpaceIsScarce(t *testing.T) {
	t.Parallel()
	const rowCount = 2000
	fs := fillingFS{vfs.NewMem(), new(atomic.Bool)}
	s := openSeparated(t, fs)
	require.NoError(t, errors.Join(applyRows(s, rowCount, overwrittenValueBytes), s.Flush()))
	overwriteRows(t, s, rand.New(rand.NewPCG(1, 0)).Perm(rowCount), rowCount/5)
	waitForCollection(t, s)
	buffer := s.database.(*writeBuffer)
	buffer.separated.churnBytes.Store(0)
	require.Equal(t, int64(rowCount+rowCount/5), getValueLog(s).GetTotals().RecordCount)
	fs.isScarce.Store(true)
	require.Eventually(t, func() bool { return getValueLog(s).GetTotals().RecordCount < rowCount*11/10 }, testTimeout, pollInterval)
	requireOverwrittenRows(t, openSnapshot(t, s), rowCount)
	require.NoError(t, s.Close())
}

// hookedIterSource calls beforeIter for each iterator.
type hookedIterSource struct {
	pebble.Reader
	beforeIter func()
}

func (s hookedIterSource) NewIter(options *pebble.IterOptions) (*pebble.Iterator, error) {
	s.beforeIter()
	return s.Reader.NewIter(options)
}

func TestCollectionContinuesAfterAFailedScanOfTheRowFilter(t *testing.T) {
	t.Parallel()
	s := openHookedStore(t)
	snapshot := openSnapshot(t, s.Store)
	require.NoError(t, dropAllTables(s.Store))
	require.Eventually(t, func() bool { return s.buffer.filter.complete.Load() != nil }, testTimeout, pollInterval)
	waitForCollection(t, s.Store)
	s.buffer.filter.complete.Store(nil) // A failed scan leaves that, and only a drain repeats it.
	require.NoError(t, snapshot.Close())
	require.Eventually(t, func() bool { return getValueLog(s.Store).GetTotals().RecordCount == 0 }, testTimeout, pollInterval)
}

func TestGarbageIsFreedFarBeyondTheCapacityOfTheCensusFilter(t *testing.T) {
	t.Parallel()
	const rowCount = 12_000
	options := newTestOptions(emptyBallastFS{vfs.NewMem()})
	options.RequiresOldFormat, options.IndexBytes = nil, IndexBytesPerRow*rowCount/16
	options.WriteBufferBytes = 64 << 10
	s, err := Open(testDirectory, options)
	require.NoError(t, err)
	require.NoError(t, applyRows(s, rowCount, overwrittenValueBytes))
	random := rand.New(rand.NewPCG(1, 0))
	for range 4 {
		overwriteRows(t, s, random.Perm(rowCount), rowCount/2)
	}
	waitForCollection(t, s)
	require.Less(t, getValueLog(s).GetTotals().RecordCount, int64(rowCount*3/2))

	snapshot := openSnapshot(t, s)
	for range 4 {
		overwriteRows(t, s, random.Perm(rowCount), rowCount/2)
	}
	waitForCollection(t, s)
	requireOverwrittenRows(t, snapshot, rowCount)
	requireOverwrittenRows(t, openSnapshot(t, s), rowCount)
	require.NoError(t, s.Close())
}

// markHookedSnapshots runs step 3 of a census of all records, on new snapshots of Pebble that no collector sees. prepare
// precedes each snapshot, and beforePage each page of its scan.
func markHookedSnapshots(
	t *testing.T, s *Store, snapshotCount int, prepare func(), beforePage func(*resolvingSnapshot),
) *valuelog.Census {
	buffer := s.database.(*writeBuffer)
	separated := &separatedRows{snapshots: map[*resolvingSnapshot]struct{}{}}
	for range snapshotCount {
		prepare()
		snapshot := separated.newSnapshot(buffer.pebbleDatabase).(*resolvingSnapshot)
		snapshot.base.source = hookedIterSource{snapshot.base.source, func() { beforePage(snapshot) }}
	}
	collector := &valueCollector{buffer: &writeBuffer{pebbleDatabase: buffer.pebbleDatabase, separated: separated}}
	collector.churnLimit.Store(1)
	log := getValueLog(s)
	marks := &recordMarks{census: log.NewCensus(log.GetEnd()), filter: newKeyFilter(1 << 20), seed: maphash.MakeSeed(), scannedTables: math.MaxUint64}
	require.NoError(t, collector.markSnapshots(t.Context(), marks))
	for _, snapshot := range separated.listSnapshots() {
		require.NoError(t, snapshot.close())
	}
	return marks.census
}

func TestCensusScansSnapshotsWithTheSameRecordsOnce(t *testing.T) {
	s, pageCount := openHookedStore(t), 0
	census := markHookedSnapshots(t, s.Store, 8, func() {}, func(*resolvingSnapshot) { pageCount++ })
	require.Equal(t, 1, pageCount)
	require.Equal(t, int64(guardedRowCount), census.SumLiveRecords())
}

// Deletions append no record, so all snapshots have the same end of the value log, and only the oldest has every record.
func TestCensusScansTheOldestOfSuchSnapshots(t *testing.T) {
	s, index := openHookedStore(t), uint64(0)
	census := markHookedSnapshots(t, s.Store, 8, func() {
		deletion := logentry.Write{Table: 1, Key: []byte(formatRowKey(index)), Delete: true}
		require.NoError(t, errors.Join(applyEntries(s.Store, 0, newWriteEntry(deletion)), s.Flush()))
		index++
	}, func(*resolvingSnapshot) {})
	require.Equal(t, int64(guardedRowCount), census.SumLiveRecords())
}

func TestSnapshotThatClosesDuringItsScanCoversNoOther(t *testing.T) {
	s, entry := openHookedStore(t), newWriteEntry()
	for number := range rowPageKeyCount {
		entry.Writes = append(entry.Writes, newPut(1, fmt.Sprint(number), "v")) // These fill the first page.
	}
	require.NoError(t, errors.Join(applyEntries(s.Store, 0, entry), s.Flush()))
	census := markHookedSnapshots(t, s.Store, 2, func() {}, func(snapshot *resolvingSnapshot) {
		if snapshot.sequence == 1 {
			require.NoError(t, snapshot.close())
		}
	})
	require.Equal(t, int64(guardedRowCount), census.SumLiveRecords())
}

// Correct: the time of a census does not grow with the number of snapshots.
func TestKnownBugF965CensusScansEachSnapshotThatHasNewRecords(t *testing.T) {
	const snapshotCount = 8
	s, pageCount := openHookedStore(t), 0
	markHookedSnapshots(t, s.Store, snapshotCount, func() {
		require.NoError(t, errors.Join(applyRows(s.Store, 1, testValueBytes), s.Flush()))
	}, func(*resolvingSnapshot) { pageCount++ })
	require.Equal(t, snapshotCount, pageCount)
}
