package backup

import (
	"context"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage/archive"
	"github.com/tervola/quorate/internal/storage/kvstore"
	"github.com/tervola/quorate/internal/storage/wal"
)

func TestLogSummaryNeverPrecedesAWriteAndIsExactWithTheWholeLog(t *testing.T) {
	t.Parallel()
	const frameCount = 40
	state := &metadata.State{Tables: []metadata.Table{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}}, History: metadata.History{{Epoch: 1, FirstIndex: 1}}}
	stepCount := 0
	for seed := range uint64(10) {
		random, directory := rand.New(rand.NewPCG(seed, 1)), t.TempDir()
		log, err := wal.Open(t.TempDir(), wal.Options{})
		require.NoError(t, err)
		data, err := kvstore.Open(directory, kvstore.Options{})
		require.NoError(t, err)
		expected, restartCount := map[api.TableID]uint64{1: 0, 2: 0, 3: 0, 4: 0}, 1+random.IntN(frameCount)
		for count := 1; count <= frameCount; count++ {
			header := logentry.Header{Epoch: 1, FirstIndex: data.GetApplied().Index + 1}
			entries := make([]*logentry.Entry, 1+random.IntN(3))
			var skipped []uint64
			for offset := range entries {
				entries[offset] = &logentry.Entry{}
				if table := api.TableID(1 + random.IntN(4)); random.IntN(1<<(2*table)) < 2 {
					entries[offset] = &logentry.Entry{Kind: logentry.KindWrite, Writes: []logentry.Write{{Table: table, Key: []byte("k")}}}
					if index := header.FirstIndex + uint64(offset); random.IntN(3) == 0 { // F1283.
						skipped = append(skipped, index)
					} else {
						expected[table] = index
					}
				}
			}
			frames := []logentry.Frame{logentry.EncodeFrame(header, entries, logentry.CompressionNone)}
			require.NoError(t, log.Append(frames))
			require.NoError(t, data.Apply(frames, skipped))
			if count == restartCount {
				require.NoError(t, data.Flush())
				require.NoError(t, data.Close())
				data, err = kvstore.Open(directory, kvstore.Options{})
				require.NoError(t, err)
			}
		}
		require.Equal(t, expected, summarizeLog(log, data, state, data.GetApplied()).LastWriteIndexes, seed)

		// F915: each step of a backup reads only a few frames.
		source := NewSource(data, nil)
		source.Archive, source.searchStepBytes = &archive.Source{Log: log}, 200
		begun, err := source.OpenSnapshot(BeginRequest{FormatVersion: formatVersion}, func() (*metadata.State, error) { return state, nil })
		require.NoError(t, err)
		for table, index := range begun.Log.LastWriteIndexes {
			require.GreaterOrEqual(t, index, expected[table], seed)
		}
		d := &download{snapshotID: begun.Checkpoint.ID, limiter: rate.NewLimiter(rate.Inf, kvstore.ExportPageBytes)}
		d.runAdmin = func(_ context.Context, _ string, request any) ([]byte, error) {
			stepCount++
			return source.ReadChunk(request.(ChunkRequest))
		}
		search := begun.LogSearch
		require.NoError(t, d.finishLogSearch(t.Context(), &search))
		require.Equal(t, expected, search.Log.LastWriteIndexes, seed)
		require.Equal(t, search, source.beginLogSearch(state, data.GetApplied()), "the next backup needs no further step")
		require.NoError(t, source.CloseSnapshot(d.snapshotID))
		require.NoError(t, log.Close())
		require.NoError(t, data.Close())
	}
	require.Positive(t, stepCount)
}
