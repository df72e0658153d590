package kvstore

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/storage"
)

var (
	preloadCount = flag.Int("preload", 1_000_000, "rows that BenchmarkStore loads before it measures")
	writeCount   = flag.Int("writes", 4_000_000, "writes that BenchmarkStore measures")
	groupSize    = flag.Int("group", 200, "entries per Apply call in BenchmarkStore")
	writeRate    = flag.Int("rate", 0, "writes per second in BenchmarkStore; 0 is unlimited")
	readPeriod   = flag.Int("read-period", 0,
		"BenchmarkStore makes the leader's reads for one Apply call in this many; 0 is never")
	usesRawValues = flag.Bool("raw-values", false,
		"BenchmarkStore writes JSON, instead of values that a gateway has compressed")
	cacheMiB      = flag.Int64("cache-mib", 0, "size of each of the caches in BenchmarkStore; 0 is the default")
	bufferMiB     = flag.Int64("buffer-mib", 0, "size of the write buffer in BenchmarkStore; 0 is the default")
	rangeInterval = flag.Duration("range-interval", 0, "pause between BenchmarkStore's ranges; 0 is no ranges")
	usesLongKeys  = flag.Bool("long-keys", false, "BenchmarkStore's keys have 128 random bits instead of 64")
	coldShare     = flag.Float64("cold-share", 0, "fraction of BenchmarkStore's keys that is uniform over all bookings")
	eventTTL      = flag.Duration("ttl", 0, "TTL of BenchmarkStore's events, which no leader deletes; 0 is none")
	isRecovering  = flag.Bool("recovery", false,
		"BenchmarkStore also measures reopening, a checkpoint, a digest and ranges")
)

func readClock(b *testing.B, clock int32) time.Duration {
	var reading unix.Timespec
	assert.NoError(b, unix.ClockGettime(clock, &reading))
	return time.Duration(reading.Nano())
}

// measureThreadTime adds the CPU time of work to total.
func measureThreadTime(b *testing.B, total *time.Duration, work func()) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	startTime := readClock(b, unix.CLOCK_THREAD_CPUTIME_ID)
	work()
	*total += readClock(b, unix.CLOCK_THREAD_CPUTIME_ID) - startTime
}

// benchmarkRun holds the totals of one phase. The durations are CPU times, except slowestApply.
type benchmarkRun struct {
	// rate limits the writes per second, unless it is 0.
	rate          int
	peakDiskBytes uint64

	generateTime, applyTime, readTime, lookupTime, slowestApply time.Duration
	logicalBytes, readCount, missCount, lookupCount             int
}

// generateBundles sends groups in bundles, because each handoff between locked threads costs as much as 30 writes.
func (r *benchmarkRun) generateBundles(
	b *testing.B, bundles chan<- []applyGroup, w *workload, entryCount int, generateEntry func() *logentry.Entry,
) {
	const groupsPerBundle = 25
	defer close(bundles)
	startTime := time.Now()
	for count := 0; count < entryCount; count += groupsPerBundle * *groupSize {
		bundle := make([]applyGroup, groupsPerBundle)
		measureThreadTime(b, &r.generateTime, func() {
			for i := range bundle {
				bundle[i] = w.generateGroup(*groupSize, generateEntry)
			}
		})
		bundles <- bundle
		if r.rate > 0 {
			time.Sleep(time.Duration(count)*time.Second/time.Duration(r.rate) - time.Since(startTime))
		}
	}
}

// applyWorkload applies entryCount entries, while another goroutine makes the leader's reads.
func (r *benchmarkRun) applyWorkload(
	b *testing.B, s *Store, w *workload, entryCount int, generateEntry func() *logentry.Entry,
) {
	bundles, readBundles := make(chan []applyGroup, 2), make(chan []applyGroup)
	go r.generateBundles(b, bundles, w, entryCount, generateEntry)
	var reader sync.WaitGroup
	reader.Go(func() {
		for bundle := range readBundles {
			for i := 0; i < len(bundle); i += *readPeriod {
				r.readGroup(b, s, bundle[i])
			}
		}
	})
	for bundle := range bundles {
		if *readPeriod > 0 {
			readBundles <- bundle
		}
		// As the leader's credits do, the load slows from a pressure of 0.5 and stops at 1.
		for s.GetPressure() > 0.5+rand.Float64()/2 {
			time.Sleep(pressureInterval)
		}
		measureThreadTime(b, &r.applyTime, func() {
			for _, group := range bundle {
				startTime := time.Now()
				require.NoError(b, s.Apply(group.frames, nil))
				r.slowestApply = max(r.slowestApply, time.Since(startTime))
				r.logicalBytes += group.logicalBytes
			}
		})
		metrics, err := s.GetMetrics()
		require.NoError(b, err)
		r.peakDiskBytes = max(r.peakDiskBytes, metrics.DiskBytes)
	}
	close(readBundles)
	reader.Wait()
	require.NoError(b, s.Flush())
}

