package kvstore

import (
	"bytes"
	"hash/maphash"
	"math/bits"
	"sync/atomic"
	"unsafe"

	"github.com/tervola/quorate/internal/base/cpucache"
)

const (
	minIndexSlotCount = 512
	// indexSlotsPerKey is the least number of slots for each key.
	indexSlotsPerKey = 2
	// prefetchCount keys have their cache misses overlapped.
	prefetchCount = 32
)

// keySeed is random, so that clients cannot choose colliding keys. It affects no result.
var keySeed = maphash.MakeSeed()

func hashKey(key []byte) uint64 { return maphash.Bytes(keySeed, key) }

// scaleHash maps the high bits of hash to [0, count).
func scaleHash(hash uint64, count int) int {
	scaled, _ := bits.Mul64(hash, uint64(count))
	return int(scaled)
}

// indexTable is a hash table with linear probing. A slot is 0 if it is free, and otherwise has the high 32 bits of a
// key's hash above the key's last record. Those bits also select the slot, so a table grows without reading keys.
// Once it is published, its slots are accessed atomically.
type indexTable []uint64

const indexTagMask = 1<<64 - 1<<32

// findSlot returns the slot of key and its record, or a free slot and 0.
func (t indexTable) findSlot(source *arena, hash uint64, key []byte) (*uint64, record) {
	tag := hash & indexTagMask
	for i := scaleHash(tag, len(t)); ; i = (i + 1) & (len(t) - 1) {
		slot := atomic.LoadUint64(&t[i])
		if slot == 0 || (slot&indexTagMask == tag && bytes.Equal(source.getKey(record(slot)), key)) {
			return &t[i], record(slot)
		}
	}
}

// prefetchKeys overlaps the cache misses of findSlot for each of records.
func (t indexTable) prefetchKeys(source *arena, records []hashedRecord) {
	for _, hashed := range records {
		atomic.LoadUint64(&t[scaleHash(hashed.hash&indexTagMask, len(t))])
	}
	for _, hashed := range records {
		tag := hashed.hash & indexTagMask
		if slot := atomic.LoadUint64(&t[scaleHash(tag, len(t))]); slot != 0 && slot&indexTagMask == tag {
			source.getHeader(record(slot)).next.Load()
		}
	}
}

// hashedRecord is a record with the hashKey of its key.
type hashedRecord struct {
	hash   uint64
	record record
}

// keyIndex finds the last record of each key of an arena. One goroutine inserts, and any number search without a lock.
type keyIndex struct {
	// table has a power of two of slots.
	table atomic.Pointer[indexTable]
	// Only the inserting goroutine uses keyCount.
	keyCount int
}

// reserveKeys makes the table large enough for keyCount keys.
func (x *keyIndex) reserveKeys(keyCount int) {
	var current indexTable
	if table := x.table.Load(); table != nil {
		current = *table
	}
	slotCount := max(minIndexSlotCount, indexSlotsPerKey*keyCount)
	if slotCount <= len(current) {
		return
	}
	table := make(indexTable, 1<<bits.Len(uint(slotCount-1)))
	// New pages of the heap are unwritten, and a search would read them first. mapTable says what that costs.
	for i := 0; i < len(table); i += pageBytes / int(unsafe.Sizeof(table[0])) {
		table[i] = 0
	}
	for _, slot := range current {
		if slot == 0 {
			continue
		}
		free := scaleHash(slot&indexTagMask, len(table))
		for table[free] != 0 {
			free = (free + 1) & (len(table) - 1)
		}
		table[free] = slot
	}
	x.table.Store(&table)
}

// insertRecords adds records, which ascend from every record inserted before, and links those of one key.
func (x *keyIndex) insertRecords(source *arena, records []hashedRecord) {
	x.reserveKeys(x.keyCount + len(records))
	table := *x.table.Load()
	for i, hashed := range records {
		if i%prefetchCount == 0 {
			table.prefetchKeys(source, records[i:min(i+prefetchCount, len(records))])
		}
		slot, previous := table.findSlot(source, hashed.hash, source.getKey(hashed.record))
		if previous == 0 {
			x.keyCount++
		} else {
			source.getHeader(hashed.record).previous = previous
			source.getHeader(previous).next.Store(uint32(hashed.record))
		}
		atomic.StoreUint64(slot, hashed.hash&indexTagMask|uint64(hashed.record))
	}
}

func (x *keyIndex) prefetchSlot(prefetches *cpucache.Batch, hash uint64) {
	table := *x.table.Load()
	prefetches.AddLine(unsafe.Pointer(&table[scaleHash(hash&indexTagMask, len(table))]))
}

// prefetchRecord starts to load the header and the key of the first record with the tag of hash, if there is one.
func (x *keyIndex) prefetchRecord(prefetches *cpucache.Batch, source *arena, hash uint64) (hasTag bool) {
	table, tag := *x.table.Load(), hash&indexTagMask
	for i := scaleHash(tag, len(table)); ; i = (i + 1) & (len(table) - 1) {
		switch slot := atomic.LoadUint64(&table[i]); {
		case slot == 0:
			return false
		case slot&indexTagMask == tag:
			header := source.getBytes(address(slot))
			prefetches.AddBytes(header[:min(len(header), cacheLineBytes+1)])
			return true
		}
	}
}

// findRecord returns the last record of key that is at most last, or 0.
func (x *keyIndex) findRecord(source *arena, hash uint64, key []byte, last record) record {
	_, found := x.table.Load().findSlot(source, hash, key)
	for found > last {
		found = source.getHeader(found).previous
	}
	return found
}
