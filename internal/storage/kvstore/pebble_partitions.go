package kvstore

import (
	"bytes"
	"sort"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// A compaction takes every file that overlaps its input. Pebble's own split keys move with each flush, so with random
// keys one compaction takes all of L0 and the base level, and no other can run. Files that end at the same keys in
// every flush and level form partitions that compact in parallel, each with a part of the temporary space. The keys are
// not stored, and affect no result. See journal/store-steady-state.md.

// partitionsPerBuffer is the number of partitions in the flush of a full write buffer.
const partitionsPerBuffer = 8

// partitioner holds the keys at which flushes and compactions start a new file.
type partitioner struct {
	// splitKeys is an immutable, ascending list. Only drains replace it.
	splitKeys atomic.Pointer[[][]byte]
}

func (p *partitioner) getSplitKeys() [][]byte {
	if keys := p.splitKeys.Load(); keys != nil {
		return *keys
	}
	return nil
}

// balancePartitions takes the keyCount ascending keys of a flush. It merges partitions that have less than half of
// targetCount of them, and splits those that have at least twice as many.
func (p *partitioner) balancePartitions(keyCount, targetCount int, getKey func(index int) []byte) {
	var splitKeys [][]byte
	startIndex := 0
	endPartition := func(endIndex int) {
		partCount := (endIndex - startIndex) / targetCount
		for part := 1; part < partCount; part++ {
			splitKeys = append(splitKeys, bytes.Clone(getKey(startIndex+(endIndex-startIndex)*part/partCount)))
		}
		startIndex = endIndex
	}
	for _, splitKey := range p.getSplitKeys() {
		endIndex := sort.Search(keyCount, func(index int) bool { return bytes.Compare(getKey(index), splitKey) >= 0 })
		if 2*(endIndex-startIndex) >= targetCount {
			endPartition(endIndex)
			splitKeys = append(splitKeys, splitKey)
		}
	}
	endPartition(keyCount)
	p.splitKeys.Store(&splitKeys)
}

// findPartitionEnd implements pebble.SpanPolicyFunc. The rows always start a partition: request records expire
// together, so files that hold no rows are deleted without a rewrite.
func (p *partitioner) findPartitionEnd(startKey []byte) (policy pebble.SpanPolicy, endKey []byte, err error) {
	if firstRowKey := []byte{prefixRow}; bytes.Compare(startKey, firstRowKey) < 0 {
		return policy, firstRowKey, nil
	}
	for _, splitKey := range p.getSplitKeys() {
		if bytes.Compare(startKey, splitKey) < 0 {
			return policy, splitKey, nil
		}
	}
	return policy, nil, nil
}
