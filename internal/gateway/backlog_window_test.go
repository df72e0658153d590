package gateway

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

func TestBacklogReachesNewLeaderInGrowingWindows(t *testing.T) {
	const callCount, valueBytes = 2000, 1000
	f := newFixture(t, Config{})
	for i := range callCount {
		f.submitRequest(nil, newPut(fmt.Sprint(i), valueBytes))
	}
	expected := getKeys(f.receiveRequests())
	require.Len(t, expected, callCount)

	f.setLeader(2)
	resent := f.receiveRequests()
	require.LessOrEqual(t, len(resent), firstBacklogWindowBytes/valueBytes)
	for range 10 {
		f.sendResponses()
		f.host.Time += tickInterval
		resent = append(resent, f.receiveRequests()...)
	}
	require.Equal(t, expected, getKeys(resent))
}

func TestNewCallsPassTheBacklogOfOtherSessions(t *testing.T) {
	const callCount, valueBytes = 1000, 1000
	f := newFixture(t, Config{})
	f.receiveRequests()
	sessions := make([]Session, callCount)
	for i := range sessions {
		f.submitRequest(&sessions[i], newPut(fmt.Sprint(i), valueBytes))
	}
	expected := getKeys(f.receiveRequests())
	f.setLeader(2)
	f.submitRequest(&sessions[0], newPut("second", 1))
	resent := f.receiveRequests()
	f.answerRequests(resent[:1], nil)

	f.submitRequest(&sessions[0], newPut("after a reply", 1))
	f.submitRequest(&sessions[callCount-1], newPut("small", 1))
	f.submitRequest(&sessions[callCount-2], newPut("large", 1<<20))
	f.host.Time += tickInterval
	next := f.receiveRequests()
	require.Equal(t, "after a reply", getKeys(next)[0])
	resent = append(resent, next[1:]...)
	for range 10 {
		f.sendResponses()
		f.host.Time += tickInterval
		resent = append(resent, f.receiveRequests()...)
	}
	require.Equal(t, append(slices.Insert(expected, 1, "second"), "small", "large"), getKeys(resent))
}

func TestBacklogSurvivesASecondFailoverAndExpires(t *testing.T) {
	f := newFixture(t, Config{})
	f.receiveRequests()
	var calls []*Call
	for i := range 1000 {
		calls = append(calls, f.submitRequest(new(Session), newPut(fmt.Sprint(i), 1000)))
	}
	expected := getKeys(f.receiveRequests())
	f.setLeader(2)
	f.receiveRequests()
	f.setLeader(3)
	resent := getKeys(f.receiveRequests())
	require.Equal(t, expected[:len(resent)], resent)
	require.NotZero(t, f.gateway.queues.backlog.Len())
	f.runPartitioned(5 * time.Second)
	for _, call := range calls {
		f.requireCode(call, api.CodeUnknown)
	}
}

func TestLocalReadDoesNotWaitForTheBacklog(t *testing.T) {
	f := newFixture(t, Config{ReadLocal: func(request *api.Request, done func(api.Response, bool)) {
		done(api.Response{Kind: request.Kind}, true)
	}})
	f.receiveRequests()
	session := new(Session)
	for i := range 1000 {
		f.submitRequest(session, newPut(fmt.Sprint(i), 1000))
	}
	f.setLeader(2)
	f.receiveRequests()
	require.NotZero(t, session.backlogCount)
	read := newGet("k")
	read.Consistency = api.Stale
	f.requireSuccess(f.submitRequest(session, read))
}
