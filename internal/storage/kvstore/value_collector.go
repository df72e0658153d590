package kvstore

import (
	"context"
	"errors"
	"hash/maphash"
	"maps"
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
//  1. Fix the end of the records in question. Pebble has the pointers to all below it.
//  2. Mark the records that Pebble's rows point to, in a Bloom filter. A false positive keeps garbage for one more cycle.
//  3. Mark those of each snapshot that is open now. A later snapshot has no others.
//  4. Wait until Pebble has flushed what step 2 saw, so that no crash returns to an earlier state.
//  5. Wait for the reads in progress, which may hold a pointer of an earlier state.
//  6. Rewrite the files with the most garbage.
//
// A census reads every key, so it is due only once a fixed share of the rows may have died. Its cost for each write is
// then the same at every size. That share is an estimate, since no write knows the size of the row that it replaces: a few
// deletes may free most of the bytes. So any change also makes a census due, once that fits a small share of the time.

const (
	// After a collection, valueGarbageShare of the value log is garbage. The next is due after censusChurnShare of the
	// live bytes. scarceGarbageRatio replaces both on a nearly full disk.
	valueGarbageShare = 0.25
	censusChurnShare  = 0.25
	// After any change, a census is due once the time since the last is censusPauseFactor times that one's scan, or
	// scarceCensusPauseFactor times on a nearly full disk.
	censusPauseFactor, scarceCensusPauseFactor = 50, 4
	// collectorInterval is the time between two checks for work without a drain, which a full disk can block.
	collectorInterval = time.Second
)

// valueCollector removes the garbage of a write buffer's value log.
type valueCollector struct {
	buffer *writeBuffer
	// liveBytes is the result of the last census.
	liveBytes atomic.Int64
	// requests has room for one request, which every drain sends.
	requests chan struct{}
	// scanEnd and scanDuration describe steps 2 and 3 of the last census. Only collectPeriodically uses them.
	scanEnd      time.Time
	scanDuration time.Duration
}

func (c *valueCollector) isCensusDue() bool {
	pause := censusPauseFactor * c.scanDuration
	if c.buffer.fs.space.isScarce.Load() {
		pause = scarceCensusPauseFactor * c.scanDuration
	}
	churnRatio := c.getChurnRatio()
	return churnRatio >= 1 || (churnRatio > 0 && time.Since(c.scanEnd) >= max(pause, collectorInterval))
}

// getChurnRatio is 1 when the estimated garbage makes a census due.
func (c *valueCollector) getChurnRatio() float64 {
	liveBytes, churnBytes := float64(c.liveBytes.Load()), float64(c.buffer.separated.churnBytes.Load())
	if c.buffer.fs.space.isScarce.Load() {
		return churnBytes / (scarceGarbageRatio*liveBytes + 1)
	}
	return churnBytes / max(censusChurnShare*liveBytes, float64(c.buffer.generationBytes))
}

// getPressure rises while the next census becomes due before this collection has ended.
func (c *valueCollector) getPressure() float64 { return scaleBetween(c.getChurnRatio(), 0.5, 1.5) }

// collectPeriodically returns once ctx ends or the store has failed.
func (c *valueCollector) collectPeriodically(ctx context.Context) {
	w := c.buffer
	batchthread.BindGoroutine()
	ticker := time.NewTicker(collectorInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		case <-c.requests:
		}
		switch err := c.runDueWork(ctx); {
		case err == nil || ctx.Err() != nil:
		case errors.Is(err, storage.ErrDiskFull):
			w.spaceWarnings.Do(func() { w.logger.Warn("a rewrite of the value log ran out of disk space", "error", err) })
		default:
			w.health.setFailure(err)
			return
		}
	}
}

func (c *valueCollector) runDueWork(ctx context.Context) error {
	w := c.buffer
	// The first scan of the keys serves reads, so it has the disk to itself.
	if w.separated.log.GetEnd() == valuelog.FirstID || w.filter.complete.Load() == nil {
		return nil
	}
	if w.fs.space.measureSpace(w.fs); c.isCensusDue() {
		churnBytes := w.separated.churnBytes.Swap(0)
		if err := c.collectGarbage(ctx); err != nil {
			w.separated.churnBytes.Add(churnBytes)
			return err
		}
	}
	return classifyValueLogError(w.separated.log.MergeSmallFiles(ctx, c.getRewriteOptions()))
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
	marks := &recordMarks{
		census: separated.log.NewCensus(w.getLastDrain().valueLogEnd), seed: maphash.MakeSeed(),
		filter: newKeyFilter(int(separated.log.GetTotals().RecordCount)),
	}
	scanStart := time.Now()
	err := scanRowPages(ctx, newPrefixSpan(prefixRow), c.newTask(), func(keys span) ([]byte, error) {
		return marks.markPage(w.pebbleReader, keys)
	})
	marks.mayRepeat = true
	for _, snapshot := range separated.listSnapshots() {
		if err == nil {
			err = c.markSnapshot(ctx, marks, snapshot)
		}
	}
	if err != nil {
		return err
	}
	c.scanEnd, c.scanDuration = time.Now(), time.Since(scanStart)
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-w.getLastDrain().flushed:
	}
	separated.reads.waitForReads()
	c.liveBytes.Store(marks.census.SumLiveBytes())
	garbageShare := valueGarbageShare
	if w.fs.space.isScarce.Load() {
		garbageShare = scarceGarbageRatio
	}
	return classifyValueLogError(separated.log.Collect(ctx, marks.census, marks.mayBeLive, garbageShare, c.getRewriteOptions()))
}

func (s *separatedRows) listSnapshots() []*resolvingSnapshot {
	s.snapshotMutex.Lock()
	defer s.snapshotMutex.Unlock()
	return slices.Collect(maps.Keys(s.snapshots))
}

// markSnapshot ends early if the snapshot is closed.
func (c *valueCollector) markSnapshot(ctx context.Context, marks *recordMarks, snapshot *resolvingSnapshot) error {
	startBytes := marks.markedBytes
	return scanRowPages(ctx, newPrefixSpan(prefixRow), c.newTask(), func(keys span) ([]byte, error) {
		if !snapshot.tryAddReference() {
			return nil, nil
		}
		next, err := marks.markPage(snapshot.base, keys)
		snapshot.separated.snapshotMutex.Lock()
		snapshot.pinnedBytes = marks.markedBytes - startBytes
		snapshot.separated.snapshotMutex.Unlock()
		return next, errors.Join(err, snapshot.close())
	})
}

// recordMarks holds the records that a census has found.
type recordMarks struct {
	census *valuelog.Census
	filter *keyFilter
	// seed differs between censuses, and so do the false positives.
	seed maphash.Seed
	// mayRepeat says that a record may be marked already.
	mayRepeat   bool
	markedBytes int64
}

func (m *recordMarks) mayBeLive(id uint64) bool {
	return m.filter.mayContain(maphash.Comparable(m.seed, id))
}

func (m *recordMarks) markPage(source pebbleReader, keys span) (next []byte, err error) {
	var hashes []uint64
	next, err = source.scanRowPage(keys, func(key []byte, pointer rowPointer) {
		if pointer.id == 0 {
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
	return next, err
}