func (r *benchmarkRun) readGroup(b *testing.B, s *Store, group applyGroup) {
	r.readCount = r.readCount + len(group.reads)
	r.lookupCount = r.lookupCount + len(group.ids)
	measureThreadTime(b, &r.readTime, func() {
		for _, read := range group.reads {
			options := storedvalue.ReadOptions{VersionOnly: read.versionOnly, MemoryOnly: true}
			_, err := s.Get(read.table, read.key, options)
			if errors.Is(err, storage.ErrNotInMemory) {
				r.missCount++
				options.MemoryOnly = false
				_, err = s.Get(read.table, read.key, options)
			}
			if err != nil {
				b.Error(err)
			}
		}
	})
	measureThreadTime(b, &r.lookupTime, func() {
		for _, id := range group.ids {
			if record, err := s.GetRequest(storage.RequestQuery{Key: id, LegacyKey: id}); err != nil || record.Found {
				b.Error(record, err)
			}
		}
	})
}

// BenchmarkStore applies a fixed number of writes to a preloaded store. Run it with -benchtime=1x.
// cpu-us/write includes flushes, compactions and garbage collection, but not generation or reads.
func BenchmarkStore(b *testing.B) {
	for _, name := range []string{"booking", "put", "scattered", "documents"} {
		b.Run(name, func(b *testing.B) {
			defer runtime.KeepAlive(make([]byte, 256<<20)) // A server's gc_headroom.
			directory := b.TempDir()
			s, err := Open(directory, Options{
				BlockCacheBytes: *cacheMiB << 20, RowCacheBytes: *cacheMiB << 20, WriteBufferBytes: *bufferMiB << 20,
				RequiresOldFormat: isOldFormatTested,
				ListScannedTables: func() []api.TableID { return []api.TableID{customerIndex, containerIndex} },
				// The same number of writes lies between two periodic flushes as at simulatedRate.
				FlushInterval: 10 * time.Second * simulatedRate / time.Duration(cmp.Or(*writeRate, simulatedRate)),
			})
			require.NoError(b, err)
			w := &workload{random: rand.New(rand.NewPCG(rand.Uint64(), 0)), isScattered: name == "scattered", hasIndexes: name == "documents"}
			(&benchmarkRun{rate: *writeRate}).applyWorkload(b, s, w, *preloadCount, w.generateInsert)
			generateEntry := w.generateBooking
			if name == "put" {
				generateEntry = w.generatePut
			}
			measureWrites(b, s, w, generateEntry)
			if *eventTTL > 0 {
				measureExpiryScan(b, s)
			}
			if testing.Verbose() {
				b.Log(s.database.(*writeBuffer).db.Metrics())
			}
			require.NoError(b, s.Close())
			if *isRecovering {
				measureRecovery(b, directory)
			}
		})
	}
}

func measureWrites(b *testing.B, s *Store, w *workload, generateEntry func() *logentry.Entry) {
	before, err := s.GetMetrics()
	require.NoError(b, err)
	run := benchmarkRun{rate: *writeRate}
	startTime, startProcessTime := time.Now(), readClock(b, unix.CLOCK_PROCESS_CPUTIME_ID)
	startIO := readProcessIO(b)
	stopRanges := startRanges(b, s)
	run.applyWorkload(b, s, w, *writeCount, generateEntry)
	stopRanges()
	processTime := readClock(b, unix.CLOCK_PROCESS_CPUTIME_ID) - startProcessTime
	endIO := readProcessIO(b)
	after, err := s.GetMetrics()
	require.NoError(b, err)

	reportMean := func(total time.Duration, count int, unit string) {
		if count > 0 {
			b.ReportMetric(float64(total.Microseconds())/float64(count), unit)
		}
	}
	reportMean(processTime-run.generateTime-run.readTime-run.lookupTime, *writeCount, "cpu-us/write")
	reportMean(run.applyTime, *writeCount, "apply-us/write")
	reportMean(run.readTime, run.readCount, "us/read")
	reportMean(run.lookupTime, run.lookupCount, "us/id-lookup")
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(endIO.SyscR-startIO.SyscR)/float64(*writeCount), "preads/write")
	b.ReportMetric(float64(endIO.RChar-startIO.RChar)/float64(*writeCount), "pread-B/write")
	b.ReportMetric(float64(endIO.ReadBytes-startIO.ReadBytes)/float64(*writeCount), "disk-read-B/write")
	b.ReportMetric(float64(before.WrittenBytes)/float64(*preloadCount), "load-B/row")
	b.ReportMetric(100*float64(run.missCount)/float64(max(run.readCount, 1)), "miss-%")
	b.ReportMetric(float64(after.WrittenBytes-before.WrittenBytes)/float64(*writeCount), "disk-B/write")
	b.ReportMetric(float64(*writeCount)/time.Since(startTime).Seconds(), "writes/s")
	b.ReportMetric(float64(run.slowestApply.Milliseconds()), "slowest-ms")
	b.ReportMetric(float64(after.WrittenBytes-before.WrittenBytes)/float64(run.logicalBytes), "write-amp")
	b.ReportMetric(float64(after.WriteStallCount-before.WriteStallCount), "stalls")
	b.ReportMetric(float64(after.ReadAmplification), "read-amp")
	b.ReportMetric(float64(after.DiskBytes)/1e9, "disk-GB")
	b.ReportMetric(float64(after.CompactionDebtBytes)/1e9, "debt-GB")
	b.ReportMetric(float64(after.RequestIndexBytes)/1e6, "id-index-MB")
}

