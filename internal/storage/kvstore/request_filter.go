package kvstore

import (
	"runtime"
	"sync/atomic"
	"unsafe"

	"github.com/tervola/quorate/internal/base/cpucache"
)

// A requestFilter remembers, in 4.5 bytes each, roughly where in the log a fixed number of request IDs are.
//
// The IDs are inserted in log order, and numbered in runs of runLength. A slot holds an ID's run and 17 bits of
// its hash, so a match names a few hundred stored records, which the caller then reads. The other bits of the hash
// are not kept, so the table can be neither grown nor purged: it is filled once, and dropped as a whole.
//
// A bucket is one cache line, and fills from its start. An ID takes the first free slot along a pseudorandom
// sequence of buckets, so the many attempts of one ID lengthen no other ID's search. It sets one of 32 overflow bits
// in each bucket that it passes, so a search for a new ID mostly ends at its first bucket, although that is full.
//
// One goroutine inserts, and any number search at the same time.
type requestFilter struct {
	// buckets is unmapped when the filter is unreachable.
	buckets []filterBucket
	// runs has the log indexes of each run that has begun.
	runs                []indexRun
	capacity, runLength int

	// Only the inserting goroutine uses the remaining fields.
	count     int
	lastIndex uint64
}

const (
	slotsPerBucket = 15
	// loadPercent of the slots are taken at capacity.
	loadPercent = 96
	runBits     = 15
	runMask     = 1<<runBits - 1
)

type filterBucket struct {
	overflow atomic.Uint32
	// A slot is 0 if it is free. Otherwise it is a nonzero tag above the runBits of a run's number.
	slots [slotsPerBucket]atomic.Uint32
}

// indexRun is written before the first slot that names it. Its last index grows until the next run begins.
type indexRun struct {
	first uint64
	last  atomic.Uint64
}

// indexSpan is the log indexes in [first, last].
type indexSpan struct{ first, last uint64 }

func newRequestFilter(capacity int) *requestFilter {
	bucketCount := capacity*100/(loadPercent*slotsPerBucket) + 1
	buckets, memory := mapTable[filterBucket](bucketCount)
	f := &requestFilter{buckets: buckets, capacity: capacity, runLength: (capacity + runMask) >> runBits}
	f.runs = make([]indexRun, (capacity+f.runLength-1)/f.runLength)
	runtime.AddCleanup(f, unmapMemory, memory)
	return f
}

func (f *requestFilter) getSize() int {
	return len(f.buckets)*int(unsafe.Sizeof(filterBucket{})) + len(f.runs)*int(unsafe.Sizeof(indexRun{}))
}

// getOverflowBit, getTag and getBucket use different bits of a hash.
func getOverflowBit(hash uint64) uint32 { return 1 << (hash % 32) }

func getTag(hash uint64) uint32 { return max(uint32(hash)>>runBits, 1) }

func (f *requestFilter) getBucket(hash uint64) *filterBucket {
	return &f.buckets[scaleHash(hash, len(f.buckets))]
}

// rehash is Knuth's 64-bit linear congruential generator, whose period reaches every bucket.
func rehash(hash uint64) uint64 { return hash*6364136223846793005 + 1442695040888963407 }

// hashedRequest is the hash of a request ID, with the index of its entry.
type hashedRequest struct{ hash, index uint64 }

// insertAll adds requests, which ascend from lastIndex, until the filter is full. It returns the others.
func (f *requestFilter) insertAll(requests []hashedRequest) (rest []hashedRequest) {
	count := min(len(requests), f.capacity-f.count)
	for _, request := range requests[:count] {
		cpucache.Prefetch(f.getBucket(request.hash))
	}
	for _, request := range requests[:count] {
		f.insertRequest(request)
	}
	runtime.KeepAlive(f)
	return requests[count:]
}

func (f *requestFilter) insertRequest(request hashedRequest) {
	number := f.count / f.runLength
	run := &f.runs[number]
	if f.count%f.runLength == 0 {
		run.first = request.index
	}
	run.last.Store(request.index)
	f.count++
	f.lastIndex = request.index
	slot := getTag(request.hash)<<runBits | uint32(number)
	for hash := request.hash; ; hash = rehash(hash) {
		bucket := f.getBucket(hash)
		for i := range bucket.slots {
			switch bucket.slots[i].Load() {
			case 0:
				bucket.slots[i].Store(slot)
				return
			case slot:
				return
			}
		}
		bucket.overflow.Or(getOverflowBit(hash))
	}
}

// prefetchBuckets overlaps the cache misses of a search in each of filters.
func prefetchBuckets(filters []*requestFilter, hash uint64) {
	for _, filter := range filters {
		filter.getBucket(hash).overflow.Load()
	}
	for _, filter := range filters {
		// The second bucket is selected without a branch, which would be mispredicted and end the overlap.
		hasOverflowed := uint64(filter.getBucket(hash).overflow.Load() >> (hash % 32) & 1)
		filter.getBucket(hash + hasOverflowed*(rehash(hash)-hash)).overflow.Load()
	}
	runtime.KeepAlive(filters)
}

// appendCandidates appends, in no order, the runs that may hold the ID with hash.
func (f *requestFilter) appendCandidates(spans []indexSpan, hash uint64) []indexSpan {
	defer runtime.KeepAlive(f)
	for tag := getTag(hash); ; hash = rehash(hash) {
		bucket := f.getBucket(hash)
		for i := range bucket.slots {
			if slot := bucket.slots[i].Load(); slot>>runBits == tag {
				run := &f.runs[slot&runMask]
				spans = append(spans, indexSpan{run.first, run.last.Load()})
			}
		}
		if bucket.overflow.Load()&getOverflowBit(hash) == 0 {
			return spans
		}
	}
}
