package kvstore

import (
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// populateStepBytes bounds how long one system call holds the lock of the address space, which Go needs to grow its heap.
// A table gets one goroutine for each bytesPerPopulator, because a small one is not worth the cores of a busy leader.
const populateStepBytes, bytesPerPopulator = 2 << 20, 256 << 20

// populateHugePages makes memory resident in huge pages, as far as the kernel can. In a system call, a slow page fault
// does not delay the start of a garbage collection, as a write to the page would.
func populateHugePages(memory []byte) {
	if unix.Madvise(memory, unix.MADV_HUGEPAGE) != nil {
		return
	}
	var workers errgroup.Group
	workers.SetLimit(max(min(runtime.GOMAXPROCS(0)/processorsPerScanner, len(memory)/bytesPerPopulator), 1))
	for part := range slices.Chunk(memory, populateStepBytes) {
		workers.Go(func() error { return unix.Madvise(part, unix.MADV_POPULATE_WRITE) })
	}
	_ = workers.Wait() // The caller writes to every page.
}
