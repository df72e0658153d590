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

// tracedLeader reports the epoch and the index of traced, and a log that ends at index 2.
type tracedLeader struct {
	feed.Cluster
	traced atomic.Pointer[api.Position]
	isLost atomic.Bool
}

func (l *tracedLeader) Execute(context.Context, *api.Request) (api.Response, error) {
	if l.isLost.Load() {
		return api.Response{}, api.Errorf(api.CodeRefused, "no leader")
	}
	traced := l.traced.Load()
	return api.Response{Version: api.Position{Epoch: traced.Epoch, Index: 2}, Value: api.EncodeTracedIndex(traced.Index)}, nil
}

// runWithTwoDataNodes gives run a feed that has applied two writes, of which no failover can lose those up to traced.
func runWithTwoDataNodes(t *testing.T, traced api.Position, run func(*testing.T, *feed.Feed, *tracedLeader)) {
	f := newFixture(t)
	f.changeState(func(state *metadata.State) { state.Members = []metadata.Member{{ID: 0}, {ID: 1}} })
	f.applyFrame(newPut(bookings, "a"))
	f.applyFrame(newPut(bookings, "b"))
	synctest.Test(t, func(t *testing.T) {
		leader := &tracedLeader{Cluster: f}
		leader.traced.Store(&traced)
		run(t, feed.New(f.log, f.store, leader), leader)
	})
}

func TestFeedEndsAtTheTracedIndex(t *testing.T) {
	first, second := api.Position{Epoch: 1, Index: 1}, api.Position{Epoch: 1, Index: 2}
	runWithTwoDataNodes(t, first, func(t *testing.T, changes *feed.Feed, leader *tracedLeader) {
		page, err := changes.ReadChanges(t.Context(), api.ChangesRequest{Table: "bookings", Limit: 10})
		require.NoError(t, err)
		require.Len(t, page.Changes, 1)
		require.Equal(t, first, page.Next)
		page, err = changes.ReadChanges(t.Context(), api.ChangesRequest{Table: "events", Limit: 10})
		require.NoError(t, err)
		require.Equal(t, first, page.Next, "a failover can discard a later cursor")

		blocked := api.ChangesRequest{After: first, Limit: 10, Block: time.Minute}
		_, err = changes.ReadChanges(t.Context(), blocked)
		require.ErrorContains(t, err, "REFUSED the feed waits until no failover can lose position 1:2")

		time.AfterFunc(100*time.Millisecond, func() { leader.traced.Store(&second) })
		require.Eventually(t, func() bool {
			page, err = changes.ReadChanges(t.Context(), blocked)
			return err == nil
		}, time.Minute, time.Second)
		require.Len(t, page.Changes, 1)
		require.Equal(t, second, page.Next)
	})
}

func TestBlockEndsOnceTheWriteIsTraced(t *testing.T) {
	first := api.Position{Epoch: 1, Index: 1}
	runWithTwoDataNodes(t, first, func(t *testing.T, changes *feed.Feed, leader *tracedLeader) {
		expectedTime := time.Now().Add(2 * time.Second)
		time.AfterFunc(time.Until(expectedTime), func() { leader.traced.Store(&api.Position{Epoch: 1, Index: 2}) })
		page, err := changes.ReadChanges(t.Context(), api.ChangesRequest{After: first, Limit: 10, Block: time.Minute})
		require.NoError(t, err)
		require.Len(t, page.Changes, 1)
		require.WithinRange(t, time.Now(), expectedTime, expectedTime.Add(100*time.Millisecond))
	})
}

func TestTracedIndexOfAnUnknownEpochPublishesNothing(t *testing.T) {
	runWithTwoDataNodes(t, api.Position{Epoch: 2, Index: 2}, func(t *testing.T, changes *feed.Feed, _ *tracedLeader) {
		page, _ := changes.ReadChanges(t.Context(), api.ChangesRequest{Limit: 10})
		require.Empty(t, page.Changes, "epoch 2 may have replaced the applied entries")
	})
}

func TestOneAnswerOfTheLeaderSufficesForAnEmptyPage(t *testing.T) {
	first := api.Position{Epoch: 1, Index: 1}
	runWithTwoDataNodes(t, first, func(t *testing.T, changes *feed.Feed, leader *tracedLeader) {
		time.AfterFunc(time.Millisecond, func() { leader.isLost.Store(true) })
		page, err := changes.ReadChanges(t.Context(), api.ChangesRequest{After: first, Limit: 10})
		require.NoError(t, err)
		require.Equal(t, api.ChangesPage{Next: first}, page)
		_, err = changes.ReadChanges(t.Context(), api.ChangesRequest{After: first, Limit: 10})
		require.ErrorContains(t, err, "no leader")
	})
}
