// Package memory divides a node's memory among its consumers, and measures how much of it is in use.
//
// Each consumer has a bound of its own, so none has to ask another for room. The bounds sum to three quarters of the
// budget. The last quarter is for the kernel, which charges a control group for its sockets and page cache, and for the
// two things that have no fixed bound: the index of request IDs, which grows with the write rate, and the overhead of
// queued requests. A Gauge covers those. See journal/memory-budget.md.
package memory

import (
	"cmp"
	"runtime/debug"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/storage/kvstore"
)

const (
	// FullSizeBytes is the budget at which buffers and queues have their full size. More memory does not make them faster.
	FullSizeBytes = 8 << 30
	// MinBytes holds the program, and a few requests of the largest size.
	MinBytes = 400 << 20

	// minHeapBytes holds the queues at minQueueBytes.
	minHeapBytes, maxHeapBytes = 160 << 20, 2304 << 20
	// writeBufferCount is the active generation, the one that drains, their indexes and the sorted batch, and the room for
	// that batch in the block cache, which blocks use meanwhile. The batch is a fifth of a generation if the rows go to the
	// value log. Smaller rows make it larger, but leave the record index empty.
	writeBufferCount = 4
	// The indexes have room for rows of dataRatio times the budget, at rowBytes each, unless the caches would then have
	// less than their minimum. A miss of a cache usually costs a read of the page cache, and one of the indexes two disk reads.
	dataRatio, rowBytes = 10, 400
	// A row from the page cache costs five times the CPU of one from the row cache, which therefore grows with the budget.
	// Its ring becomes resident as rows are written, and not only as they are read, so it has a bound.
	rowCacheDivisor, maxRowCacheBytes = FullSizeBytes / kvstore.DefaultRowCacheBytes, 2 << 30
	// minQueueBytes admits the largest request to each queue, of which a client gets at least a half.
	minQueueBytes = 32 << 20
)

// Budget holds the bounds in bytes. The zero value leaves every queue its full size.
type Budget struct {
	TotalBytes int64
	// HeapBytes is for the queues on the Go heap, and its garbage.
	HeapBytes                                        int64
	BlockCacheBytes, RowCacheBytes, WriteBufferBytes int64
	// RequestIDBytes keeps request IDs beyond their retention.
	RequestIDBytes int64
}

// NewBudget returns the default division of totalBytes. A change of a field is at the cost of GetIndexBytes.
func NewBudget(totalBytes int64) Budget {
	b := Budget{TotalBytes: totalBytes}
	b.HeapBytes = min(max(totalBytes/4, minHeapBytes), maxHeapBytes)
	b.WriteBufferBytes = b.ScaleSize(kvstore.DefaultWriteBufferBytes)
	b.RequestIDBytes = b.ScaleSize(api.RequestIDMemoryBytes)
	indexBytes := int64(float64(totalBytes) * dataRatio / rowBytes * kvstore.IndexBytesPerRow)
	cacheBytes, fullRowCacheBytes := totalBytes*3/4-b.sumFixedBytes()-indexBytes, min(totalBytes/rowCacheDivisor, maxRowCacheBytes)
	b.RowCacheBytes = min(max(cacheBytes/2, fullRowCacheBytes/2), fullRowCacheBytes)
	b.BlockCacheBytes = min(max(cacheBytes-b.RowCacheBytes, totalBytes/256), totalBytes/16)
	return b
}

// ScaleSize returns the bound of a consumer that has fullBytes in a budget of FullSizeBytes, and needs no minimum.
func (b Budget) ScaleSize(fullBytes int64) int64 {
	// In bytes, the product would overflow from a fullBytes of 1 GiB.
	return fullBytes * (min(cmp.Or(b.TotalBytes, FullSizeBytes), FullSizeBytes) >> 10) / (FullSizeBytes >> 10)
}

// ScaleQueue returns the bound of a queue on the Go heap that has fullBytes in a budget of FullSizeBytes.
func (b Budget) ScaleQueue(fullBytes int) int {
	return int(max(b.ScaleSize(int64(fullBytes)), min(int64(fullBytes), minQueueBytes)))
}

// GetHeapLimit returns Go's memory limit, for liveBytes of heap and otherBytes in use outside the Go runtime.
//
// It is HeapBytes above the live heap, as far as the other consumers leave that unused: it shrinks before garbage would
// raise the api.MemoryLevel. Under a fixed limit, a node whose queues are full would collect continuously, just when it is
// short of CPU. The live heap also includes the value log's block indexes and, without cgo, the block cache.
func (b Budget) GetHeapLimit(liveBytes, otherBytes int64) int64 {
	availableBytes := b.TotalBytes*(levelPercents[api.MemoryLow]-hysteresisPercent)/100 - otherBytes
	return max(min(liveBytes+b.HeapBytes, availableBytes), liveBytes+b.HeapBytes/8)
}

// GetIndexBytes returns what the other consumers leave for the structures that grow with the number of rows. Settings
// that leave nothing do not stop the node, since a cache may never fill. The Gauge reports it if they do.
func (b Budget) GetIndexBytes() int64 {
	return max(b.TotalBytes*3/4-b.sumFixedBytes(), b.TotalBytes/16)
}

func (b Budget) sumFixedBytes() int64 {
	return b.HeapBytes + b.BlockCacheBytes + b.RowCacheBytes + writeBufferCount*b.WriteBufferBytes + b.RequestIDBytes
}

// GetStepBytes bounds an allocation that cannot be refused. It is a quarter of what api.MemoryCritical leaves.
func (b Budget) GetStepBytes() int64 {
	return b.TotalBytes * (100 - levelPercents[api.MemoryCritical]) / 100 / 4
}

// GetConnectionBytes bounds what the clients' connections keep on the heap. It is 0, for no bound, in the zero value.
func (b Budget) GetConnectionBytes() int { return int(b.TotalBytes / 6) }

// CanAllocate reports whether byteCount more stay below api.MemoryExhausted. It frees the heap's garbage if they need that.
func (b Budget) CanAllocate(byteCount int64) bool {
	hasRoom := func() bool {
		return b.MeasureUsedBytes()+byteCount < b.TotalBytes*levelPercents[api.MemoryExhausted]/100
	}
	if hasRoom() {
		return true
	}
	debug.FreeOSMemory()
	return hasRoom()
}
