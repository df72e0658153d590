package kvstore

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/codec/storedvalue"
)

func TestSnapshotsKeepTheirRowsButNotTheirGeneration(t *testing.T) {
	f := newPebbleFixture(t)
	expectedRows := map[*Snapshot][]string{}
	var rows []string
	for step := range 4 {
		value := fmt.Sprint(step)
		require.NoError(t, applyEntries(f.Store, 0, newWriteEntry(newPut(1, value, value), newPut(1, "last", value))))
		rows = append(rows, value+"="+value)
		for range step {
			snapshot, err := f.OpenSnapshot()
			require.NoError(t, err)
			expectedRows[snapshot] = append(rows[:len(rows):len(rows)], "last="+value)
		}
	}
	require.NoError(t, applyEntries(f.Store, 0, newWriteEntry(newPut(1, "last", "later"))))
	drained := f.database.(*writeBuffer).view.Load()[0]
	require.NoError(t, f.Flush())
	require.Zero(t, drained.referenceCount.Load())

	for snapshot, expected := range expectedRows {
		var scanned []string
		require.NoError(t, snapshot.Scan(1, func(key []byte, value storedvalue.Value) error {
			scanned = append(scanned, fmt.Sprintf("%s=%s", key, value.Data))
			return nil
		}))
		require.Equal(t, expected, scanned)
	}
	value, err := f.Get(1, []byte("last"), storedvalue.ReadOptions{})
	require.NoError(t, err)
	require.Equal(t, "later", string(value.Data))
}
