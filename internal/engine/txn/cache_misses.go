package txn

import (
	"unsafe"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/cpucache"
)

// Another core has prepared each request, and the writes that it reads have often left the cache. The sequencer would
// therefore wait for one cache miss after another. The functions here start those loads a few requests early.
// An address often comes from memory that must be loaded first, so each loop is a pipeline: a stage reads only what the
// stage before it has asked for. They change no state. See journal/sequencer-cache-misses.md.

// stageDistance is the number of requests between two stages.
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
		cpucache.PrefetchForWrite(&requests[first])
	}
	if r := findReadyRequest(requests, offset+3*stageDistance); r != nil {
		r.warmOperands()
	}
	if r := findReadyRequest(requests, offset+2*stageDistance); r != nil {
		cpucache.PrefetchForWrite(o.links.getBucket(r.keyHash))
		for i := range min(len(r.keys), maxPreparedOperations) {
			cpucache.PrefetchForWrite(o.links.getBucket(r.keys[i].Hash))
			cpucache.Prefetch(unsafe.SliceData(r.keys[i].Value.Data)) // A counter, or the header with a value's size.
			r.keys[i].PrefetchEdit()
		}
		operations := r.transaction.ListEvaluatedOperations()
		for i := range min(len(operations), maxPreparedOperations) {
			cpucache.Prefetch(unsafe.SliceData(operations[i].Key))
		}
		if r.Kind == api.KindGet {
			cpucache.Prefetch(unsafe.SliceData(r.Key))
		}
		if r.pending != nil && cap(r.pending.entry.Writes) > len(r.pending.firstWrite) {
			cpucache.PrefetchSliceForWrite(r.pending.entry.Writes[:cap(r.pending.entry.Writes)])
			cpucache.PrefetchSliceForWrite(r.pending.hashes)
		}
	}
	if r := findReadyRequest(requests, offset+stageDistance); r != nil {
		for i := range min(len(r.keys), maxPreparedOperations) {
			cpucache.Prefetch(o.links.findNewest(r.keys[i].Hash))
		}
		if r.transaction.HasDocuments() {
			o.warmEdits(r)
		}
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

// findReadyRequest returns nil unless requests has offset, and no worker uses that request.
func findReadyRequest(requests []prefetchedRequest, offset int) *prefetchedRequest {
	if offset < 0 || offset >= len(requests) || requests[offset].state != stateReady {
		return nil
	}
	return &requests[offset]
}

func (r *prefetchedRequest) warmOperands() {
	cpucache.PrefetchSliceForWrite(r.keys)
	if r.pending == nil {
		cpucache.PrefetchPrefix(r.Request, readPrefixBytes)
		return
	}
	cpucache.PrefetchPrefix(r.Request, writePrefixBytes)
	cpucache.PrefetchForWrite(r.pending)
	cpucache.PrefetchSlice(r.transaction.ListEvaluatedOperations())
}
