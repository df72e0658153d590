package commit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/engine/monitor"
	"github.com/tervola/quorate/internal/engine/replicastate"
	"github.com/tervola/quorate/internal/host/hosttest"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/scope"
)

const (
	allNodes   = api.NodeSet(0b11111)
	strictText = "ALL CLUSTER DEGRADE ON (timeout=20ms) TO MAJORITY CLUSTER"
)

// fixture is the leader, node 0, of five data nodes whose epoch has started at index 1.
type fixture struct {
	metadata.Link
	t                *testing.T
	host             *hosttest.Host
	state            metadata.State
	grants           *Grants
	tracker          *Tracker
	durable, applied api.NodeIndexes
	lastIndex        uint64
	proposal         *metadata.SetGrants
	responses        []*api.Response
	abortedIndexes   []uint64
	decidedIndexes   []uint64
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, host: hosttest.New(), lastIndex: 1}
	f.state = metadata.State{
		Epoch: 1, Grants: []metadata.Grant{{Epoch: 1, Rule: scope.NewBaseRule(allNodes), Eligible: allNodes}},
	}
	for node := range allNodes.All() {
		f.state.Members = append(f.state.Members, metadata.Member{ID: node, Group: "a", CaughtUp: true})
	}
	f.grants = NewGrants(f.host, f, 1, 1)
	f.grants.SetState(&f.state)
	f.tracker = NewTracker(f.host, f.grants, &f.durable, &f.applied, func(indexes []uint64) uint64 {
		f.abortedIndexes = append(f.abortedIndexes, indexes...)
		f.lastIndex++
		return f.lastIndex
	})
	f.tracker.LogDecision = func(indexes []uint64) uint64 {
		f.decidedIndexes = append(f.decidedIndexes, indexes...)
		f.lastIndex++
		return f.lastIndex
	}
	f.tracker.Nodes = allNodes
	f.confirm(allNodes)
	return f
}

func (f *fixture) ProposeAsLeader(command metadata.LeaderCommand) { f.proposal = command.SetGrants }

func (f *fixture) AddResponse() *api.Response {
	f.responses = append(f.responses, new(api.Response))
	return f.responses[len(f.responses)-1]
}

func (f *fixture) compileScope(text string) *Scope {
	compiled, err := scope.Compile(text, f.state.GetTopology())
	require.NoError(f.t, err)
	return NewScope(text, compiled, scope.NewBaseRule(allNodes), new(monitor.ScopeState))
}

func (f *fixture) addWrite(s *Scope, dependencies ...*Transaction) *Transaction {
	f.lastIndex++
	write := &Transaction{Caller: Caller{Client: f, Tag: f.lastIndex}, Index: f.lastIndex}
	f.tracker.AddWrite(f.host.Time, write, s, []api.TableID{1}, 10*time.Millisecond, dependencies)
	return write
}

func (f *fixture) confirm(nodes api.NodeSet) {
	for node := range nodes.All() {
		f.durable[node] = f.lastIndex
	}
	f.advance(0)
}

func (f *fixture) advance(elapsed time.Duration) {
	f.host.Time += elapsed
	for range 2 {
		f.grants.UpdateDesired(f.host.Time, replicastate.NewTracker(f.host.Time, allNodes), &f.durable, f.lastIndex)
		f.grants.UpdateSafeIndex(&f.durable)
		f.tracker.Advance(f.host.Time)
	}
}

func (f *fixture) commitProposal() {
	require.NotNil(f.t, f.proposal)
	f.state.Grants = f.proposal.Grants
	f.state.GrantSequence = f.proposal.Sequence
	f.proposal = nil
	f.grants.SetState(&f.state)
	f.advance(0)
}

func (f *fixture) findResponse(write *Transaction) *api.Response {
	for _, response := range f.responses {
		if response.Tag == write.Index {
			return response
		}
	}
	return nil
}

func (f *fixture) openAsyncGrant(async *Scope) {
	write := f.addWrite(async)
	f.confirm(0b1)
	f.advance(11 * time.Millisecond)
	require.Nil(f.t, f.findResponse(write), "acknowledged before the grant committed")
	f.commitProposal()
	require.True(f.t, f.findResponse(write).Receipt.AtRisk)
}

func TestTimeoutDegradesToNextStep(t *testing.T) {
	f := newFixture(t)
	write := f.addWrite(f.compileScope(strictText))
	f.confirm(0b01111)
	f.advance(19 * time.Millisecond)
	require.Equal(t, Committed, write.State)
	require.Nil(t, f.findResponse(write))
	f.advance(time.Millisecond)
	expected := api.Receipt{Rule: "MAJORITY CLUSTER", ConfirmedBy: 0b01111, Degraded: true, Reason: api.ReasonTimeout}
	require.Equal(t, expected, f.findResponse(write).Receipt)
}

