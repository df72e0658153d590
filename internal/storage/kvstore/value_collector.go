package kvstore

import (
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tervola/quorate/internal/base/batchthread"
	"github.com/tervola/quorate/internal/storage"
	"github.com/tervola/quorate/internal/storage/diskio"
	"github.com/tervola/quorate/internal/storage/valuelog"
)

// A write does not read its key, so it cannot say which record it replaces. The collector finds the garbage of the value
// log by mark and sweep instead. A record is only ever unreferenced, never referenced again, which lets a census read
// Pebble page by page while drains continue:
//
//  1. Fix the end of the records in question. Pebble has flushed the pointers to all below it.
//  2. Mark the records that Pebble's flushed rows point to, in a Bloom filter. No crash returns to an earlier state, and
//     a later one has no others. So a flush that waits for space does not delay the census that would free it.
//     A false positive keeps garbage for one more cycle.
//  3. Mark those of each snapshot that is open now. A later snapshot has no others.
//  4. Wait for the reads in progress, which may hold a pointer of an earlier state.
//  5. Rewrite the files with the most garbage.
//
// If the live records exceed the filter's capacity, the census only selects the files, and each range of them that fits
// gets a census of its own.
//
// The first census learns which tables have pointers, and drains add to those. Later ones skip the others, such as secondary
// indexes, which may have most of the keys.
//
// A census reads every key, so it is due only once a fixed share of the rows may have died. Its cost for each write is
// then the same at every size. That share is an estimate, since no write knows the size of the row that it replaces: a few
// deletes may free most of the bytes. So any change also makes a census due, once that fits a small share of the time.

const (
	// After any change, a census is due once the time since the last is censusPauseFactor times that one's scan, or
	// scarceCensusPauseFactor times on a nearly full disk.
	censusPauseFactor, scarceCensusPauseFactor = 50, 4
	// collectorInterval is the time between two checks for work without a drain, which a full disk can block.
	collectorInterval = time.Second
	// With maxMarksPerByte records for each of its bytes, a census's filter keeps about a fifth of the garbage.
	maxMarksPerByte = 2
)

// garbageLimits says how much garbage the value log may have.
type garbageLimits struct {
	// A collection leaves keptBytes. The next is due after churnBytes more.
	keptBytes, churnBytes int64
}

// computeGarbageLimits takes the space that the disk would have without any garbage as spareBytes. More garbage means
// fewer copies and censuses. But it may take only half of spareBytes, because writes continue during a census and its
// rewrites, which take many minutes in a large store. The lower bounds keep the cost of a write finite.
func computeGarbageLimits(liveBytes, spareBytes, generationBytes int64) garbageLimits {
	return garbageLimits{
		keptBytes:  max(min(liveBytes, spareBytes)/3, int64(scarceGarbageRatio*float64(liveBytes))),
		churnBytes: max(min(liveBytes/2, spareBytes/6), generationBytes),
	}
}

// drainChurn is an estimate of the garbage that a census finds once flushed is closed.
type drainChurn struct {
	byteCount int64
	flushed   <-chan struct{}
}

// valueCollector removes the garbage of a write buffer's value log.
type valueCollector struct {
	buffer *writeBuffer
	// initialEnd is that of the log when it was opened. A crash may have left garbage beyond the end that Pebble holds.
	initialEnd uint64
	// liveBytes is the result of the last census. Before the first, it is the size of the log when it was opened.
	liveBytes   atomic.Int64
	censusCount atomic.Uint64
	// churnLimit is the latest garbageLimits.churnBytes.
	churnLimit atomic.Int64
	// unflushed is the last drain, until its churn has been counted.
	unflushed atomic.Pointer[drainChurn]
	// requests has room for one request, which every drain sends.
	requests chan struct{}

	// Only collectPeriodically uses the next fields.

	// scanEnd and scanDuration describe steps 2 and 3 of the last census.
	scanEnd      time.Time
	scanDuration time.Duration
	// wasScarce says that the last collection has used the limits of a nearly full disk.
	wasScarce bool
	// markedTables has the getTableBit of each table in which the last census found a pointer, or all bits before the first.
	markedTables uint64
	// dueRatio is the churn ratio at which the next census is due. It is random, because all nodes apply the same log,
	// and would otherwise collect at the same time.
	dueRatio float64
}

