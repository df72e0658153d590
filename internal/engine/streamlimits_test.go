package engine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
)

// routerFixture sends batches of routers to a leader whose table "t" has a row "k" of 100 bytes.
type routerFixture struct {
	*leaderFixture
	lastTag uint64
}

func newRouterFixture(t *testing.T) *routerFixture {
	f := &routerFixture{leaderFixture: newLeaderFixture(t)}
	write := newPut(1, 0, "k")
	write.Operations[0].Value = make([]byte, 100)
	require.True(t, f.sendRequests(forward.StreamID{Number: 1}, 0, write))
	return f
}

// sendRequests sequences requests, discards the responses, and returns false if the stream is reset.
func (f *routerFixture) sendRequests(id forward.StreamID, deferralCount uint64, requests ...api.Request) bool {
	set := &f.leader.streams
	s := set.findStream(1, id)
	batch := forward.RequestBatch{
		Stream: id, Sequence: s.receivedSequence + 1, DeferralCount: deferralCount, Requests: requests,
	}
	if !set.accept(f.Time, 1, &queuedBatch{RequestBatch: batch, summary: summarizeRequests(requests)}) {
		return false
	}
	for s.batches.Len() > 0 {
		s.sequence(f.Time, f.leader.sequencer, &f.leader.engine.view, new(maxPassOperations))
		f.leader.sequencer.AdvanceReads(f.Time)
		for _, job := range f.jobs {
			job()
		}
		f.jobs = nil
	}
	s.reply.Responses = nil
	set.removeIdle(f.Time)
	return true
}

// sendDeferredReads sends 1,000 reads of user, each of a new session, that exceed their reply byte limit.
func (f *routerFixture) sendDeferredReads(user string, id forward.StreamID, deferralCount uint64) bool {
	requests := make([]api.Request, 1000)
	for i := range requests {
		f.lastTag++
		requests[i] = api.Request{
			Tag: f.lastTag, Session: f.lastTag, User: user, Kind: api.KindGet, Table: []byte("t"), Key: []byte("k"),
			ReplyByteLimit: 1,
		}
	}
	return f.sendRequests(id, deferralCount, requests...)
}

func TestUnacknowledgedDeferralsResetOnlyTheirUsersStreams(t *testing.T) {
	f := newRouterFixture(t)
	first, second := forward.StreamID{Router: 1, Number: 1}, forward.StreamID{Router: 2, Number: 1}
	for count := 0; f.sendDeferredReads("", first, 0) && f.sendDeferredReads("", second, 0); count++ {
		require.Less(t, count, 300, "two streams of one user have 600,000 deferrals")
	}
	other := forward.StreamID{Router: 3, Number: 1}
	for count := range uint64(3) {
		require.True(t, f.sendDeferredReads("other", other, 1000*count))
	}
	require.True(t, f.sendRequests(other, 3000))

	for _, id := range []forward.StreamID{first, second} {
		id.Number++
		require.True(t, f.sendDeferredReads("", id, 0))
		require.True(t, f.sendRequests(id, 1000))
	}
	require.Zero(t, f.leader.streams.deferralBytes.GetTotal())
}

func TestReplacedStreamLeavesNoWaiters(t *testing.T) {
	f := newRouterFixture(t)
	initialCount, id := f.leader.tracker.WaitingCount, forward.StreamID{Router: 1, Number: 1}
	position := api.Position{Epoch: f.leader.engine.view.State.Epoch, Index: f.GetLastIndex()}
	requests := []api.Request{{Tag: 1, Kind: api.KindGet, Table: []byte("t"), Key: []byte("k")}}
	for tag := range uint64(1000) {
		await := api.Request{Tag: 2 + tag, Kind: api.KindAwait, Position: position, Scope: []byte("ALL CLUSTER")}
		requests = append(requests, await)
	}
	for ; id.Number <= 3; id.Number++ {
		require.True(t, f.sendRequests(id, 0, requests...))
		for f.leader.streams.dropEndedWaiters(f.leader.tracker) {
		}
		f.leader.tracker.Advance(f.Time)
		require.Equal(t, initialCount+len(requests), f.leader.tracker.WaitingCount)
	}
}

func TestUserWithoutAShareOfDeferralsResetsNoStreamThatHasAnotherUser(t *testing.T) {
	f := newRouterFixture(t)
	shared := forward.StreamID{Router: 1, Number: 1}
	require.True(t, f.sendDeferredReads("greedy", shared, 0))
	require.True(t, f.sendDeferredReads("modest", shared, 0))
	account := f.leader.streams.getDeferralAccount("greedy")
	account.Add(maxDeferralBytes * 3 / 4)
	own := forward.StreamID{Router: 2, Number: 1}
	require.True(t, f.sendDeferredReads("greedy", shared, 0) && f.sendDeferredReads("greedy", own, 0))
	require.True(t, f.sendDeferredReads("greedy", shared, 0))
	require.False(t, f.sendDeferredReads("greedy", own, 0))
}