func TestMonitorReleasesWaitersAndReceiptNamesEarliestStep(t *testing.T) {
	f := newFixture(t)
	strict := f.compileScope(strictText)
	first := f.addWrite(strict)
	f.confirm(0b00111)
	strict.Monitor.Step = 1
	f.advance(time.Millisecond)
	require.Equal(t, api.ReasonMonitor, f.findResponse(first).Receipt.Reason)
	second := f.addWrite(strict)
	f.confirm(allNodes)
	require.Equal(t, api.Receipt{Rule: "ALL CLUSTER", ConfirmedBy: allNodes}, f.findResponse(second).Receipt)
}

func TestAbortIncludesDependentsAndWaitsForItsRecord(t *testing.T) {
	f := newFixture(t)
	majority := f.compileScope("MAJORITY CLUSTER")
	stuck := f.addWrite(f.compileScope("ALL CLUSTER ABORT ON (timeout=1s)"))
	dependent, independent := f.addWrite(majority, stuck), f.addWrite(majority)
	f.confirm(0b01111)
	require.Nil(t, f.findResponse(dependent))
	require.Equal(t, "MAJORITY CLUSTER", f.findResponse(independent).Receipt.Rule)

	f.advance(time.Second)
	require.Equal(t, []uint64{stuck.Index, dependent.Index}, f.abortedIndexes)
	require.Nil(t, f.findResponse(stuck))
	require.Equal(t, stuck.Index-1, f.tracker.GetCommitIndex())

	f.confirm(0b00111)
	require.Equal(t, api.CodeAborted, f.findResponse(stuck).Error.Code)
	require.True(t, f.findResponse(dependent).Error.Dependent)
	require.Equal(t, f.lastIndex, f.tracker.GetCommitIndex())
	require.Zero(t, f.tracker.WaitingCount)
}

func TestUnreplicatedAbortRecordGivesUnknown(t *testing.T) {
	f := newFixture(t)
	write := f.addWrite(f.compileScope("ALL CLUSTER"))
	f.advance(2 * time.Second)
	f.advance(recordTimeout)
	require.Equal(t, api.CodeUnknown, f.findResponse(write).Error.Code)
}

func TestVisibleRuleWaitsForApply(t *testing.T) {
	f := newFixture(t)
	write := f.addWrite(f.compileScope("ALL CLUSTER ON visible"))
	f.confirm(allNodes)
	f.confirm(0b00111)
	require.Equal(t, f.lastIndex, f.tracker.GetCommitIndex())
	require.Nil(t, f.findResponse(write))
	f.applied = f.durable
	f.advance(0)
	require.Equal(t, allNodes, f.findResponse(write).Receipt.ConfirmedBy)
}

func TestGrantClosesOnlyAfterLogGrantIsMet(t *testing.T) {
	f := newFixture(t)
	f.openAsyncGrant(f.compileScope("ASYNC"))
	for range 5 {
		f.advance(grantIdleTimeout)
	}
	require.Nil(t, f.proposal)
	require.Equal(t, 1, f.tracker.GetAtRiskCount())
	f.confirm(0b00111)
	require.Len(t, f.proposal.Grants, 1)
	require.Zero(t, f.tracker.GetAtRiskCount())
}

func TestReopenedGrantIsUnusableUntilItCommits(t *testing.T) {
	f := newFixture(t)
	async := f.compileScope("ASYNC")
	f.openAsyncGrant(async)
	f.confirm(allNodes)
	f.advance(2 * grantIdleTimeout)

	write := f.addWrite(async)
	f.confirm(0b1)
	f.advance(11 * time.Millisecond)
	f.commitProposal()
	require.Len(t, f.state.Grants, 1)
	require.Nil(t, f.findResponse(write))
	f.commitProposal()
	require.Equal(t, "ASYNC", f.findResponse(write).Receipt.Rule)
}

func TestWeakReceiptShowsNoMajorityWhileTheBaseGrantChanges(t *testing.T) {
	f := newFixture(t)
	f.state.Members = append(f.state.Members, metadata.Member{ID: 5, Group: "a", CaughtUp: true})
	f.grants.SetState(&f.state)
	f.advance(0)
	f.lastIndex++
	f.confirm(allNodes)
	receipt := f.tracker.DescribeDurability(f.lastIndex, nil)
	require.Equal(t, "ASYNC", receipt.Rule)
	require.Equal(t, api.NodeSet(1), receipt.ConfirmedBy)
}

func TestOutcomeStatesNoStepOfAnEarlierMembership(t *testing.T) {
	f := newFixture(t)
	write := f.addWrite(f.compileScope("ANY 2 CLUSTER"))
	write.waitQueue.steps[0].visibleIndex = write.Index
	require.Equal(t, "ANY 2 CLUSTER", f.tracker.DescribeDurability(write.Index, write).Rule)
	f.state.Members = append(f.state.Members, metadata.Member{ID: 5, Group: "a", CaughtUp: true})
	f.grants.SetState(&f.state)
	require.Equal(t, "ASYNC", f.tracker.DescribeDurability(write.Index, write).Rule)
}
