package merge

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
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

// F1040: a node outside the log grant returns with writes that its sole holder has lost.
func TestLiftNamesTheDroppedWritesOfASoleHolder(t *testing.T) {
	const unfencedTable = fencedTable + 1
	f := newFixture(t)
	f.getFence().LogCheck = &metadata.LogCheck{Tables: []api.TableID{fencedTable, unfencedTable}}
	addUnfencedWrite := func(index uint64) {
		write := newWrite(index)
		write.Writes[0].Table = unfencedTable
		f.addOrphan(replica, logentry.Header{FirstIndex: index}, write)
	}
	addUnfencedWrite(11)
	f.addOrphanedWrites(replica, 12)
	addUnfencedWrite(13)
	f.requireLift(12, fencedTable, unfencedTable)
	f.requireMerged(12)
	require.True(t, f.commands[0].LiftFence.IsPossible)

	lifted := f.applyLift()
	require.Len(t, lifted.Losses, 2)
	require.Equal(t, metadata.Loss{
		Epoch: fencedEpoch, AfterIndex: 10, LastIndex: 11, Tables: f.getFence().LogCheck.Tables, IsPossible: true,
	}, lifted.Losses[1])
}

// The table grant is covered by nodes that have not restarted, which says nothing about the log grant.
func TestLiftLeavesALossCheckForTheGatewaysOfALogCheck(t *testing.T) {
	f := newFixture(t)
	router := metadata.GatewayID{Node: api.NoNode, Router: 1}
	f.state.FirstGatewayEpoch, f.state.Gateways = fencedEpoch, []metadata.Gateway{{Epoch: fencedEpoch, GatewayID: router}}
	check := &metadata.LogCheck{Tables: []api.TableID{fencedTable, fencedTable + 1}}
	check.GatewayIDs = []metadata.GatewayID{router}
	f.getFence().LogCheck = check
	f.requireLift(forkIndex)
	require.Equal(t, check.Tables, f.commands[0].LiftFence.CheckedTables)
	require.Equal(t, check.Unreported, f.commands[0].LiftFence.Unreported)
}
