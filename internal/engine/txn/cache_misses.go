package txn

import (
	"unsafe"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/cpucache"
)

// Another core has prepared each request, and the writes that it reads have often left the cache. The sequencer would
// therefore wait for one cache miss after another. The functions here start those loads for a group of requests at once.
// An address often comes from memory that must be loaded first, so each stage reads only what the stage before it has
// asked for. They change no state. See journal/sequencer-cache-misses.md.

// warmGroupSize requests fit in the first-level cache. A router's typical batch is no larger.
const warmGroupSize = 16

// The sequencer reads these prefixes of a typical write, of a typical read, and of a write that another one depends on.
const (
	writePrefixBytes = unsafe.Offsetof(api.Request{}.ID)
	readPrefixBytes  = unsafe.Offsetof(api.Request{}.End)
	ownerPrefixBytes = unsafe.Offsetof(pendingWrite{}.Caller)
)

// warmRequests precedes the admission of the first warmGroupSize of requests.
func (s *Sequencer) warmRequests(requests []prefetchedRequest) {
	requests = requests[:min(len(requests), warmGroupSize)]
	for i := range requests {
		cpucache.PrefetchForWrite(&requests[i])
	}
	ready := make([]*prefetchedRequest, 0, warmGroupSize)
	for i := range requests {
		if r := &requests[i]; r.state == stateReady { // A worker may be writing the others.
			ready = append(ready, r)
			s.warmOperands(r)
		}
	}
	for _, r := range ready {
		s.overlay.warmKeys(r)
	}
	for _, r := range ready {
		if r.transaction.HasDocuments() {
			s.overlay.warmEdits(r)
		}
	}
	s.overlay.warmLinks(ready)
}

func (s *Sequencer) warmOperands(r *prefetchedRequest) {
	cpucache.PrefetchSliceForWrite(r.keys)
	if r.pending == nil {
		cpucache.PrefetchPrefix(r.Request, readPrefixBytes)
		return
	}
	cpucache.PrefetchPrefix(r.Request, writePrefixBytes)
	cpucache.PrefetchForWrite(r.pending)
	cpucache.PrefetchSlice(r.transaction.ListEvaluatedOperations())
	cpucache.PrefetchForWrite(s.overlay.links.getBucket(r.keyHash))
	cpucache.Prefetch(s.outcomes.getIDCount(r.keyHash))
}

func (o *overlay) warmKeys(r *prefetchedRequest) {
	for i := range min(len(r.keys), maxPreparedOperations) {
		cpucache.PrefetchForWrite(o.links.getBucket(r.keys[i].Hash))
		cpucache.Prefetch(unsafe.SliceData(r.keys[i].Value.Data)) // A counter, or the header with a value's size.
		r.keys[i].PrefetchEdit()
	}
	operations := r.transaction.ListEvaluatedOperations()
	for i := range min(len(operations), maxPreparedOperations) {
		cpucache.Prefetch(unsafe.SliceData(operations[i].Key))
	}
	if r.pending == nil {
		cpucache.Prefetch(unsafe.SliceData(r.Key))
		return
	}
	cpucache.Prefetch(unsafe.SliceData(r.Scope))
	if cap(r.pending.entry.Writes) > len(r.pending.firstWrite) {
		cpucache.PrefetchSliceForWrite(r.pending.entry.Writes[:cap(r.pending.entry.Writes)])
		cpucache.PrefetchSliceForWrite(r.pending.hashes)
	}
}

func (o *overlay) warmEdits(r *prefetchedRequest) {
	for i := range min(len(r.keys), maxPreparedOperations) {
		r.keys[i].PrefetchEditResults()
	}
	hashes := r.pending.hashes[:cap(r.pending.hashes)]
	for i := len(r.pending.hashes); i < min(len(hashes), maxPreparedOperations); i++ {
		cpucache.PrefetchForWrite(o.links.getBucket(hashes[i]))
	}
}

// warmLinks loads the overlay's newest write of each key, as far as its bucket begins with that.
func (o *overlay) warmLinks(requests []*prefetchedRequest) {
	links := make([]*keyLink, 0, 2*warmGroupSize)
	for _, r := range requests {
		for i := 0; i < len(r.keys) && len(links) < cap(links); i++ {
			if link := o.links.findNewest(r.keys[i].Hash); link != nil {
				cpucache.Prefetch(link)
				links = append(links, link)
			}
		}
	}
	for _, link := range links {
		cpucache.PrefetchPrefix(link.owner, ownerPrefixBytes)
		cpucache.Prefetch(link.write)
	}
	for _, link := range links {
		if link.write != nil {
			cpucache.Prefetch(unsafe.SliceData(link.write.Key))
			cpucache.Prefetch(unsafe.SliceData(link.write.Value))
		}
	}
}