// readProcessIO returns zeros on a system without /proc.
func readProcessIO(b *testing.B) (counters procfs.ProcIO) {
	process, err := procfs.Self()
	if err == nil {
		counters, err = process.IO()
	}
	if err != nil {
		b.Log(err)
	}
	return counters
}

func measureExpiryScan(b *testing.B, s *Store) {
	const scanCount, scanLimit = 50, 2000
	var cursor []byte
	startTime, rowCount := time.Now(), 0
	for range scanCount {
		expired, next, err := s.ScanExpired(eventsTable, cursor, s.GetAppliedMillis(), scanLimit)
		require.NoError(b, err)
		cursor = next
		rowCount += len(expired)
	}
	b.ReportMetric(float64(rowCount)/time.Since(startTime).Seconds(), "expired-rows/s")
}

func readRandomRange(b *testing.B, s *Store) {
	_, _, err := s.ReadRange(storage.RangeQuery{Table: bookingsTable, Start: formatKey(rand.Uint64()), Limit: 100})
	assert.NoError(b, err)
}

// startRanges reads a range every rangeInterval. stop reports their latencies.
func startRanges(b *testing.B, s *Store) (stop func()) {
	ctx, cancel := context.WithCancel(b.Context())
	var latencies []float64
	var reader sync.WaitGroup
	reader.Go(func() {
		for *rangeInterval > 0 && sleep.For(ctx, *rangeInterval) {
			startTime := time.Now()
			readRandomRange(b, s)
			latencies = append(latencies, time.Since(startTime).Seconds()*1000)
		}
	})
	return func() {
		cancel()
		reader.Wait()
		if len(latencies) > 0 {
			b.ReportMetric(latencies[0], "first-range-ms")
			slices.Sort(latencies)
			b.ReportMetric(latencies[len(latencies)/2], "p50-range-ms")
			b.ReportMetric(latencies[len(latencies)*99/100], "p99-range-ms")
		}
	}
}

func measureRecovery(b *testing.B, directory string) {
	startTime := time.Now()
	s, err := Open(directory, Options{})
	require.NoError(b, err)
	b.ReportMetric(time.Since(startTime).Seconds(), "reopen-s")
	require.NoError(b, s.Flush())
	for s.database.(*writeBuffer).filter.complete.Load() == nil {
		time.Sleep(pollInterval)
	}
	b.ReportMetric(time.Since(startTime).Seconds(), "filter-ready-s")

	startTime = time.Now()
	checkpoint, err := s.CreateCheckpoint(1)
	require.NoError(b, err)
	manifest := checkpoint.GetManifest()
	_, err = io.CopyBuffer(struct{ io.Writer }{io.Discard}, io.NewSectionReader(checkpoint, 0, manifest.GetSize()),
		make([]byte, 256<<10))
	require.NoError(b, err)
	b.ReportMetric(float64(manifest.GetSize())/1e6/time.Since(startTime).Seconds(), "checkpoint-MB/s")
	b.ReportMetric(float64(len(manifest.Files)), "files")
	require.NoError(b, checkpoint.Close())

	startTime = time.Now()
	require.NoError(b, applyEntries(s, 0, &logentry.Entry{Kind: logentry.KindDigest}))
	var digest Digest
	for ; !digest.Ready; time.Sleep(pollInterval) {
		digest, err = s.GetDigest(s.GetApplied())
		require.NoError(b, err)
	}
	b.ReportMetric(float64(digest.RowCount)/time.Since(startTime).Seconds(), "digest-rows/s")
	b.ReportMetric(float64(digest.RowCount), "rows")

	const rangeCount = 1000
	startTime = time.Now()
	for range rangeCount {
		readRandomRange(b, s)
	}
	b.ReportMetric(float64(time.Since(startTime).Microseconds())/rangeCount, "us/range-of-100")

	w := &workload{random: rand.New(rand.NewPCG(1, 0)), lastIndex: s.GetApplied().Index}
	require.NoError(b, s.Apply(w.generateGroup(200_000, w.generateInsert).frames, nil))
	startTime = time.Now()
	dropAll := &logentry.Entry{Kind: logentry.KindCatalog, Catalog: &logentry.Catalog{NextTable: eventsTable + 1}}
	require.NoError(b, applyEntries(s, 0, dropAll))
	b.ReportMetric(time.Since(startTime).Seconds()*1000, "drop-ms")
	require.NoError(b, s.Close())
}
