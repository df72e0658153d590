package merge

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage"
)

func TestFenceAwaitsTheOldLeaderAndMergesItsWrites(t *testing.T) {
	f := newFixture(t)
	f.addOrphanedWrites(oldLeader, 11, 12)
	f.nodes[oldLeader].isDown = true
	f.requireWait(oldLeader)

	f.nodes[oldLeader].isDown = false
	f.requireLift(12)
	f.requireMerged(11, 12)
	original, merged := newWrite(11), f.entries[0]
	require.Equal(t, logentry.KindMerged, merged.Kind)
	require.Equal(t, api.Position{Epoch: fencedEpoch, Index: 11}, merged.Version)
	require.Equal(t, original.ID, merged.ID)
	require.Equal(t, original.Writes, merged.Writes)
}

func TestLaterAbortRecordExcludesAWriteAndItsReaders(t *testing.T) {
	f := newFixture(t)
	f.addOrphanedWrites(oldLeader, 11, 12)
	f.addOrphan(oldLeader, logentry.Header{FirstIndex: 13}, newWrite(13, 11))
	f.addOrphan(oldLeader, logentry.Header{FirstIndex: 14, Aborted: []uint64{11}}, &logentry.Entry{
		Kind: logentry.KindNoop,
	})
	f.requireLift(14)
	f.requireMerged(12)
}

func TestReaderOfAWriteThatTheHistoryAbortedIsNotMerged(t *testing.T) {
	f := newFixture(t)
	f.store.aborted = []uint64{9}
	f.addOrphan(oldLeader, logentry.Header{FirstIndex: 11}, newWrite(11, 9))
	f.addOrphan(oldLeader, logentry.Header{FirstIndex: 12}, newWrite(12, 8))
	f.requireLift(12)
	f.requireMerged(12)
}

func TestWriteThatNeedsADecisionIsMergedOnlyWithOneOrAProof(t *testing.T) {
	f := newFixture(t)
	proof := &logentry.Proof{Nodes: allNodes, Count: 2}
	f.addOrphan(replica, logentry.Header{FirstIndex: 11}, newUndecidedWrite(11, proof))
	for index := uint64(11); index <= 13; index++ {
		f.addOrphan(oldLeader, logentry.Header{FirstIndex: index}, newUndecidedWrite(index, proof))
	}
	f.addOrphan(oldLeader, logentry.Header{FirstIndex: 14, Decided: []uint64{13}}, &logentry.Entry{
		Kind: logentry.KindNoop,
	})
	f.requireLift(14)
	f.requireMerged(11, 13)
}

func TestSilentHolderIsReplaced(t *testing.T) {
	f := newFixture(t)
	f.addOrphanedWrites(replica, 11, 12, 13)
	f.addOrphanedWrites(oldLeader, 11, 12, 13)
	require.True(t, f.runUntil(func() bool { return len(f.entries) == 1 }))
	require.Zero(t, f.nodes[replica].fetchCount)
	f.nodes[oldLeader].isDown = true
	f.requireLift(13)
	f.requireMerged(11, 12, 13)
}

func TestLeaderReadsItsOwnOrphanLog(t *testing.T) {
	f := newFixture(t)
	f.addOrphanedWrites(newLeader, 11)
	f.addOrphanedWrites(oldLeader, 11)
	f.requireLift(11)
	require.Zero(t, f.nodes[oldLeader].fetchCount)
}

func TestShorterLogDoesNotReplaceTheLongest(t *testing.T) {
	f := newFixture(t)
	f.addOrphanedWrites(replica, 11)
	f.addOrphanedWrites(oldLeader, 11, 12)
	f.runStep()
	f.nodes[oldLeader].isDown = true
	f.requireWait(oldLeader)
	f.requireMerged()

	f.nodes[oldLeader].isDown = false
	f.requireLift(12)
	f.requireMerged(11, 12)
}

func TestAnotherHolderFillsAGap(t *testing.T) {
	f := newFixture(t)
	f.addOrphanedWrites(replica, 11, 12)
	f.addOrphanedWrites(oldLeader, 11, 13)
	f.requireLift(13)
	f.requireMerged(11, 12, 13)
}

func TestGapInEveryLogEndsTheMergeWithALoss(t *testing.T) {
	f := newFixture(t)
	f.addOrphanedWrites(oldLeader, 11, 13)
	f.requireLift(11, fencedTable)
	f.requireMerged(11)
}

func TestGapAwaitsTheNodesThatMayFillIt(t *testing.T) {
	for name, isDeclaredLost := range map[string]bool{"return": false, "declare-lost": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.getFence().Grants[0].Rule = pairRule
			addWrite := func(node api.NodeID, write *logentry.Entry, header logentry.Header) {
				write.WeakRules = []uint64{pairRule.Fingerprint()}
				f.addOrphan(node, header, write)
			}
			for _, node := range []api.NodeID{replica, oldLeader} {
				addWrite(node, newUndecidedWrite(11, nil), logentry.Header{FirstIndex: 11})
			}
			addWrite(oldLeader, newWrite(12), logentry.Header{FirstIndex: 12, Aborted: []uint64{11}})
			addWrite(replica, newWrite(13), logentry.Header{FirstIndex: 13})
			f.nodes[oldLeader].isDown = true
			f.requireWait(oldLeader)
			f.requireMerged()
			if isDeclaredLost {
				f.declareLost(oldLeader)
				f.requireLift(11, fencedTable)
				f.requireMerged(11)
				return
			}
			f.nodes[oldLeader].isDown = false
			f.requireLift(13)
			f.requireMerged(12, 13)
		})
	}
}

