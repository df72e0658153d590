package kvstore

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestCompactionRewritesValuesOnlyIfL0IsALargeInput(t *testing.T) {
	s, err := Open(testDirectory, Options{FS: emptyBallastFS{vfs.NewMem()}, RequiresOldFormat: requireOldFormat})
	require.NoError(t, err)
	db := s.database.(*writeBuffer).db
	w := &workload{random: rand.New(rand.NewPCG(1, 0))}
	overwriteAndCompact := func(rowCounts ...int) (garbageBytes uint64) {
		for _, rowCount := range rowCounts {
			w.bookingCount = 0
			require.NoError(t, s.Apply(w.generateGroup(rowCount, w.generateInsert).frames, nil))
			require.NoError(t, s.Flush())
		}
		rows := newPrefixSpan(prefixRow)
		require.NoError(t, db.Compact(t.Context(), rows.lower, rows.upper, false))
		blobs := db.Metrics().BlobFiles
		return blobs.ValueSize - blobs.ReferencedValueSize
	}
	require.Zero(t, overwriteAndCompact(5000, 2000, 1000))
	require.Positive(t, overwriteAndCompact(100))
	require.Zero(t, overwriteAndCompact(3000))
	require.NoError(t, s.Close())
}
