package cli

import (
	"cmp"
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/tervola/quorate/internal/node/config"
)

const (
	// targetHeapBytes and the store's default caches and buffers, which are outside the Go heap, sum to less than 4 GiB.
	// The target is also at most a quarter of the memory.
	targetHeapBytes     = 1536 << 20
	memoryLimitInterval = time.Second
)

// maintainMemoryLimit keeps Go's soft memory limit at the target, but well above the live heap. Under a fixed
// limit, a node whose queues are full would collect continuously, just when it is short of CPU.
func maintainMemoryLimit(ctx context.Context, ballastBytes int64) {
	heapBytes := min(targetHeapBytes, cmp.Or(config.GetMemoryBytes()/4, targetHeapBytes))
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for ; ctx.Err() == nil; time.Sleep(memoryLimitInterval) {
		metrics.Read(live)
		debug.SetMemoryLimit(max(heapBytes+ballastBytes, int64(live[0].Value.Uint64())*3/2))
	}
}

// allocateBallast allocates in chunks, because the runtime clears, and so makes resident, the whole of an
// allocation that overlaps any reused page.
func allocateBallast(size int) (chunks [][]byte) {
	const chunkBytes = 1 << 20
	for range size / chunkBytes {
		chunks = append(chunks, make([]byte, chunkBytes))
	}
	return chunks
}
