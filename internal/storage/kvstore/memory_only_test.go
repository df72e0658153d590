package kvstore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/storage"
)

func TestMemoryOnlyGetServesBufferedAndCachedRows(t *testing.T) {
	f := newPebbleFixture(t)
	memoryOnly := storedvalue.ReadOptions{MemoryOnly: true}
	require.NoError(t, applyEntries(f.Store, 0, newWriteEntry(newPut(1, "k", "v"))))
	value, err := f.Get(1, []byte("k"), memoryOnly)
	require.NoError(t, err)
	require.Equal(t, "v", string(value.Data))

	require.NoError(t, f.Close())
	f.openStore()
	_, err = f.Get(1, []byte("k"), memoryOnly)
	require.ErrorIs(t, err, storage.ErrNotInMemory)
	expected, err := f.Get(1, []byte("k"), storedvalue.ReadOptions{})
	require.NoError(t, err)
	value, err = f.Get(1, []byte("k"), memoryOnly)
	require.NoError(t, err)
	require.Equal(t, expected, value)
}

func TestMemoryOnlyGetRequestNeverMissesARecord(t *testing.T) {
	f := newPebbleFixture(t)
	query := storage.RequestQuery{Key: newRequestID(1), LegacyKey: newRequestID(1), MemoryOnly: true}
	record, err := f.GetRequest(query)
	require.NoError(t, err)
	require.False(t, record.Found)

	write := newWriteEntry(newPut(1, "k", "v"))
	write.ID = query.Key
	write.Fingerprint = 1
	require.NoError(t, applyEntries(f.Store, 0, write))
	require.NoError(t, f.Close())
	f.openStore()
	_, err = f.GetRequest(query)
	require.ErrorIs(t, err, storage.ErrNotInMemory)
}
