package api

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
)

func listPartitionsOfKey(key string, count int) (indexes []int) {
	for index := range count {
		if (PartitionSet{Partition{Index: index, Count: count}, 1}).ContainsHash(ComputeKeyHash([]byte(key))) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// Stored cursors depend on these values, which are from Python: zlib.crc32(key) * count >> 32. Never change them.
func TestPartitionOfAKeyNeverChanges(t *testing.T) {
	counts := [...]int{1, 3, 4, 512}
	for key, expected := range map[string][len(counts)]int{
		"": {0, 0, 0, 0}, "123456789": {0, 2, 3, 407}, "booking-1": {0, 2, 3, 482}, "booking-2": {0, 1, 1, 208},
		"sailing/HEL-TLL": {0, 0, 0, 77}, "\xff\x00": {0, 2, 3, 421},
	} {
		for i, count := range counts {
			assert.Equal(t, []int{expected[i]}, listPartitionsOfKey(key, count), "key %q, count %d", key, count)
		}
		assert.True(t, new(ChangesRequest).GetPartitions().ContainsHash(ComputeKeyHash([]byte(key))))
	}
}

func TestSerialKeysSpreadEvenly(t *testing.T) {
	const keyCount = 20_000
	for _, format := range []string{"%d", "booking-%08d", "%x/events"} {
		for _, count := range []int{2, 3, 16, 50} {
			keyCounts := make([]int, count)
			for serial := range keyCount {
				keyCounts[listPartitionsOfKey(fmt.Sprintf(format, serial), count)[0]]++
			}
			for _, actual := range keyCounts {
				assert.InEpsilon(t, keyCount/count, actual, 0.2, "format %q, count %d", format, count)
			}
		}
	}
}
