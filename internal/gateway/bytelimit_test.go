package gateway

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

func TestDeferredReadIsResentBeforeTheRestOfItsSession(t *testing.T) {
	f, session := newFixture(t, Config{}), new(Session)
	calls := []*Call{f.submitRequest(session, newGet("large")), f.submitRequest(session, newPut("sent", 1))}
	first := f.receiveRequests()
	require.NotZero(t, first[0].Session)
	require.Equal(t, first[0].Session, first[1].Session)
	calls = append(calls, f.submitRequest(session, newPut("queued", 1)), f.submitRequest(new(Session), newPut("other", 1)))

	f.sendResponses(api.Response{Tag: first[0].Tag, Kind: api.KindGet, RequiredByteLimit: 500 << 10})
	second := f.receiveRequests()
	require.Equal(t, []string{"other", "large", "sent", "queued"}, getKeys(second))
	require.GreaterOrEqual(t, second[1].ReplyByteLimit, 500<<10)
	require.Equal(t, first[1].ID, second[2].ID)
	f.answerRequests(second, nil)
	f.requireSuccess(calls...)
	require.Zero(t, f.gateway.stream.largeWindow.weight)
	require.Zero(t, f.gateway.GetStats())
}

func TestByteLimitsInFlightAreBounded(t *testing.T) {
	f, session := newFixture(t, Config{}), new(Session)
	for range 5000 {
		f.submitRequest(session, newGet("large"))
	}
	f.holding = true
	requests := f.receiveRequests()
	require.LessOrEqual(t, len(requests)*requests[0].ReplyByteLimit, f.gateway.options.WindowBytes)
	f.holding = false
	f.sendResponses(api.Response{Tag: requests[0].Tag, Kind: api.KindGet, RequiredByteLimit: api.MaxValueBytes})
	require.Len(t, f.runConnected(time.Second), f.gateway.options.LargeWindowBytes/api.MaxValueBytes)
}

func TestLargeReadsGetOnlyTheirPartOfTheWindow(t *testing.T) {
	for expectedCount, request := range map[int]api.Request{2: newGet("large"), 8: newPut("large", api.MaxValueBytes)} {
		f := newFixture(t, Config{Options: Options{LargeReadBytes: 2 << 20}})
		f.holding = true
		for range 20 {
			f.submitRequest(&Session{getReplyBytes: api.MaxValueBytes}, request)
		}
		require.Len(t, f.runConnected(time.Second), expectedCount)
	}
}

func TestLargeCallsAlternateBetweenSessionsAndDoNotExpireWhileServed(t *testing.T) {
	f := newFixture(t, Config{Options: Options{LargeWindowBytes: 1 << 20}})
	f.holding = true // A call that the leader has sequenced would leave the window.
	var calls []*Call
	for _, key := range []string{"a", "b"} {
		session := new(Session)
		for range 4 {
			calls = append(calls, f.submitRequest(session, newPut(key, api.MaxValueBytes)))
		}
	}
	var keys []string
	for range calls {
		requests := f.runConnected(time.Second)
		keys = append(keys, getKeys(requests)...)
		f.answerRequests(requests, nil)
	}
	require.Equal(t, []string{"a", "b", "a", "b", "a", "b", "a", "b"}, keys)
	f.requireSuccess(calls...)
}

func TestDeferredLocalReadsRunWithinTheWindow(t *testing.T) {
	var completions []func(api.Response, bool)
	f := newFixture(t, Config{ReadLocal: func(request *api.Request, done func(api.Response, bool)) {
		if request.ReplyByteLimit < api.MaxValueBytes {
			done(api.Response{RequiredByteLimit: api.MaxValueBytes}, true)
		} else {
			completions = append(completions, done)
		}
	}})
	request := newGet("large")
	request.Consistency = api.Stale
	var calls []*Call
	for range 100 {
		calls = append(calls, f.submitRequest(nil, request))
	}
	for i := range calls {
		require.Empty(t, f.receiveRequests())
		require.LessOrEqual(t, len(completions)-i, f.gateway.options.LargeWindowBytes/api.MaxValueBytes)
		completions[i](api.Response{}, true)
	}
	f.requireSuccess(calls...)
}

type fakeOutput struct{ isCongested bool }

func (o *fakeOutput) IsCongested() bool { return o.isCongested }

func TestLargeReadWaitsWhileItsConnectionIsCongested(t *testing.T) {
	f, output := newFixture(t, Config{}), &fakeOutput{isCongested: true}
	call := f.submitRequest(&Session{Output: output}, newGet("large"))
	f.sendResponses(api.Response{Tag: f.receiveRequests()[0].Tag, Kind: api.KindGet, RequiredByteLimit: api.MaxValueBytes})
	f.submitRequest(nil, newPut("other", api.MaxValueBytes))
	require.Equal(t, []string{"other"}, getKeys(f.runConnected(2*f.gateway.options.LeaderTimeout)))
	output.isCongested = false
	f.answerRequests(f.runConnected(tickInterval), nil)
	f.requireSuccess(call)
}

func TestRequestsThatCostTheLeaderMuchWorkDoNotStarveOthers(t *testing.T) {
	for name, modify := range map[string]func(request *api.Request, serial int){
		"operations": func(request *api.Request, _ int) {
			request.Operations = slices.Repeat(request.Operations, api.MaxOperations)
		},
		"scopes": func(request *api.Request, serial int) { request.Scope = fmt.Appendf(nil, "ANY %d CLUSTER", serial) },
	} {
		f, session := newFixture(t, Config{}), new(Session)
		for serial := range 200 {
			request := newPut("costly", 1)
			modify(&request, serial)
			f.submitRequest(session, request)
		}
		f.submitRequest(nil, newPut("other", 1))
		keys := getKeys(f.receiveRequests())
		require.Equal(t, "other", keys[0], name)
		require.Less(t, len(keys), 100, name)
	}
}
