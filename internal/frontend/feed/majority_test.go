package feed_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/frontend/feed"
	"github.com/tervola/quorate/internal/metadata"
)

// majorityLeader reports the epoch and the index of majority, and a log that ends at index 2.
type majorityLeader struct {
	feed.Cluster
	majority atomic.Pointer[api.Position]
}

func (l *majorityLeader) Execute(context.Context, *api.Request) (api.Response, error) {
	majority := l.majority.Load()
	ends := api.LogEnds{MajorityIndex: majority.Index, TracedIndex: 2}
	return api.Response{Version: api.Position{Epoch: majority.Epoch, Index: 2}, Value: ends.Encode()}, nil
}

// runWithTwoDataNodes gives run a feed that has applied two writes, of which a majority has those up to majority.
func runWithTwoDataNodes(t *testing.T, majority api.Position, run func(*testing.T, *feed.Feed, *majorityLeader)) {
	f := newFixture(t)
	f.changeState(func(state *metadata.State) { state.Members = []metadata.Member{{ID: 0}, {ID: 1}} })
	f.applyFrame(newPut(bookings, "a"))
	f.applyFrame(newPut(bookings, "b"))
	synctest.Test(t, func(t *testing.T) {
		leader := &majorityLeader{Cluster: f}
		leader.majority.Store(&majority)
		run(t, feed.New(f.log, f.store, leader), leader)
	})
}

func TestFeedEndsWhereAMajorityDoes(t *testing.T) {
	first, second := api.Position{Epoch: 1, Index: 1}, api.Position{Epoch: 1, Index: 2}
	runWithTwoDataNodes(t, first, func(t *testing.T, changes *feed.Feed, leader *majorityLeader) {
		page, err := changes.ReadChanges(t.Context(), api.ChangesRequest{Table: "bookings", Limit: 10})
		require.NoError(t, err)
		require.Len(t, page.Changes, 1)
		require.Equal(t, first, page.Next)
		page, err = changes.ReadChanges(t.Context(), api.ChangesRequest{Table: "events", Limit: 10})
		require.NoError(t, err)
		require.Equal(t, first, page.Next, "a failover can discard a later cursor")

		blocked := api.ChangesRequest{After: first, Limit: 10, Block: time.Minute}
		_, err = changes.ReadChanges(t.Context(), blocked)
		require.ErrorContains(t, err, "REFUSED the feed waits until a majority of the data nodes has position 1:2")

		time.AfterFunc(100*time.Millisecond, func() { leader.majority.Store(&second) })
		require.Eventually(t, func() bool {
			page, err = changes.ReadChanges(t.Context(), blocked)
			return err == nil
		}, time.Minute, time.Second)
		require.Len(t, page.Changes, 1)
		require.Equal(t, second, page.Next)
	})
}

func TestBlockEndsOnceAMajorityHasTheWrite(t *testing.T) {
	first := api.Position{Epoch: 1, Index: 1}
	runWithTwoDataNodes(t, first, func(t *testing.T, changes *feed.Feed, leader *majorityLeader) {
		expectedTime := time.Now().Add(2 * time.Second)
		time.AfterFunc(time.Until(expectedTime), func() { leader.majority.Store(&api.Position{Epoch: 1, Index: 2}) })
		page, err := changes.ReadChanges(t.Context(), api.ChangesRequest{After: first, Limit: 10, Block: time.Minute})
		require.NoError(t, err)
		require.Len(t, page.Changes, 1)
		require.WithinRange(t, time.Now(), expectedTime, expectedTime.Add(100*time.Millisecond))
	})
}

func TestMajorityOfAnUnknownEpochPublishesNothing(t *testing.T) {
	runWithTwoDataNodes(t, api.Position{Epoch: 2, Index: 2}, func(t *testing.T, changes *feed.Feed, _ *majorityLeader) {
		page, _ := changes.ReadChanges(t.Context(), api.ChangesRequest{Limit: 10})
		require.Empty(t, page.Changes, "epoch 2 may have replaced the applied entries")
	})
}