func (c *valueCollector) initialize(w *writeBuffer) {
	c.buffer, c.requests, c.initialEnd, c.dueRatio = w, make(chan struct{}, 1), w.separated.log.GetEnd(), drawDueRatio()
	c.markedTables = math.MaxUint64
	totalBytes := w.separated.log.GetTotals().ByteCount
	c.liveBytes.Store(totalBytes)
	c.churnLimit.Store(int64(w.generationBytes))
	w.separated.churnBytes.Store(totalBytes)
}

func drawDueRatio() float64 { return 1 - rand.Float64()/4 }

// addDrain requires that the previous drain is flushed.
func (c *valueCollector) addDrain(drain *drainChurn) {
	if previous := c.unflushed.Swap(drain); previous != nil {
		c.buffer.separated.churnBytes.Add(previous.byteCount)
	}
}

// computeLimits counts all that was appended since the last census as garbage.
func (c *valueCollector) computeLimits(usableBytes uint64) (limits garbageLimits, garbageBytes int64) {
	liveBytes := c.liveBytes.Load()
	garbageBytes = max(c.buffer.separated.log.GetTotals().ByteCount-liveBytes, 0)
	spareBytes := int64(usableBytes) + garbageBytes
	if c.buffer.fs.space.isScarce.Load() {
		spareBytes = 0 // The log and the compactions need what is left.
	}
	return computeGarbageLimits(liveBytes, spareBytes, int64(c.buffer.generationBytes)), garbageBytes
}

// estimateExcessBytes returns the most that a collection would free. Writes slow down once that exceeds usableBytes.
func (c *valueCollector) estimateExcessBytes(usableBytes uint64) int64 {
	limits, garbageBytes := c.computeLimits(usableBytes)
	return max(garbageBytes-limits.keptBytes, 0)
}

func (c *valueCollector) isCensusDue() bool {
	churnRatio := c.getChurnRatio()
	pause, hasChanged := censusPauseFactor*c.scanDuration, churnRatio > 0
	if c.buffer.fs.space.isScarce.Load() {
		// The lower limits are a change too. A full disk refuses the writes that would cause another.
		pause, hasChanged = scarceCensusPauseFactor*c.scanDuration, hasChanged || !c.wasScarce
	}
	return churnRatio >= c.dueRatio || (hasChanged && time.Since(c.scanEnd) >= max(pause, collectorInterval))
}

// getChurnRatio is 1 when the estimated garbage has reached its limit.
func (c *valueCollector) getChurnRatio() float64 {
	return float64(c.buffer.separated.churnBytes.Load()) / float64(c.churnLimit.Load())
}

// getPressure rises as the next census approaches. So a collection is spread over most of the time until then, whatever the
// rate of writes, and is not paced once it is late or before writes slow down.
func (c *valueCollector) getPressure() float64 {
	return max(c.getChurnRatio(), c.buffer.fs.gauge.getPressures().collection)
}

// collectPeriodically returns once ctx ends or the store has failed.
func (c *valueCollector) collectPeriodically(ctx context.Context) {
	w := c.buffer
	batchthread.BindGoroutine()
	ticker := time.NewTicker(collectorInterval)
	defer ticker.Stop()
	for {
		drain := cmp.Or(c.unflushed.Load(), new(drainChurn))
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		case <-c.requests:
		case <-drain.flushed:
			if c.unflushed.CompareAndSwap(drain, nil) {
				w.separated.churnBytes.Add(drain.byteCount)
			}
		}
		switch err := c.runDueWork(ctx); {
		case err == nil || ctx.Err() != nil:
		case errors.Is(err, storage.ErrDiskFull):
			w.spaceWarnings.Do(func() { w.logger.Warn("a rewrite of the value log ran out of disk space", "error", err) })
		case isStoreFailure(err):
			w.health.setFailure(err)
			return
		default:
			w.spaceWarnings.Do(func() { w.logger.Warn("a rewrite of the value log failed, and will start again", "error", err) })
		}
	}
}

