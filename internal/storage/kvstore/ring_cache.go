package kvstore

import (
	"bytes"
	"encoding/binary"
	"sync"
	"sync/atomic"

	"github.com/tervola/quorate/internal/base/cpucache"
)

const (
	ringShardCount = 16
	// An entry is: key size u32 | value size u32 | key | value, padded to a multiple of the header's size.
	ringHeaderBytes = 8
	// A slot has ringTagBits of the hash, below an entry's position in units of ringHeaderBytes.
	ringTagBits = 12
	ringTagMask = 1<<ringTagBits - 1
	// minRingShardBytes exceeds the largest entry.
	minRingShardBytes = 4 * maxCachedBytes
)

// ringCache is a cache outside the Go heap that evicts the oldest entry. An update costs a sequential write and one
// cache line of the index, which the caller can prefetch, and compares no key.
type ringCache struct {
	// prefetchedBuckets has the buckets of each shard, for use without its mutex, and apart from that cache line.
	prefetchedBuckets [ringShardCount]atomic.Pointer[[]ringBucket]
	shards            [ringShardCount]ringShard
}

// ringBucket is one cache line of an index. No two of its slots have the same tag, so a key has at most one entry:
// an update replaces whichever entry has its tag. A free slot is 0.
type ringBucket [8]uint64

// ringShard appends entries to a ring. A position counts all bytes ever appended, so that it is never reused.
type ringShard struct {
	mutex sync.Mutex
	// memory holds buckets and then ring. It is mapped at the first insert.
	memory  []byte
	buckets []ringBucket
	ring    []byte
	// writtenPages has a bit for each page of buckets. The others are not read, for the reason that mapTable gives.
	writtenPages []uint64
	// end is the position of the next entry. The entries from end-len(ring) are intact. It starts above 0.
	end                   uint64
	byteCount, indexBytes int
	_                     [cacheLineBytes]byte
}

// newRingCache gives the index one slot for every entryBytes of the cache.
func newRingCache(byteCount int64, entryBytes int) *ringCache {
	created := new(ringCache)
	for i := range created.shards {
		s := &created.shards[i]
		s.byteCount = max(int(byteCount)/ringShardCount, minRingShardBytes) &^ (pageBytes - 1)
		s.indexBytes = s.byteCount / (entryBytes * len(ringBucket{})) * cacheLineBytes
	}
	return created
}

// getShardIndex, getBucket and the tag use different bits of a hash.
func getShardIndex(hash uint64) uint64 { return hash >> ringTagBits % ringShardCount }

func (c *ringCache) getShard(hash uint64) *ringShard { return &c.shards[getShardIndex(hash)] }

func (s *ringShard) getBucket(hash uint64) *ringBucket {
	return &s.buckets[scaleHash(hash, len(s.buckets))]
}

// findPageBit returns the bit in writtenPages for the bucket of hash.
func (s *ringShard) findPageBit(hash uint64) (word *uint64, mask uint64) {
	page := scaleHash(hash, len(s.buckets)) / (pageBytes / cacheLineBytes)
	return &s.writtenPages[page/64], 1 << (page % 64)
}

// findSlot returns the slot with the tag of hash, or else the one with the oldest entry.
func (s *ringShard) findSlot(hash uint64) (slot *uint64, hasTag bool) {
	bucket, oldest := s.getBucket(hash), 0
	if word, mask := s.findPageBit(hash); *word&mask == 0 {
		return &bucket[0], false
	}
	for i, current := range bucket {
		if current != 0 && (current^hash)&ringTagMask == 0 {
			return &bucket[i], true
		}
		if current < bucket[oldest] {
			oldest = i
		}
	}
	return &bucket[oldest], false
}

// findEntry returns the ring from the entry with the tag of hash on, or nil.
func (s *ringShard) findEntry(hash uint64) []byte {
	slot, hasTag := s.findSlot(hash)
	if !hasTag {
		return nil
	}
	position := *slot >> ringTagBits * ringHeaderBytes
	if position+uint64(len(s.ring)) < s.end {
		return nil
	}
	return s.ring[position%uint64(len(s.ring)):]
}

func getEntrySize(keySize, valueSize int) int {
	return (ringHeaderBytes + keySize + valueSize + ringHeaderBytes - 1) &^ (ringHeaderBytes - 1)
}

