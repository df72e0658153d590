package kvstore

import (
	"errors"
	"io"
	"path"
	"strings"
	"sync/atomic"
	"testing"
	"time"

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

// Each test here suspends one task inside the interval that a safeguard of the value log protects, and runs the other.

const (
	// guardedRowCount rows of testValueBytes fit in one generation.
	guardedRowCount = 20
	// suspensionTime lets the other task end if nothing blocks it. A test that passes does so at any speed.
	suspensionTime = 300 * time.Millisecond
)

// hookedStore has guardedRowCount rows in its value log and its record index.
type hookedStore struct {
	*Store
	buffer *writeBuffer
	hook   atomic.Pointer[func(errorfs.Op)]
}

func openHookedStore(t *testing.T) *hookedStore {
	s := new(hookedStore)
	s.Store = openSeparated(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if hook := s.hook.Load(); hook != nil {
			(*hook)(operation)
		}
		return nil
	})))
	t.Cleanup(func() { require.NoError(t, s.Close()) })
	s.buffer = s.database.(*writeBuffer)
	require.NoError(t, errors.Join(applyRows(s.Store, guardedRowCount, testValueBytes), s.Flush()))
	require.Eventually(t, func() bool { return s.findRecord(guardedRowCount) != 0 }, testTimeout, pollInterval)
	return s
}

// runBefore calls action once, before the first file operation of kind whose path contains pathPart.
func (s *hookedStore) runBefore(kind errorfs.OpKind, pathPart string, action func()) {
	s.hook.Store(new(func(operation errorfs.Op) {
		if operation.Kind == kind && strings.Contains(operation.Path, pathPart) && s.hook.Swap(nil) != nil {
			action()
		}
	}))
}

func encodeRowKey(index uint64) []byte {
	return encodeTableKey(prefixRow, 1, []byte(formatRowKey(index)))
}

func (s *hookedStore) findRecord(index uint64) uint64 {
	key := encodeRowKey(index)
	return s.buffer.filter.records.findRecord(hashKey(key), key, s.buffer.separated.log)
}

func dropAllTables(s *Store) error {
	return errors.Join(applyEntries(s, 0, &logentry.Entry{Kind: logentry.KindCatalog, Catalog: &logentry.Catalog{NextTable: 2}}), s.Flush())
}

// assertRecordsStay requests a census, which must remove no record.
func assertRecordsStay(t *testing.T, s *Store) {
	buffer, totals := s.database.(*writeBuffer), getValueLog(s).GetTotals()
	buffer.separated.churnBytes.Add(1 << 30)
	sendRequest(buffer.collector.requests)
	time.Sleep(suspensionTime)
	assert.NotZero(t, totals.RecordCount)
	assert.Equal(t, totals.RecordCount, getValueLog(s).GetTotals().RecordCount)
}

// hookedSource calls afterGet once Pebble has finished with a Get.
type hookedSource struct {
	pebble.Reader
	io.Closer
	afterGet func()
}

func (s hookedSource) Get(key []byte) (value []byte, closer io.Closer, err error) {
	value, s.Closer, err = s.Reader.Get(key)
	return value, s, err
}

func (s hookedSource) Close() error {
	defer s.afterGet()
	return s.Closer.Close()
}

func TestCollectionWaitsForAReadThatHasAPointer(t *testing.T) {
	for _, isScan := range []bool{false, true} {
		s := openHookedStore(t)
		dropRows := func() {
			require.NoError(t, dropAllTables(s.Store))
			assertRecordsStay(t, s.Store)
		}
		// A drain would wait for a read in the database's own tracker.
		source := resolvingReader{pebbleReader{hookedSource{Reader: s.buffer.db, afterGet: dropRows}, new(readTracker)}, s.buffer.separated}
		visitCount := 0
		if isScan {
			require.NoError(t, source.scan(newPrefixSpan(prefixRow), ascending, func(_, _ []byte) error {
				if visitCount++; visitCount == 1 {
					dropRows()
				}
				return nil
			}))
			require.Equal(t, guardedRowCount, visitCount)
		} else {
			require.NoError(t, source.get(encodeRowKey(1), func([]byte) error { visitCount++; return nil }))
			require.Equal(t, 1, visitCount)
		}
		waitForValueBytes(t, s.Store, 0)
	}
}

func TestCheckpointKeepsTheRecordsOfRowsThatAreDroppedDuringIt(t *testing.T) {
	s, target := openHookedStore(t), newPebbleFixture(t)
	s.runBefore(errorfs.OpLink, tableExtension, func() {
		assert.NoError(t, dropAllTables(s.Store))
		assertRecordsStay(t, s.Store)
	})
	manifest, stream := readCheckpoint(t, s.Store, 1)
	require.Nil(t, s.hook.Load())
	require.NoError(t, stageCheckpoint(t, target.Store, manifest, stream).Commit())
	require.Equal(t, uint64(guardedRowCount), target.GetApplied().Index)
	require.NoError(t, verifyRows(target.Store, testValueBytes))
}

