package kvstore

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/storage"
)

// countingReader counts the bytes that the row cache loads.
type countingReader struct {
	reader
	byteCount int
}

func (r *countingReader) get(key []byte, visit func(value []byte) error) error {
	return r.reader.get(key, func(value []byte) error {
		r.byteCount += len(value)
		return visit(value)
	})
}

func TestConditionsLoadALargeValueAtMostOnce(t *testing.T) {
	f := newPebbleFixture(t)
	buffer := f.database.(*writeBuffer)
	buffer.filter.records.deleteSpan(newPrefixSpan(prefixRow)) // The reads then use base in both layouts.
	loads := &countingReader{reader: buffer.base}
	buffer.base = loads
	write := func(change logentry.Write) {
		require.NoError(t, applyEntries(f.Store, 0, newWriteEntry(change)))
		require.NoError(t, f.Flush())
	}
	read := func(options storedvalue.ReadOptions) storedvalue.Value {
		value, err := f.Get(1, []byte("k"), options)
		require.NoError(t, err)
		return value
	}
	counterOnly := storedvalue.ReadOptions{CounterOnly: true}
	readRepeatedly := func() {
		for _, options := range []storedvalue.ReadOptions{counterOnly, {VersionOnly: true}, {MaxValueBytes: 1000}} {
			expected := storedvalue.Value{Found: true, Version: f.GetApplied(), OmittedBytes: api.MaxValueBytes}
			require.Equal(t, expected, read(options))
		}
	}
	write(newPut(1, "k", strings.Repeat("x", api.MaxValueBytes)))
	readRepeatedly()
	require.Zero(t, loads.byteCount)

	buffer.cache.summaries.rows.reset()
	readRepeatedly()
	require.InDelta(t, api.MaxValueBytes, loads.byteCount, 100)
	require.Len(t, read(storedvalue.ReadOptions{MaxValueBytes: api.MaxValueBytes}).Data, api.MaxValueBytes)

	write(newPut(1, "k", "5"))
	require.Equal(t, "5", string(read(counterOnly).Data))
	write(newPut(1, "k", "-"+strings.Repeat("0", maxCachedBytes)+"7"))
	require.Equal(t, "-7", string(read(counterOnly).Data))
	write(logentry.Write{Table: 1, Key: []byte("k"), Delete: true})
	require.False(t, read(counterOnly).Found)
}

func TestSpareRowsOfARangeStayWithinStopBytes(t *testing.T) {
	f := newPebbleFixture(t)
	large := newPut(1, "c", strings.Repeat("x", api.MaxValueBytes))
	require.NoError(t, applyEntries(f.Store, 0, newWriteEntry(newPut(1, "a", "1"), newPut(1, "b", "2"), large)))
	rows, next, err := f.ReadRange(storage.RangeQuery{Table: 1, Limit: 5, SpareCount: 4, StopBytes: 1000})
	require.NoError(t, err)
	require.Len(t, rows, 2)
	require.Equal(t, "c", string(next))
}
