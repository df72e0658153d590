package kvstore

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/storedvalue"
)

// Table 1 has more keys than a page of the filter's scan, and table 2 follows it.
func TestFilterOmitsAScannedTableWithoutHidingItsRows(t *testing.T) {
	const keyCount = 2*rowPageKeyCount + 100
	var isListed atomic.Bool
	options := newTestOptions(emptyBallastFS{vfs.NewMem()})
	options.ListScannedTables = func() []api.TableID {
		if isListed.Load() {
			return []api.TableID{1}
		}
		return nil
	}
	for _, isFirstStart := range []bool{true, false} {
		isListed.Store(true)
		s, err := Open(testDirectory, options)
		require.NoError(t, err)
		buffer := s.database.(*writeBuffer)
		require.Eventually(t, func() bool { return buffer.filter.complete.Load() != nil }, testTimeout, pollInterval)
		if isFirstStart {
			applyKeys(t, s, 0, keyCount)
			require.NoError(t, applyEntries(s, 0, newWriteEntry(newPut(2, "key", "v"))))
			require.NoError(t, s.Flush())
		}
		isListed.Store(false)
		require.NoError(t, s.Flush())
		require.EqualValues(t, 1, buffer.filter.complete.Load().keyCount.Load())
		for number := 0; number < keyCount; number += 100 {
			value, err := s.Get(1, fmt.Append(nil, number), storedvalue.ReadOptions{})
			require.NoError(t, err)
			require.True(t, value.Found, "key %d", number)
		}
		value, err := s.Get(2, []byte("key"), storedvalue.ReadOptions{})
		require.NoError(t, err)
		require.True(t, value.Found)
		require.NoError(t, s.Close())
	}
}
