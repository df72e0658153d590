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
	require.LessOrEqual(t, len(resent), callCount/backlogWindowDivisor+1)
	for range 10 {
		f.sendResponses()
		f.host.Time += tickInterval
		resent = append(resent, f.receiveRequests()...)
	}
	require.Equal(t, expected, getKeys(resent))
}

// startBacklog fails over with one call of each session unanswered. The first is a read, and the others are writes.
func (f *fixture) startBacklog(sessions []Session) (keys []string) {
	f.receiveRequests()
	f.submitRequest(&sessions[0], newGet("read"))
	for i := 1; i < len(sessions); i++ {
		f.submitRequest(&sessions[i], newPut(fmt.Sprint(i), 1000))
	}
	keys = getKeys(f.receiveRequests())
	f.setLeader(2)
	return keys
}

// drainBacklog returns the requests that leave while the leader sequences all of them.
func (f *fixture) drainBacklog() (requests []api.Request) {
	for range 20 {
		f.host.Time += tickInterval
		requests = append(requests, f.receiveRequests()...)
		f.sendResponses()
	}
	return requests
}

func TestOnlyProbesAndTheWriteAfterAReadPassTheBacklog(t *testing.T) {
	f, sessions := newFixture(t, Config{}), make([]Session, 1000)
	expected := f.startBacklog(sessions)
	resent := f.receiveRequests()
	f.answerRequests(resent[:2], nil)

	f.submitRequest(&sessions[1], newPut("after a write", 1))
	f.submitRequest(new(Session), newPut("large", 1<<20))
	f.submitRequest(new(Session), newPut("new", 1))
	f.submitRequest(&sessions[0], newPut("after a read", 1))
	f.submitRequest(&sessions[0], newPut("second after a read", 1))
	f.submitRequest(new(Session), api.Request{Kind: api.KindPosition})
	expected = slices.Insert(expected, len(resent), "after a read", "")
	expected = append(expected, "after a write", "new", "second after a read", "large")
	require.Equal(t, expected, getKeys(append(resent, f.drainBacklog()...)))
}

func TestBacklogLeavesSessionBySession(t *testing.T) {
	f, sessions := newFixture(t, Config{}), make([]Session, 1000)
	expected := f.startBacklog(sessions)
	f.submitRequest(&sessions[1], newPut("before the resend", 1))
	resent := f.receiveRequests()
	f.submitRequest(&sessions[500], newPut("during the resend", 1))
	f.submitRequest(&sessions[600], newPut("large", 1<<20))
	f.submitRequest(&sessions[600], newPut("after large", 1))
	expected = slices.Insert(slices.Insert(expected, 501, "during the resend"), 2, "before the resend")
	require.Equal(t, append(expected, "large", "after large"), getKeys(append(resent, f.drainBacklog()...)))
}

func TestBacklogWindowGrowsSlowlyBehindAQueue(t *testing.T) {
	f := newFixture(t, Config{})
	f.startBacklog(make([]Session, 2000))
	f.receiveRequests()
	countNextWindow := func(roundTrip time.Duration) float64 {
		f.host.Time += roundTrip
		f.sendResponses()
		return float64(len(f.receiveRequests()))
	}
	count := countNextWindow(tickInterval)
	require.InDelta(t, count*(1+1.0/slowGrowthDivisor), countNextWindow(2*tickInterval), 2)
	require.Greater(t, countNextWindow(tickInterval), count*(1+1.0/fastGrowthDivisor))
}

// A read weighs its reply's byte limit, so a fixed first window took many round trips to reach the rate of the load.
func TestFirstWindowIsAPartOfTheBacklog(t *testing.T) {
	const callCount = 800
	f := newFixture(t, Config{})
	for range callCount {
		f.submitRequest(new(Session), newGet("k"))
	}
	f.receiveRequests()
	f.setLeader(2)
	require.Len(t, f.receiveRequests(), callCount/backlogWindowDivisor)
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
	require.NotZero(t, f.gateway.queues.backlog.Len())
	read := newGet("k")
	read.Consistency = api.Stale
	f.requireSuccess(f.submitRequest(session, read))
}
