package kvstore

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/storage/diskio"
)

var intervalCount = flag.Int("intervals", 1, "number of intervals of -writes writes in BenchmarkSteadyState")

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

// BenchmarkSteadyState overwrites a constant number of rows, and prints the cost and the disk use of each interval.
// Run it with -benchtime=1x. The load is limited to twice -rate.
func BenchmarkSteadyState(b *testing.B) {
	s, err := Open(b.TempDir(), Options{
		BlockCacheBytes: *cacheMiB << 20, RowCacheBytes: *cacheMiB << 20, WriteBufferBytes: *bufferMiB << 20,
		Budget: startBudget(b),
		// Request records take about a twentieth of the store.
		RequestIDRetention: min(time.Duration(*preloadCount)*time.Second/simulatedRate, 15*time.Minute),
	})
	require.NoError(b, err)
	database := s.database.(*writeBuffer)
	w := &steadyWorkload{workload: workload{random: rand.New(rand.NewPCG(rand.Uint64(), 0))}}
	printInterval := func(entryCount, rate int, generateEntry func() *logentry.Entry) {
		run := benchmarkRun{rate: rate}
		startTime, startProcessTime, startIO := time.Now(), readClock(b, unix.CLOCK_PROCESS_CPUTIME_ID), readProcessIO(b)
		run.applyWorkload(b, s, &w.workload, entryCount, generateEntry)
		processTime := readClock(b,
			unix.CLOCK_PROCESS_CPUTIME_ID) - startProcessTime - run.generateTime - run.readTime - run.lookupTime
		endIO, metrics, count := readProcessIO(b), database.db.Metrics(), float64(entryCount)
		fmt.Printf("%6.0f writes/s %5.1f cpu-us %5.0f written-B %6.0f pread-B %5.0f disk-read-B %5.2f peak-GB %5.2f garbage-GB %5.2f debt-GB %2d sublevels %5d files\n",
			count/time.Since(startTime).Seconds(), float64(processTime.Microseconds())/count,
			float64(endIO.WChar-startIO.WChar)/count, float64(endIO.RChar-startIO.RChar)/count,
			float64(endIO.ReadBytes-startIO.ReadBytes)/count,
			float64(run.peakDiskBytes)/1e9, float64(metrics.BlobFiles.ValueSize-metrics.BlobFiles.ReferencedValueSize)/1e9,
			float64(metrics.Compact.EstimatedDebt)/1e9, metrics.Levels[0].Sublevels,
			uint64(metrics.Total().TablesCount)+metrics.BlobFiles.LiveCount)
	}
	printInterval(2**preloadCount, 2**writeRate, w.generatePreload)
	for range *intervalCount {
		printInterval(*writeCount, *writeRate, w.generateWrite)
	}
	fmt.Print(database.db.Metrics())
	require.NoError(b, s.Close())
}
