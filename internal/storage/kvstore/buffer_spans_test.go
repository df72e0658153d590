package kvstore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/codec/storedvalue"
)

func TestTableDropHidesEveryLayerWithoutADrain(t *testing.T) {
	f := newPebbleFixture(t)
	applyKeys(t, f.Store, 0, 1)
	require.NoError(t, f.Flush())
	requireKeys(t, f.Store, 1) // It fills the row cache.
	applyKeys(t, f.Store, 1, 1)
	buffer := f.database.(*writeBuffer)
	buffer.filter.commitMutex.Lock() // It blocks the drain.
	buffer.writeMutex.Lock()
	require.NoError(t, buffer.startDrain())
	buffer.writeMutex.Unlock()
	applyKeys(t, f.Store, 2, 1)
	drop := &logentry.Entry{Kind: logentry.KindCatalog, Catalog: &logentry.Catalog{NextTable: 2}}
	require.NoError(t, applyEntries(f.Store, 0, drop))

	requireNoRows := func() {
		require.Zero(t, f.countKeys(prefixRow))
		for _, key := range []string{"0", "1", "2"} {
			value, err := f.Get(1, []byte(key), storedvalue.ReadOptions{})
			require.NoError(t, err)
			require.False(t, value.Found, key)
		}
	}
	requireNoRows()
	buffer.filter.commitMutex.Unlock()
	require.NoError(t, f.Flush())
	requireNoRows()
}
