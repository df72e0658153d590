package kvstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/tervola/quorate/internal/base/wire"
	"github.com/tervola/quorate/internal/storage"
	"github.com/tervola/quorate/internal/storage/valuelog"
)

// A drain moves rows to the value log, and gives Pebble only a pointer for each:
//
//	point read ──> recordIndex ──(ID)──────────────────────> value log: one read, which checks the key
//	                   │ unknown, or another key's record       ▲
//	                   ▼                                        │
//	scan, snapshot ──> Pebble ──(pointer with the ID)───────────┘
//
// Pebble stays the only authority on what a key holds. So snapshots, key order, table drops, checkpoints and the state
// after a crash are Pebble's, as they are for the rows that it holds itself. The rest keeps three invariants:
//
//  1. A record is durable before Pebble commits a pointer to it (appendRows).
//  2. A record exists while any state of Pebble that can still be read, also after a crash, points to it (valueCollector).
//  3. If the index leads a key to a record of that key, that is the key's row in Pebble (recordIndex).
//
// The index may lack any key. So it needs no recovery, no exact hash and no fixed amount of memory.
// journal/value-log.md has the alternatives and the measurements.

// pointerPrefix is an overlong varint, which no row starts with. The record's ID and the row's size follow as varints.
var pointerPrefix = []byte{0x80, 0}

const maxPointerBytes = 2 + binary.MaxVarintLen64 + binary.MaxVarintLen32

// valueLogEndKey holds the end of the value log, which reveals the loss of its last files. It is beyond every span that
// is scanned or exported.
var valueLogEndKey = []byte{0xff, 'v'}

// A scan reads the records of minScanBatchCount keys at once, and doubles that while its visitor continues.
const minScanBatchCount, maxScanBatchCount, maxScanBatchBytes = 2, 64, 256 << 10

// rowPointer is Pebble's value for a row in the value log.
type rowPointer struct {
	id   uint64
	size int
}

func (p rowPointer) appendTo(buffer []byte) []byte {
	return wire.AppendUint(wire.AppendUint(append(buffer, pointerPrefix...), p.id), uint64(p.size))
}

// decodePointer returns the zero value if Pebble's value for key is no pointer.
func decodePointer(key, value []byte) rowPointer {
	fields, isPointer := bytes.CutPrefix(value, pointerPrefix)
	if !isPointer || key[0] != prefixRow {
		return rowPointer{}
	}
	reader := wire.NewReader(fields)
	return rowPointer{reader.Uint(), int(reader.Uint())}
}

// isSeparable leaves small rows, such as counters, in Pebble, where a pointer would save little.
func isSeparable(key, value []byte) bool {
	return key[0] == prefixRow && len(value) >= minSeparatedValueBytes
}

// separatedRows is the value log of a database, with what its readers and its collector share.
type separatedRows struct {
	log *valuelog.Log
	// reads counts the gets and scans of Pebble's current state until they have read their records.
	reads readTracker
	// churnBytes estimates the garbage that has arisen since the last census began. It is positive if there can be any.
	churnBytes atomic.Int64
	// wasConverting says that the database had a conversionCursorKey when it was opened.
	wasConverting bool

	snapshotMutex sync.Mutex
	snapshots     map[*resolvingSnapshot]struct{}
}

// openSeparatedRows also sets p.storedFormat.
func openSeparatedRows(p *pebbleDatabase, mode openMode, maxOpenFiles int) (*separatedRows, error) {
	opened := &separatedRows{snapshots: map[*resolvingSnapshot]struct{}{}}
	end, err := readValueLogEnd(p)
	err = errors.Join(err, p.get(progressKey, func(encoded []byte) error {
		p.storedFormat.Store(uint32(getFormatVersion(encoded)))
		return nil
	}), p.get(conversionCursorKey, func([]byte) error {
		opened.wasConverting = true
		return nil
	}))
	if err != nil {
		return nil, err
	}
	opened.log, err = valuelog.Open(valuelog.Options{
		FS: p.fs, Directory: p.directory, MinEnd: end, MaxOpenFiles: maxOpenFiles, IsReadOnly: mode == modeReadOnly,
	})
	return opened, err
}

// readValueLogEnd returns an end below which Pebble has flushed the pointers to all records.
func readValueLogEnd(p *pebbleDatabase) (end uint64, err error) {
	err = p.getFlushed(valueLogEndKey, func(value []byte) error {
		end = wire.NewReader(value).Uint()
		return nil
	})
	return end, err
}

// appendRows writes the separable rows of batches in order, and sets each batch's firstRecordID.
func (s *separatedRows) appendRows(batches []drainedBatch) error {
	appender, nextID := s.log.NewAppender(), s.log.GetEnd()
	for i := range batches {
		drained := &batches[i]
		if !drained.allowsPointers {
			continue
		}
		drained.firstRecordID = nextID
		for offset, r := range drained.records {
			if offset%prefetchCount == 0 {
				drained.source.prefetchValues(drained.records[offset:min(offset+prefetchCount, len(drained.records))])
			}
			key := drained.source.getKey(r)
			if value, _ := drained.source.getValue(r); isSeparable(key, value) {
				appender.Append(key, value)
				nextID++
				drained.maxBytes -= len(value) - maxPointerBytes
			}
		}
	}
	return classifyError(appender.Commit())
}

