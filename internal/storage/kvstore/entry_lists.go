package kvstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/wire"
	"github.com/tervola/quorate/internal/codec/index"
	"github.com/tervola/quorate/internal/storage"
)

// A seek of Pebble opens a file and three blocks in each level and each sublevel of L0, which costs more than the 20 rows of a
// typical QUERY. So the row cache also holds entry lists. A list has Pebble's first keys and values with one prefix of whole
// index fields, and takes the place of Pebble in an ascending scan of that prefix.
//
// It keeps the invariant of a cached row: each key up to its last, or of the whole prefix if the list is complete, is
// either current or hidden by a record in the write buffer. A drain merges its records into the lists while they still hide
// them. A scan caches what Pebble returns only if the draining generation has no record with the prefix, and no drain has begun
// since before it looked. Nothing here depends on the table being an index. See journal/leader-reads.md.

const (
	// spareEntryCount entries follow those that a scan has needed, so that later deletes seldom make the list too short.
	spareEntryCount = 12
	maxListBytes    = 8 << 10
	// prefixEntryList begins the cache key of a list. No key of the database begins with it.
	prefixEntryList = 'l'
)

// errListEnded ends a scan that needs more than an incomplete list.
var errListEnded = errors.New("the scan continues beyond its cached entry list")

// entryLists describes the lists whose cache keys have its number. It is replaced, which abandons them, once no scan has
// used it between two drains. So a node that has stopped serving queries stops updating lists.
type entryLists struct {
	number uint64
	isUsed atomic.Bool
	// fieldCounts has, for each table ID mod 64, bit n set if a list may have a prefix of n fields.
	fieldCounts [64]atomic.Uint64
}

func (l *entryLists) getFieldCounts(key []byte) *atomic.Uint64 {
	return &l.fieldCounts[int(decodeTable(key))%len(l.fieldCounts)]
}

func (l *entryLists) appendCacheKey(buffer, prefix []byte) []byte {
	return append(binary.BigEndian.AppendUint64(append(buffer, prefixEntryList), l.number), prefix...)
}

// countPrefixFields returns 0 unless s is all index entries with a prefix of whole fields. s is within the rows.
func (s span) countPrefixFields() int {
	if len(s.upper) != len(s.lower)+1 || !bytes.HasPrefix(s.upper, s.lower) || s.upper[len(s.lower)] != index.AfterAllTags {
		return 0
	}
	for count, rest := 1, s.lower[tablePrefixBytes:]; count <= api.MaxIndexFields; count++ {
		length := index.MeasureFields(rest, 1)
		if length == 0 {
			break
		}
		if rest = rest[length:]; len(rest) == 0 {
			return count
		}
	}
	return 0
}

// An encoded list is: is_complete:byte capacity:u16 (key_suffix:bytes value:bytes)...
const listHeaderBytes = 3

// listBuilder encodes a list of up to capacity entries.
type listBuilder struct {
	encoded         []byte
	count, capacity int
}

func (b *listBuilder) reset(capacity int) {
	b.encoded, b.count, b.capacity = append(b.encoded[:0], make([]byte, listHeaderBytes)...), 0, capacity
}

// addEntry reports whether the list had room.
func (b *listBuilder) addEntry(suffix, value []byte) (isAdded bool) {
	if b.count == b.capacity || len(b.encoded)+len(suffix)+len(value)+2*binary.MaxVarintLen16 > maxListBytes {
		return false
	}
	b.encoded = wire.AppendBytes(wire.AppendBytes(b.encoded, suffix), value)
	b.count++
	return true
}

func (b *listBuilder) finish(isComplete bool) []byte {
	binary.LittleEndian.AppendUint16(wire.AppendBool(b.encoded[:0], isComplete), uint16(min(b.capacity, maxListBytes)))
	return b.encoded
}

// entryList is a decoded list. It is the scanner of its prefix.
type entryList struct {
	isComplete bool
	capacity   int
	entries    []byte
}

func decodeEntryList(encoded []byte) entryList {
	return entryList{encoded[0] != 0, int(binary.LittleEndian.Uint16(encoded[1:])), encoded[listHeaderBytes:]}
}

