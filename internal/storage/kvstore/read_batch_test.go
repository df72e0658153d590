package kvstore

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/storage"
)

func TestRowsWithoutASlotAreSearchedInParallel(t *testing.T) {
	f := newPebbleFixture(t)
	applyKeys(t, f.Store, 0, maxSearcherCount)
	require.NoError(t, f.Flush())
	// Each search ends only after all have begun.
	var begun sync.WaitGroup
	begun.Add(maxSearcherCount)
	buffer := f.database.(*writeBuffer)
	buffer.base = delayedReader{buffer.base, func() {
		begun.Done()
		begun.Wait()
	}}
	reads := make([]storage.RowRead, maxSearcherCount)
	for i := range reads {
		reads[i] = storage.RowRead{Table: 1, Key: fmt.Append(nil, i)}
	}
	require.NoError(t, f.GetRows(reads))
	for _, read := range reads {
		require.Equal(t, "v", string(read.Value.Data))
	}
	metrics, err := f.GetMetrics()
	require.NoError(t, err)
	require.EqualValues(t, len(reads), metrics.UnindexedReadCount)
}
