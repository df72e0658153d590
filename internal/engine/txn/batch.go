package txn

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/slicepool"
	"github.com/tervola/quorate/internal/engine/txn/evaluate"
	"github.com/tervola/quorate/internal/storage"
)

// The sequencer is one thread, so it does only what depends on the order of requests. The goroutine that receives a
// batch prepares it: it hashes the keys, checks what follows from the catalog alone, allocates the entries, and makes
// the reads that memory serves. Most requests are then ready, and reach no worker.
//
//	Prepare ──> OpenBatch ──> Queue.Admit ──ready────────────────> sequenced
//	                              └───────> a worker's prefetch ───────┘
//
// A read is valid if the overlay holds every write that it may have missed. The overlay keeps those for an open batch,
// but Prepare runs before the sequencer knows the batch. So OpenBatch compares the store's position before the reads
// with what the overlay has evicted, and discards the preparation if there is a gap. See journal/leader-loop.md.

// Batch is a group of requests on its way through the sequencer.
type Batch struct {
	// DeferralCount counts the deferrals that the gateway has received.
	DeferralCount uint64

	requests []prefetchedRequest
	// keys backs the keys of requests.
	keys    []evaluate.Key
	catalog *catalog
	// readyCount requests have left Prepare in stateReady.
	readyCount int
	// readPosition was applied before Prepare made its first read.
	readPosition api.Position

	// The batch's reads see every applied write up to appliedIndex and every spilled one up to storedIndex.
	appliedIndex, storedIndex uint64
	queue                     *Queue
	// The first admittedCount requests have been given to queue.
	admittedCount, sequencedCount int
	// workerWaitCount requests are in jobs, which may not have started.
	workerWaitCount int
	isReleased      bool
	// hasSplitJob says that a worker may still read the requests, although none waits for it.
	hasSplitJob bool
}

// Release ends the batch's claim on the overlay.
func (b *Batch) Release() { b.isReleased = true }

var (
	requestPool slicepool.Pool[prefetchedRequest]
	keyPool     slicepool.Pool[evaluate.Key]
)

// CanRecycle reports whether no worker refers to the requests of a released batch.
func (b *Batch) CanRecycle() bool { return !b.IsReading() && !b.hasSplitJob }

// Recycle lets later batches reuse the memory of b, whose requests have all been sequenced and none abandoned. So
// sequencing must keep no pointer to a prefetchedRequest, an api.Request or an api.Operation.
func (b *Batch) Recycle() {
	requestPool.Put(b.requests)
	keyPool.Put(b.keys)
	b.requests = nil
	b.keys = nil
}

// IsReleased reports whether the batch needs no further sequencing.
func (b *Batch) IsReleased() bool { return b.isReleased }

// IsSequenced reports whether the request at offset has been sequenced or discarded. b may be nil.
func (b *Batch) IsSequenced(offset int) bool { return b != nil && b.requests[offset].state.isFinal() }

// Preparer prepares batches for one state of a Sequencer. It is safe on any goroutine.
type Preparer struct {
	store   storage.Store
	catalog *catalog
	speculator
}

// GetPreparer returns the Preparer for the last SetState.
func (s *Sequencer) GetPreparer() *Preparer { return &Preparer{s.store, s.catalog, s.getSpeculator()} }

// Prepare returns a batch for OpenBatch or Abandon, or nil if p is nil or a read fails. It does not wait for the disk.
func (p *Preparer) Prepare(requests []api.Request) *Batch {
	if p == nil {
		return nil
	}
	batch := newBatch(requests, p.catalog)
	batch.readPosition = p.store.GetApplied()
	if p.readFromMemory(batch) != nil {
		batch.Abandon()
		return nil // A worker repeats the read, and reports the error.
	}
	return batch
}

// OpenBatch makes the overlay keep what the reads of requests may miss, until the result is released. prepared is nil,
// or the result of any Preparer for requests.
func (s *Sequencer) OpenBatch(requests []api.Request, prepared *Batch) *Batch {
	batch, readIndex := prepared, s.getStoredIndex()
	if prepared != nil && s.isCurrent(prepared) {
		readIndex = min(readIndex, prepared.readPosition.Index)
	} else {
		if prepared != nil {
			s.host.CountEvent("preparation_outdated")
			prepared.Abandon()
		}
		batch = newBatch(requests, s.catalog)
	}
	batch.appliedIndex = min(s.appliedIndex, readIndex)
	batch.storedIndex = readIndex
	// Behind a waiting batch, the released ones would accumulate.
	for s.batches.Len() > 0 && s.batches.Back().isReleased {
		s.batches.PopBack()
	}
	// SetApplied looks only at the first batch.
	for i := s.batches.Len() - 1; i >= 0 && s.batches.At(i).storedIndex > readIndex; i-- {
		earlier := s.batches.At(i)
		earlier.appliedIndex = min(earlier.appliedIndex, readIndex)
		earlier.storedIndex = readIndex
	}
	s.batches.PushBack(batch)
	return batch
}

// isCurrent reports whether prepared has this catalog, and whether the overlay holds every write after its reads.
func (s *Sequencer) isCurrent(prepared *Batch) bool {
	isOfEpoch := prepared.catalog == s.catalog && prepared.readPosition.Epoch == s.state.Epoch
	return isOfEpoch && prepared.readPosition.Index >= s.evictedIndex
}

// newBatch does what needs no read of the store.
func newBatch(requests []api.Request, c *catalog) *Batch {
	keyCount := 0
	for i := range requests {
		keyCount += max(len(requests[i].Operations), 1)
	}
	batch := &Batch{requests: requestPool.Get(len(requests)), keys: keyPool.Get(keyCount), catalog: c}
	keys := batch.keys
	for i := range requests {
		r, count := &batch.requests[i], max(len(requests[i].Operations), 1)
		r.Request = &requests[i]
		r.batch = batch
		r.keys = keys[:count]
		keys = keys[count:]
		r.planReads(c)
		r.checks.evaluate(c, r)
		r.markReadyIfRead()
	}
	return batch
}
