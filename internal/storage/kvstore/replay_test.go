package kvstore

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/storedvalue"
)

func listRows(t *testing.T, s *Store) (rows []string) {
	snapshot, err := s.OpenSnapshot()
	require.NoError(t, err)
	require.NoError(t, snapshot.scanRows(newPrefixSpan(prefixRow), func(key []byte, row storedvalue.Value) error {
		rows = append(rows, fmt.Sprintf("%q %v %d %s", key, row.Version, row.ExpiresAt, row.Data))
		return nil
	}))
	require.NoError(t, snapshot.Close())
	return rows
}

// exportIncrement reads the store's present state in several key ranges.
func exportIncrement(t *testing.T, s *Store, base api.Position) Pages {
	snapshot, err := s.OpenSnapshot()
	require.NoError(t, err)
	bound, err := snapshot.FindUnchangedBound(base)
	require.NoError(t, err)
	require.NoError(t, s.Flush())
	splitKeys, err := s.ListSplitKeys(4)
	require.NoError(t, err)
	var queries []ExportQuery
	var after []byte
	for _, through := range append(splitKeys, nil) {
		queries = append(queries, ExportQuery{After: after, Through: through, UnchangedBelow: bound})
		after = through
	}
	return exportPages(t, snapshot, queries...)
}

// The random log has aborts, table drops, and merges that depend on tombstones, which no export holds.
func TestIncrementsAndReplayReproduceTheRows(t *testing.T) {
	t.Parallel()
	for seed := range 4 * *seedCount {
		source := &randomRun{fixture: newPebbleFixture(t), random: rand.New(rand.NewPCG(seed, 1))}
		source.generateLog()
		pages, remaining := Pages(func(func([]byte, error) bool) {}), source.frames
		for _, frameCount := range []int{1 + source.random.IntN(150), 1 + source.random.IntN(10), source.random.IntN(10)} {
			base := source.GetApplied()
			require.NoError(t, source.Apply(remaining[:frameCount], source.aborted))
			remaining = remaining[frameCount:]
			pages = MergePages(exportIncrement(t, source.Store, base), pages)
		}
		restored := newPebbleFixture(t)
		require.NoError(t, restored.Import(pages, nil))
		for i, frame := range remaining[:30] {
			require.Equal(t, listRows(t, source.Store), listRows(t, restored.Store), "seed %d, frame %d", seed, i)
			require.NoError(t, source.Apply(remaining[i:i+1], source.aborted))
			superseded, err := source.CollectSuperseded(frame.FirstIndex, frame.LastIndex)
			require.NoError(t, err)
			require.NoError(t, restored.Replay(remaining[i:i+1], source.aborted, ReplayOptions{Superseded: superseded}))
		}
	}
}
