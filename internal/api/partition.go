package api

import (
	"fmt"
	"hash/crc32"
	"math/bits"
)

// MaxPartitionCount is below MaxOperations, so that one transaction can delete every cursor of a named consumer.
const MaxPartitionCount = 512

// Partition selects the keys whose hash falls in part Index, from 0, of Count equal ranges. The zero value selects all.
type Partition struct {
	Index int `json:"index"`
	Count int `json:"count"`
}

// ComputeKeyHash returns the hash that assigns key to a partition. Consumers' cursors depend on it, so it never changes.
// It is the CRC-32 of zlib, which every language's standard library has.
func ComputeKeyHash(key []byte) uint32 { return crc32.ChecksumIEEE(key) }

// ComputePartitionIndex returns the partition, out of count, of a result of ComputeKeyHash. A count of 0 gives 0.
func ComputePartitionIndex(keyHash uint32, count int) int {
	return int(uint64(keyHash) * uint64(count) >> 32)
}

// PartitionGroupSize is the number of consecutive partitions that one PartitionSet can select.
const PartitionGroupSize = 64

// PartitionSet selects the partition First.Index+i for each bit i of Mask.
type PartitionSet struct {
	First Partition
	Mask  uint64
}

// ContainsHash takes a result of ComputeKeyHash.
func (s PartitionSet) ContainsHash(keyHash uint32) bool {
	// A negative offset wraps around, and so shifts out every bit.
	return s.Mask>>uint(ComputePartitionIndex(keyHash, s.First.Count)-s.First.Index)&1 != 0
}

// ListOffsets yields the set bits of Mask in ascending order.
func (s PartitionSet) ListOffsets(yield func(offset int) bool) {
	for mask := s.Mask; mask != 0 && yield(bits.TrailingZeros64(mask)); {
		mask &= mask - 1
	}
}

// Validate returns an error unless p is a partition. The zero value is none.
func (p Partition) Validate() error {
	if p.Count < 1 || p.Count > MaxPartitionCount {
		return fmt.Errorf("the partition count is %d; expected 1 to %d", p.Count, MaxPartitionCount)
	}
	if p.Index < 0 || p.Index >= p.Count {
		return fmt.Errorf("the partition index is %d; expected 0 to %d for a count of %d", p.Index, p.Count-1, p.Count)
	}
	return nil
}

// String returns the form "index/count".
func (p Partition) String() string { return fmt.Sprintf("%d/%d", p.Index, p.Count) }
