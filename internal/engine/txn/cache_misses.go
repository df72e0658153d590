package txn

import (
	"unsafe"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/cpucache"
)

// Another core has prepared each request, and a write has left the cache long before its eviction. The sequencer would
// therefore wait for one cache miss after another. The functions here start those loads a few requests early.
// An address often comes from memory that must be loaded first, so each loop is a pipeline: a stage reads only what the
// stage before it has asked for. They change no state. See journal/sequencer-cache-misses.md.

// stageDistance is the number of requests, or of writes, between two stages.
const stageDistance = 2

// requestLookahead is the distance of the first stage of warmRequests.
const requestLookahead = 4 * stageDistance

// The sequencer reads these prefixes of a typical write and of a typical read.
const (
	writePrefixBytes = unsafe.Offsetof(api.Request{}.ID)
	readPrefixBytes  = unsafe.Offsetof(api.Request{}.End)
)

// warmRequests precedes the admission of requests[offset]. The offsets from -requestLookahead on fill the pipeline.
func (o *overlay) warmRequests(requests []prefetchedRequest, offset int) {
	if first := offset + requestLookahead; first < len(requests) {
		cpucache.Prefetch(&requests[first])
	}
	if r := findReadyRequest(requests, offset+3*stageDistance); r != nil {
		r.warmOperands()
	}
	if r := findReadyRequest(requests, offset+2*stageDistance); r != nil {
		cpucache.Prefetch(o.links.getBucket(r.keyHash))
		for i := range min(len(r.keys), maxPreparedOperations) {
			cpucache.Prefetch(o.links.getBucket(r.keys[i].Hash))
			cpucache.Prefetch(unsafe.SliceData(r.keys[i].Value.Data)) // A counter, or the header with a value's size.
		}
		r.pending.warmArrays()
	}
	if r := findReadyRequest(requests, offset+stageDistance); r != nil {
		cpucache.Prefetch(*o.links.getBucket(r.keyHash))
		for i := range min(len(r.keys), maxPreparedOperations) {
			cpucache.Prefetch(*o.links.getBucket(r.keys[i].Hash))
		}
	}
}

// findReadyRequest returns nil unless requests has offset, and no worker uses that request.
func findReadyRequest(requests []prefetchedRequest, offset int) *prefetchedRequest {
	if offset < 0 || offset >= len(requests) || requests[offset].state != stateReady {
		return nil
	}
	return &requests[offset]
}

func (r *prefetchedRequest) warmOperands() {
	cpucache.PrefetchSlice(r.keys)
	if r.pending == nil {
		cpucache.PrefetchPrefix(r.Request, readPrefixBytes)
		return
	}
	cpucache.PrefetchPrefix(r.Request, writePrefixBytes)
	cpucache.Prefetch(r.pending)
	cpucache.PrefetchSlice(r.transaction.ListEvaluatedOperations())
}

// warmArrays covers the arrays that lie outside p, which may be nil.
func (p *pendingWrite) warmArrays() {
	if p != nil && len(p.links) > 1 {
		cpucache.PrefetchSlice(p.links)
		cpucache.PrefetchSlice(p.entry.Writes)
	}
}

// warmEvictions precedes the eviction of the first of o.writes. Its pipeline stays filled from one pass to the next.
func (o *overlay) warmEvictions() {
	const lookahead = 4 * stageDistance
	if o.writes.Len() <= lookahead {
		return
	}
	cpucache.Prefetch(o.writes.At(lookahead))
	o.writes.At(2 * stageDistance).warmArrays()
	next := o.writes.At(stageDistance)
	o.links.warmNeighbors(&next.idLink)
	for i := range min(len(next.links), maxPreparedOperations) {
		o.links.warmNeighbors(&next.links[i])
	}
}

// warmNeighbors covers what the removal of link writes to, if that is the oldest of its bucket.
func (t *linkTable) warmNeighbors(link *keyLink) {
	if link.newer != nil {
		cpucache.Prefetch(link.newer)
	} else {
		cpucache.Prefetch(t.getBucket(link.hash))
	}
}
