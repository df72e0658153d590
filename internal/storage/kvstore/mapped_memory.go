package kvstore

import (
	"fmt"
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The store's large tables and arenas are outside the Go heap, where the collector's headroom would multiply their
// size. Those that a write allocates do not use huge pages, whose first use can stall a virtual machine's thread for
// milliseconds (journal/store-hash-buffer.md).

const (
	pageBytes      = 4 << 10
	cacheLineBytes = 64
)

// mapTimeout is how long memory that the store cannot do without may stay unavailable.
const mapTimeout = 30 * time.Second

// tryMapMemory returns size zero bytes, which become resident on first use. The caller passes them to unmapMemory. It
// fails at a limit on the address space, on mappings or on overcommitment. Tests replace it.
var tryMapMemory = func(size int) ([]byte, error) {
	return unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
}

// mapMemory repeats tryMapMemory, while flushes and other processes free memory.
func mapMemory(size int) []byte {
	memory, err := tryMapMemory(size)
	for remaining := mapTimeout; err != nil; remaining -= retryInterval {
		if remaining <= 0 {
			panic(fmt.Sprintf("out of memory: map %d bytes for the store for %v: %v", size, mapTimeout, err))
		}
		runtime.GC() // It unmaps the tables that have been replaced.
		time.Sleep(retryInterval)
		memory, err = tryMapMemory(size)
	}
	return memory
}

func unmapMemory(memory []byte) {
	_ = unix.Munmap(memory) // It fails only for memory that Mmap did not return.
}

// mapTable returns count zero elements of a type without pointers, and their memory for unmapMemory. It writes to each
// page, because a read would first map the kernel's zero page, and a write then replace that with a TLB shootdown.
func mapTable[Element any](count int) (table []Element, memory []byte) {
	memory = mapMemory(count * int(unsafe.Sizeof(table[0])))
	writePages(memory)
	return castTable[Element](memory), memory
}

// mapHugeTable is mapTable for a table of up to many gigabytes, which a background task allocates. With small pages,
// each random access would also miss the cache in the page tables. See journal/memory-budget.md. It returns nil if the
// system has no room.
func mapHugeTable[Element any](count int) (table []Element, memory []byte) {
	memory, err := tryMapMemory(count * int(unsafe.Sizeof(table[0])))
	if err != nil {
		return nil, nil
	}
	populateHugePages(memory)
	writePages(memory)
	return castTable[Element](memory), memory
}

func writePages(memory []byte) {
	for offset := 0; offset < len(memory); offset += pageBytes {
		memory[offset] = 0
	}
}

func castTable[Element any](memory []byte) (table []Element) {
	count := len(memory) / int(unsafe.Sizeof(table[0]))
	return unsafe.Slice((*Element)(unsafe.Pointer(unsafe.SliceData(memory))), count)
}
