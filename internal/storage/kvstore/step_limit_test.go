package kvstore

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/storage"
)

func TestRangeStopsAtItsStepLimit(t *testing.T) {
	const deletedCount = 500
	f := newPebbleFixture(t)
	// A compaction would remove or hide the tombstones.
	f.database.(*writeBuffer).scheduler.runningCount.Store(math.MaxInt32)
	var puts, deletes []logentry.Write
	for index := range uint64(deletedCount) {
		puts = append(puts, newPut(1, formatRowKey(index), "v"))
		deletes = append(deletes, logentry.Write{Table: 1, Key: []byte(formatRowKey(index)), Delete: true})
	}
	puts = append(puts, newPut(1, "a", "v"), newPut(1, "z", "v"))
	require.NoError(t, applyEntries(f.Store, 0, newWriteEntry(puts...)))
	require.NoError(t, f.Flush())
	require.NoError(t, applyEntries(f.Store, 0, newWriteEntry(deletes...)))

	for _, location := range []string{"write buffer", "table"} {
		for _, isReverse := range []bool{false, true} {
			query := storage.RangeQuery{Table: 1, Limit: 2, Reverse: isReverse, MaxStepCount: deletedCount / 2}
			_, _, err := f.ReadRange(query)
			require.ErrorIs(t, err, storage.ErrStepLimit, location)
			for _, query.MaxStepCount = range []int{0, 3 * deletedCount} {
				rows, next, err := f.ReadRange(query)
				require.NoError(t, err, location)
				require.Len(t, rows, 2)
				require.Empty(t, next)
			}
		}
		require.NoError(t, f.Flush())
	}

	unflushed := newPebbleFixture(t)
	require.NoError(t, applyEntries(unflushed.Store, 0, newWriteEntry(deletes...)))
	_, _, err := unflushed.ReadRange(storage.RangeQuery{Table: 1, Limit: 1, MaxStepCount: deletedCount / 2})
	require.ErrorIs(t, err, storage.ErrStepLimit)
}

// BenchmarkRangeOverDeletedRows reads the one row that follows -preload deleted ones, until compactions have removed
// them.
func BenchmarkRangeOverDeletedRows(b *testing.B) {
	const writesPerEntry, maxStepCount = 1000, 10_000
	s, err := Open(b.TempDir(), Options{})
	require.NoError(b, err)
	require.NoError(b, applyEntries(s, 0, newWriteEntry(newPut(1, "z", "v"))))
	for _, isDelete := range []bool{false, true} {
		for first := 0; first < *preloadCount; first += writesPerEntry {
			writes := make([]logentry.Write, writesPerEntry)
			for i := range writes {
				writes[i] = logentry.Write{Table: 1, Key: []byte(formatRowKey(uint64(first + i))), Delete: isDelete}
			}
			require.NoError(b, applyEntries(s, 0, newWriteEntry(writes...)))
		}
		require.NoError(b, s.Flush())
	}
	startTime := time.Now()
	var cpuTime time.Duration
	measureThreadTime(b, &cpuTime, func() { _, _, err = s.ReadRange(storage.RangeQuery{Table: 1, Limit: 1}) })
	require.NoError(b, err)
	b.ReportMetric(float64(cpuTime)/float64(*preloadCount), "ns/deleted-row")
	require.Eventually(b, func() bool {
		_, _, err := s.ReadRange(storage.RangeQuery{Table: 1, Limit: 1, MaxStepCount: maxStepCount})
		return err == nil
	}, 2*time.Minute, 100*time.Millisecond)
	b.ReportMetric(time.Since(startTime).Seconds(), "compacted-s")
	require.NoError(b, s.Close())
}
