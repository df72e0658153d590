package kvstore

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPartitionsAreStableAndFollowTheKeys(t *testing.T) {
	const targetCount = 1000
	var p partitioner
	random := rand.New(rand.NewPCG(1, 0))
	// flushKeys returns the number of keys in each partition, by its end key.
	flushKeys := func(keyCount int, lower, upper uint64) map[string]int {
		numbers := make([]uint64, keyCount)
		for index := range numbers {
			numbers[index] = lower + random.Uint64N(upper-lower)
		}
		slices.Sort(numbers)
		getKey := func(index int) []byte { return encodeIndexKey(prefixRow, numbers[index]) }
		p.balancePartitions(keyCount, targetCount, getKey)
		counts := map[string]int{}
		for index := range numbers {
			_, endKey, err := p.findPartitionEnd(getKey(index))
			require.NoError(t, err)
			counts[string(endKey)]++
			require.Less(t, counts[string(endKey)], 2*targetCount)
		}
		return counts
	}
	require.Len(t, flushKeys(8*targetCount, 0, 1<<40), 8)
	firstKeys := p.getSplitKeys()
	for range 20 {
		flushKeys(6*targetCount+random.IntN(2*targetCount), 0, 1<<40)
		require.Equal(t, firstKeys, p.getSplitKeys())
	}
	require.Len(t, flushKeys(8*targetCount, 1<<40, 1<<41), 8)
	require.Len(t, p.getSplitKeys(), 7)
	require.Len(t, flushKeys(targetCount/3, 0, 1<<41), 1)
	require.Empty(t, flushKeys(0, 0, 1))
}

func TestRequestRecordsShareNoPartitionWithRows(t *testing.T) {
	_, endKey, err := new(partitioner).findPartitionEnd(encodeIndexKey(prefixRequests, 1))
	require.NoError(t, err)
	require.Equal(t, newPrefixSpan(prefixRow).lower, endKey)
}
