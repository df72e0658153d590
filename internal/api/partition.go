package api

import (
	"fmt"
	"hash/crc32"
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

// ContainsHash takes a result of ComputeKeyHash.
func (p Partition) ContainsHash(keyHash uint32) bool {
	return uint64(keyHash)*uint64(p.Count)>>32 == uint64(p.Index)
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
