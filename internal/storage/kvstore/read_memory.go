package kvstore

import (
	"unsafe"

	"github.com/tervola/quorate/internal/base/cpucache"
	"github.com/tervola/quorate/internal/codec/storedvalue"
)

// A point read that memory serves is a chain of three or four cache misses, each with a page walk, and little else. So
// the reads of a batch advance together: each stage starts the loads that the next one needs, for all of them.
// See journal/leader-reads.md.

// maxSharedRowBytes bounds a row that is copied twice to save an allocation.
const maxSharedRowBytes = 1 << 10

// rowLookup is the read of one row.
type rowLookup struct {
	key     []byte
	hash    uint64
	options storedvalue.ReadOptions
	value   storedvalue.Value
	// isRead says that value is the result.
	isRead bool
	// isShared says that the value's data is still the next sharedBytes of the batch's shared memory.
	isShared    bool
	sharedBytes int
}

// readFromMemory completes those of up to prefetchCount reads that the write buffer, the filter or the caches answer. It
// appends to shared, unless that is nil, the values that may share their memory.
func (w *writeBuffer) readFromMemory(reads []rowLookup, shared *[]byte) error {
	var tableBits uint64
	for i := range reads {
		tableBits |= getCacheBit(reads[i].key)
	}
	setBits(&w.cache.readTables, tableBits)
	view := w.acquireView()
	defer view.release()
	state := view.getState()
	var prefetches cpucache.Batch
	w.prefetchSlots(&prefetches, view, reads)
	if len(reads) > 1 {
		w.prefetchRecords(&prefetches, view, reads)
	}
	var buffered [prefetchCount][]byte
	for i := range reads {
		read := &reads[i]
		// The row of a deleted key is empty.
		buffered[i], _, read.isRead = state.findValue(read.hash, read.key)
		prefetches.AddBytes(buffered[i][:min(len(buffered[i]), countNeededBytes(read.options))])
	}
	prefetches.Flush()
	for i := range reads {
		if err := w.completeRead(&reads[i], buffered[i], shared); err != nil {
			return err
		}
	}
	return nil
}

// countNeededBytes estimates how much of a row a read with options loads.
func countNeededBytes(options storedvalue.ReadOptions) int {
	if options.VersionOnly || options.CounterOnly {
		return cacheLineBytes
	}
	return 6 * cacheLineBytes
}

// prefetchSlots starts the first load in each hash table.
func (w *writeBuffer) prefetchSlots(prefetches *cpucache.Batch, view *bufferView, reads []rowLookup) {
	filter := w.filter.complete.Load()
	for i := range reads {
		read := &reads[i]
		for _, current := range view.listGenerations() {
			current.index.prefetchSlot(prefetches, read.hash)
		}
		if filter != nil {
			word, _ := filter.findBits(read.hash)
			prefetches.AddLine(unsafe.Pointer(word))
		}
		w.cache.prefetchRow(prefetches, read.hash, read.key)
	}
	prefetches.Flush()
}

// prefetchRecords starts to load what the slots point to.
func (w *writeBuffer) prefetchRecords(prefetches *cpucache.Batch, view *bufferView, reads []rowLookup) {
	for i := range reads {
		read, mayBeBuffered := &reads[i], false
		for _, current := range view.listGenerations() {
			mayBeBuffered = mayBeBuffered || current.index.prefetchRecord(prefetches, &current.arena, read.hash)
		}
		if !mayBeBuffered && w.filter.mayContain(read.hash, read.key) {
			w.cache.prefetchEntry(prefetches, read.hash, read.key, countNeededBytes(read.options))
		}
	}
	prefetches.Flush()
}

// completeRead follows the search of the write buffer, which has set read.isRead if it has a record, and bufferedRow
// unless that is a delete.
func (w *writeBuffer) completeRead(read *rowLookup, bufferedRow []byte, shared *[]byte) (err error) {
	visit := func(row []byte) (err error) {
		if shared == nil || !read.options.SharesMemory || len(row) > maxSharedRowBytes {
			read.value, err = copyRow(row, read.options)
			return err
		}
		if read.value, err = decodeRow(row); !reduceValue(&read.value, storedvalue.GetSize(read.value.Data), read.options) {
			*shared = append(*shared, read.value.Data...)
			read.value.Data, read.sharedBytes, read.isShared = nil, len(read.value.Data), true
		}
		return err
	}
	if bufferedRow != nil {
		return visit(bufferedRow)
	}
	if read.isRead = read.isRead || !w.filter.mayContain(read.hash, read.key); read.isRead {
		return nil
	}
	if read.isRead, err = w.cache.getCached(read.hash, read.key, visit); read.isRead {
		return err
	}
	if summary := w.cache.readSummary(read.hash, read.key, read.options); summary.Found {
		read.value, read.isRead = summary, true
	} else if !read.options.MemoryOnly {
		w.filter.records.prefetchBuckets(read.hash)
	}
	return nil
}
