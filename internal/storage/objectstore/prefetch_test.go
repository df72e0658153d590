package objectstore

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestPrefetchReadsExactlyAheadCountFurtherObjects(t *testing.T) {
	const keyCount = 10
	keys := func(yield func(int, error) bool) {
		for key := 0; key < keyCount && yield(key, nil); {
			key++
		}
	}
	for _, aheadCount := range []int{0, PrefetchCount} {
		synctest.Test(t, func(t *testing.T) {
			var readCount atomic.Int64
			expectedKey := 0
			for key, err := range Prefetch(t.Context(), keys, aheadCount, func(_ context.Context, key int) (int, error) {
				readCount.Add(1)
				return key, nil
			}) {
				synctest.Wait()
				require.NoError(t, err)
				require.Equal(t, expectedKey, key)
				require.EqualValues(t, min(key+1+aheadCount, keyCount), readCount.Load())
				expectedKey++
			}
			require.Equal(t, keyCount, expectedKey)
		})
	}
}
