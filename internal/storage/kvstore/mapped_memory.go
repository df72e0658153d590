package kvstore

import (
	"fmt"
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

// mapMemory returns size zero bytes, which become resident on first use. The caller passes them to unmapMemory.
func mapMemory(size int) []byte {
	memory, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		panic(fmt.Sprintf("out of memory: map %d bytes for the store: %v", size, err))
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
// each random access would also miss the cache in the page tables. See journal/memory-budget.md.
func mapHugeTable[Element any](count int) (table []Element, memory []byte) {
	memory = mapMemory(count * int(unsafe.Sizeof(table[0])))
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
