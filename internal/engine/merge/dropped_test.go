package merge

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage"
)

func TestLiftNamesTheDroppedWritesOfAPendingLoss(t *testing.T) {
	for _, hasPendingLoss := range []bool{false, true} {
		f := newFixture(t)
		f.getFence().HasPendingLoss = hasPendingLoss
		f.store.intents = []storage.Intent{
			{Index: 8, Entry: newUndecidedWrite(8, nil)}, {Index: 9, Entry: newUndecidedWrite(9, nil)},
		}
		majorityWrite, unfencedWrite := newWrite(12), newWrite(13)
		majorityWrite.WeakRules = nil
		unfencedWrite.Writes[0].Table = fencedTable + 1
		f.addOrphan(oldLeader, logentry.Header{FirstIndex: 11, Decided: []uint64{9}}, &logentry.Entry{Kind: logentry.KindNoop})
		f.addOrphan(oldLeader, logentry.Header{FirstIndex: 12}, majorityWrite)
		f.addOrphan(oldLeader, logentry.Header{FirstIndex: 13}, unfencedWrite)
		f.addOrphanedWrites(oldLeader, 14)
		// An earlier leader has merged 16, from a log that no reporter has.
		f.store.merged, f.store.lastMerged = []uint64{16}, 16
		var expected metadata.IndexRuns
		if hasPendingLoss {
			expected = metadata.NewIndexRuns([]uint64{8, 12, 15}, 1)
		}
		require.Equal(t, expected, f.requireCommand().LiftFence.DroppedWrites)
		f.requireMerged(9, 14)
	}
}
