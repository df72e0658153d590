package kvstore

import (
	"cmp"
	"hash/maphash"
	"slices"
	"sync/atomic"
	"unsafe"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/cpucache"
)

// A new filter holds filterGrowthFactor times the retained IDs, up to largeFilterCapacity. Beyond that it holds one
// part in largeFilterCount of them. Smaller filters would waste less memory, but a lookup searches them all.
// See journal/request-index.md.
const (
	minFilterCapacity   = 1 << 10
	filterGrowthFactor  = 4
	largeFilterCapacity = 6_000_000
	largeFilterCount    = 17
)

// requestIndex maps a request ID to the log indexes that may hold it, so that looking up a new ID rarely reads
// the database. It has no false negatives, and its size depends on the number of retained IDs alone.
type requestIndex struct {
	// seed is random, so that clients cannot choose colliding IDs. It affects no result.
	seed maphash.Seed
	// Entries below firstIndex have expired. It is 0 until the first insert.
	firstIndex atomic.Uint64
	// filters is an immutable list in index order. All but the last are full.
	filters atomic.Pointer[[]*requestFilter]

	// Only the writer uses the remaining fields.

	periods requestPeriods
	hashed  []hashedRequest
}

// indexedRequest is a request ID with the index of its entry.
type indexedRequest struct {
	id    api.RequestID
	index uint64
}

func newRequestIndex(policy *retentionPolicy) *requestIndex {
	r := &requestIndex{seed: maphash.MakeSeed(), periods: requestPeriods{policy: policy}}
	r.filters.Store(new([]*requestFilter))
	return r
}

// insertBlock adds at least one request, in ascending order above every index inserted before.
func (r *requestIndex) insertBlock(requests []indexedRequest, storedBytes int, clockMillis int64) {
	r.countBlock(requests, storedBytes, clockMillis)
	r.insertRequests(requests)
}

func (r *requestIndex) countBlock(requests []indexedRequest, storedBytes int, clockMillis int64) {
	if r.periods.isEmpty() {
		r.firstIndex.Store(requests[0].index)
	}
	r.periods.addBlock(requests[len(requests)-1].index, len(requests), storedBytes, clockMillis)
}

func (r *requestIndex) insertRequests(requests []indexedRequest) {
	r.hashed = r.hashed[:0]
	for _, request := range requests {
		r.hashed = append(r.hashed, hashedRequest{maphash.Comparable(r.seed, request.id), request.index})
	}
	for rest := r.hashed; len(rest) > 0; {
		rest = r.getOpenFilter().insertAll(rest)
	}
}

// getOpenFilter returns the last filter, after adding one if there is no room.
func (r *requestIndex) getOpenFilter() *requestFilter {
	filters, retainedCount := *r.filters.Load(), 0
	if len(filters) > 0 {
		last := filters[len(filters)-1]
		if last.count < last.capacity {
			return last
		}
		for _, filter := range filters {
			retainedCount += filter.count
		}
		// Most of the oldest filter may have expired.
		retainedCount = min(retainedCount, int(last.lastIndex-r.firstIndex.Load()))
	}
	capacity := min(filterGrowthFactor*retainedCount, largeFilterCapacity)
	if maxBytes := r.periods.policy.maxFilterBytes; maxBytes > 0 {
		capacity = min(capacity, int(maxBytes/indexBytesPerRequest))
	}
	added := newRequestFilter(max(capacity, minFilterCapacity, retainedCount/largeFilterCount))
	r.filters.Store(new(append(slices.Clip(filters), added)))
	return added
}

// prefetchIDs starts the first loads of findCandidates.
func (r *requestIndex) prefetchIDs(ids []api.RequestID) {
	var prefetches cpucache.Batch
	filters := *r.filters.Load()
	for _, id := range ids {
		hash := maphash.Comparable(r.seed, id)
		for _, filter := range filters {
			prefetches.AddLine(unsafe.Pointer(filter.getBucket(hash)))
		}
	}
	prefetches.Flush()
}

// findCandidates returns, in ascending order, disjoint spans that include every retained record of id.
func (r *requestIndex) findCandidates(id api.RequestID) (spans []indexSpan) {
	hash, filters := maphash.Comparable(r.seed, id), *r.filters.Load()
	prefetchBuckets(filters, hash)
	for _, filter := range filters {
		spans = filter.appendCandidates(spans, hash)
	}
	if len(spans) == 0 {
		return nil
	}
	firstIndex := r.firstIndex.Load()
	spans = slices.DeleteFunc(spans, func(span indexSpan) bool { return span.last < firstIndex })
	for i := range spans {
		spans[i].first = max(spans[i].first, firstIndex)
	}
	slices.SortFunc(spans, func(left, right indexSpan) int { return cmp.Compare(left.first, right.first) })
	return slices.CompactFunc(spans, func(left, right indexSpan) bool { return left.first == right.first })
}

// expire forgets the records that are due at clockMillis, and returns their indexes as [firstIndex, endIndex).
func (r *requestIndex) expire(clockMillis int64) (firstIndex, endIndex uint64) {
	firstIndex = r.firstIndex.Load()
	if lastIndex := r.periods.expire(clockMillis); lastIndex != 0 {
		r.firstIndex.Store(lastIndex + 1)
	}
	endIndex = r.firstIndex.Load()
	hasExpired := func(filter *requestFilter) bool { return filter.lastIndex < endIndex }
	if filters := *r.filters.Load(); len(filters) > 0 && hasExpired(filters[0]) {
		r.filters.Store(new(slices.DeleteFunc(slices.Clone(filters), hasExpired)))
	}
	return firstIndex, endIndex
}

func (r *requestIndex) getSize() (byteCount uint64) {
	for _, filter := range *r.filters.Load() {
		byteCount += uint64(filter.getSize())
	}
	return byteCount
}