func (l entryList) scan(keys span, _ direction, visit func(key, value []byte) error) error {
	key := slices.Grow(bytes.Clone(keys.lower), cacheLineBytes)
	for reader := wire.NewReader(l.entries); reader.Len() > 0; {
		key = append(key[:len(keys.lower)], reader.Bytes()...)
		if err := visit(key, reader.Bytes()); err != nil {
			return ignoreStop(err)
		}
	}
	if !l.isComplete {
		return errListEnded
	}
	return nil
}

// listRecorder is a scanner that also builds the list of its prefix.
type listRecorder struct {
	base    scanner
	builder listBuilder
	// encoded is nil unless the list would have sufficed for the scan.
	encoded []byte
}

func (r *listRecorder) scan(keys span, order direction, visit func(key, value []byte) error) error {
	r.builder.reset(maxListBytes)
	isComplete, hasStopped := true, false
	err := r.base.scan(keys, order, func(key, value []byte) error {
		// The scan has not loaded an empty value.
		isComplete = isComplete && len(value) > 0 && r.builder.addEntry(key[len(keys.lower):], value)
		if hasStopped && !isComplete {
			return errStopScan
		} else if hasStopped {
			return nil
		}
		err := visit(key, value)
		if hasStopped = errors.Is(err, errStopScan) && isComplete; hasStopped {
			r.builder.capacity = r.builder.count + spareEntryCount
			return nil
		}
		isComplete = isComplete && err == nil
		return err
	})
	if hasStopped && errors.Is(err, storage.ErrStepLimit) {
		isComplete, err = false, nil
	}
	if err == nil && (isComplete || hasStopped) {
		r.builder.capacity = max(r.builder.count, min(keys.expected.keyCount, maxListBytes)+spareEntryCount)
		r.encoded = r.builder.finish(isComplete)
	}
	return err
}

// scanPrefix is an ascending scan into page of keys, whose countPrefixFields is fieldCount.
func (w *writeBuffer) scanPrefix(keys span, fieldCount int, page *rangePage) error {
	setBits(&w.scannedTables, getTableBit(keys.lower))
	buffer := cacheBufferPool.Get().(*[maxCachedBytes]byte)
	defer cacheBufferPool.Put(buffer)
	for mayUseList := true; ; {
		epoch := w.cache.epoch.Load()
		view := w.acquireView()
		err := w.scanPrefixInView(prefixScan{keys, fieldCount, epoch, view, buffer[:0], mayUseList}, page.addRow)
		view.release()
		if errors.Is(err, errListEnded) {
			*page, mayUseList = rangePage{query: page.query}, false
		} else if !errors.Is(err, errStaleView) {
			return err
		}
	}
}

// prefixScan is one attempt of scanPrefix. The cache's epoch was loaded before view was acquired.
type prefixScan struct {
	keys       span
	fieldCount int
	epoch      uint64
	view       *bufferView
	buffer     []byte
	mayUseList bool
}

func (w *writeBuffer) scanPrefixInView(s prefixScan, visit func(key, value []byte) error) error {
	state, lists, rows := s.view.getState(), w.cache.lists.Load(), w.cache.getListRing()
	if !lists.isUsed.Load() {
		lists.isUsed.Store(true)
	}
	var array [cacheLineBytes]byte
	cacheKey := lists.appendCacheKey(array[:0], s.keys.lower)
	hash, isCurrent := hashKey(cacheKey), func() bool { return w.isCurrent(s.view) }
	rows.prefetchBucket(hash)
	runs := state.listRuns(s.keys)
	if len(state.listHidingSpans(len(s.view.listGenerations())-1, s.keys)) > 0 {
		return scanRuns(runs, state.maskBase(w.base), isCurrent, s.keys, ascending, visit)
	}
	if encoded, isFound := rows.appendValue(s.buffer, hash, cacheKey); isFound && s.mayUseList {
		return scanRuns(runs, decodeEntryList(encoded), isCurrent, s.keys, ascending, visit)
	}
	if slices.ContainsFunc(runs, func(cursor runCursor) bool { return cursor.source == s.view[1] }) {
		return scanRuns(runs, w.base, isCurrent, s.keys, ascending, visit)
	}
	recorder := &listRecorder{base: w.base, builder: listBuilder{encoded: s.buffer}}
	err := scanRuns(runs, recorder, isCurrent, s.keys, ascending, visit)
	if err == nil && recorder.encoded != nil {
		setBits(lists.getFieldCounts(s.keys.lower), 1<<s.fieldCount)
		rows.setValue(hash, cacheKey, recorder.encoded, func() bool { return s.epoch == w.cache.epoch.Load() })
	}
	return err
}

