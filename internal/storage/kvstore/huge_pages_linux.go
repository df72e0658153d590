package kvstore

import (
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// populateStepBytes bounds how long one system call holds the lock of the address space, which Go needs to grow its heap.
const populateStepBytes = 8 << 20

// populateHugePages makes memory resident in huge pages, as far as the kernel can. In a system call, a slow page fault
// does not delay the start of a garbage collection, as a write to the page would.
func populateHugePages(memory []byte) {
	if unix.Madvise(memory, unix.MADV_HUGEPAGE) != nil {
		return
	}
	var workers errgroup.Group
	workers.SetLimit(max(runtime.GOMAXPROCS(0)/processorsPerScanner, 1))
	for part := range slices.Chunk(memory, populateStepBytes) {
		workers.Go(func() error { return unix.Madvise(part, unix.MADV_POPULATE_WRITE) })
	}
	_ = workers.Wait() // The caller writes to every page.
}
