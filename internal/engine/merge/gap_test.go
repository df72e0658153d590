package merge

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/storage"
)

func newUndecidedPairWrite(index uint64) *logentry.Entry {
	write := newUndecidedWrite(index, nil)
	write.WeakRules = []uint64{pairRule.Fingerprint()}
	return write
}

// newGapFixture returns a fence under pairRule. Only oldLeader holds the undecided orphan 11, and its log lacks 12.
func newGapFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.getFence().Grants[0].Rule = pairRule
	f.addOrphan(oldLeader, logentry.Header{FirstIndex: 11}, newUndecidedPairWrite(11))
	f.addOrphan(oldLeader, logentry.Header{FirstIndex: 13}, &logentry.Entry{Kind: logentry.KindNoop})
	return f
}

// F930: the other two nodes prove that the write has one copy.
func TestGapAbandonsNoGrantThatTheOtherNodesCover(t *testing.T) {
	f := newGapFixture(t)
	f.requireLift(11)
	f.requireMerged()
}

// F930: replica may have rolled back the write, and the gap may have had its decision.
func TestUndecidedOrphanBeforeAGapIsMergedOnlyOnceItHasMetItsRule(t *testing.T) {
	f := newGapFixture(t)
	f.nodes[replica].report.CompleteEpoch = 0
	f.requireWait(replica)
	f.requireMerged()

	f.addOrphan(replica, logentry.Header{FirstIndex: 11}, newUndecidedPairWrite(11))
	f.requireLift(11, fencedTable)
	f.requireMerged(11)
	require.Zero(t, f.getFence().Undecided.Count)
}

func TestUndecidedIntentBeforeAGapIsResumedOnlyOnceItHasMetItsRule(t *testing.T) {
	f := newFixture(t)
	f.getFence().Grants[0].Rule = pairRule
	f.store.intents = []storage.Intent{{Index: forkIndex, Entry: newUndecidedPairWrite(forkIndex)}}
	f.addOrphan(oldLeader, logentry.Header{FirstIndex: 12}, &logentry.Entry{Kind: logentry.KindNoop})
	f.nodes[newLeader].report.DurableIndex = forkIndex - 1
	f.nodes[replica].report = Message{DurableIndex: forkIndex - 1}
	f.requireWait(replica)
	f.requireMerged()

	f.nodes[replica].report.DurableIndex = forkIndex
	f.requireLift(forkIndex, fencedTable)
	f.requireMerged(forkIndex)
	require.Zero(t, f.getFence().Undecided.Count)
}