func TestCensusSkipsTheRecordsOfADrainThatHasNotCommitted(t *testing.T) {
	s, flushResult := openHookedStore(t), make(chan error)
	require.NoError(t, applyRows(s.Store, guardedRowCount, testValueBytes))
	phase := s.buffer.reads.beginRead() // The drain waits for it between its append and its commit.
	go func() { flushResult <- s.Flush() }()
	require.Eventually(t, func() bool { return s.buffer.separated.log.GetEnd() > 2*guardedRowCount }, testTimeout, pollInterval)
	assertRecordsStay(t, s.Store)
	s.buffer.reads.endRead(phase)
	require.NoError(t, <-flushResult)
	require.NoError(t, verifyRows(s.Store, testValueBytes))
}

func TestIndexIgnoresADroppedTableWhoseRecordsStillExist(t *testing.T) {
	s := openHookedStore(t)
	snapshot, err := s.OpenSnapshot()
	require.NoError(t, err)
	require.NoError(t, dropAllTables(s.Store))
	assertRecordsStay(t, s.Store)
	value, err := s.Get(1, []byte(formatRowKey(1)), storedvalue.ReadOptions{})
	require.NoError(t, err)
	require.False(t, value.Found)
	require.NoError(t, snapshot.Close())
}

var replacementValue = strings.Repeat("replacement", 20)

func (s *hookedStore) replaceFirstRow(t *testing.T) {
	require.NoError(t, applyEntries(s.Store, 0, newWriteEntry(newPut(1, formatRowKey(1), replacementValue))))
}

func (s *hookedStore) requireReplacedRow(t *testing.T) {
	s.buffer.cache.reset()
	value, err := s.Get(1, []byte(formatRowKey(1)), storedvalue.ReadOptions{})
	require.NoError(t, err)
	require.Equal(t, replacementValue, string(value.Data))
}

func (s *hookedStore) fillTable(table *recordTable) error {
	_, err := s.buffer.filter.scanPage(newKeyFilter(0), table, newPrefixSpan(prefixRow))
	return err
}

func TestFillOfTheIndexRestoresNoPointerThatADrainHasReplaced(t *testing.T) {
	s, results := openHookedStore(t), make(chan error)
	snapshot, err := s.OpenSnapshot()
	require.NoError(t, err)
	s.replaceFirstRow(t)
	// The drain needs this mutex after it has updated the index, and before it commits the replacement.
	snapshotMutex := &snapshot.reader.(*bufferSnapshot).mutex
	s.runBefore(errorfs.OpCreate, string(valuelog.AppendCategory), snapshotMutex.Lock)
	go func() { results <- s.Flush() }()
	require.Eventually(t, func() bool { return s.findRecord(1) > guardedRowCount }, testTimeout, pollInterval)
	go func() { results <- s.fillTable(s.buffer.filter.records.current.Load()) }()
	time.Sleep(suspensionTime)
	snapshotMutex.Unlock()
	require.NoError(t, errors.Join(<-results, <-results))
	s.requireReplacedRow(t)
	require.NoError(t, snapshot.Close())
}

func TestDrainUpdatesTheTableThatIsBeingFilled(t *testing.T) {
	s, table := openHookedStore(t), newRecordTable(minBucketCount)
	filter := s.buffer.filter
	require.Eventually(t, func() bool {
		filter.commitMutex.Lock()
		defer filter.commitMutex.Unlock()
		if filter.partial == nil {
			filter.records.beginFill(table)
		}
		return filter.partial == nil
	}, testTimeout, pollInterval)
	require.NoError(t, s.fillTable(table))
	s.replaceFirstRow(t)
	require.NoError(t, s.Flush())
	filter.commitMutex.Lock()
	filter.records.endFill()
	filter.commitMutex.Unlock()
	s.requireReplacedRow(t)
}

func TestOpenDetectsTheLossOfTheLastValueFile(t *testing.T) {
	fs := vfs.NewMem()
	s := openSeparated(t, fs)
	require.NoError(t, errors.Join(applyRows(s, guardedRowCount, testValueBytes), s.Close()))
	names, err := fs.List(s.root.getPath(dataName))
	require.NoError(t, err)
	for _, name := range names {
		if path.Ext(name) == valuelog.Extension {
			require.NoError(t, fs.Remove(s.root.getPath(dataName, name)))
		}
	}
	_, err = Open(testDirectory, newTestOptions(emptyBallastFS{fs}))
	require.ErrorIs(t, err, storage.ErrCorrupt)
}
