package kvstore

import (
	"slices"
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

// It includes the spans whose lower bound exceeds the upper.
func TestMaskedScanOfEverySpan(t *testing.T) {
	const keyCount = 6
	encodeKey := func(number int) []byte { return encodeTableKey(prefixRow, 1, []byte{byte(number)}) }
	runOnBackends(t, func(t *testing.T, newFixture func() *fixture) {
		base := newFixture().database
		require.NoError(t, base.update(func(changes batch) error {
			for number := range keyCount {
				changes.set(encodeKey(number), nil, []byte{byte(number)})
			}
			return nil
		}))
		require.NoError(t, base.flush())
		first, second := span{lower: encodeKey(1), upper: encodeKey(4)}, span{lower: encodeKey(2), upper: encodeKey(3)}
		for bounds := range (keyCount + 1) * (keyCount + 1) {
			keys := span{lower: encodeKey(bounds / (keyCount + 1)), upper: encodeKey(bounds % (keyCount + 1))}
			expected := slices.DeleteFunc([]byte{0, 4, 5}, func(number byte) bool {
				return !keys.contains(encodeKey(int(number)))
			})
			for _, order := range []direction{ascending, descending} {
				actual := []byte{}
				require.NoError(t, maskedScanner{maskedScanner{base, first}, second}.scan(keys, order, func(_, value []byte) error {
					actual = append(actual, value...)
					return nil
				}))
				require.Equal(t, expected, actual, "%x to %x", keys.lower, keys.upper)
				slices.Reverse(expected)
			}
		}
	})
}
