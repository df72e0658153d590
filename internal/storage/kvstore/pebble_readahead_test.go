package kvstore

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadaheadFollowsAScanBetweenIndexAndPointReads(t *testing.T) {
	const blockBytes, blockCount, indexOffset = 8 << 10, 1000, 1 << 40
	var file readaheadFile
	random := rand.New(rand.NewPCG(1, 0))
	var prefetchedOffset, prefetchCount int64
	for block := range int64(blockCount) {
		offset := (100 + block) * blockBytes
		if block > minSequentialReadCount {
			require.GreaterOrEqual(t, prefetchedOffset, offset+blockBytes)
		}
		if start, end := file.recordRead(offset, blockBytes); start < end {
			require.Equal(t, max(prefetchedOffset, offset), start)
			require.LessOrEqual(t, end, offset+blockBytes+maxReadaheadBytes)
			prefetchedOffset = end
			prefetchCount++
		}
		for _, otherOffset := range []int64{indexOffset, offset, random.Int64N(indexOffset), indexOffset} {
			start, end := file.recordRead(otherOffset, blockBytes)
			require.Equal(t, start, end)
		}
	}
	require.Less(t, prefetchCount, int64(blockCount/10))
}
