package overload

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

func (q *queueModel) holdWrite(connection *HeldRequests, mayPass bool) *modelRequest {
	ticket := q.getShare().Admit(q.now, &api.Request{Kind: api.KindWrite}, 0, false)
	request := &modelRequest{Ticket: ticket, connection: connection, mayPass: mayPass}
	if !q.held.HoldRequest(q.now, request) {
		q.releaseRequest(request, nil)
	}
	return request
}

func TestPassingRequestTakesItsConnectionsEarlierOnesWithinTheWindow(t *testing.T) {
	q, connection, pipeline := newQueueModel(), new(HeldRequests), new(HeldRequests)
	q.runLoad(500*ms, capacity, 0)
	for range maxPassingCount {
		q.holdWrite(pipeline, false)
	}
	q.holdWrite(pipeline, true)
	expected := []*modelRequest{q.holdWrite(connection, false)}
	q.runLoad(ms, capacity, 0)
	expected = append(expected, q.holdWrite(connection, true))
	q.holdWrite(connection, false)
	q.runLoad(ms, 0, 0)
	require.Equal(t, 3, connection.Count)

	q.getShare().window.Store(q.getShare().submittedCost + 3)
	q.queue.Clear()
	q.held.ReleaseRequests(q.now, q.releaseRequest)
	require.Equal(t, expected, q.queue.AppendToSlice(nil)[:2])
	require.Equal(t, 1, connection.Count)
	require.Equal(t, maxPassingCount+1, pipeline.Count)
}

func TestRandomPassingKeepsEachConnectionsOrder(t *testing.T) {
	for seed := range uint64(50) {
		random, q := rand.New(rand.NewPCG(seed, 0)), &queueModel{now: time.Hour}
		connections, expected := make([]HeldRequests, 20), map[*HeldRequests][]*modelRequest{}
		releaseSome := func(count int64) {
			q.getShare().window.Store(q.getShare().submittedCost + count)
			q.held.ReleaseRequests(q.now, q.releaseRequest)
		}
		releaseSome(0)
		for range 500 {
			connection := &connections[random.IntN(len(connections))]
			expected[connection] = append(expected[connection], q.holdWrite(connection, random.IntN(4) == 0))
			if random.IntN(4) == 0 {
				releaseSome(random.Int64N(8))
			}
		}
		releaseSome(500)
		for connection, requests := range expected {
			sent := slices.DeleteFunc(q.queue.AppendToSlice(nil), func(r *modelRequest) bool { return r.connection != connection })
			require.True(t, slices.Equal(requests, sent), "seed %d", seed)
			require.Zero(t, connection.Count+connection.passingCount, "seed %d", seed)
		}
		require.Empty(t, q.held.users)
	}
}
