package kvstore

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/storage"
	"github.com/tervola/quorate/internal/storage/diskio"
)

var (
	intervalCount   = flag.Int("intervals", 1, "number of intervals of -writes writes in BenchmarkSteadyState")
	uniformReadRate = flag.Int("uniform-reads", 0, "reads of uniformly drawn rows per second in BenchmarkSteadyState")
	convertsRows    = flag.Bool("convert", false, "BenchmarkSteadyState preloads in the old format, and converts during its intervals")
	diskMiB         = flag.Uint64("disk-mib", 0, "size that BenchmarkSteadyState's store sees for its disk; 0 is the real one")
	readBatchSize   = flag.Int("read-batch", 8, "rows for each GetRows of -uniform-reads")
	indexMiB        = flag.Int64("index-mib", 0, "Options.IndexBytes in BenchmarkSteadyState; 0 is the default")
)

// steadyWorkload generates the log of "quorate bench --steady-rows". Bookings up to preloadCount have a shipment and
// are never cancelled. The later ones are cancelled in order.
type steadyWorkload struct {
	workload
	shipmentCount, cancelledCount uint64
}

func (w *steadyWorkload) generatePreload() *logentry.Entry {
	if w.bookingCount < uint64(*preloadCount) {
		return w.generateInsert()
	}
	w.shipmentCount++
	return newWriteEntry(logentry.Write{Table: eventsTable, Key: formatKey(w.shipmentCount), Value: w.pickDocument()})
}

func (w *steadyWorkload) getActiveCount() uint64 {
	return w.bookingCount - w.shipmentCount - w.cancelledCount
}

func (w *steadyWorkload) pickBooking() uint64 {
	if w.random.Float64() < *coldShare {
		return 1 + w.random.Uint64N(w.shipmentCount)
	}
	age := w.pickZipf(w.shipmentCount)
	if activeAge := age*generatorCount + w.random.Uint64N(generatorCount); activeAge < w.getActiveCount() {
		return w.bookingCount - activeAge
	}
	return w.shipmentCount - age
}

func (w *steadyWorkload) generateWrite() *logentry.Entry {
	const preloadedPerActive = 6
	choice, number := w.random.IntN(100), w.pickBooking()
	var result *logentry.Entry
	switch {
	case choice < 50:
		return newWriteEntry(logentry.Write{
			Table: eventsTable, Key: formatKey(1 + number%w.shipmentCount), Value: w.pickDocument(),
		})
	case choice < 70:
		result = newWriteEntry(logentry.Write{Table: bookingsTable, Key: formatKey(number), Value: w.pickDocument()})
	case w.getActiveCount() < w.shipmentCount/preloadedPerActive:
		result = w.generateInsert()
	default:
		w.cancelledCount++
		result = newWriteEntry(logentry.Write{
			Table: bookingsTable, Key: formatKey(w.shipmentCount + w.cancelledCount), Delete: true,
		})
	}
	w.group.reads = append(w.group.reads, pointRead{bookingsTable, result.Writes[0].Key, choice >= 70})
	return result
}

// startBudget returns a budget that paces background I/O as it does beside an active log.
func startBudget(b *testing.B) *diskio.Budget {
	budget := new(diskio.Budget)
	var observer sync.WaitGroup
	observer.Go(func() {
		for sleep.For(b.Context(), 50*time.Millisecond) {
			budget.ObserveSync()
		}
	})
	b.Cleanup(observer.Wait)
	return budget
}

// uniformReads sums up the calls of GetRows. coldCount is the number of rows that were not in memory.
type uniformReads struct {
	cpuTime   time.Duration
	coldCount int
	latencies []time.Duration
}

// startUniformReads reads preloaded rows at rate. The CPU time is that of the readers' threads, without any kernel worker.
func startUniformReads(b *testing.B, s *Store, rate int) (stop func() uniformReads) {
	const readerCount = 8
	ctx, cancel := context.WithCancel(b.Context())
	var readers sync.WaitGroup
	var results [readerCount]uniformReads
	for i := 0; i < readerCount && rate > 0; i++ {
		result := &results[i]
		readers.Go(func() {
			interval := time.Second * readerCount * time.Duration(*readBatchSize) / time.Duration(rate)
			for due := time.Now().Add(rand.N(interval)); sleep.Until(ctx, due); due = due.Add(interval) {
				measureThreadTime(b, &result.cpuTime, func() { result.readBatch(b, s) })
			}
		})
	}
	return func() (total uniformReads) {
		cancel()
		readers.Wait()
		for _, result := range results {
			total.cpuTime += result.cpuTime
			total.coldCount += result.coldCount
			total.latencies = append(total.latencies, result.latencies...)
		}
		return total
	}
}

