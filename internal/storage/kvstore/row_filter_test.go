package kvstore

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/storage"
)

// applyKeys puts the keys [firstNumber, firstNumber+count) into table 1.
func applyKeys(t *testing.T, s *Store, firstNumber, count int) {
	var writes []logentry.Write
	for number := range count {
		writes = append(writes, newPut(1, fmt.Sprint(firstNumber+number), "v"))
	}
	require.NoError(t, applyEntries(s, 0, newWriteEntry(writes...)))
}

func requireKeys(t *testing.T, s *Store, count int) {
	for number := range count {
		value, err := s.Get(1, fmt.Append(nil, number), storedvalue.ReadOptions{})
		if err != nil || !value.Found {
			require.Fail(t, "missing row", "key %d: %v", number, err)
		}
	}
}

func TestAbsentKeysAreAnsweredFromMemoryAfterARestart(t *testing.T) {
	const keyCount = rowPageKeyCount + 100
	f := newPebbleFixture(t)
	applyKeys(t, f.Store, 0, keyCount)
	require.NoError(t, f.Close())
	f.openStore()
	require.NoError(t, f.Flush())
	filter := f.database.(*writeBuffer).filter
	require.Eventually(t, func() bool { return filter.complete.Load() != nil }, testTimeout, pollInterval)

	requireKeys(t, f.Store, keyCount)
	missCount := 0
	for number := range 1000 {
		value, err := f.Get(1, fmt.Append(nil, keyCount+number), storedvalue.ReadOptions{MemoryOnly: true})
		require.False(t, value.Found)
		if errors.Is(err, storage.ErrNotInMemory) {
			missCount++
		}
	}
	require.Less(t, missCount, 100)
}

func TestParallelScanFindsTheKeysAtTheBoundsOfItsRanges(t *testing.T) {
	const fileCount, keysPerFile = 8, 100
	f := newPebbleFixture(t)
	for fileIndex := range fileCount {
		applyKeys(t, f.Store, fileIndex*keysPerFile, keysPerFile)
		require.NoError(t, f.Flush())
	}
	base := f.database.(*writeBuffer).pebbleDatabase
	splitKeys, err := base.listSplitKeys(newPrefixSpan(prefixRow), fileCount)
	require.NoError(t, err)
	require.NotEmpty(t, splitKeys)
	filter, built := &rowFilter{base: base, scannerCount: fileCount}, newKeyFilter(1<<20)
	require.NoError(t, filter.scanKeys(t.Context(), built, nil))
	for number := range fileCount * keysPerFile {
		require.True(t, built.mayContain(hashKey(encodeTableKey(prefixRow, 1, fmt.Append(nil, number)))), number)
	}
}

// The filter starts with room for 4,096 keys, so it is built again while rows arrive on both sides of its scan.
func TestFilterKeepsEveryKeyWhileItGrows(t *testing.T) {
	const batchCount, keysPerBatch = 100, 400
	f := newPebbleFixture(t)
	filter := f.database.(*writeBuffer).filter
	require.NoError(t, f.Flush())
	require.Eventually(t, func() bool { return filter.complete.Load() != nil }, testTimeout, pollInterval)
	first := filter.complete.Load()
	for batchIndex := range batchCount {
		applyKeys(t, f.Store, batchIndex*keysPerBatch, keysPerBatch)
	}
	require.NoError(t, f.Flush())
	require.Eventually(t, func() bool { return filter.complete.Load() != first }, testTimeout, pollInterval)
	for number := range batchCount * keysPerBatch {
		if !filter.complete.Load().mayContain(hashKey(encodeTableKey(prefixRow, 1, fmt.Append(nil, number)))) {
			require.Fail(t, "missing key", "key %d", number)
		}
	}
}

func TestDrainAddsKeysToTheFilterThatIsBeingBuilt(t *testing.T) {
	f := newPebbleFixture(t)
	filter := f.database.(*writeBuffer).filter
	require.NoError(t, f.Flush())
	require.Eventually(t, func() bool { return filter.complete.Load() != nil }, testTimeout, pollInterval)
	built := newKeyFilter(pageBytes)
	filter.commitMutex.Lock()
	filter.partial = built
	filter.commitMutex.Unlock()
	applyKeys(t, f.Store, 0, 100)
	require.NoError(t, f.Flush())
	for number := range 100 {
		require.True(t, built.mayContain(hashKey(encodeTableKey(prefixRow, 1, fmt.Append(nil, number)))))
	}
}

func TestFilterGrowsWithTheStoreUpToItsShareOfMemory(t *testing.T) {
	options := Options{IndexBytes: 27 << 30}
	options.setDefaults()
	filter := newRowFilter(nil, nil, options)
	require.Equal(t, 1<<20, filter.chooseSize(0))
	require.Equal(t, 1<<30, filter.chooseSize(12<<30))
	require.InEpsilon(t, 2.8*(1<<30), filter.chooseSize(100<<30), 0.001)
}

func TestRecordIndexGrowsOnlyOnceTheProcessHasRoom(t *testing.T) {
	var hasRoom atomic.Bool
	options := newTestOptions(emptyBallastFS{vfs.NewMem()})
	options.RequiresOldFormat, options.CanAllocate = nil, func(int64) bool { return hasRoom.Load() }
	s, err := Open(testDirectory, options)
	require.NoError(t, err)
	filter := s.database.(*writeBuffer).filter
	require.NoError(t, errors.Join(applyChurn(s, 20), s.Flush()))
	require.Nil(t, filter.newLargerTable())
	require.Nil(t, filter.records.current.Load())
	requireChurnRows(t, s)

	hasRoom.Store(true)
	require.NoError(t, errors.Join(applyChurn(s, 20), s.Flush()))
	require.Eventually(t, func() bool { return filter.records.current.Load() != nil }, testTimeout, pollInterval)
	requireChurnRows(t, s)
	require.NoError(t, s.Close())
}

// After a start, only the scan has given slots to the table. The first drain has no row for the value log.
func TestSmallWritesClearTheSlotsThatTheScanHasFilled(t *testing.T) {
	options := newTestOptions(emptyBallastFS{vfs.NewMem()})
	options.RequiresOldFormat = nil
	s, err := Open(testDirectory, options)
	require.NoError(t, err)
	largeValue := strings.Repeat("v", minSeparatedValueBytes)
	require.NoError(t, applyEntries(s, 0, newWriteEntry(newPut(1, "replaced", largeValue), newPut(1, "deleted", largeValue))))
	require.NoError(t, errors.Join(s.Flush(), s.Close()))
	s, err = Open(testDirectory, options)
	require.NoError(t, err)
	filter := s.database.(*writeBuffer).filter
	require.Eventually(t, func() bool { return filter.complete.Load() != nil }, testTimeout, pollInterval)

	deletion := logentry.Write{Table: 1, Key: []byte("deleted"), Delete: true}
	require.NoError(t, errors.Join(applyEntries(s, 0, newWriteEntry(newPut(1, "replaced", "small"), deletion)), s.Flush()))
	for key, expected := range map[string]string{"replaced": "small", "deleted": ""} {
		value, err := s.Get(1, []byte(key), storedvalue.ReadOptions{})
		require.NoError(t, err)
		require.Equal(t, expected, string(value.Data), key)
	}
	require.NoError(t, s.Close())
}