func TestGapAmongTheOrphansOfAnEarlierMergeIsPassed(t *testing.T) {
	f := newFixture(t)
	f.store.merged, f.store.lastMerged = []uint64{13}, 13
	f.addOrphanedWrites(oldLeader, 11, 13) // The missing entry has aborted the first.
	f.addOrphan(oldLeader, logentry.Header{FirstIndex: 14}, newWrite(14, 11))
	f.addOrphan(oldLeader, logentry.Header{FirstIndex: 15}, newWrite(15, 13))
	f.requireLift(15)
	f.requireMerged(15)
}

func TestLossWaitsBrieflyForANodeThatIsNotEligible(t *testing.T) {
	f := newFixture(t)
	f.getFence().Grants[0].Eligible = allNodes.Without(replica)
	f.addOrphanedWrites(replica, 11)
	f.nodes[replica].isDown = true
	f.declareLost(oldLeader)
	declaredAt := f.host.Time
	f.requireLift(forkIndex, fencedTable)
	require.GreaterOrEqual(t, f.host.Time-declaredAt, lossGrace)

	// The proposal may commit at any moment, and a write that is merged after the lift could overwrite a later read.
	f.nodes[replica].isDown = false
	f.requireLift(forkIndex, fencedTable)
	f.requireMerged()
}

func TestChangeOfTheFenceRestartsAProposedLift(t *testing.T) {
	f := newFixture(t)
	f.requireLift(forkIndex)
	f.declareLost(oldLeader)
	f.requireLift(forkIndex, fencedTable)
}

func TestLossKeepsWhatAnyNodeOffers(t *testing.T) {
	f := newFixture(t)
	f.addOrphanedWrites(replica, 11)
	f.declareLost(oldLeader)
	f.requireLift(11, fencedTable)
	f.requireMerged(11)
}

func TestLossExcludesWhatAnEarlierLeaderMerged(t *testing.T) {
	f := newFixture(t)
	f.store.lastMerged = 15
	f.declareLost(oldLeader)
	f.requireLift(15, fencedTable)
}

func TestTornAppendOfARestartedNodeEndsInALoss(t *testing.T) {
	f := newFixture(t)
	f.nodes[oldLeader].report = Message{DurableIndex: forkIndex, TornEpoch: fencedEpoch}
	f.requireLift(forkIndex, fencedTable)
}

func TestNewIncarnationAccountsOnlyWithTheLastStamp(t *testing.T) {
	f := newFixture(t)
	last := metadata.Stamp{Run: 1 << metadata.RunTimeBits, Counter: 7}
	f.state.Members[oldLeader].Incarnation = 2
	f.getFence().Replaced = api.NodeSet(0).With(oldLeader)
	f.getFence().Predecessors = map[api.NodeID]metadata.Predecessor{oldLeader: {Incarnation: 1, Stamp: last}}
	f.requireWait(oldLeader) // The replaced incarnation is still reporting.

	node, view := &f.nodes[oldLeader], &metadata.View{State: f.state, Incarnation: 2}
	node.reporter = NewReporter(f.host, node, view, []metadata.Stamp{{Run: last.Run, Counter: last.Counter - 1}})
	f.requireWait(oldLeader)
	node.reporter = NewReporter(f.host, node, view, []metadata.Stamp{last})
	f.requireLift(forkIndex)
}

func TestLiftWaitsUntilTheMergedWritesAreVisibleAndRedundant(t *testing.T) {
	f := newFixture(t)
	f.addOrphanedWrites(oldLeader, 11)
	f.isApplyStalled = true
	f.requireWait()
	f.requireMerged(11)

	f.isApplyStalled = false
	f.isOnOneNode = true
	f.requireWait(replica, oldLeader)

	f.isOnOneNode = false
	f.requireLift(11)
}

func TestIntentResumesBeforeTheOrphansIfItsDecisionIsAmongThem(t *testing.T) {
	f := newFixture(t)
	f.store.intents = []storage.Intent{
		{Index: 8, Entry: newUndecidedWrite(8, nil)},
		{Index: 9, Entry: newUndecidedWrite(9, nil)},
	}
	f.addOrphan(oldLeader, logentry.Header{FirstIndex: 11, Decided: []uint64{9}}, newWrite(11))
	f.requireLift(11)
	f.requireMerged(9, 11)
	require.Equal(t, logentry.KindResumed, f.entries[0].Kind)
}

func TestUndecidedIntentAwaitsARestartedSoleHolder(t *testing.T) {
	f := newFixture(t)
	proof := &logentry.Proof{Nodes: api.NodeSet(0).With(oldLeader), Count: 1}
	f.store.intents = []storage.Intent{{Index: 9, Entry: newUndecidedWrite(9, proof)}}
	f.nodes[oldLeader].report = Message{DurableIndex: 8}
	f.requireWait(oldLeader)

	f.nodes[oldLeader].report.DurableIndex = forkIndex
	f.requireLift(forkIndex)
	f.requireMerged(9)
}

func TestOfflineMergeKeepsUndecidedWritesAndSkipsAbortedOnes(t *testing.T) {
	f := newFixture(t)
	f.addOrphanedWrites(oldLeader, forkIndex, 11)
	f.addOrphan(oldLeader, logentry.Header{FirstIndex: 12, Aborted: []uint64{11}}, newUndecidedWrite(12, nil))
	scanFrames := func(visit func(*logentry.Frame) error) error {
		for _, frame := range f.nodes[oldLeader].frames {
			require.NoError(t, visit(&frame))
		}
		return nil
	}
	_, err := ConvertOrphans(&f.store, f.state.History, f.getFence(), 12, scanFrames,
		func(entry *logentry.Entry, isUndecided bool) error {
			require.True(t, isUndecided)
			f.entries = append(f.entries, entry)
			return nil
		})
	require.NoError(t, err)
	f.requireMerged(12)
}