func (c *valueCollector) runDueWork(ctx context.Context) error {
	w := c.buffer
	// The first scan of the keys serves reads, so it has the disk to itself.
	if w.separated.log.GetEnd() == valuelog.FirstID || !w.filter.hasScanEnded.Load() {
		return nil
	}
	if c.measureLimits(); c.isCensusDue() {
		churnBytes := w.separated.churnBytes.Swap(0)
		if err := c.collectGarbage(ctx); err != nil {
			w.separated.churnBytes.Add(churnBytes)
			c.wasScarce = false
			return err
		}
		c.dueRatio = drawDueRatio()
	}
	return classifyValueLogError(w.separated.log.MergeSmallFiles(ctx, c.getRewriteOptions()))
}

func (c *valueCollector) measureLimits() garbageLimits {
	limits, _ := c.computeLimits(c.buffer.fs.space.measureSpace(c.buffer.fs))
	c.churnLimit.Store(limits.churnBytes)
	return limits
}

func (c *valueCollector) newTask() diskio.Task {
	return diskio.Task{Budget: c.buffer.fs.budget, GetPressure: c.getPressure}
}

func (c *valueCollector) getRewriteOptions() valuelog.RewriteOptions {
	w := c.buffer
	options := valuelog.RewriteOptions{InputFS: diskio.PacedReadFS{FS: w.fs, Task: c.newTask()}, FileBytes: int64(w.generationBytes)}
	if usage, err := w.fs.GetDiskUsage(w.directory); err == nil {
		options.FileBytes = min(options.FileBytes, int64(usage.AvailBytes/2))
	}
	return options
}

func (c *valueCollector) collectGarbage(ctx context.Context) error {
	w, separated := c.buffer, c.buffer.separated
	end, err := readValueLogEnd(w.pebbleDatabase)
	if err != nil {
		return err
	}
	marks := &recordMarks{
		census: separated.log.NewCensus(max(end, c.initialEnd)), seed: maphash.MakeSeed(),
		filter:        newKeyFilter(int(min(separated.log.GetTotals().RecordCount, separated.maxCensusBytes))),
		scannedTables: c.markedTables | separated.appendedTables.Load(),
	}
	c.scanDuration = 0
	if err := c.markRecords(ctx, marks); err != nil {
		return err
	}
	c.markedTables = marks.markedTables
	c.liveBytes.Store(marks.census.SumLiveBytes())
	c.censusCount.Add(1)
	keptBytes := c.measureLimits().keptBytes
	c.wasScarce = w.fs.space.isScarce.Load()
	if maxMarkCount := maxMarksPerByte * separated.maxCensusBytes; marks.census.SumLiveRecords() > maxMarkCount {
		return c.collectParts(ctx, marks, marks.census.SplitVictims(keptBytes, maxMarkCount))
	}
	return classifyValueLogError(separated.log.Collect(ctx, marks.census, marks.mayBeLive, keptBytes, c.getRewriteOptions()))
}

// collectParts repeats steps 2 to 5 for each of parts, because the filter of whole is saturated.
func (c *valueCollector) collectParts(ctx context.Context, whole *recordMarks, parts []valuelog.CensusPart) error {
	log := c.buffer.separated.log
	if err := log.RemoveUnreferenced(ctx, whole.census, c.getRewriteOptions()); err != nil {
		return classifyValueLogError(err)
	}
	for _, part := range parts {
		clear(whole.filter.words)
		marks := &recordMarks{
			census: log.NewPartialCensus(part), isPartial: true, seed: whole.seed, filter: whole.filter, scannedTables: whole.scannedTables,
		}
		if err := c.markRecords(ctx, marks); err != nil {
			return err
		}
		if err := log.Collect(ctx, marks.census, marks.mayBeLive, part.KeptBytes, c.getRewriteOptions()); err != nil {
			return classifyValueLogError(err)
		}
	}
	return nil
}

// markRecords runs steps 2 to 4.
func (c *valueCollector) markRecords(ctx context.Context, marks *recordMarks) error {
	scanStart := time.Now()
	err := scanRowPages(ctx, newPrefixSpan(prefixRow), c.newTask(), func(keys span) ([]byte, error) {
		return marks.markPage(c.buffer.getFlushedReader(), keys)
	})
	if err == nil {
		err = c.markSnapshots(ctx, marks)
	}
	if err != nil {
		return err
	}
	c.scanEnd, c.scanDuration = time.Now(), c.scanDuration+time.Since(scanStart)
	c.buffer.separated.reads.waitForReads()
	return nil
}

