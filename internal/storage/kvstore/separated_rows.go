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
	log        *valuelog.Log
	scanMemory []byte
	// maxCensusBytes bounds the filter of a census.
	maxCensusBytes int64
	// reads counts the gets and scans of Pebble's current state until they have read their records.
	reads readTracker
	// churnBytes estimates the garbage that has arisen since the last census began. It is positive if there can be any.
	churnBytes atomic.Int64
	// appendedTables has the getTableBit of each row that was appended since the database was opened, before its pointer.
	appendedTables atomic.Uint64
	// wasConverting says that the database had a conversionCursorKey when it was opened.
	wasConverting bool

	snapshotMutex sync.Mutex
	snapshots     map[*resolvingSnapshot]struct{}
	lastSequence  uint64
}

// openSeparatedRows also sets p.storedFormat.
func openSeparatedRows(p *pebbleDatabase, mode openMode, maxOpenFiles int, options *Options) (*separatedRows, error) {
	limits := divideIndexBytes(options.IndexBytes)
	opened := &separatedRows{maxCensusBytes: limits.censusBytes, snapshots: map[*resolvingSnapshot]struct{}{}}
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
	if mode == modePrimary {
		opened.scanMemory = mapMemory(max(int(limits.scanCacheBytes), pageBytes))
	}
	opened.log, err = valuelog.Open(valuelog.Options{
		FS: p.fs, Directory: p.directory, MinEnd: end, MaxOpenFiles: maxOpenFiles, IsReadOnly: mode == modeReadOnly,
		ScanMemory: opened.scanMemory, MaxIndexBytes: limits.blockIndexBytes,
	})
	if err != nil {
		unmapMemory(opened.scanMemory)
	}
	return opened, err
}

func (s *separatedRows) close() error {
	defer unmapMemory(s.scanMemory)
	return s.log.Close()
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
		for records := range drained.source.iterateChunks(drained.records, true) {
			for _, r := range records {
				key := drained.source.getKey(r)
				if value, _ := drained.source.getValue(r); isSeparable(key, value) {
					setBits(&s.appendedTables, getTableBit(key))
					appender.Append(key, value)
					nextID++
					drained.maxBytes -= len(value) - maxPointerBytes
				}
			}
		}
	}
	return classifyError(appender.Commit())
}

type recordVisitor = func(offset int, value []byte) error

func (s *separatedRows) readRecords(lookups []valuelog.Lookup, visit recordVisitor) error {
	return visitRecords(s.log.ReadRecords, lookups, visit)
}

// visitRecords keeps the errors of visit apart from those of the files.
func visitRecords(read func([]valuelog.Lookup, recordVisitor) error, lookups []valuelog.Lookup, visit recordVisitor) error {
	var visitErr error
	err := read(lookups, func(offset int, value []byte) error {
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

// resolvingSnapshot is a snapshot of Pebble whose records the collector keeps.
type resolvingSnapshot struct {
	resolvingReader
	// sequence is higher for a later snapshot.
	sequence uint64
	// referenceCount includes the owner's, and one while a census reads a page. snapshotMutex guards it and pinnedBytes.
	referenceCount int
	// pinnedBytes is what the last census kept only for this snapshot.
	pinnedBytes int64
}

func (s *separatedRows) newSnapshot(p *pebbleDatabase) snapshotReader {
	s.snapshotMutex.Lock()
	defer s.snapshotMutex.Unlock()
	s.lastSequence++
	created := &resolvingSnapshot{resolvingReader: resolvingReader{p.newPebbleSnapshot(), s}, sequence: s.lastSequence, referenceCount: 1}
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

// readValueLogEnd returns an ID above all of the snapshot's pointers, or 0 if it has none or is closed.
func (s *resolvingSnapshot) readValueLogEnd() (end uint64, err error) {
	if !s.tryAddReference() {
		return 0, nil
	}
	err = s.base.get(valueLogEndKey, func(value []byte) error {
		end = wire.NewReader(value).Uint()
		return nil
	})
	return end, errors.Join(err, s.close())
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