// appendValue appends the value of key, whose hashKey is hash, to buffer.
func (c *ringCache) appendValue(buffer []byte, hash uint64, key []byte) (result []byte, isFound bool) {
	s := c.getShard(hash)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.memory == nil {
		return buffer, false
	}
	stored := s.findEntry(hash)
	if stored == nil {
		return buffer, false
	}
	keySize := binary.LittleEndian.Uint32(stored)
	valueSize := binary.LittleEndian.Uint32(stored[4:])
	if !bytes.Equal(stored[ringHeaderBytes:][:keySize], key) {
		return buffer, false
	}
	return append(buffer, stored[ringHeaderBytes+keySize:][:valueSize]...), true
}

// setValue stores a value of at most maxCachedBytes, unless isCurrent, which may be nil, returns false. No other
// operation on key comes between that call and the insert.
func (c *ringCache) setValue(hash uint64, key, value []byte, isCurrent func() bool) {
	s := c.getShard(hash)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isCurrent != nil && !isCurrent() {
		return
	}
	if s.memory == nil {
		if s.mapShard() != nil {
			return
		}
		c.prefetchedBuckets[getShardIndex(hash)].Store(new(s.buckets))
	}
	// A counter changes in every drain. Its copies would evict all other rows, so a small entry is replaced in place.
	size, stored := getEntrySize(len(key), len(value)), []byte(nil)
	if len(value) < minSeparatedValueBytes {
		stored = s.findEntry(hash)
	}
	if stored == nil || getEntrySize(int(binary.LittleEndian.Uint32(stored)), int(binary.LittleEndian.Uint32(stored[4:]))) != size {
		stored = s.appendEntry(hash, uint64(size))
	}
	binary.LittleEndian.PutUint32(stored, uint32(len(key)))
	binary.LittleEndian.PutUint32(stored[4:], uint32(len(value)))
	copy(stored[ringHeaderBytes:], key)
	copy(stored[ringHeaderBytes+len(key):], value)
}

// appendEntry returns the ring from a new entry of size bytes on, and gives that the slot of hash.
func (s *ringShard) appendEntry(hash, size uint64) []byte {
	offset := s.end % uint64(len(s.ring))
	if remaining := uint64(len(s.ring)) - offset; size > remaining {
		s.end += remaining
		offset = 0
	}
	slot, _ := s.findSlot(hash)
	*slot = s.end/ringHeaderBytes<<ringTagBits | hash&ringTagMask
	word, mask := s.findPageBit(hash)
	*word |= mask
	s.end += size
	return s.ring[offset:]
}

func (s *ringShard) mapShard() (err error) {
	if s.memory, err = tryMapMemory(s.byteCount); err != nil {
		return err
	}
	s.buckets = castTable[ringBucket](s.memory[:s.indexBytes])
	s.ring = s.memory[s.indexBytes:]
	s.writtenPages = make([]uint64, s.indexBytes/pageBytes/64+1)
	s.end = uint64(len(s.ring))
	return nil
}

func (c *ringCache) deleteKey(hash uint64) {
	s := c.getShard(hash)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.memory == nil {
		return
	}
	if slot, hasTag := s.findSlot(hash); hasTag {
		*slot = 0
	}
}

// locateBucket returns nil, or an address that is only for a prefetch, because reset may have unmapped it.
func (c *ringCache) locateBucket(hash uint64) *ringBucket {
	if buckets := c.prefetchedBuckets[getShardIndex(hash)].Load(); buckets != nil {
		return &(*buckets)[scaleHash(hash, len(*buckets))]
	}
	return nil
}

func (c *ringCache) prefetchBucket(hash uint64) { cpucache.Prefetch(c.locateBucket(hash)) }

// prefetchEntry starts to load the first byteCount bytes of the entry with the tag of hash, if there is one.
func (c *ringCache) prefetchEntry(prefetches *cpucache.Batch, hash uint64, byteCount int) (hasTag bool) {
	s := c.getShard(hash)
	s.mutex.Lock()
	var stored []byte
	if s.memory != nil {
		stored = s.findEntry(hash)
	}
	s.mutex.Unlock()
	prefetches.AddBytes(stored[:min(len(stored), byteCount)])
	return stored != nil
}

// reset empties the cache and releases its memory.
func (c *ringCache) reset() {
	for i := range c.shards {
		s := &c.shards[i]
		s.mutex.Lock()
		if s.memory != nil {
			c.prefetchedBuckets[i].Store(nil)
			unmapMemory(s.memory)
			s.memory = nil
			s.buckets = nil
			s.ring = nil
		}
		s.mutex.Unlock()
	}
}
