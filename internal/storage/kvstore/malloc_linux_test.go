package kvstore

import (
	"reflect"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

// With cgo every thread of the Go runtime calls the C allocator as it starts, so it would have an arena by now.
func TestThreadsShareOneMallocArena(t *testing.T) {
	// Each arena but the first lives in an aligned heap of 64 MiB, whose unused part is inaccessible. The Go heap has the
	// same shape, in a distant part of the address space.
	const heapBytes, minGoHeapDistance = 64 << 20, 64 << 30
	goHeapAddress := reflect.ValueOf(t).Pointer()
	process, err := procfs.Self()
	require.NoError(t, err)
	mappings, err := process.ProcMaps()
	require.NoError(t, err)
	arenaHeapCount := 0
	for index, unused := range mappings[1:] {
		used := mappings[index]
		isHeap := used.Pathname == "" && used.Perms.Write && used.StartAddr%heapBytes == 0 &&
			!unused.Perms.Read && unused.StartAddr == used.EndAddr && unused.EndAddr == used.StartAddr+heapBytes
		if isHeap && max(used.StartAddr, goHeapAddress)-min(used.StartAddr, goHeapAddress) > minGoHeapDistance {
			arenaHeapCount++
		}
	}
	require.Zero(t, arenaHeapCount, "glibc has per-thread arenas, each of which keeps its own peak of the block cache")
}
