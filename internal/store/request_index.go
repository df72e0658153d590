package store

import (
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/storage"
)

const (
	// requestShardCount keeps the resize of one shard near 1 ms at 30 million IDs.
	requestShardCount = 512
	minShardSlots     = 8
	// expiryPeriodMillis is the granularity of request ID expiry.
	expiryPeriodMillis = 10_000
)

// requestIndex maps a request ID to the log indexes that may hold it, so that looking up a new ID reads
// nothing from the database. It has no false negatives, and its size depends on the write rate alone.
// Fewer than 2^31 entries must be applied within one retention time.
type requestIndex struct {
	// seed is random, so that clients cannot choose colliding IDs. It affects no result.
	seed maphash.Seed
	// Entries below firstIndex have expired. It is 0 until the first insert.
	firstIndex atomic.Uint64
	// periods lists the retained expiry periods that have records, oldest first. Only the writer uses it.
	periods []expiryPeriod
	// isEmpty means that every inserted ID has expired. Only the writer uses it.
	isEmpty bool
	shards  [requestShardCount]requestShard
}

// expiryPeriod says that the entries up to lastIndex were applied before endMillis on the retention clock.
type expiryPeriod struct {
	endMillis int64
	lastIndex uint64
}

// requestShard is a hash table with linear probing. Expired slots stay until the next resize.
type requestShard struct {
	mutex sync.Mutex
	// slots is empty or has at least one free slot.
	slots     []requestSlot
	usedCount int
}

// requestSlot is free if fingerprint is 0. index holds the low 32 bits of a log index.
type requestSlot struct{ fingerprint, index uint32 }

// getDistance returns the slot's index minus firstIndex, which is negative if the slot has expired.
func (s requestSlot) getDistance(firstIndex uint64) int32 { return int32(s.index - uint32(firstIndex)) }

func loadRequestIndex(source reader) (*requestIndex, error) {
	index := &requestIndex{seed: maphash.MakeSeed(), isEmpty: true}
	err := source.scan(newPrefixSpan(prefixRequests), ascending, func(key, block []byte) error {
		clockMillis, err := decodeRequestBlock(block, func(id api.RequestID, record storage.RequestRecord) {
			index.insert(id, record.Index)
		})
		index.recordBlock(decodeIndex(key), clockMillis)
		return err
	})
	return index, err
}

func (r *requestIndex) findShard(id api.RequestID) (shard *requestShard, fingerprint uint32) {
	hash := maphash.Comparable(r.seed, id)
	return &r.shards[hash%requestShardCount], max(uint32(hash>>32), 1)
}

// insert adds an entry whose index is above every index inserted before.
func (r *requestIndex) insert(id api.RequestID, index uint64) {
	if r.isEmpty {
		r.isEmpty = false
		r.firstIndex.Store(index)
	}
	shard, fingerprint := r.findShard(id)
	shard.mutex.Lock()
	if shard.usedCount >= len(shard.slots)*7/8 {
		shard.resize(r.firstIndex.Load())
	}
	shard.addSlot(requestSlot{fingerprint, uint32(index)})
	shard.mutex.Unlock()
}

// findCandidates returns, in ascending order, the retained indexes whose ID has the fingerprint of id.
func (r *requestIndex) findCandidates(id api.RequestID) (indexes []uint64) {
	shard, fingerprint := r.findShard(id)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if len(shard.slots) == 0 {
		return nil
	}
	firstIndex := r.firstIndex.Load()
	for i := shard.getFirstSlot(fingerprint); shard.slots[i].fingerprint != 0; i = shard.getNextSlot(i) {
		if slot := shard.slots[i]; slot.fingerprint == fingerprint && slot.getDistance(firstIndex) >= 0 {
			indexes = append(indexes, firstIndex+uint64(slot.getDistance(firstIndex)))
		}
	}
	slices.Sort(indexes)
	return indexes
}

// recordBlock records the retention clock of the block that ends at lastIndex.
func (r *requestIndex) recordBlock(lastIndex uint64, clockMillis int64) {
	if len(r.periods) == 0 || clockMillis >= r.periods[len(r.periods)-1].endMillis {
		r.periods = append(r.periods, expiryPeriod{endMillis: clockMillis + expiryPeriodMillis})
	}
	r.periods[len(r.periods)-1].lastIndex = lastIndex
}

// expireBefore expires the periods that ended by clockMillis, and returns their indexes as [firstIndex, endIndex).
func (r *requestIndex) expireBefore(clockMillis int64) (firstIndex, endIndex uint64) {
	firstIndex = r.firstIndex.Load()
	for len(r.periods) > 0 && r.periods[0].endMillis <= clockMillis {
		r.firstIndex.Store(r.periods[0].lastIndex + 1)
		r.periods = r.periods[1:]
	}
	r.isEmpty = len(r.periods) == 0
	return firstIndex, r.firstIndex.Load()
}

func (r *requestIndex) getSize() (byteCount uint64) {
	for i := range r.shards {
		shard := &r.shards[i]
		shard.mutex.Lock()
		byteCount += 8 * uint64(len(shard.slots))
		shard.mutex.Unlock()
	}
	return byteCount
}

// getFirstSlot is monotonic in fingerprint, so a resize reads and writes memory sequentially.
func (s *requestShard) getFirstSlot(fingerprint uint32) int {
	return int(uint64(fingerprint) * uint64(len(s.slots)) >> 32)
}

func (s *requestShard) getNextSlot(i int) int {
	if i+1 == len(s.slots) {
		return 0
	}
	return i + 1
}

func (s *requestShard) addSlot(slot requestSlot) {
	i := s.getFirstSlot(slot.fingerprint)
	for s.slots[i].fingerprint != 0 {
		i = s.getNextSlot(i)
	}
	s.slots[i] = slot
	s.usedCount++
}

// resize drops the expired slots and leaves the table two thirds full.
func (s *requestShard) resize(firstIndex uint64) {
	retained := slices.DeleteFunc(s.slots, func(slot requestSlot) bool {
		return slot.fingerprint == 0 || slot.getDistance(firstIndex) < 0
	})
	s.slots, s.usedCount = make([]requestSlot, minShardSlots+len(retained)*3/2), 0
	for _, slot := range retained {
		s.addSlot(slot)
	}
}
