package kvstore

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSegmentedLoadFindsAndExpiresEveryRequest(t *testing.T) {
	const entryCount = 1000
	hasID := func(index uint64) bool { return index > 10 && (index < 300 || index > 600) }
	f := newPebbleFixture(t)
	for index := uint64(1); index <= entryCount; index++ {
		entry := newWriteEntry(newPut(1, "key", "value"))
		if hasID(index) {
			entry.ID = newRequestID(int(index))
		}
		require.NoError(t, applyEntries(f.Store, 100*int64(index), entry))
	}
	loaded, err := loadRequestIndex(f.database, &f.retention, 1)
	require.NoError(t, err)
	require.Greater(t, len(*loaded.filters.Load()), 10)
	for index := range uint64(entryCount + 1) {
		containsIndex := func(indexes indexSpan) bool { return indexes.first <= index && index <= indexes.last }
		isFound := slices.ContainsFunc(loaded.findCandidates(newRequestID(int(index))), containsIndex)
		require.Equal(t, hasID(index), isFound, "index %d", index)
	}
	require.Equal(t, f.requests.periods.chargedBytes, loaded.periods.chargedBytes)
	firstIndex, endIndex := loaded.expire(f.retention.recordMillis + 100*800)
	require.EqualValues(t, 11, firstIndex)
	require.InDelta(t, 700, endIndex, 100)
}
