package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/flow/overload"
	"github.com/tervola/quorate/internal/flow/pacing"
)

func (f *fixture) submitPuts(count, valueBytes int) (calls []*Call) {
	for range count {
		calls = append(calls, f.submitRequest(nil, newPut("k", valueBytes)))
	}
	return calls
}

func TestBatchesAreImmediateWhenIdleAndPacedUnderLoad(t *testing.T) {
	f := newFixture(t, Config{})
	for range pacing.MinRequestCount {
		f.submitPuts(1, 1)
		require.Len(t, f.receiveRequests(), 1)
	}
	for range 3 {
		f.submitPuts(1, 1)
		require.Empty(t, f.receiveRequests())
	}
	deadline := f.gateway.Advance()
	require.Equal(t, pacing.MaxInterval, deadline-f.host.Time, "every batch is still in flight")
	f.host.Time = deadline
	require.Len(t, f.receiveRequests(), 3)
	require.Len(t, f.batchSizes, pacing.MinRequestCount+1)
}

func TestLeadersBatchIntervalAppliesToASingleCall(t *testing.T) {
	const interval = 5 * time.Millisecond
	f := newFixture(t, Config{})
	f.submitPuts(1, 1)
	first := f.receiveRequests()
	f.reply.Credits = &overload.Credits{ServiceTime: overload.MaxServiceTime, BatchInterval: interval}
	f.answerRequests(first, nil)
	f.submitPuts(1, 1)
	require.Empty(t, f.receiveRequests())
	require.Equal(t, f.host.Time+interval, f.gateway.Advance())
	f.host.Time += interval
	require.Len(t, f.receiveRequests(), 1)
}

func TestPacedCallsLeaveAtOnceAndTakeTheQueuedOnes(t *testing.T) {
	f := newFixture(t, Config{})
	interval := f.gateway.options.BatchInterval
	submitPaced := func() { f.gateway.Submit(&Call{Request: newPut("k", 1), IsPaced: true, Done: func(*Call) {}}) }
	f.submitPuts(pacing.MinRequestCount, 1)
	require.Len(t, f.receiveRequests(), pacing.MinRequestCount)
	f.host.Time += interval / 4
	submitPaced()
	require.Len(t, f.receiveRequests(), 1)

	f.host.Time += interval
	f.submitPuts(2, 1)
	require.Empty(t, f.receiveRequests())
	f.host.Time += interval / 4
	submitPaced()
	require.Len(t, f.receiveRequests(), 3)

	// The caller has no further paced call.
	f.host.Time += interval
	f.submitPuts(1, 1)
	require.Equal(t, f.host.Time+interval, f.gateway.Advance())
	f.host.Time += interval
	require.Len(t, f.receiveRequests(), 1)
}

func TestBacklogIsPacedByTheWindowAndNotRefused(t *testing.T) {
	const valueBytes = 100 << 10
	f := newFixture(t, Config{Options: Options{WindowBytes: 4 << 20}})
	f.holding = true
	calls := f.submitPuts(100, valueBytes)
	requests := f.runConnected(time.Second + 2*probeInterval)
	require.Len(t, requests, 41)
	require.Less(t, slices.Max(f.batchSizes), maxBatchBytes+valueBytes)
	calls = append(calls, f.submitPuts(1, 1)...)

	// Sequenced requests leave the window although they are unanswered.
	f.holding = false
	f.answerRequests(append(requests, f.runConnected(time.Second)...), nil)
	f.requireSuccess(calls...)
}

func TestSilentLeaderIsNotOverload(t *testing.T) {
	f := newFixture(t, Config{})
	f.submitPuts(100, 100<<10)
	f.receiveRequests()
	f.runPartitioned(2 * time.Second)
	f.submitPuts(1, 1)
	require.Empty(t, f.done)
}

func TestLargeRequestsDoNotStarveOtherSessions(t *testing.T) {
	f, session := newFixture(t, Config{Options: Options{MaxBytes: 7 << 20, LargeWindowBytes: 2 << 20}}), new(Session)
	for _, key := range []string{"large1", "large2", "large3"} {
		f.submitRequest(session, newPut(key, api.MaxValueBytes))
	}
	f.submitRequest(session, newPut("after large3", 1))
	f.requireCode(f.submitRequest(nil, newPut("over budget", api.MaxValueBytes)), api.CodeRefused)
	large := f.runConnected(2 * probeInterval)
	require.Equal(t, []string{"large1", "large2"}, getKeys(large))

	f.submitRequest(new(Session), newPut("other", 1))
	require.Equal(t, []string{"other"}, getKeys(f.receiveRequests()))
	f.answerRequests(large, nil)
	require.Equal(t, []string{"large3", "after large3"}, getKeys(f.receiveRequests()))
}

func TestInvalidRequestNeverReachesTheStream(t *testing.T) {
	f := newFixture(t, Config{})
	f.requireCode(f.submitRequest(nil, newPut("k", api.MaxValueBytes+1)), api.CodeErr)
	require.Empty(t, f.receiveRequests())
}

func TestLocalReadFallsBackToTheLeader(t *testing.T) {
	var completions []func(api.Response, bool)
	f := newFixture(t, Config{
		ReadLocal: func(_ *api.Request, done func(api.Response, bool)) { completions = append(completions, done) },
	})
	var calls []*Call
	for _, key := range []string{"served", "declined", "stalled"} {
		request := newGet(key)
		request.Consistency = api.Stale
		calls = append(calls, f.submitRequest(nil, request))
	}
	completions[0](api.Response{Value: []byte("local")}, true)
	completions[1](api.Response{}, false)
	require.Equal(t, "local", string(calls[0].Response.Value))
	require.Equal(t, []string{"declined"}, getKeys(f.receiveRequests()))
	forwarded := f.runConnected(localReadTimeout)
	require.Equal(t, []string{"stalled"}, getKeys(forwarded))
	completions[2](api.Response{Value: []byte("late")}, true)
	f.answerRequests(forwarded, nil)
	f.requireSuccess(calls[0], calls[2])
	require.Empty(t, calls[2].Response.Value)
}
