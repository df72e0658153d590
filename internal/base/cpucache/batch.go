package cpucache

import "unsafe"

const lineBytes = 64

// Batch collects prefetches, and issues them in one tight loop. A prefetch that misses the TLB does not retire until its page
// walk ends, so it overlaps only those within the next few hundred instructions. The zero value is empty.
type Batch struct {
	count     int
	addresses [128]uintptr
}

// AddLine adds the cache line at pointer.
func (b *Batch) AddLine(pointer unsafe.Pointer) { b.addAddress(uintptr(pointer)) }

// AddBytes adds the cache lines of the first bytes of data.
func (b *Batch) AddBytes(data []byte) {
	start := uintptr(unsafe.Pointer(unsafe.SliceData(data)))
	for address, end := start, start+uintptr(min(len(data), maxSliceBytes)); address < end; address = address&^(lineBytes-1) + lineBytes {
		b.addAddress(address)
	}
}

func (b *Batch) addAddress(address uintptr) {
	if b.count == len(b.addresses) {
		b.Flush()
	}
	b.addresses[b.count] = address
	b.count++
}

// Flush starts the loads, and empties b.
func (b *Batch) Flush() {
	if b.count > 0 {
		prefetchLines(&b.addresses[0], b.count)
		b.count = 0
	}
}