// listUpdate merges the ascending records of one drained batch into the lists.
type listUpdate struct {
	lists  *entryLists
	rows   *ringCache
	source *arena
	// groups has, for each number of fields, the latest records that share such a prefix.
	groups           [api.MaxIndexFields + 1]recordGroup
	cacheKey, stored []byte
	builder          listBuilder
}

type recordGroup struct {
	prefix  []byte
	records run
}

// addRecord takes the record of a row, and its key.
func (u *listUpdate) addRecord(r record, key []byte) {
	for counts := u.lists.getFieldCounts(key).Load(); counts != 0; counts &= counts - 1 {
		fieldCount := bits.TrailingZeros64(counts)
		length := tablePrefixBytes + index.MeasureFields(key[tablePrefixBytes:], fieldCount)
		if length == tablePrefixBytes || (length < len(key) && key[length] == index.AfterAllTags) {
			continue
		}
		group := &u.groups[fieldCount]
		if !bytes.Equal(group.prefix, key[:length]) {
			u.applyGroup(group)
			group.prefix, u.cacheKey = key[:length], u.lists.appendCacheKey(u.cacheKey[:0], key[:length])
			u.rows.prefetchBucket(hashKey(u.cacheKey))
		}
		group.records = append(group.records, r)
	}
}

func (u *listUpdate) finish() {
	for i := range u.groups {
		u.applyGroup(&u.groups[i])
	}
}

// applyGroup empties group.
func (u *listUpdate) applyGroup(group *recordGroup) {
	if len(group.records) == 0 {
		return
	}
	u.cacheKey = u.lists.appendCacheKey(u.cacheKey[:0], group.prefix)
	hash, isFound := hashKey(u.cacheKey), false
	if u.stored, isFound = u.rows.appendValue(u.stored[:0], hash, u.cacheKey); isFound {
		isComplete := u.mergeRecords(decodeEntryList(u.stored), len(group.prefix), group.records)
		u.rows.setValue(hash, u.cacheKey, u.builder.finish(isComplete), nil)
	}
	group.records = group.records[:0]
}

// mergeRecords leaves the new list in builder.
func (u *listUpdate) mergeRecords(list entryList, prefixLength int, records run) (isComplete bool) {
	u.builder.reset(list.capacity)
	// addRecords adds those that precede or replace the entry with listedSuffix, or all if isLast.
	addRecords := func(listedSuffix []byte, isLast bool) (isReplaced, hasRoom bool) {
		for ; len(records) > 0 && !isReplaced; records = records[1:] {
			suffix := u.source.getKey(records[0])[prefixLength:]
			order := bytes.Compare(suffix, listedSuffix)
			if order > 0 && !isLast {
				break
			}
			if value, isDelete := u.source.getValue(records[0]); !isDelete && !u.builder.addEntry(suffix, value) {
				return false, false
			}
			isReplaced = order == 0 && !isLast
		}
		return isReplaced, true
	}
	for reader := wire.NewReader(list.entries); reader.Len() > 0; {
		suffix, value := reader.Bytes(), reader.Bytes()
		if isReplaced, hasRoom := addRecords(suffix, false); !hasRoom || (!isReplaced && !u.builder.addEntry(suffix, value)) {
			return false
		}
	}
	if !list.isComplete {
		return false // Pebble may have keys before the remaining records.
	}
	_, hasRoom := addRecords(nil, true)
	return hasRoom
}
