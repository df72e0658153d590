package kvstore

import (
	"flag"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var indexRowCount = flag.Int("index-rows", 100_000_000, "rows of BenchmarkRecordTable")

// Hashes with few distinct bits collide in buckets and tags all the time.
func TestSlotNeverNamesAReplacedRecord(t *testing.T) {
	random, table := rand.New(rand.NewPCG(1, 0)), newRecordTable(4)
	hashes := make([]uint64, 100)
	for i := range hashes {
		hashes[i] = random.Uint64()&^(1<<tagBits-1) | random.Uint64N(8)
	}
	keysByID, currentIDs := map[uint64]int{}, map[int]uint64{}
	hitCount := 0
	for id := uint64(1); id < 20_000; id++ {
		key := random.IntN(len(hashes))
		keysByID[id], currentIDs[key] = key, id*random.Uint64N(2)
		table.setRecords(hashes[key:key+1], []uint64{currentIDs[key]})
		key = random.IntN(len(hashes))
		if found := table.findSlot(hashes[key]); found != 0 && keysByID[found] == key {
			require.Equal(t, currentIDs[key], found)
			hitCount++
		}
	}
	require.Greater(t, hitCount, 500)
}

func TestNearlyEveryKeyHasASlotAtTheLoadLimit(t *testing.T) {
	const bucketCount = 10_000
	random, table := rand.New(rand.NewPCG(1, 0)), newRecordTable(bucketCount)
	hashes, ids := make([]uint64, bucketCount*recordsPerBucket*maxLoadPercent/100), []uint64{}
	for i := range hashes {
		hashes[i], ids = random.Uint64(), append(ids, uint64(i+1))
	}
	table.setRecords(hashes, ids)
	missCount := 0
	for i, hash := range hashes {
		if table.findSlot(hash) != ids[i] {
			missCount++
		}
	}
	require.Less(t, missCount, len(hashes)/500)
	require.InDelta(t, len(hashes)-missCount, table.usedCount.Load(), 10)
}

// Scanners that move slots at the same time may duplicate or lose some. None may survive its key's next write.
func TestDrainClearsTheSlotsThatScannersHaveMoved(t *testing.T) {
	const bucketCount, scannerCount = 16, 4
	random := rand.New(rand.NewPCG(1, 0))
	for range 200 {
		table, hashes := newRecordTable(bucketCount), make([]uint64, bucketCount*recordsPerBucket)
		ids := make([]uint64, len(hashes))
		for i := range hashes {
			hashes[i], ids[i] = random.Uint64(), uint64(i+1)
		}
		var scanners sync.WaitGroup
		for start, count := 0, len(hashes)/scannerCount; start < len(hashes); start += count {
			scanners.Go(func() { table.setRecords(hashes[start:][:count], ids[start:][:count]) })
		}
		scanners.Wait()
		table.setRecords(hashes, make([]uint64, len(hashes)))
		require.Equal(t, make([]recordBucket, bucketCount), table.buckets)
		require.Zero(t, table.usedCount.Load())
	}
}

func TestIndexIgnoresNestedAndAdjacentDeletedSpans(t *testing.T) {
	var index recordIndex
	for _, bounds := range []string{"df", "bh", "kl", "lm"} {
		index.deleteSpan(span{lower: []byte(bounds[:1]), upper: []byte(bounds[1:])})
	}
	deleted := ""
	for _, key := range "abcdefghijklmn" {
		if index.isDeleted([]byte{byte(key)}) {
			deleted += string(key)
		}
	}
	require.Equal(t, "bcdefgkl", deleted)
}

// BenchmarkRecordTable fills a table to its load limit on eight goroutines, as the scan after a start does. Run it with
// -benchtime=1x.
func BenchmarkRecordTable(b *testing.B) {
	const fillerCount, lookupCount = 8, 10_000_000
	startTime := time.Now()
	table := newRecordTable(*indexRowCount * 100 / maxLoadPercent / recordsPerBucket)
	b.ReportMetric(time.Since(startTime).Seconds(), "map-s")
	b.ReportMetric(float64(len(table.buckets)*cacheLineBytes)/1e9, "GB")
	startTime = time.Now()
	var fillers sync.WaitGroup
	for filler := range uint64(fillerCount) {
		fillers.Go(func() {
			random := rand.NewPCG(filler, 0)
			var hashes, ids [prefetchCount]uint64
			for count := 0; count < *indexRowCount/fillerCount; count += prefetchCount {
				for i := range hashes {
					hashes[i], ids[i] = random.Uint64(), uint64(count+i+1)
				}
				table.setRecords(hashes[:], ids[:])
			}
		})
	}
	fillers.Wait()
	b.ReportMetric(time.Since(startTime).Seconds(), "fill-s")
	startTime = time.Now()
	random, missCount := rand.NewPCG(0, 0), 0
	for i := range uint64(lookupCount) {
		if table.findSlot(random.Uint64()) != i+1 {
			missCount++
		}
	}
	b.ReportMetric(float64(time.Since(startTime).Nanoseconds())/lookupCount, "ns/op")
	b.ReportMetric(100*float64(missCount)/lookupCount, "oldest-miss-%")
}

// The slots of a dropped table stay until the index is filled again.
func TestIndexDoesNotGrowWithTheRowsOfDroppedTables(t *testing.T) {
	const rowsPerTable = 3000
	index, random := recordIndex{maxBucketCount: 1 << 20}, rand.New(rand.NewPCG(1, 0))
	hashes, ids := make([]uint64, rowsPerTable), make([]uint64, rowsPerTable)
	for table := range uint64(50) {
		for i := range hashes {
			hashes[i], ids[i] = random.Uint64(), table*rowsPerTable+uint64(i)+1
		}
		if index.setRecords(hashes, ids); index.needsGrowth(rowsPerTable) {
			index.beginFill(newRecordTable(index.chooseBucketCount(rowsPerTable)))
			index.setRecords(hashes, ids)
			index.endFill()
			require.False(t, index.needsGrowth(rowsPerTable))
		}
	}
	require.LessOrEqual(t, recordsPerBucket*len(index.current.Load().buckets), 3*rowsPerTable)
}
