package kvstore

import (
	"bytes"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/tervola/quorate/internal/base/cpucache"
	"github.com/tervola/quorate/internal/codec/index"
)

// maxCachedBytes keeps large values from evicting many small ones.
const maxCachedBytes = 16 << 10

var cacheBufferPool = sync.Pool{New: func() any { return new([maxCachedBytes]byte) }}

// rowCache caches Pebble's rows. An empty value means that the row is absent. It stays empty, and costs nothing, on a
// node that serves no point reads.
//
// A cached row is either current or hidden by a record in the write buffer. A drain updates the rows of its generation
// while that still hides them. A read that found no record in the write buffer caches what Pebble returns, but only if
// no drain has begun since before it looked: then any record of its key belongs to a later drain.
//
// Rows that are too small for the value log have their own memory. A miss costs them a search of Pebble, which is 20 times
// the read of a record from the page cache, and the larger rows would evict them within a second.
type rowCache struct {
	// classes is indexed by getRowClass.
	classes   [2]cachedClass
	summaries cachedClass
	lists     atomic.Pointer[entryLists]
	// readTables has the getCacheBit of each row that was read since the last drain. Written rows
	// of those tables enter the cache.
	readTables atomic.Uint64
	// epoch changes when a drain begins.
	epoch atomic.Uint64
}

// cachedClass holds the rows of one range of sizes.
type cachedClass struct {
	rows *ringCache
	// tables has the getCacheBit of every row that was ever added.
	tables atomic.Uint64
}

func (c *cachedClass) mayContain(key []byte) bool { return c.tables.Load()&getCacheBit(key) != 0 }

// setValue is ringCache.setValue. A drain that begins after isCurrent has returned true sees the table's bit.
func (c *cachedClass) setValue(hash uint64, key, value []byte, isCurrent func() bool) {
	setBits(&c.tables, getCacheBit(key))
	c.rows.setValue(hash, key, value, isCurrent)
}

func (c *cachedClass) deleteKey(hash uint64, key []byte) {
	if c.mayContain(key) {
		c.rows.deleteKey(hash)
	}
}

func newRowCache(maxBytes int64) *rowCache {
	const smallEntryBytes, largeEntryBytes = 32, 128
	created := &rowCache{
		classes: [...]cachedClass{
			{rows: newRingCache(maxBytes/4, smallEntryBytes)}, {rows: newRingCache(maxBytes*3/4, largeEntryBytes)},
		},
		summaries: cachedClass{rows: newRingCache(min(maxBytes, summaryCacheBytes), largeEntryBytes)},
	}
	created.lists.Store(new(entryLists))
	return created
}

// getRowClass puts a deleted row, whose value is empty, with the large ones. The filter does not know that it is absent,
// but it is rarely read again, and a table that deletes many would evict the small rows.
func getRowClass(value []byte) int {
	if len(value) > 0 && len(value) < minSeparatedValueBytes {
		return 0
	}
	return 1
}

// getTableBit returns 0 for a key that is not a row.
func getTableBit(key []byte) uint64 {
	if key[0] != prefixRow {
		return 0
	}
	return 1 << (decodeTable(key) % 64)
}

// getCacheBit is getTableBit, except that the progress of every index has the bit of table 0, which does not exist. Each QUERY reads
// that row, and the index's entries must not enter the cache because of it.
func getCacheBit(key []byte) uint64 {
	if key[0] == prefixRow && bytes.Equal(key[tablePrefixBytes:], index.ProgressKey) {
		return 1
	}
	return getTableBit(key)
}

// getListRing returns the memory of the entry lists, which compete with the large rows.
func (c *rowCache) getListRing() *ringCache { return c.classes[1].rows }

