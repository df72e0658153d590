package kvstore

import (
	"bytes"
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/tervola/quorate/internal/base/cpucache"
	"github.com/tervola/quorate/internal/storage/valuelog"
)

// The record index leads from the hash of a row's key to the ID of its record in the value log, without Pebble.
//
// A slot has 8 bytes: tagBits of the hash above the low bits of the ID. That does not identify a key, and need not. A
// drain replaces or clears every slot that a changed key could occupy. So a slot names the current record of some key,
// and the reader compares the record's key with its own. On a mismatch, or without a slot, it asks Pebble. Two keys
// with one tag in one bucket displace each other, which slows about one key in 70,000.
//
// As in a cuckoo filter, the tag leads from either bucket of a key to the other. So a slot can move without its key, which
// lets a table fill almost completely. A reader may miss a slot while it moves, and then asks Pebble.

const (
	recordsPerBucket = cacheLineBytes / 8
	tagBits          = 20
	idBits           = 64 - tagBits
	idMask           = 1<<idBits - 1
	minBucketCount   = 256
	// growthLoadPercent is the use at which the index grows. Up to maxLoadPercent, nearly every key finds a free slot.
	growthLoadPercent, maxLoadPercent = 80, 96
)

type recordBucket [recordsPerBucket]atomic.Uint64

// recordTable is a hash table in which a key has a choice of two buckets. Any number of goroutines may use it.
type recordTable struct {
	// buckets is unmapped when the table is unreachable.
	buckets   []recordBucket
	usedCount atomic.Int64
}

// newRecordTable returns nil if the system has no room.
func newRecordTable(bucketCount int) *recordTable {
	buckets, memory := mapHugeTable[recordBucket](bucketCount)
	if buckets == nil {
		return nil
	}
	created := &recordTable{buckets: buckets}
	runtime.AddCleanup(created, unmapMemory, memory)
	return created
}

func (t *recordTable) getLoadPercent() float64 {
	return 100 * float64(t.usedCount.Load()) / float64(recordsPerBucket*len(t.buckets))
}

func (t *recordTable) findBuckets(hash uint64) (buckets [2]*recordBucket, tag uint64) {
	offsets := t.findOffsets(hash)
	return [2]*recordBucket{&t.buckets[offsets[0]], &t.buckets[offsets[1]]}, hash << idBits
}

func (t *recordTable) findOffsets(hash uint64) [2]int {
	first := scaleHash(hash, len(t.buckets))
	return [2]int{first, t.findOtherOffset(first, hash<<idBits)}
}

// findOtherOffset returns the other bucket of a slot, or of a tag, in the bucket at offset. It is its own inverse.
func (t *recordTable) findOtherOffset(offset int, slot uint64) int {
	const oddMultiplier = 0x9e3779b97f4a7c15
	other := scaleHash(slot>>idBits*oddMultiplier, len(t.buckets)) - offset
	if other < 0 {
		other += len(t.buckets)
	}
	return other
}

// findSlot returns the low bits of an ID, or 0. t may be nil.
func (t *recordTable) findSlot(hash uint64) uint64 {
	if t == nil {
		return 0
	}
	defer runtime.KeepAlive(t)
	buckets, tag := t.findBuckets(hash)
	for _, bucket := range buckets {
		for i := range bucket {
			if slot := bucket[i].Load(); slot != 0 && slot&^idMask == tag {
				return slot & idMask
			}
		}
	}
	return 0
}

func (t *recordTable) prefetchBuckets(hash uint64) {
	buckets, _ := t.findBuckets(hash)
	cpucache.Prefetch(buckets[0])
	cpucache.Prefetch(buckets[1])
}

// setRecords gives the key of each hash the record with the ID at the same offset, or none for 0. It returns how many of
// the keys without a record had a slot.
func (t *recordTable) setRecords(hashes, ids []uint64) (removedCount int64) {
	for _, hash := range hashes {
		t.prefetchBuckets(hash)
	}
	addedCount := int64(0)
	for i, hash := range hashes {
		change := t.setRecord(hash, ids[i])
		addedCount += change
		removedCount += max(-change, 0)
	}
	t.usedCount.Add(addedCount)
	return removedCount
}

// setRecord returns the change in the number of used slots.
func (t *recordTable) setRecord(hash, id uint64) (change int64) {
	buckets, tag := t.findBuckets(hash)
	pending := uint64(0)
	if id != 0 {
		pending = tag | id&idMask
	}
	// In each bucket, oldest is a free slot, or else that of the oldest record.
	var oldest [2]*atomic.Uint64
	var freeCounts [2]int
	oldestIDs := [2]uint64{idMask + 1, idMask + 1}
	for side, bucket := range buckets {
		if side == 1 && bucket == buckets[0] {
			break
		}
		for i := range bucket {
			slot := bucket[i].Load()
			switch {
			case slot != 0 && slot&^idMask == tag:
				if bucket[i].Store(pending); pending == 0 {
					change--
				}
				pending = 0
			case slot == 0:
				freeCounts[side]++
			}
			if slot&idMask < oldestIDs[side] {
				oldest[side], oldestIDs[side] = &bucket[i], slot&idMask
			}
		}
	}
	if pending == 0 {
		return change
	}
	if freeCounts == [2]int{} && t.moveSlot(hash, pending) {
		return change + 1
	}
	side := 0
	if freeCounts[1] > freeCounts[0] || (freeCounts[0] == 0 && oldestIDs[1] < oldestIDs[0]) {
		side = 1
	}
	// Two scanners may choose one slot. The key that loses it is merely unknown.
	if oldest[side].Swap(pending) == 0 {
		change++
	}
	return change
}

