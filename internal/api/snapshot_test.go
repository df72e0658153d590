package api

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzParseSnapshotID(f *testing.F) {
	for _, text := range []string{"s1-2a-1a3", "s1-02a-1a3", "s1-2a-1a3 ", "s0-0-0", "1:42", ""} {
		f.Add(text, uint64(1), uint64(42), int64(-7))
	}
	f.Fuzz(func(t *testing.T, text string, epoch, index uint64, unixMillis int64) {
		if id, err := ParseSnapshotID(text); err == nil {
			require.NotZero(t, id)
			require.Equal(t, text, id.String())
		}
		expected := SnapshotID{Position{epoch, max(index, 1)}, unixMillis}
		parsed, err := ParseSnapshotID(expected.String())
		require.NoError(t, err)
		require.Equal(t, expected, parsed)
	})
}
