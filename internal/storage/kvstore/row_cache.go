package kvstore

import (
	"sync"
	"sync/atomic"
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
type rowCache struct {
	rows      *ringCache
	summaries summaryCache
	// readTables has bit (table ID mod 64) set if the table was read since the last drain. Written rows
	// of those tables enter the cache. cachedTables has the bit of every table that was ever cached.
	readTables, cachedTables atomic.Uint64
	// epoch changes when a drain begins.
	epoch atomic.Uint64
}

func newRowCache(maxBytes int64) *rowCache {
	summaries := newRingCache(min(maxBytes, summaryCacheBytes))
	return &rowCache{rows: newRingCache(maxBytes), summaries: summaryCache{rows: summaries}}
}

// getTableBit returns 0 for a key that is not a row.
func getTableBit(key []byte) uint64 {
	if key[0] != prefixRow {
		return 0
	}
	return 1 << (decodeTable(key) % 64)
}

// getCached reports whether the cache has the state of a row, and visits it unless it is absent.
func (c *rowCache) getCached(hash uint64, key []byte, visit func(value []byte) error) (isCached bool, err error) {
	buffer := cacheBufferPool.Get().(*[maxCachedBytes]byte)
	defer cacheBufferPool.Put(buffer)
	value, isCached := c.rows.appendValue(buffer[:0], hash, key)
	if len(value) > 0 {
		err = visit(value)
	}
	return isCached, err
}

// addRow caches a row that was read from the disk. The caller loaded readEpoch before it searched the write buffer.
func (c *rowCache) addRow(readEpoch, hash uint64, key, value []byte) {
	isCurrent := func() bool { return readEpoch == c.epoch.Load() }
	if len(value) > maxCachedBytes {
		c.summaries.setRow(hash, key, value, isCurrent)
	} else {
		setBits(&c.cachedTables, getTableBit(key))
		c.rows.setValue(hash, key, value, isCurrent)
	}
}

// cacheUpdate applies the records of one drain to the cache.
type cacheUpdate struct {
	cache                    *rowCache
	readTables, cachedTables uint64
}

// beginUpdate is called once the drained generation is complete.
func (c *rowCache) beginUpdate() *cacheUpdate {
	c.epoch.Add(1)
	readTables := c.readTables.Swap(0)
	return &cacheUpdate{c, readTables, c.cachedTables.Or(readTables) | readTables}
}

// updateRows applies records of rows, whose keys have hashes.
func (u *cacheUpdate) updateRows(source *arena, records run, hashes []uint64) {
	rows := u.cache.rows
	rows.prefetchKeys(hashes)
	u.cache.summaries.rows.prefetchKeys(hashes)
	for i, r := range records {
		key := source.getKey(r)
		value, _ := source.getValue(r)
		u.cache.summaries.updateRow(hashes[i], key, value)
		if getTableBit(key)&u.readTables != 0 && len(value) <= maxCachedBytes {
			rows.setValue(hashes[i], key, value, nil)
		} else if getTableBit(key)&u.cachedTables != 0 {
			rows.deleteKey(hashes[i])
		}
	}
}

// reset empties the cache and releases its memory. It runs in a drain, or after the last one.
func (c *rowCache) reset() {
	c.rows.reset()
	c.summaries.rows.reset()
}
