package kvstore

import (
	"cmp"
	"errors"
	"sync"

	"github.com/tervola/quorate/internal/storage"
	"github.com/tervola/quorate/internal/storage/valuelog"
)

// A scan reads as many records at once as its visitor expects, up to the maximums. Beyond that, it reads minScanBatchCount,
// and doubles that while the visitor continues.
const minScanBatchCount, maxScanBatchCount, maxScanBatchBytes = 2, 256, 256 << 10

// scanSize is where a scan's visitor will probably stop: at keyCount keys or at byteCount bytes of keys and values,
// whichever comes first. It affects no result. The zero value expects nothing.
type scanSize struct{ keyCount, byteCount int }

func (s scanSize) isPositive() bool { return s.keyCount > 0 && s.byteCount > 0 }

func (r resolvingReader) scan(keys span, order direction, visit func(key, value []byte) error) error {
	defer r.separated.reads.endRead(r.separated.reads.beginRead())
	batch := scanBatchPool.Get().(*scanBatch)
	defer scanBatchPool.Put(batch)
	batch.begin(r.separated, keys, visit)
	err := r.base.scan(keys, order, batch.addEntry)
	// The visitor may stop before the key at which the step limit has ended the scan.
	if batch.err == nil && (err == nil || errors.Is(err, storage.ErrStepLimit)) && batch.visitEntries() != nil {
		return ignoreStop(batch.err)
	}
	return err
}

// scanBatch delays the entries of a scan from a pointer on, so that their records are read together.
type scanBatch struct {
	separated *separatedRows
	visit     func(key, value []byte) error
	// maxValueBytes is that of the scan's span.
	maxValueBytes int
	// err has ended the scan.
	err error
	// expected is what remains of the scan's. Once that is used up, a batch has up to maxCount entries.
	expected            scanSize
	maxCount, byteCount int
	entries             []scanEntry
	// lookups has an element for each pointer among the entries, in order.
	lookups []valuelog.Lookup
	// copies holds the entries' bytes.
	copies []byte
}

type scanEntry struct {
	key, value []byte
	// lookupOffset is that of the entry's lookup, or -1 if value is no pointer.
	lookupOffset int
}

var scanBatchPool = sync.Pool{New: func() any { return new(scanBatch) }}

func (b *scanBatch) begin(separated *separatedRows, keys span, visit func(key, value []byte) error) {
	b.separated, b.visit, b.maxValueBytes, b.err = separated, visit, keys.maxValueBytes, nil
	b.expected, b.maxCount = keys.expected, minScanBatchCount
	b.clearEntries()
}

func (b *scanBatch) clearEntries() {
	b.entries, b.lookups, b.copies, b.byteCount = b.entries[:0], b.lookups[:0], b.copies[:0], 0
}

func (b *scanBatch) copyBytes(data []byte) []byte {
	b.copies = append(b.copies, data...)
	return b.copies[len(b.copies)-len(data):]
}

func (b *scanBatch) addEntry(key, value []byte) error {
	pointer := decodePointer(key, value)
	byteCount, wasExpected := len(key)+cmp.Or(pointer.size, len(value)), b.expected.isPositive()
	b.expected.keyCount--
	b.expected.byteCount -= byteCount
	if b.maxValueBytes > 0 && pointer.size > b.maxValueBytes {
		pointer, value = rowPointer{}, nil
	}
	if pointer.id == 0 && len(b.entries) == 0 {
		b.err = b.visit(key, value)
		return b.err
	}
	entry := scanEntry{key: b.copyBytes(key), lookupOffset: -1}
	if pointer.id == 0 {
		entry.value = b.copyBytes(value)
	} else {
		entry.lookupOffset = len(b.lookups)
		b.lookups = append(b.lookups, valuelog.Lookup{ID: pointer.id, Key: entry.key})
	}
	b.entries = append(b.entries, entry)
	b.byteCount += byteCount
	switch {
	case len(b.entries) >= maxScanBatchCount || b.byteCount >= maxScanBatchBytes:
	case b.expected.isPositive() || (!wasExpected && len(b.entries) < b.maxCount):
		return nil
	case !wasExpected:
		b.maxCount *= 2
	}
	return b.visitEntries()
}

// visitEntries empties the batch, and sets err.
func (b *scanBatch) visitEntries() error {
	remaining := b.entries
	// visitBefore visits the entries that precede the one with lookupOffset. A pointer among them has found no record.
	visitBefore := func(lookupOffset int) (err error) {
		for ; err == nil && len(remaining) > 0 && remaining[0].lookupOffset != lookupOffset; remaining = remaining[1:] {
			if skipped := remaining[0].lookupOffset; skipped >= 0 {
				return newMissingRecordError(b.lookups[skipped].ID)
			}
			err = b.visit(remaining[0].key, remaining[0].value)
		}
		return err
	}
	b.err = visitRecords(b.separated.log.ScanRecords, b.lookups, func(offset int, value []byte) error {
		if err := visitBefore(offset); err != nil {
			return err
		}
		remaining = remaining[1:]
		return b.visit(b.lookups[offset].Key, value)
	})
	if b.err == nil {
		b.err = visitBefore(len(b.lookups))
	}
	b.clearEntries()
	return b.err
}
