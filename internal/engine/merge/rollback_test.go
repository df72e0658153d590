package merge

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/scope"
	"github.com/tervola/quorate/internal/storage"
)

// Two reports cover a grant of pairRule, unless one of them is from a restarted node.
var pairRule = scope.NewRule("ANY 2 CLUSTER", allNodes, 2)

// inheritLog makes node a new incarnation that holds the whole log of predecessor.
func (f *fixture) inheritLog(node api.NodeID, predecessor metadata.Predecessor) {
	predecessor.Incarnation = 1
	predecessor.Stamp = metadata.Stamp{Run: 1 << metadata.RunTimeBits}
	f.state.Members[node].Incarnation = 2
	f.getFence().Replaced = api.NodeSet(0).With(node)
	f.getFence().Predecessors = map[api.NodeID]metadata.Predecessor{node: predecessor}
	view := &metadata.View{State: f.state, Incarnation: 2}
	f.nodes[node].reporter = NewReporter(f.host, &f.nodes[node], view, []metadata.Stamp{predecessor.Stamp})
}

func TestRestartedReporterDoesNotCoverAGrantWhileAnotherNodeMayReport(t *testing.T) {
	f := newFixture(t)
	f.getFence().Grants[0].Rule = pairRule
	f.nodes[oldLeader].isDown = true
	f.nodes[replica].report.CompleteEpoch = fencedEpoch + 1
	f.requireWait(oldLeader)
	f.inheritLog(oldLeader, metadata.Predecessor{})
	f.requireWait(oldLeader)

	f.nodes[replica].report.CompleteEpoch = fencedEpoch
	f.requireLift(forkIndex)
}

func TestFenceRecordsADoubtfulRuleBeforeItsUndecidedWriteIsMerged(t *testing.T) {
	f := newFixture(t)
	f.getFence().Grants[0].Rule = pairRule
	write := newUndecidedWrite(11, nil)
	write.WeakRules = []uint64{pairRule.Fingerprint()}
	f.addOrphan(replica, logentry.Header{FirstIndex: 11}, write)
	f.nodes[replica].report.CompleteEpoch = 0 // It may have lost the decision in a rollback.
	f.declareLost(oldLeader)
	require.Equal(t, &metadata.AbandonRule{FenceEpoch: fencedEpoch, Rule: pairRule.Text}, f.requireCommand().AbandonRule)
	f.requireMerged()

	f.getFence().AbandonedRules = []string{pairRule.Text}
	f.requireLift(11, fencedTable)
	f.requireMerged(11)
}

// newTornSoleHolderFixture has an undecided orphan that needs oldLeader.
func newTornSoleHolderFixture(t *testing.T) *fixture {
	f := newFixture(t)
	grant, write := &f.getFence().Grants[0], newUndecidedWrite(11, nil)
	grant.Eligible = api.NodeSet(0).With(oldLeader)
	grant.Rule = scope.NewRule("ALL ORIGIN_GROUP", grant.Eligible, 1)
	write.WeakRules = []uint64{grant.Rule.Fingerprint()}
	f.addOrphan(replica, logentry.Header{FirstIndex: 11}, write)
	f.nodes[oldLeader].report = Message{DurableIndex: forkIndex, TornEpoch: fencedEpoch}
	return f
}

// No read may show the orphan before it has met its floor.
func TestOrphanIsMergedOnlyAfterItsTornSoleHolderHasStoredIt(t *testing.T) {
	f := newTornSoleHolderFixture(t)
	f.requireWait(oldLeader)
	f.requireMerged()

	holder, source := &f.nodes[oldLeader], &f.nodes[replica]
	holder.frames, holder.report.Orphans = source.frames, source.report.Orphans
	f.requireLift(11, fencedTable)
	f.requireMerged(11)
}

func TestLossUnderOneGrantMergesNoUndecidedWriteOfAnother(t *testing.T) {
	const otherTable = fencedTable + 1
	f := newFixture(t)
	fence := f.getFence()
	fence.Grants = append(fence.Grants, metadata.Grant{
		Rule: pairRule, Eligible: allNodes, Tables: []api.TableID{otherTable},
	})
	write := newUndecidedWrite(11, nil)
	write.WeakRules = []uint64{pairRule.Fingerprint()}
	write.Writes[0].Table = otherTable
	f.addOrphan(replica, logentry.Header{FirstIndex: 11}, write)
	f.addOrphan(replica, logentry.Header{FirstIndex: 12}, newUndecidedWrite(12, nil))
	f.declareLost(oldLeader)
	f.requireLift(12, fencedTable)
	f.requireMerged(12)
}

func TestLogThatIsShorterThanItsKnownEndAccountsForNothing(t *testing.T) {
	f := newFixture(t)
	f.inheritLog(oldLeader, metadata.Predecessor{LogEnd: api.Position{Epoch: fencedEpoch, Index: 12}})
	f.addOrphanedWrites(oldLeader, 11)
	f.requireWait(oldLeader)
	f.addOrphanedWrites(oldLeader, 12)
	f.requireLift(12)
}

func TestBarredIncarnationCannotRuleOutALoss(t *testing.T) {
	f := newFixture(t)
	f.inheritLog(oldLeader, metadata.Predecessor{IsBarred: true})
	f.addOrphanedWrites(oldLeader, 11)
	f.requireLift(11, fencedTable)
	f.requireMerged(11)
}

func TestKnownEndOfARepairedLogProvesAnIntent(t *testing.T) {
	f := newFixture(t)
	proof := &logentry.Proof{Nodes: api.NodeSet(0).With(oldLeader), Count: 1}
	f.store.intents = []storage.Intent{{Index: 9, Entry: newUndecidedWrite(9, proof)}}
	f.inheritLog(oldLeader, metadata.Predecessor{LogEnd: api.Position{Epoch: fencedEpoch, Index: 9}})
	f.nodes[oldLeader].report.DurableIndex = 0
	f.requireLift(forkIndex)
	f.requireMerged(9)
}

func TestReaderOfASuspendedWriteThatWasResumedIsMerged(t *testing.T) {
	f := newFixture(t)
	f.store.aborted = []uint64{8}
	f.store.copyIndex = 9
	f.addOrphan(oldLeader, logentry.Header{FirstIndex: 11}, newWrite(11, 8))
	f.requireLift(11)
	f.requireMerged(11)
}

func TestExpiredFenceStillAwaitsASecondCopyOfOfferedWrites(t *testing.T) {
	f := newFixture(t)
	f.getFence().IsExpired = true
	rule := &f.getFence().Grants[0].Rule
	rule.Async = true
	write := newWrite(11)
	write.WeakRules = []uint64{rule.Fingerprint()}
	f.addOrphan(oldLeader, logentry.Header{FirstIndex: 11}, write)
	f.isOnOneNode = true
	f.requireWait(replica, oldLeader)
	f.requireMerged(11)
}
