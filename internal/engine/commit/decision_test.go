package commit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/engine/replicastate"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/scope"
)

func TestOnlyFloorsThatAMajorityDoesNotImplyNeedADecision(t *testing.T) {
	for text, expectedCount := range map[string]int{
		strictText: 0, "MAJORITY CLUSTER": 0, "ANY 2 CLUSTER": 0, "ASYNC": 0, "ALL CLUSTER": 1, "ANY 4 CLUSTER": 1,
	} {
		f := newFixture(t)
		write := f.addWrite(f.compileScope(text))
		f.confirm(allNodes)
		require.Len(t, f.decidedIndexes, expectedCount, text)
		require.Equal(t, expectedCount == 0, write.State == Committed, text)
		f.confirm(0b00111)
		require.Nil(t, f.findResponse(write).Error, text)
	}
}

func TestAbortTimeoutDoesNotCoverTheDecision(t *testing.T) {
	f := newFixture(t)
	all := f.compileScope("ALL CLUSTER ABORT ON (timeout=10ms)")
	write := f.addWrite(all)
	f.confirm(allNodes)
	f.advance(20 * time.Millisecond)
	f.confirm(0b00111)
	require.Equal(t, api.Receipt{Rule: "ALL CLUSTER", ConfirmedBy: allNodes}, f.findResponse(write).Receipt)

	write = f.addWrite(all)
	f.confirm(allNodes)
	f.advance(10*time.Millisecond + recordTimeout)
	f.advance(recordTimeout)
	require.Equal(t, api.CodeUnknown, f.findResponse(write).Error.Code)
}

// The entry was logged for five data nodes, so it names no holders that could replace a lost decision.
func TestDecisionWithoutProofNeedsTwoCopiesAfterTheClusterShrinks(t *testing.T) {
	f := newFixture(t)
	write := f.addWrite(f.compileScope("ALL CLUSTER"))
	f.confirm(allNodes)
	require.Len(t, f.decidedIndexes, 1)
	f.state.Members = f.state.Members[:2]
	f.state.Grants = []metadata.Grant{
		{Epoch: 1, Rule: scope.NewBaseRule(0b11), Eligible: 0b11}, {Epoch: 1, Rule: scope.NewRule("", 0b1, 1), Eligible: 0b1},
	}
	f.grants.SetState(&f.state)
	for node, expected := range []State{Pending, Committed} {
		f.durable[node] = f.lastIndex
		f.grants.UpdateDesired(f.host.Time, replicastate.NewTracker(f.host.Time, 0b1), &f.durable, f.lastIndex)
		f.grants.UpdateSafeIndex(&f.durable)
		f.tracker.Advance(f.host.Time)
		require.Equal(t, f.lastIndex, f.grants.SafeIndex)
		require.Equal(t, expected, write.State)
	}
}

// The write meets the first step, but its decision only the second, so it continues as an await of the decision.
func TestContinuedWriteIsAnsweredAtOnceBesideAnEarlierWaitQueue(t *testing.T) {
	f := newFixture(t)
	f.state.Members[3].Group, f.state.Members[4].Group = "b", "b"
	f.addWrite(f.compileScope(strictText))
	f.confirm(allNodes)
	group := f.compileScope("ALL ORIGIN_GROUP DEGRADE ON (timeout=20ms) TO MAJORITY ORIGIN_GROUP")
	group.Monitor.Step = 1
	f.addWrite(group)
	f.confirm(0b00011)
	f.advance(11 * time.Millisecond)
	f.commitProposal()

	write := f.addWrite(group)
	f.confirm(0b00111)
	require.Equal(t, Pending, write.State)
	f.confirm(0b00011)
	require.NotNil(t, f.findResponse(write))
	require.Equal(t, "MAJORITY ORIGIN_GROUP", f.findResponse(write).Receipt.Rule)
}