func (u *uniformReads) readBatch(b *testing.B, s *Store) {
	reads := make([]storage.RowRead, 0, *readBatchSize)
	for range *readBatchSize {
		read := storage.RowRead{Table: bookingsTable + 2*rand.N(bookingsTable+1), Key: formatKey(1 + rand.Uint64N(uint64(*preloadCount)))}
		if _, err := s.Get(read.Table, read.Key, storedvalue.ReadOptions{MemoryOnly: true}); errors.Is(err, storage.ErrNotInMemory) {
			reads = append(reads, read)
		}
	}
	startTime := time.Now()
	if err := s.GetRows(reads); err != nil || slices.ContainsFunc(reads, func(read storage.RowRead) bool { return !read.Value.Found }) {
		b.Errorf("a preloaded row is missing; the error is %v", err)
	}
	u.coldCount += len(reads)
	u.latencies = append(u.latencies, time.Since(startTime).Round(10*time.Microsecond))
}

func (u *uniformReads) print() {
	if count := len(u.latencies); count > 0 {
		slices.Sort(u.latencies)
		fmt.Printf("  %d cold reads: %.1f read-us; a batch has p50 %v, p99 %v\n", u.coldCount,
			float64(u.cpuTime.Microseconds())/float64(u.coldCount), u.latencies[count/2], u.latencies[count*99/100])
	}
}

func printMemory(b *testing.B, s *Store) {
	metrics, err := s.GetMetrics()
	require.NoError(b, err)
	var status procfs.ProcStatus
	if process, err := procfs.Self(); err == nil {
		status, _ = process.NewStatus() // A system without /proc prints zero.
	}
	fmt.Printf("  MiB: %d anonymous, %d record index (%d rows), %d row filter, %d request index\n", status.RssAnon>>20,
		metrics.RecordIndexBytes>>20, metrics.IndexedRowCount, metrics.RowFilterBytes>>20, metrics.RequestIndexBytes>>20)
}

func printValueLog(b *testing.B, s *Store, slowestApply time.Duration) {
	metrics, err := s.GetMetrics()
	require.NoError(b, err)
	fmt.Printf("  MB: %d value log, %d of it live, %d unconverted; %d censuses, pressure %.2f, slowest apply %v\n",
		metrics.ValueLogBytes/1e6, metrics.LiveValueBytes/1e6, metrics.UnconvertedBytes/1e6, metrics.CensusCount, s.GetPressure(),
		slowestApply.Round(time.Millisecond))
}

// smallDiskFS reports a disk of totalBytes, unless that is 0, on which one directory is alone. It refuses no write.
type smallDiskFS struct {
	vfs.FS
	totalBytes uint64
	usedBytes  atomic.Uint64
	listings   rate.Sometimes
}

func (f *smallDiskFS) Unwrap() vfs.FS { return f.FS }

func (f *smallDiskFS) GetDiskUsage(directory string) (vfs.DiskUsage, error) {
	if f.totalBytes == 0 {
		return f.FS.GetDiskUsage(directory)
	}
	f.listings.Do(func() {
		names, _ := f.List(directory) // The store's own calls report an error.
		var usedBytes uint64
		for _, name := range names {
			if info, err := f.Stat(f.PathJoin(directory, name)); err == nil {
				usedBytes += uint64(info.Size())
			}
		}
		f.usedBytes.Store(min(usedBytes, f.totalBytes))
	})
	usedBytes := f.usedBytes.Load()
	return vfs.DiskUsage{TotalBytes: f.totalBytes, UsedBytes: usedBytes, AvailBytes: f.totalBytes - usedBytes}, nil
}

