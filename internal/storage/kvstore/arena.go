package kvstore

import (
	"iter"
	"sync/atomic"
	"unsafe"

	"github.com/tervola/quorate/internal/base/cpucache"
)

const (
	// A chunk exceeds the largest row.
	chunkOffsetBits = 21
	chunkBytes      = 1 << chunkOffsetBits
	// maxChunkCount chunks hold four times the largest write buffer.
	maxChunkCount = 1 << (32 - chunkOffsetBits)
	// deletedSize is the value size of a delete.
	deletedSize = 1<<32 - 1

	recordHeaderBytes = int(unsafe.Sizeof(recordHeader{}))
	recordAlignment   = int(unsafe.Alignof(recordHeader{}))
)

// address locates bytes in an arena: a chunk's index, above chunkOffsetBits of offset.
type address uint32

// record is a set or a delete, as the address of its header. A later record has a higher address, and none has 0.
type record address

// recordHeader precedes a record's key. Only next changes once the record is in the keyIndex.
type recordHeader struct {
	// previous and next are the adjacent records of the same key, or 0.
	previous  record
	next      atomic.Uint32
	value     address
	valueSize uint32
	keySize   uint32
}

// chunkPool holds free chunks, up to its capacity.
type chunkPool chan []byte

// takeChunk returns at least minBytes with arbitrary contents.
func (p chunkPool) takeChunk(minBytes int) []byte {
	if minBytes > chunkBytes {
		return mapMemory(minBytes)
	}
	select {
	case chunk := <-p:
		return chunk
	default:
		return mapMemory(chunkBytes)
	}
}

func (p chunkPool) returnChunk(chunk []byte) {
	if len(chunk) == chunkBytes {
		select {
		case p <- chunk:
			return
		default:
		}
	}
	unmapMemory(chunk)
}

// trimChunks unmaps the free chunks beyond keepCount. It must not run concurrently with takeChunk.
func (p chunkPool) trimChunks(keepCount int) {
	for len(p) > keepCount {
		unmapMemory(<-p)
	}
}

// arena holds records. One goroutine appends, and any number read the records that it has published. Keys and large
// values are in different chunks, so that a sort reads little besides keys. A small value follows its key, and so costs no cache
// miss of its own.
type arena struct {
	chunks [maxChunkCount][]byte

	// Only the appending goroutine uses the remaining fields.
	pool         chunkPool
	chunkCount   int
	keys, values chunkCursor
	// byteCount includes the unused ends of full chunks.
	byteCount int
}

// chunkCursor is the free end of a chunk.
type chunkCursor struct {
	next      address
	freeBytes int
}

func (a *arena) allocateBytes(cursor *chunkCursor, size int) address {
	if size >= cursor.freeBytes {
		a.byteCount += cursor.freeBytes
		a.chunks[a.chunkCount] = a.pool.takeChunk(recordAlignment + size)
		// The offset keeps a record's address from being 0.
		cursor.next = address(a.chunkCount<<chunkOffsetBits + recordAlignment)
		cursor.freeBytes = max(chunkBytes-recordAlignment, size)
		a.chunkCount++
	}
	allocated := cursor.next
	cursor.next += address(size)
	cursor.freeBytes -= size
	a.byteCount += size
	return allocated
}

func (a *arena) getBytes(start address) []byte {
	return a.chunks[start>>chunkOffsetBits][start%chunkBytes:]
}

// addRecord copies a key, and a value that is the concatenation of header and data.
func (a *arena) addRecord(key, header, data []byte, isDelete bool) record {
	size, valueSize := recordHeaderBytes+len(key), len(header)+len(data)
	var value address
	if valueSize >= minSeparatedValueBytes {
		value = a.allocateBytes(&a.values, valueSize)
	} else {
		size += valueSize
	}
	added := record(a.allocateBytes(&a.keys, (size+recordAlignment-1)&^(recordAlignment-1)))
	if value == 0 {
		value = address(added) + address(size-valueSize)
	}
	destination := a.getBytes(value)
	copy(destination[copy(destination, header):], data)
	if isDelete {
		valueSize = deletedSize
	}
	*a.getHeader(added) = recordHeader{value: value, valueSize: uint32(valueSize), keySize: uint32(len(key))}
	copy(a.getKey(added), key)
	return added
}

func (a *arena) getHeader(r record) *recordHeader {
	return (*recordHeader)(unsafe.Pointer(&a.getBytes(address(r))[0]))
}

func (a *arena) getKey(r record) []byte {
	size := a.getHeader(r).keySize
	return a.getBytes(address(r))[recordHeaderBytes:][:size:size]
}

func (a *arena) getValue(r record) (value []byte, isDelete bool) {
	header := a.getHeader(r)
	if header.valueSize == deletedSize {
		return nil, true
	}
	return a.getBytes(header.value)[:header.valueSize:header.valueSize], false
}

// visitValue calls visit unless r is a delete.
func (a *arena) visitValue(r record, visit func(value []byte) error) error {
	if value, isDelete := a.getValue(r); !isDelete {
		return visit(value)
	}
	return nil
}

// prefetchKeys starts to load the headers of records and the next cache line.
func (a *arena) prefetchKeys(records []record) {
	var prefetches cpucache.Batch
	for _, r := range records {
		header := a.getBytes(address(r))
		prefetches.AddBytes(header[:min(len(header), cacheLineBytes+1)])
	}
	prefetches.Flush()
}

// prefetchValues starts to load the first bytes of the values of records. It waits for their headers.
func (a *arena) prefetchValues(records []record) {
	for _, r := range records {
		value, _ := a.getValue(r)
		cpucache.PrefetchSlice(value)
	}
}

// iterateChunks yields records in chunks whose keys, and with needsValues whose values, are in the CPU's cache. It starts
// the loads of the next chunks first, so their cache misses overlap the caller's work on this one.
func (a *arena) iterateChunks(records []record, needsValues bool) iter.Seq[[]record] {
	getChunk := func(start int) []record {
		return records[min(max(start, 0), len(records)):min(max(start+prefetchCount, 0), len(records))]
	}
	return func(yield func([]record) bool) {
		for start := -2 * prefetchCount; start < len(records); start += prefetchCount {
			a.prefetchKeys(getChunk(start + 2*prefetchCount))
			if needsValues {
				a.prefetchValues(getChunk(start + prefetchCount))
			}
			if start >= 0 && !yield(getChunk(start)) {
				return
			}
		}
	}
}

func (a *arena) releaseChunks() {
	for i := range a.chunkCount {
		a.pool.returnChunk(a.chunks[i])
		a.chunks[i] = nil
	}
}
