package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
)

// A write can be older than the gateway of a router's new user, or of its successor.
func TestFirstWritesOfAGatewayClaimNoKnowledge(t *testing.T) {
	f := newFixture(t, Config{})
	f.contact = forward.Contact{Position: api.Position{Epoch: f.state.Epoch, Index: 9}, UnloggedCount: 4}
	getSentKnown := func() forward.Known {
		request := newPut("k", 1)
		request.ID = api.HashRequestID([]byte("booking"))
		f.submitRequest(nil, request)
		f.gateway.Advance()
		require.Len(t, f.host.Sent, 1)
		batch, err := forward.DecodeRequests(f.host.Sent[0].Payload)
		require.NoError(t, err)
		f.answerRequests(f.receiveRequests(), nil)
		return batch.Known
	}
	f.submitRequest(nil, newGet("k"))
	f.answerRequests(f.receiveRequests(), nil)
	require.Zero(t, getSentKnown())
	f.runConnected(2 * time.Second)
	require.Equal(t, forward.Known{LastIndex: 9, UnloggedCount: 4}, getSentKnown())
}

func TestOneDeferralRenewsThePipelineBehindIt(t *testing.T) {
	f, session := newFixture(t, Config{}), new(Session)
	f.contact = forward.Contact{Position: api.Position{Epoch: f.state.Epoch, Index: 9}, UnloggedCount: 4}
	f.submitRequest(nil, newGet("k"))
	f.answerRequests(f.receiveRequests(), nil)
	for _, key := range []string{"a", "b", "c"} {
		request := newPut(key, 1)
		request.ID = api.HashRequestID([]byte(key))
		f.submitRequest(session, request)
	}
	f.sendResponses(api.Response{Tag: f.receiveRequests()[0].Tag, Kind: api.KindWrite, NeedsRenewal: true})
	f.gateway.Advance()
	require.Len(t, f.host.Sent, 1)
	batch, err := forward.DecodeRequests(f.host.Sent[0].Payload)
	require.NoError(t, err)
	require.Len(t, batch.Requests, 3)
	require.Equal(t, forward.Known{LastIndex: 9, UnloggedCount: 4}, batch.Known)
}

// Without arrival times, as before cluster version 4, a renewal expires.
func TestExpiredRenewalsOfAPipelineFailTogether(t *testing.T) {
	f, session := newFixture(t, Config{}), new(Session)
	f.contact = forward.Contact{Position: api.Position{Epoch: f.state.Epoch, Index: 9}}
	f.runConnected(2 * time.Second)
	for _, key := range []string{"a", "b", "c", "d"} {
		request := newPut(key, 1)
		request.ID = api.HashRequestID([]byte(key))
		f.submitRequest(session, request)
	}
	requests := f.receiveRequests()
	f.runConnected(renewalTimeout)
	for _, expectedCount := range []int{3, 0} {
		f.sendResponses(api.Response{Tag: requests[0].Tag, Kind: api.KindWrite, NeedsRenewal: true})
		requests = f.receiveRequests()
		require.Len(t, requests, expectedCount)
	}
	require.False(t, f.gateway.HasCalls())
}

func TestWriteFromARelayWithoutMarksMayHaveWaitedSinceTheTakeover(t *testing.T) {
	f := newFixture(t, Config{})
	g, startTime := f.gateway, f.host.Now()
	for elapsed := knownSampleInterval; elapsed <= 5*time.Second; elapsed += knownSampleInterval {
		g.leaderClock.addReading(f.state.Epoch, elapsed, startTime+elapsed, startTime+elapsed)
	}
	getArrivalTime := func(arrivedAt, unreadSince time.Duration) time.Duration {
		call := &Call{ArrivedAt: startTime + arrivedAt, UnreadSince: startTime + unreadSince}
		call.Request.Origin = 1
		g.stampArrivalTime(call)
		return call.Request.ArrivalTime
	}
	require.Equal(t, time.Second, getArrivalTime(5*time.Second, time.Second))
	require.Positive(t, getArrivalTime(5*time.Second, -time.Hour))
	// An arrival before the election exposes the write to the refusals of earlier leaders.
	require.Negative(t, getArrivalTime(-2*time.Second, -time.Hour))
}