// measureScans prints the time of a range of 100 rows, and the rate of a scan in key order as a backup makes it.
func measureScans(b *testing.B, s *Store) {
	const rangeCount, maxScanCount = 1000, 1_000_000
	startTime := time.Now()
	for range rangeCount {
		readRandomRange(b, s)
	}
	rangeTime := time.Since(startTime) / rangeCount
	snapshot, err := s.OpenSnapshot()
	require.NoError(b, err)
	startTime, startCPU, rowCount := time.Now(), readClock(b, unix.CLOCK_PROCESS_CPUTIME_ID), 0.0
	require.NoError(b, ignoreStop(snapshot.Scan(bookingsTable, func([]byte, storedvalue.Value) error {
		if rowCount++; rowCount == maxScanCount {
			return errStopScan
		}
		return nil
	})))
	fmt.Printf("range of 100 rows: %v; scan: %.0f rows/s, %.1f cpu-us\n", rangeTime.Round(10*time.Microsecond),
		rowCount/time.Since(startTime).Seconds(), float64((readClock(b, unix.CLOCK_PROCESS_CPUTIME_ID)-startCPU).Microseconds())/rowCount)
	require.NoError(b, snapshot.Close())
}

// BenchmarkSteadyState overwrites a constant number of rows, and prints the cost and the disk use of each interval.
// Run it with -benchtime=1x. The load is limited to twice -rate.
func BenchmarkSteadyState(b *testing.B) {
	*usesOldFormat = *usesOldFormat || *convertsRows
	s, err := Open(b.TempDir(), Options{
		FS:              &smallDiskFS{FS: vfs.Default, totalBytes: *diskMiB << 20, listings: rate.Sometimes{Interval: time.Second / 4}},
		BlockCacheBytes: *cacheMiB << 20, RowCacheBytes: *cacheMiB << 20, WriteBufferBytes: *bufferMiB << 20,
		Budget: startBudget(b), IndexBytes: *indexMiB << 20, RequiresOldFormat: isOldFormatTested,
		// Request records take about a twentieth of the store.
		RequestIDRetention: min(time.Duration(*preloadCount)*time.Second/simulatedRate, 15*time.Minute),
	})
	require.NoError(b, err)
	database := s.database.(*writeBuffer)
	w := &steadyWorkload{workload: workload{random: rand.New(rand.NewPCG(rand.Uint64(), 0))}}
	printInterval := func(entryCount, rate int, generateEntry func() *logentry.Entry, readRate int) {
		run := benchmarkRun{rate: rate}
		startTime, startProcessTime, startIO := time.Now(), readClock(b, unix.CLOCK_PROCESS_CPUTIME_ID), readProcessIO(b)
		stopReads := startUniformReads(b, s, readRate)
		run.applyWorkload(b, s, &w.workload, entryCount, generateEntry)
		reads := stopReads()
		processTime := readClock(b,
			unix.CLOCK_PROCESS_CPUTIME_ID) - startProcessTime - run.generateTime - run.readTime - run.lookupTime - reads.cpuTime
		endIO, metrics, count := readProcessIO(b), database.db.Metrics(), float64(entryCount)
		fmt.Printf("%6.0f writes/s %5.1f cpu-us %5.0f written-B %6.0f pread-B %5.0f disk-read-B %5.2f peak-GB %5.2f debt-GB %2d sublevels %5d files\n",
			count/time.Since(startTime).Seconds(), float64(processTime.Microseconds())/count,
			float64(endIO.WChar-startIO.WChar)/count, float64(endIO.RChar-startIO.RChar)/count,
			float64(endIO.ReadBytes-startIO.ReadBytes)/count,
			float64(run.peakDiskBytes)/1e9,
			float64(metrics.Compact.EstimatedDebt)/1e9, metrics.Levels[0].Sublevels,
			uint64(metrics.Total().TablesCount)+metrics.BlobFiles.LiveCount+uint64(database.separated.log.GetTotals().FileCount))
		reads.print()
		printMemory(b, s)
		printValueLog(b, s, run.slowestApply)
	}
	printInterval(2**preloadCount, 2**writeRate, w.generatePreload, 0)
	*usesOldFormat = *usesOldFormat && !*convertsRows
	for range *intervalCount {
		printInterval(*writeCount, *writeRate, w.generateWrite, *uniformReadRate)
	}
	measureScans(b, s)
	if testing.Verbose() {
		fmt.Print(database.db.Metrics())
	}
	require.NoError(b, s.Close())
}
