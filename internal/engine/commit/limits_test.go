package commit

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/engine/monitor"
	"github.com/tervola/quorate/internal/scope"
)

func (f *fixture) addAwait(user string, s *Scope, write *Transaction) *Transaction {
	await := &Transaction{Caller: Caller{Client: f, Kind: api.KindAwait, User: user}, Index: write.Index}
	f.tracker.AddAwait(f.host.Time, await, s, write, GrantNeeds{})
	return await
}

func (f *fixture) addUserWrite(user string, s *Scope, table api.TableID) *Transaction {
	f.lastIndex++
	write := &Transaction{Caller: Caller{Client: f, Tag: f.lastIndex, User: user}, Index: f.lastIndex}
	f.tracker.AddWrite(f.host.Time, write, s, []api.TableID{table}, 0, nil)
	return write
}

// newWeakScope returns an inline scope that the leader alone meets. Each number gives another rule.
func newWeakScope(number int) *Scope {
	rule := scope.NewRule(fmt.Sprint(number), api.NodeSet(number)<<5|1, 1)
	rule.Async = true
	definition := &scope.Scope{Steps: []scope.Step{{Rule: rule, Timeout: time.Minute}}}
	s := NewScope(rule.Text, definition, scope.NewBaseRule(allNodes), new(monitor.ScopeState))
	s.IsInline = true
	return s
}

func TestParkedAwaitsWakeOnlyByIndexTimerOrStep(t *testing.T) {
	f := newFixture(t)
	majority := f.compileScope("MAJORITY CLUSTER")
	degrading := f.compileScope("ALL CLUSTER DEGRADE ON (timeout=10s) TO MAJORITY CLUSTER")
	first, second, third := f.addWrite(majority), f.addWrite(majority), f.addWrite(majority)
	f.confirm(0b01111)
	byTimer := f.addAwait("", degrading, third)
	f.advance(time.Second)
	byStep, byIndex := f.addAwait("", degrading, second), f.addAwait("", degrading, first)
	f.advance(0)
	parked := &byStep.waitQueue.parked
	for range 10 {
		f.addWrite(majority)
		f.confirm(0b01111)
	}
	require.EqualValues(t, 3, parked.totalCount, "a pass has examined a parked await")

	f.durable[4] = first.Index
	f.advance(0)
	require.True(t, byIndex.isAnswered)
	require.Equal(t, byTimer.admittedAt+10*time.Second, f.tracker.Advance(f.host.Time))
	f.advance(9 * time.Second)
	require.True(t, byTimer.isAnswered)
	require.False(t, byStep.isAnswered)
	degrading.Monitor.Step = 1
	f.advance(0)
	require.True(t, byStep.isAnswered)
	require.True(t, parked.isEmpty())
	require.Zero(t, f.tracker.WaitingCount+f.tracker.waiterBytes.GetTotal())
}

func TestWaitersRefuseOnlyTheUserWhoHoldsThem(t *testing.T) {
	f := newFixture(t)
	all := f.compileScope("ALL CLUSTER ABORT ON (timeout=60s)")
	held := f.addWrite(all)
	addRead := func(user string, valueBytes int) {
		response := &api.Response{Value: make([]byte, valueBytes)}
		f.tracker.AddRead(Caller{Client: f, Kind: api.KindGet, User: user}, response, []*Transaction{held})
	}
	value := make([]byte, api.MaxValueBytes)
	for range 200 {
		f.tracker.AddRead(Caller{Client: f, User: "heavy"}, &api.Response{Value: value}, []*Transaction{held})
	}
	require.Len(t, f.responses, 200-128)
	require.Equal(t, errTooManyWaiters, f.responses[0].Error)
	for f.responses = nil; len(f.responses) == 0; {
		f.addAwait("heavy", all, held)
	}
	f.tracker.AddAwait(f.host.Time, &Transaction{Caller: Caller{Client: f, User: "heavy"}}, all, held, GrantNeeds{})
	require.Equal(t, api.CodeRefused, f.responses[0].Error.Code)
	require.Equal(t, api.CodeUnknown, f.responses[1].Error.Code, "a resend")

	addRead("light", api.MaxValueBytes)
	f.addAwait("light", all, held)
	require.Len(t, f.responses, 2)
	f.confirm(allNodes)
	f.confirm(allNodes) // The decision.
	require.Zero(t, f.tracker.WaitingCount+f.tracker.waiterBytes.GetTotal())
}

func TestUnresolvedWriteDoesNotRetainExpiredAwaits(t *testing.T) {
	f := newFixture(t)
	held := f.addWrite(f.compileScope("ALL CLUSTER ABORT ON (timeout=60s)"))
	brief := f.compileScope("ALL CLUSTER ABORT ON (timeout=1ms)")
	for range 1000 {
		f.addAwait("", brief, held)
		f.advance(time.Millisecond)
	}
	require.Len(t, f.responses, 1000)
	require.Less(t, len(held.dependents), 10)
}

func TestDistinctWeakRulesGetBoundedGrants(t *testing.T) {
	f := newFixture(t)
	for number := range 500 {
		f.addUserWrite("heavy", newWeakScope(number), 1)
	}
	f.confirm(0b1)
	light := f.addUserWrite("light", newWeakScope(1000), 2)
	f.confirm(0b1)
	f.commitProposal()
	f.commitProposal()
	require.Len(t, f.state.Grants, 1+16+1, "the log grant, and each user's")
	require.Nil(t, f.findResponse(light).Error)

	// A grant counts until it has been closed, which needs a majority.
	f.advance(2 * grantIdleTimeout)
	require.Len(t, f.grants.needs, 17)
	f.confirm(0b00111)
	require.Zero(t, f.tracker.WaitingCount, "a step without a grant is met at the safe index")
	for f.advance(2 * grantIdleTimeout); f.proposal != nil; f.advance(2 * grantIdleTimeout) {
		f.commitProposal()
	}
	require.Len(t, f.state.Grants, 1)
	require.Zero(t, f.grants.units.GetTotal())
}

func TestWaitQueuesAreBoundedByUser(t *testing.T) {
	f := newFixture(t)
	weak, majority := newWeakScope(0), f.compileScope("MAJORITY CLUSTER")
	for table := range api.TableID(3000) {
		f.addUserWrite("heavy", weak, table)
		f.addUserWrite("heavy", majority, table)
	}
	require.Len(t, majority.waitQueues, 1)
	require.Len(t, weak.waitQueues, maxWaitQueueTables/2+1)
	require.NotEmpty(t, f.addUserWrite("light", weak, 3000).waitQueue.tables)
	f.confirm(allNodes)
	f.advance(2 * waitQueueIdleTimeout)
	require.Zero(t, f.tracker.WaitingCount+len(f.tracker.waitQueues)+f.tracker.waitQueueTables.GetTotal())
}