// listSnapshots returns the oldest first.
func (s *separatedRows) listSnapshots() []*resolvingSnapshot {
	s.snapshotMutex.Lock()
	defer s.snapshotMutex.Unlock()
	return slices.SortedFunc(maps.Keys(s.snapshots), func(a, b *resolvingSnapshot) int { return cmp.Compare(a.sequence, b.sequence) })
}

// markSnapshots skips a snapshot if an older one has marked all its records of the census. A state has only those records
// below an older state's end of the value log that the older state has too.
func (c *valueCollector) markSnapshots(ctx context.Context, marks *recordMarks) error {
	marks.mayRepeat = true
	// markedEnd is the end of the value log in the last snapshot that was scanned completely.
	var markedEnd uint64
	for _, snapshot := range c.buffer.separated.listSnapshots() {
		end, err := snapshot.readValueLogEnd()
		if err != nil {
			return err
		}
		if !marks.census.OverlapsRange(markedEnd, end) {
			continue
		}
		isComplete, err := c.markSnapshot(ctx, marks, snapshot)
		if err != nil {
			return err
		}
		if isComplete {
			markedEnd = end
		}
	}
	return nil
}

// markSnapshot ends early if the snapshot is closed.
func (c *valueCollector) markSnapshot(ctx context.Context, marks *recordMarks, snapshot *resolvingSnapshot) (isComplete bool, err error) {
	startBytes := marks.markedBytes
	err = scanRowPages(ctx, newPrefixSpan(prefixRow), c.newTask(), func(keys span) ([]byte, error) {
		if !snapshot.tryAddReference() {
			return nil, nil
		}
		next, err := marks.markPage(snapshot.base, keys)
		isComplete = next == nil
		if !marks.isPartial {
			snapshot.separated.snapshotMutex.Lock()
			snapshot.pinnedBytes = marks.markedBytes - startBytes
			snapshot.separated.snapshotMutex.Unlock()
		}
		return next, errors.Join(err, snapshot.close())
	})
	return isComplete, err
}

// recordMarks holds the records that a census has found.
type recordMarks struct {
	census *valuelog.Census
	// isPartial says that census covers a valuelog.CensusPart.
	isPartial bool
	filter    *keyFilter
	// seed differs between censuses, and so do the false positives.
	seed maphash.Seed
	// Only scannedTables can have a pointer to a record of the census, and markedTables have one. Both hold getTableBit.
	scannedTables, markedTables uint64
	// mayRepeat says that a record may be marked already.
	mayRepeat   bool
	markedBytes int64
	// hashes is the memory of markPage.
	hashes []uint64
}

func (m *recordMarks) mayBeLive(id uint64) bool {
	return m.filter.mayContain(maphash.Comparable(m.seed, id))
}

func (m *recordMarks) markPage(source pebbleReader, keys span) (next []byte, err error) {
	// A page that continues within a table proves that the table exists, so the skips end.
	if len(keys.lower) > tablePrefixBytes && getTableBit(keys.lower)&m.scannedTables == 0 {
		return newTableSpan(prefixRow, decodeTable(keys.lower)).upper, nil
	}
	hashes := m.hashes[:0]
	next, err = source.scanRowPage(keys, func(key []byte, pointer rowPointer) {
		if pointer.id == 0 {
			return
		}
		m.markedTables |= getTableBit(key)
		if !m.census.CoversRecord(pointer.id) {
			return
		}
		size := len(key) + pointer.size
		if m.mayRepeat && m.mayBeLive(pointer.id) {
			size = 0
		}
		m.census.AddReference(pointer.id, size)
		m.markedBytes += int64(size)
		hashes = append(hashes, maphash.Comparable(m.seed, pointer.id))
	})
	for part := range slices.Chunk(hashes, prefetchCount) {
		m.filter.addKeys(part)
	}
	m.hashes = hashes
	return next, err
}
