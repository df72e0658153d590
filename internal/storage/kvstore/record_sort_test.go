package kvstore

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

// pickSharedKey returns keys that share long prefixes, end in zero bytes, and are prefixes of each other.
func pickSharedKey(random *rand.Rand) []byte {
	prefixBytes := []int{0, 5, 6, 7, 13, 14, 300}[random.IntN(7)]
	key := append([]byte{prefixRow}, bytes.Repeat([]byte{0xff}, prefixBytes)...)
	for range random.IntN(10) {
		key = append(key, []byte{0, 0, 1, 7, 0xff}[random.IntN(5)])
	}
	return key
}

func TestEveryStateOfAGenerationMatchesAMap(t *testing.T) {
	for seed := range *seedCount {
		random := rand.New(rand.NewPCG(seed, 0))
		tested := newGeneration(nil, nil)
		expected := map[string]string{}
		var checks []func()
		for range 12 {
			for range 1 << random.IntN(12) {
				key, value := pickSharedKey(random), fmt.Sprint(random.Uint64())
				tested.addRecord(key, nil, []byte(value), false)
				expected[string(key)] = value
			}
			tested.commitBatch()
			state, rows := (&bufferView{tested}).getState(), maps.Clone(expected)
			checks = append(checks, func() { checkBufferState(t, state, rows) })
			var merger sync.WaitGroup
			if random.IntN(3) == 0 {
				merger.Go(func() { tested.mergeRuns(math.MaxUint64) })
			}
			checks[random.IntN(len(checks))]()
			merger.Wait()
		}
		checks[len(checks)-1]()
		var drainedKeys []string
		for _, r := range tested.sortBetween(new(generationState), tested.committed.Load()) {
			drainedKeys = append(drainedKeys, string(tested.arena.getKey(r)))
		}
		require.Equal(t, slices.Sorted(maps.Keys(expected)), drainedKeys, "seed %d", seed)
		tested.releaseReference()
	}
}

func checkBufferState(t *testing.T, state bufferState, expected map[string]string) {
	var keys []string
	scanned, found := map[string]string{}, map[string]string{}
	rows := newPrefixSpan(prefixRow)
	empty, err := NewMemoryDisk().openDatabase("empty", modePrimary)
	require.NoError(t, err)
	isCurrent := func() bool { return true }
	err = scanRuns(state.listRuns(rows), empty, isCurrent, rows, ascending, func(key, value []byte) error {
		keys = append(keys, string(key))
		scanned[string(key)] = string(value)
		return state.get(empty, key, func(value []byte) error {
			found[string(key)] = string(value)
			return nil
		})
	})
	require.NoError(t, err)
	require.Equal(t, slices.Sorted(maps.Keys(expected)), keys)
	require.True(t, maps.Equal(expected, scanned), "a scan returned an unexpected value")
	require.True(t, maps.Equal(expected, found), "a point read returned an unexpected value")
	for _, table := range []api.TableID{0, 1, 0xffff, math.MaxUint32} {
		tableRows := newTableSpan(prefixRow, table)
		expectedRows, scannedRows := []string{}, []string{}
		for _, key := range keys {
			if tableRows.contains([]byte(key)) && len(key) >= tablePrefixBytes {
				expectedRows = append(expectedRows, key+expected[key])
			}
		}
		require.NoError(t, scanRuns(state.listRuns(tableRows), empty, isCurrent, tableRows, ascending, func(key, value []byte) error {
			scannedRows = append(scannedRows, string(key)+string(value))
			return nil
		}))
		require.Equal(t, expectedRows, scannedRows, "table %d", table)
	}
}

func TestArenaHoldsValuesAroundTheChunkSize(t *testing.T) {
	tested := arena{pool: make(chunkPool, 1)}
	defer tested.pool.trimChunks(0)
	defer tested.releaseChunks()
	expected := map[record][]byte{}
	sizes := []int{0, chunkBytes - recordAlignment, 0, 1, chunkBytes, 0, chunkBytes / 2, chunkBytes / 2, 3}
	for i, size := range sizes {
		value := bytes.Repeat([]byte{byte(i)}, size)
		expected[tested.addRecord([]byte("key"), value[:size/2], value[size/2:], false)] = value
	}
	for r, value := range expected {
		stored, isDelete := tested.getValue(r)
		require.False(t, isDelete)
		require.True(t, bytes.Equal(value, stored), "the value of %d bytes differs", len(value))
	}
}

func TestScansDuringMergesSeeEveryCommittedKey(t *testing.T) {
	tested := newGeneration(nil, nil)
	defer tested.releaseReference()
	var isDone atomic.Bool
	var merger sync.WaitGroup
	defer merger.Wait()
	defer isDone.Store(true)
	merger.Go(func() {
		for !isDone.Load() {
			tested.mergeRuns(math.MaxUint64)
			runtime.Gosched()
		}
	})
	for count := 1; count <= 3000; count++ {
		tested.addRecord(encodeTableKey(prefixRow, 1, fmt.Append(nil, count*7919%10007)), nil, nil, false)
		tested.commitBatch()
		sortedCount := 0
		for _, cursor := range (&bufferView{tested}).getState().listRuns(newTableSpan(prefixRow, 1)) {
			sortedCount += len(cursor.records)
		}
		require.Equal(t, count, sortedCount)
	}
}

func TestScanOfAnEarlierStateSharesTheLatestRuns(t *testing.T) {
	tested := newGeneration(nil, nil)
	defer tested.releaseReference()
	addKeys := func(firstNumber int) bufferState {
		for number := range 1000 {
			tested.addRecord(encodeTableKey(prefixRow, 1, fmt.Append(nil, firstNumber+number)), nil, nil, false)
		}
		tested.commitBatch()
		return (&bufferView{tested}).getState()
	}
	keys, earlier := newTableSpan(prefixRow, 1), addKeys(0)
	require.Len(t, earlier.listRuns(keys), 1)
	expected := addKeys(1000).listRuns(keys)
	require.Len(t, expected, 1, "expected one run of both batches")
	require.Same(t, &expected[0].records[0], &earlier.listRuns(keys)[0].records[0])
}

// A small value is in the chunk of its key. The last record of a chunk may end at any distance from the chunk's end.
func TestArenaHoldsSmallValuesAtTheEndOfAChunk(t *testing.T) {
	pool := make(chunkPool, 3)
	defer pool.trimChunks(0)
	key := []byte("four")
	for valueBytes := range minSeparatedValueBytes + 2 {
		for freeBytes := recordAlignment; freeBytes <= 2*minSeparatedValueBytes; freeBytes += recordAlignment {
			tested, value := arena{pool: pool}, []byte(formatRowValue(uint64(freeBytes), valueBytes))
			tested.allocateBytes(&tested.keys, chunkBytes-recordAlignment-freeBytes)
			set := tested.addRecord(key, value[:valueBytes/2], value[valueBytes/2:], false)
			deletion := tested.addRecord(key, nil, nil, true)
			stored, isDelete := tested.getValue(set)
			require.False(t, isDelete)
			require.Equal(t, value, stored, "%d bytes of value, %d free bytes", valueBytes, freeBytes)
			_, isDelete = tested.getValue(deletion)
			require.True(t, isDelete)
			require.Equal(t, [][]byte{key, key}, [][]byte{tested.getKey(set), tested.getKey(deletion)})
			tested.releaseChunks()
		}
	}
}