// getCached reports whether the cache has the state of a row, and visits it unless it is absent.
func (c *rowCache) getCached(hash uint64, key []byte, visit func(value []byte) error) (isCached bool, err error) {
	buffer := cacheBufferPool.Get().(*[maxCachedBytes]byte)
	defer cacheBufferPool.Put(buffer)
	var value []byte
	for i := 0; i < len(c.classes) && !isCached; i++ {
		if class := &c.classes[i]; class.mayContain(key) {
			value, isCached = class.rows.appendValue(buffer[:0], hash, key)
		}
	}
	if len(value) > 0 {
		err = visit(value)
	}
	return isCached, err
}

func (c *rowCache) prefetchRow(prefetches *cpucache.Batch, hash uint64, key []byte) {
	for i := range c.classes {
		if class := &c.classes[i]; class.mayContain(key) {
			prefetches.AddLine(unsafe.Pointer(class.rows.locateBucket(hash)))
		}
	}
}

// prefetchEntry follows prefetchRow, and starts to load byteCount bytes of the row.
func (c *rowCache) prefetchEntry(prefetches *cpucache.Batch, hash uint64, key []byte, byteCount int) {
	for i := range c.classes {
		if class := &c.classes[i]; class.mayContain(key) && class.rows.prefetchEntry(prefetches, hash, len(key)+byteCount) {
			return
		}
	}
}

// addRow caches a row that was read from the disk. The caller loaded readEpoch before it searched the write buffer.
func (c *rowCache) addRow(readEpoch, hash uint64, key, value []byte) {
	isCurrent := func() bool { return readEpoch == c.epoch.Load() }
	if len(value) > maxCachedBytes {
		c.setSummary(hash, key, value, isCurrent)
	} else {
		c.classes[getRowClass(value)].setValue(hash, key, value, isCurrent)
	}
}

// cacheUpdate applies the records of one drain to the cache.
type cacheUpdate struct {
	cache      *rowCache
	readTables uint64
	lists      *entryLists
	prefetches cpucache.Batch
}

// beginUpdate is called once the drained generation is complete.
func (c *rowCache) beginUpdate() *cacheUpdate {
	c.epoch.Add(1)
	if lists := c.lists.Load(); !lists.isUsed.Swap(false) {
		c.lists.Store(&entryLists{number: lists.number + 1})
	}
	return &cacheUpdate{cache: c, readTables: c.readTables.Swap(0), lists: c.lists.Load()}
}

func (u *cacheUpdate) newListUpdate(source *arena) *listUpdate {
	return &listUpdate{lists: u.lists, rows: u.cache.getListRing(), source: source}
}

// affectsRow reports whether the row with key may be in the cache, or may enter it.
func (u *cacheUpdate) affectsRow(key, value []byte) bool {
	c := u.cache
	tables := u.readTables | c.classes[0].tables.Load() | c.classes[1].tables.Load() | c.summaries.tables.Load()
	return getCacheBit(key)&tables != 0 || len(value) > maxCachedBytes
}

// updateRows applies records of rows, whose keys have hashes.
func (u *cacheUpdate) updateRows(source *arena, records run, hashes []uint64) {
	c := u.cache
	for i, r := range records {
		c.prefetchRow(&u.prefetches, hashes[i], source.getKey(r))
	}
	u.prefetches.Flush()
	for i, r := range records {
		key := source.getKey(r)
		value, _ := source.getValue(r)
		if c.summaries.deleteKey(hashes[i], key); len(value) > maxCachedBytes {
			c.setSummary(hashes[i], key, value, nil)
		}
		isAdded := getCacheBit(key)&u.readTables != 0 && len(value) <= maxCachedBytes
		for class := range c.classes {
			if isAdded && class == getRowClass(value) {
				c.classes[class].setValue(hashes[i], key, value, nil)
			} else {
				c.classes[class].deleteKey(hashes[i], key)
			}
		}
	}
}

// reset empties the cache and releases its memory. It runs in a drain, or after the last one.
func (c *rowCache) reset() {
	for i := range c.classes {
		c.classes[i].rows.reset()
	}
	c.summaries.rows.reset()
}
