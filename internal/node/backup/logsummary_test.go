package backup

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage/kvstore"
	"github.com/tervola/quorate/internal/storage/wal"
)

func TestLogSummaryNeverPrecedesAWriteAndIsExactWithTheWholeLog(t *testing.T) {
	t.Parallel()
	const frameCount = 40
	state := &metadata.State{Tables: []metadata.Table{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}}}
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
			for offset := range entries {
				entries[offset] = &logentry.Entry{}
				if table := api.TableID(1 + random.IntN(4)); random.IntN(1<<(2*table)) < 2 {
					entries[offset] = &logentry.Entry{Kind: logentry.KindWrite, Writes: []logentry.Write{{Table: table, Key: []byte("k")}}}
					expected[table] = header.FirstIndex + uint64(offset)
				}
			}
			frames := []logentry.Frame{logentry.EncodeFrame(header, entries, logentry.CompressionNone)}
			require.NoError(t, log.Append(frames))
			require.NoError(t, data.Apply(frames, nil))
			if count == restartCount {
				require.NoError(t, data.Flush())
				require.NoError(t, data.Close())
				data, err = kvstore.Open(directory, kvstore.Options{})
				require.NoError(t, err)
			}
		}
		require.Equal(t, expected, summarizeLog(log, data, state, data.GetApplied(), math.MaxInt).LastWriteIndexes, seed)
		for table, index := range summarizeLog(log, data, state, data.GetApplied(), 200).LastWriteIndexes {
			require.GreaterOrEqual(t, index, expected[table], seed)
		}
		require.NoError(t, log.Close())
		require.NoError(t, data.Close())
	}
}
