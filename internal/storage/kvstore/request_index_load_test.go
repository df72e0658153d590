package kvstore

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/codec/logentry"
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

// F750: one goroutine loaded the first 6 million log indexes.
func TestOpenLoadsTwoMillionIndexesInSeveralSegments(t *testing.T) {
	const frameCount, frameLength = 201, 10_000
	f := newPebbleFixture(t)
	entries := slices.Repeat([]*logentry.Entry{{Kind: logentry.KindNoop}}, frameLength)
	for number := range frameCount {
		entries[0] = newWriteEntry(newPut(1, "key", "value"))
		entries[0].ID = newRequestID(number)
		require.NoError(t, applyEntries(f.Store, 1, entries...))
	}
	require.NoError(t, f.Close())
	f.openStore()
	require.Greater(t, len(*f.requests.filters.Load()), 1)
	for number := range frameCount {
		require.NotEmpty(t, f.requests.findCandidates(newRequestID(number)), "request %d", number)
	}
}
