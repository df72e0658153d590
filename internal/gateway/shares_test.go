package gateway

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
)

func withUser(user string, request api.Request) api.Request {
	request.User = user
	return request
}

func TestWaitingCallsLeaveTheLargeWindow(t *testing.T) {
	f := newFixture(t, Config{})
	for i := range 100 {
		scope := fmt.Appendf(nil, "ALL CLUSTER ABORT ON (timeout=%ds)", 60+i)
		f.submitRequest(new(Session), api.Request{
			Kind: api.KindAwait, Position: api.Position{Epoch: 1, Index: 1}, Scope: scope,
		})
	}
	f.submitRequest(new(Session), newPut("large", api.MaxValueBytes))
	require.Less(t, len(f.runConnected(overdueDelay/2)), 50)
	requests := f.runConnected(10 * overdueDelay)
	require.Equal(t, api.KindWrite, requests[len(requests)-1].Kind)
	require.Zero(t, f.gateway.stream.largeWindow.weight)
}

func TestWaitingLargeReadsHoldBackOnlyTheirUser(t *testing.T) {
	f := newFixture(t, Config{})
	submitLargeRead := func(user string) {
		f.submitRequest(&Session{getReplyBytes: api.MaxValueBytes}, withUser(user, newGet(user)))
	}
	for range 100 {
		submitLargeRead("heavy")
	}
	waiting := f.runConnected(10 * overdueDelay)
	require.LessOrEqual(t, len(waiting), 16)
	submitLargeRead("light")
	require.Equal(t, []string{"light"}, getKeys(f.runConnected(probeInterval)))
	f.answerRequests(waiting, nil)
	require.NotEmpty(t, f.runConnected(probeInterval))
}

func TestOnlyTheClientThatFillsTheMemoryIsRefused(t *testing.T) {
	for _, valueBytes := range []int{1000, 200 << 10} {
		f, session := newFixture(t, Config{Options: Options{MaxBytes: 16 << 20}}), new(Session)
		for len(f.done) == 0 {
			f.submitRequest(session, withUser("heavy", newPut("k", valueBytes)))
		}
		require.Greater(t, f.gateway.GetStats().UsedBytes, 6<<20)
		f.submitRequest(new(Session), withUser("heavy", newPut("other connection", valueBytes)))
		f.submitRequest(new(Session), withUser("light", newPut("other user", 500<<10)))
		require.Len(t, f.done, 1)
	}
}

func TestUserWithManyConnectionsGetsOneTurnOfTheLargeWindow(t *testing.T) {
	f := newFixture(t, Config{Options: Options{LargeReadBytes: 1}})
	for range 250 {
		f.submitRequest(&Session{getReplyBytes: api.MaxValueBytes}, withUser("heavy", newGet("heavy")))
	}
	f.submitRequest(new(Session), withUser("light", newPut("light", api.MaxValueBytes)))
	var keys []string
	for range 2 {
		requests := f.runConnected(2 * tickInterval)
		keys = append(keys, getKeys(requests)...)
		f.answerRequests(requests, nil)
	}
	require.Equal(t, []string{"heavy", "light", "heavy"}, keys)
}

func TestUsersShareThePipelineWindowEqually(t *testing.T) {
	f := newFixture(t, Config{})
	f.reportContact(forward.Contact{HasInteractiveClients: true})
	submitPipeline := func(user string, callCount int) {
		session := new(Session)
		for range maxUnpipelinedCost {
			f.submitRequest(session, withUser(user, newPut("unpipelined", 1)))
		}
		for range callCount {
			f.submitRequest(session, withUser(user, newPut(user, 1)))
		}
	}
	for range 50 {
		submitPipeline("heavy", 100)
	}
	submitPipeline("light", 1000)
	f.holding = true
	counts := map[string]int{}
	for _, key := range getKeys(f.runConnected(tickInterval)) {
		counts[key]++
	}
	require.Positive(t, counts["heavy"])
	require.InDelta(t, counts["heavy"], counts["light"], 1)
}

func TestSmallReadsAfterALargeReplyTakeNoTurnsOfTheLargeWindow(t *testing.T) {
	f := newFixture(t, Config{Options: Options{LargeReadBytes: 1}})
	f.submitRequest(new(Session), newGet("opens the stream"))
	f.answerRequests(f.runConnected(tickInterval), nil)
	// The session's reads are queued while it expects large replies. Then its estimate falls.
	session := &Session{getReplyBytes: largeRequestBytes}
	for range 10 {
		f.submitRequest(session, newGet("small"))
	}
	session.getReplyBytes = 0
	for range 20 {
		f.submitRequest(&Session{getReplyBytes: api.MaxValueBytes}, newGet("large"))
	}
	expected := append([]string{"large"}, slices.Repeat([]string{"small"}, 10)...)
	require.Equal(t, expected, getKeys(f.runConnected(2*tickInterval)))
}
