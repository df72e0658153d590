package cli

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/node/memory"
)

// A collection slows a busy process for 20 to 30 ms, whatever the amount of garbage. So a server does not collect by
// GOGC, but as rarely as its memory limit allows, unless that is rare enough anyway. It starts each collection before
// the runtime would, so no goroutine has to assist. See journal/garbage-collection.md.
const (
	// minCollectionInterval keeps collections well below 1% of the time. A longer one costs a replica's memory.
	minCollectionInterval = 10 * time.Second
	// After maxCollectionInterval, the process is nearly idle, and returns its free memory to the system.
	maxCollectionInterval = 2 * time.Minute
	heapCheckInterval     = 250 * time.Millisecond
)

// collector schedules the process's garbage collections. GOGC in the environment leaves them to the runtime, and
// GOMEMLIMIT replaces getLimit.
type collector struct {
	// headroomBytes of garbage, beyond the size of the live heap, are not worth a collection.
	headroomBytes int64
	getLimit      func(liveBytes int64) int64
}

func newNodeCollector(budget memory.Budget, headroomBytes int64) collector {
	return collector{min(headroomBytes, budget.HeapBytes/2), func(liveBytes int64) int64 {
		return budget.GetHeapLimit(liveBytes, max(budget.MeasureUsedBytes()-readHeap().residentBytes, 0))
	}}
}

type heapSample struct {
	cycleCount, allocatedBytes, liveBytes, goalBytes int64
	// residentBytes is the memory that the runtime has used and not returned to the system.
	residentBytes int64
	// overheadBytes is its part that is neither an object nor free, which includes the goroutines' stacks.
	overheadBytes int64
	// pauseCount rises when a collection starts, and cycleCount only when it ends.
	pauseCount uint64
}

func readHeap() heapSample {
	samples := []metrics.Sample{
		{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/allocs:bytes"},
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}, {Name: "/sched/pauses/total/gc:seconds"},
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
	}
	metrics.Read(samples)
	getValue := func(index int) int64 { return int64(samples[index].Value.Uint64()) }
	var pauseCount uint64
	for _, count := range samples[4].Value.Float64Histogram().Counts {
		pauseCount += count
	}
	residentBytes := getValue(5) - getValue(6)
	overheadBytes := residentBytes - getValue(7) - getValue(8)
	return heapSample{getValue(0), getValue(1), getValue(2), getValue(3), residentBytes, overheadBytes, pauseCount}
}

func (c collector) run(ctx context.Context) {
	isScheduled, setsLimit := os.Getenv("GOGC") == "", os.Getenv("GOMEMLIMIT") == ""
	if setsLimit {
		debug.SetMemoryLimit(c.getLimit(0))
	}
	if isScheduled {
		debug.SetGCPercent(-1)
	}
	// collected is the first sample after the last collection.
	var collected, previous heapSample
	collectedAt := time.Now()
	for sleep.For(ctx, heapCheckInterval) {
		current := readHeap()
		switch age := time.Since(collectedAt); {
		case !isScheduled || current.cycleCount != previous.cycleCount:
		case age >= maxCollectionInterval:
			debug.FreeOSMemory()
		case c.isDue(collected, previous, current, age):
			runtime.GC()
		}
		previous = readHeap()
		if previous.cycleCount != collected.cycleCount {
			collected = previous
			collectedAt = time.Now()
		}
		if setsLimit {
			debug.SetMemoryLimit(c.getLimit(collected.liveBytes))
		}
	}
}

// isDue reports whether to collect now. The samples are of one cycle, which is age old.
func (c collector) isDue(collected, previous, current heapSample, age time.Duration) bool {
	if current.pauseCount != collected.pauseCount {
		return false // The runtime has started a collection, and runtime.GC would add a second directly after it.
	}
	garbageBytes := current.allocatedBytes - collected.allocatedBytes
	nextGarbageBytes := garbageBytes + current.allocatedBytes - previous.allocatedBytes
	// The runtime starts at up to 95% of the way to its goal.
	if nextGarbageBytes > (current.goalBytes-current.liveBytes)/10*9 {
		return true
	}
	// The first use of a page takes several microseconds in a virtual machine. So the heap grows over several cycles.
	if current.residentBytes-collected.residentBytes > max(c.headroomBytes, current.liveBytes) {
		return true
	}
	return age >= minCollectionInterval && garbageBytes > current.liveBytes+c.headroomBytes
}
