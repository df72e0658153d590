package txn

import (
	"cmp"
	"errors"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/engine/storeread"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/storage"
)

// readsPerJob is how many store reads one worker performs before a batch is split between workers.
const readsPerJob = 8

// Prefetch starts the reads that an open batch still needs.
func (s *Sequencer) Prefetch(batch *Batch) {
	jobs := jobBuilder{sequencer: s, batch: batch}
	for i := range batch.requests {
		if r := &batch.requests[i]; r.state.isReading() && !s.Hints.requestHints(r) {
			jobs.addRequest(r)
		}
	}
	jobs.startJob()
}

// IsReading reports whether a worker or a replica has unfinished reads of the batch.
func (b *Batch) IsReading() bool { return b.jobCount > 0 || b.hintWaitCount > 0 }

// jobBuilder divides the reads of one batch between workers.
type jobBuilder struct {
	sequencer *Sequencer
	batch     *Batch
	requests  []*prefetchedRequest
	readCount int
}

func (b *jobBuilder) addRequest(r *prefetchedRequest) {
	readCount := b.sequencer.planQuery(r) + r.countUnreadKeys()
	if readCount == 0 && !r.needsRecord {
		r.finishReading()
		return
	}
	// A request that may be slow shares its job with no other.
	if readCount >= readsPerJob {
		b.startJob()
	}
	b.requests = append(b.requests, r)
	b.readCount += readCount
	if b.readCount >= readsPerJob {
		b.startJob()
	}
}

func (b *jobBuilder) startJob() {
	s, batch, requests := b.sequencer, b.batch, b.requests
	if len(requests) == 0 {
		return
	}
	b.requests = nil
	b.readCount = 0
	batch.jobCount++
	reader := &prefetcher{
		host: s.host, store: s.store, awaitedTables: s.awaitedTables, isSpilled: s.getStoredIndex() > s.appliedIndex,
		unixMillis: s.PassedMillis, detectDiskRead: s.ReadLoad.DetectDiskRead,
	}
	host.RunChecked(s.host, host.QueueRead, "prefetch", func() error { return reader.runJob(requests) }, func() {
		batch.jobCount--
		s.ReadLoad.addSample(reader.keyCount, reader.keyDuration)
		for _, r := range requests {
			r.finishReading()
		}
	})
}

// planQuery returns the cost of r.query, in point reads.
func (s *Sequencer) planQuery(r *prefetchedRequest) (readCount int) {
	switch {
	case r.query == nil:
		return 0
	case r.Kind == api.KindRange:
		r.rangeLimit = forward.GetRowLimit(r.Request) + s.countSpareRows(r.Request)
		return readsPerJob
	case r.Kind == api.KindAwait:
		r.needsAwaitedTables = s.mayBeBelowMinimum(r) && !s.staysInOverlay(r.Position)
	}
	return 1
}

// prefetcher runs one job outside the state machine, so it holds only immutable or concurrent state.
type prefetcher struct {
	host          host.Host
	store         storage.Store
	awaitedTables *awaitedTableReader
	isSpilled     bool
	unixMillis    int64
	// detectDiskRead is ReadLoad.DetectDiskRead.
	detectDiskRead func(work func()) bool
	// The job has spent keyDuration on reading keyCount keys. That is 0 if it has not read from the disk.
	keyCount    int
	keyDuration time.Duration
}

func (p *prefetcher) runJob(requests []*prefetchedRequest) (err error) {
	if p.detectDiskRead == nil {
		return p.readAll(requests)
	}
	mayHaveReadDisk := p.detectDiskRead(func() { err = p.readAll(requests) })
	if !mayHaveReadDisk {
		p.keyDuration = 0
	}
	return err
}

func (p *prefetcher) readAll(requests []*prefetchedRequest) error {
	for _, r := range requests {
		if err := p.read(r); err != nil {
			return err
		}
	}
	return nil
}

// read looks up a position before any row, so that the rows include a merged write that it finds.
func (p *prefetcher) read(r *prefetchedRequest) error {
	if r.Consistency == api.AtSnapshot {
		result, err := storeread.ReadSnapshot(p.store, r.keys[0].Table, r.Request, p.unixMillis)
		r.snapshotResult = &result
		return err
	}
	if r.query != nil && r.namesPosition() {
		if err := p.readPosition(r); err != nil {
			return err
		}
	}
	if r.Kind == api.KindRange && r.keys[0].Table != 0 {
		return p.readRange(r)
	}
	keyCount, start := r.countUnreadKeys(), p.host.Now()
	err := readPoints(p.store, r, storedvalue.ReadOptions{Spilled: p.isSpilled})
	if keyCount > 0 {
		p.keyCount += keyCount
		p.keyDuration += p.host.Now() - start
	}
	if err == nil && r.query != nil {
		err = errors.Join(p.readTombstones(r), p.readReportedIDs(r))
	}
	return err
}

func (p *prefetcher) readRange(r *prefetchedRequest) (err error) {
	r.rows, r.next, err = p.store.ReadRange(storage.RangeQuery{
		Table: r.keys[0].Table, Start: r.Key, End: r.End, Limit: r.rangeLimit, Reverse: r.Reverse, Spilled: p.isSpilled,
		StopBytes: r.ReplyByteLimit, SpareCount: r.rangeLimit - forward.GetRowLimit(r.Request),
		MaxStepCount: forward.GetMaxStepCount(r.Request),
	})
	if errors.Is(err, storage.ErrStepLimit) {
		r.requiredByteLimit = forward.FindStepByteLimit(r.Request)
		return nil
	}
	stored := api.Response{Rows: r.rows[:min(len(r.rows), max(r.Limit, 0))], Next: r.next}
	r.requiredByteLimit = forward.FindRequiredByteLimit(r.Request, &stored)
	if r.requiredByteLimit > 0 {
		r.rows = nil
	}
	return err
}

func (p *prefetcher) readPosition(r *prefetchedRequest) error {
	aborted, err := p.store.ListAborted(r.Position.Index, r.Position.Index)
	if err != nil {
		return err
	}
	r.isAborted = len(aborted) > 0
	r.mergedIndex, err = p.store.GetMergedIndex(r.Position)
	if err == nil && r.needsAwaitedTables {
		index := cmp.Or(r.mergedIndex, r.Position.Index)
		r.awaitedTables, r.refusal, err = p.awaitedTables.readTables(p.host.Now(), r.User, index)
	}
	return err
}

// prefetchRequest starts the reads of one request.
func (s *Sequencer) prefetchRequest(r *prefetchedRequest) {
	jobs := jobBuilder{sequencer: s, batch: r.batch}
	jobs.addRequest(r)
	jobs.startJob()
}