// moveSlot moves a slot from one of the full buckets of hash to its other bucket, and stores pending in its position.
// It returns false if all of those are full too.
func (t *recordTable) moveSlot(hash, pending uint64) bool {
	for _, offset := range t.findOffsets(hash) {
		bucket := &t.buckets[offset]
		var slots [recordsPerBucket]uint64
		var others [recordsPerBucket]*recordBucket
		for i := range bucket {
			slots[i] = bucket[i].Load()
			others[i] = &t.buckets[t.findOtherOffset(offset, slots[i])]
			cpucache.Prefetch(others[i])
		}
		for i, other := range others {
			for j := range other {
				// If another scanner moves the same slot, it exists twice. A drain replaces or clears both.
				if other[j].Load() == 0 && other[j].CompareAndSwap(0, slots[i]) {
					bucket[i].Store(pending)
					return true
				}
			}
		}
	}
	return false
}

// recordIndex keeps a recordTable of a fitting size. rowFilter.commitMutex guards its changes, and its scans fill it.
type recordIndex struct {
	maxBucketCount int
	// current is nil while the value log is empty. next, if set, replaces it once it is filled. Every slot of either is
	// right, so both serve reads.
	current, next atomic.Pointer[recordTable]
	// deleted holds the spans of rows that Pebble has deleted without naming their keys. It is immutable, and ascending in
	// both bounds.
	deleted atomic.Pointer[[]span]
	// tables has the getTableBit of every key that has had a slot.
	tables atomic.Uint64
}

// findRecord returns the ID of a record that is either key's row or another key's, or 0.
func (x *recordIndex) findRecord(hash uint64, key []byte, log *valuelog.Log) uint64 {
	lowBits := x.current.Load().findSlot(hash)
	if lowBits == 0 {
		lowBits = x.next.Load().findSlot(hash)
	}
	if lowBits == 0 || x.isDeleted(key) {
		return 0
	}
	logEnd := log.GetEnd()
	return logEnd - (logEnd-lowBits)&idMask
}

// prefetchBuckets starts the loads of findRecord.
func (x *recordIndex) prefetchBuckets(hash uint64) {
	if table := x.current.Load(); table != nil {
		table.prefetchBuckets(hash)
	}
}

func (x *recordIndex) isDeleted(key []byte) bool {
	deleted := x.deleted.Load()
	if deleted == nil {
		return false
	}
	offset, isLower := slices.BinarySearchFunc(*deleted, key, func(keys span, key []byte) int {
		return bytes.Compare(keys.lower, key)
	})
	return isLower || (offset > 0 && (*deleted)[offset-1].contains(key))
}

// deleteSpan makes the index ignore keys from now on. A dropped table's ID is never used again.
func (x *recordIndex) deleteSpan(keys span) {
	spans := []span{keys}
	if deleted := x.deleted.Load(); deleted != nil {
		spans = append(spans, *deleted...)
	}
	slices.SortFunc(spans, func(a, b span) int { return bytes.Compare(a.lower, b.lower) })
	for i := 1; i < len(spans); i++ {
		if bytes.Compare(spans[i].upper, spans[i-1].upper) < 0 {
			spans[i].upper = spans[i-1].upper
		}
	}
	x.deleted.Store(&spans)
}

// setRecords is recordTable.setRecords for a drain.
func (x *recordIndex) setRecords(hashes, ids []uint64) (removedCount int64) {
	if table := x.next.Load(); table != nil {
		table.setRecords(hashes, ids)
	}
	if table := x.current.Load(); table != nil {
		return table.setRecords(hashes, ids)
	}
	return 0
}

func (x *recordIndex) getMaxRowCount() int64 {
	return int64(x.maxBucketCount) * recordsPerBucket * maxLoadPercent / 100
}

// needsGrowth takes the number of records in the value log, including its garbage.
func (x *recordIndex) needsGrowth(recordCount int64) bool {
	table := x.current.Load()
	if table == nil {
		return recordCount > 0
	}
	return len(table.buckets) < x.maxBucketCount && table.getLoadPercent() > growthLoadPercent
}

// getGrowthPressure paces the scan that fills a larger table. It reaches 1 before the current table loses many keys.
func (x *recordIndex) getGrowthPressure() float64 {
	return scaleBetween(x.current.Load().getLoadPercent(), growthLoadPercent, growthLoadPercent+10)
}

// chooseBucketCount skips the sizes near the limit, so that the old and the new table together exceed it by at most a quarter.
func (x *recordIndex) chooseBucketCount(recordCount int64) int {
	bucketCount := max(int(recordCount*3/2/recordsPerBucket), minBucketCount)
	if table := x.current.Load(); table != nil {
		// The slots of dropped tables also fill a table, and the new one will not have them.
		bucketCount = max(bucketCount, min(2*len(table.buckets), int(3*recordCount/recordsPerBucket)))
	}
	if bucketCount > x.maxBucketCount/4 {
		return x.maxBucketCount
	}
	return bucketCount
}

// beginFill makes drains update table.
func (x *recordIndex) beginFill(table *recordTable) {
	if !x.current.CompareAndSwap(nil, table) {
		x.next.Store(table)
	}
}

func (x *recordIndex) endFill() {
	if table := x.next.Load(); table != nil {
		x.current.Store(table)
		x.next.Store(nil)
	}
}
