package kvstore

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tervola/quorate/internal/storage"
)

// BenchmarkRestart opens a store of -preload rows, and prints the cost of the first scan of its keys. It then prints that
// of reads with and without the record index and the row filter. Run it with -benchtime=1x, in a memory control group.
func BenchmarkRestart(b *testing.B) {
	directory := b.TempDir()
	options := Options{BlockCacheBytes: *cacheMiB << 20, RowCacheBytes: *cacheMiB << 20, WriteBufferBytes: *bufferMiB << 20}
	s, err := Open(directory, options)
	require.NoError(b, err)
	w := &workload{random: rand.New(rand.NewPCG(1, 0))}
	new(benchmarkRun).applyWorkload(b, s, w, *preloadCount, w.generateInsert)
	require.NoError(b, s.Close())

	startTime, startCPU := time.Now(), readClock(b, unix.CLOCK_PROCESS_CPUTIME_ID)
	s, err = Open(directory, options)
	require.NoError(b, err)
	openTime, buffer := time.Since(startTime), s.database.(*writeBuffer)
	require.Eventually(b, func() bool { return buffer.filter.complete.Load() != nil }, time.Hour, pollInterval)
	fmt.Printf("open after %v, warm after %v; for each row %d cpu-ns and %d bytes of tables\n", openTime, time.Since(startTime),
		int(readClock(b, unix.CLOCK_PROCESS_CPUTIME_ID)-startCPU) / *preloadCount, int(buffer.db.Metrics().Total().TablesSize) / *preloadCount)
	buffer.cancelWorkers()
	buffer.workers.Wait()

	printReadCost(b, s, "present, with the index", 1)
	printReadCost(b, s, "absent, with the filter", 2*uint64(*preloadCount))
	buffer.filter.complete.Store(nil)
	printReadCost(b, s, "absent, without the filter", 2*uint64(*preloadCount))
	buffer.filter.records.current.Store(nil)
	printReadCost(b, s, "present, without the index", 1)
	require.NoError(b, s.Close())
}

// printReadCost reads bookings whose numbers are uniform over -preload numbers from firstNumber.
func printReadCost(b *testing.B, s *Store, name string, firstNumber uint64) {
	const batchCount = 5000
	var cpuTime time.Duration
	startIO, reads := readProcessIO(b), make([]storage.RowRead, *readBatchSize)
	measureThreadTime(b, &cpuTime, func() {
		for range batchCount {
			for i := range reads {
				reads[i] = storage.RowRead{Table: bookingsTable, Key: formatKey(firstNumber + rand.Uint64N(uint64(*preloadCount)))}
			}
			if err := s.GetRows(reads); err != nil || reads[0].Value.Found != (firstNumber == 1) {
				b.Fatalf("%s: Found is %v, and the error is %v", name, reads[0].Value.Found, err)
			}
		}
	})
	readCount := float64(batchCount * len(reads))
	fmt.Printf("%s: %.1f cpu-us, %.0f bytes from the disk\n", name, float64(cpuTime.Microseconds())/readCount,
		float64(readProcessIO(b).ReadBytes-startIO.ReadBytes)/readCount)
}