// readRecords is valuelog.Log.ReadRecords. It keeps the errors of visit apart from those of the files.
func (s *separatedRows) readRecords(lookups []valuelog.Lookup, visit func(offset int, value []byte) error) error {
	var visitErr error
	err := s.log.ReadRecords(lookups, func(offset int, value []byte) error {
		visitErr = visit(offset, value)
		return visitErr
	})
	if visitErr != nil {
		return visitErr
	}
	return classifyValueLogError(err)
}

// classifyValueLogError treats a missing file as damage, because the log removes none that is in use.
func classifyValueLogError(err error) error {
	if err != nil && ignoreNotExist(err) == nil {
		return fmt.Errorf("%w: %w", storage.ErrCorrupt, err)
	}
	return classifyError(err)
}

func newMissingRecordError(id uint64) error {
	return fmt.Errorf("%w: the value log lacks the record %d of a row", storage.ErrCorrupt, id)
}

// resolvingReader reads a state of Pebble, with each pointer replaced by its row.
type resolvingReader struct {
	base      pebbleReader
	separated *separatedRows
}

func (r resolvingReader) get(key []byte, visit func(value []byte) error) error {
	defer r.separated.reads.endRead(r.separated.reads.beginRead())
	var pointer rowPointer
	err := r.base.get(key, func(value []byte) error {
		if pointer = decodePointer(key, value); pointer.id != 0 {
			return nil
		}
		return visit(value)
	})
	if err != nil || pointer.id == 0 {
		return err
	}
	isFound := false
	err = r.separated.readRecords([]valuelog.Lookup{{ID: pointer.id, Key: key}}, func(_ int, value []byte) error {
		isFound = true
		return visit(value)
	})
	if err == nil && !isFound {
		err = newMissingRecordError(pointer.id)
	}
	return err
}

func (r resolvingReader) scan(keys span, order direction, visit func(key, value []byte) error) error {
	defer r.separated.reads.endRead(r.separated.reads.beginRead())
	batch := scanBatch{separated: r.separated, visit: visit, maxCount: minScanBatchCount}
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
	// err has ended the scan.
	err                 error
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

func (b *scanBatch) copyBytes(data []byte) []byte {
	b.copies = append(b.copies, data...)
	return b.copies[len(b.copies)-len(data):]
}

func (b *scanBatch) addEntry(key, value []byte) error {
	pointer := decodePointer(key, value)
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
	if b.byteCount += len(value) + pointer.size; len(b.entries) < b.maxCount && b.byteCount < maxScanBatchBytes {
		return nil
	}
	b.maxCount = min(2*b.maxCount, maxScanBatchCount)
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
	b.err = b.separated.readRecords(b.lookups, func(offset int, value []byte) error {
		if err := visitBefore(offset); err != nil {
			return err
		}
		remaining = remaining[1:]
		return b.visit(b.lookups[offset].Key, value)
	})
	if b.err == nil {
		b.err = visitBefore(len(b.lookups))
	}
	b.entries, b.lookups, b.copies, b.byteCount = b.entries[:0], b.lookups[:0], b.copies[:0], 0
	return b.err
}

// resolvingSnapshot is a snapshot of Pebble whose records the collector keeps.
type resolvingSnapshot struct {
	resolvingReader
	// referenceCount includes the owner's, and one while a census reads a page. snapshotMutex guards it and pinnedBytes.
	referenceCount int
	// pinnedBytes is what the last census kept only for this snapshot.
	pinnedBytes int64
}

func (s *separatedRows) newSnapshot(p *pebbleDatabase) snapshotReader {
	s.snapshotMutex.Lock()
	defer s.snapshotMutex.Unlock()
	created := &resolvingSnapshot{resolvingReader: resolvingReader{p.newPebbleSnapshot(), s}, referenceCount: 1}
	s.snapshots[created] = struct{}{}
	return created
}

// tryAddReference reports whether the snapshot is open. If so, the caller closes it too.
func (s *resolvingSnapshot) tryAddReference() bool {
	s.separated.snapshotMutex.Lock()
	defer s.separated.snapshotMutex.Unlock()
	if s.referenceCount > 0 {
		s.referenceCount++
	}
	return s.referenceCount > 0
}

func (s *resolvingSnapshot) isOpen() bool {
	s.separated.snapshotMutex.Lock()
	defer s.separated.snapshotMutex.Unlock()
	return s.referenceCount > 0
}

func (s *resolvingSnapshot) close() error {
	s.separated.snapshotMutex.Lock()
	defer s.separated.snapshotMutex.Unlock()
	if s.referenceCount--; s.referenceCount > 0 {
		return nil
	}
	delete(s.separated.snapshots, s)
	s.separated.churnBytes.Add(s.pinnedBytes)
	return s.base.close()
}
