package feed_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/frontend/feed"
)

// mockLeader answers each request for the leader's position with respond.
type mockLeader struct {
	feed.Cluster
	respond      func() (api.Position, error)
	requestCount atomic.Int64
}

func (l *mockLeader) Execute(context.Context, *api.Request) (api.Response, error) {
	l.requestCount.Add(1)
	position, err := l.respond()
	return api.Response{Version: position}, err
}

func TestBlockedConsumersAreRefusedByANodeThatCannotFollowTheLeader(t *testing.T) {
	const consumerCount, faultDelay = 100, 10 * time.Second
	applied := api.Position{Epoch: 1, Index: 1}
	for expected, fault := range map[string]func() (api.Position, error){
		"REFUSED no leader": func() (api.Position, error) {
			return api.Position{}, api.Errorf(api.CodeRefused, "no leader")
		},
		"REFUSED this node is behind position 1:2": func() (api.Position, error) {
			return api.Position{Epoch: 1, Index: 2}, nil
		},
	} {
		t.Run(expected, func(t *testing.T) {
			f := newFixture(t)
			f.applyFrame(newPut(bookings, "a"))
			synctest.Test(t, func(t *testing.T) {
				faultTime := time.Now().Add(faultDelay)
				leader := &mockLeader{Cluster: f, respond: func() (api.Position, error) {
					if time.Now().Before(faultTime) {
						return applied, nil
					}
					return fault()
				}}
				changes := feed.New(f.log, f.store, leader)
				var consumers sync.WaitGroup
				for range consumerCount {
					consumers.Go(func() {
						request := api.ChangesRequest{After: applied, Limit: 1, Block: api.MaxChangesBlock}
						_, err := changes.ReadChanges(t.Context(), request)
						assert.ErrorContains(t, err, expected)
						assert.WithinRange(t, time.Now(), faultTime, faultTime.Add(6*time.Second))
					})
				}
				consumers.Wait()
				assert.Less(t, leader.requestCount.Load(), int64(consumerCount/2), "the consumers share each request")
			})
		})
	}
}

func TestPollingConsumerIsRefusedByANodeThatStaysBehind(t *testing.T) {
	f := newFixture(t)
	f.leaderPosition = api.Position{Epoch: 1, Index: 1000}
	request := api.ChangesRequest{Table: "bookings", Limit: 1}
	f.applyFrame(newPut(events, "a"))
	page, err := f.ReadChanges(t.Context(), request)
	assert.NoError(t, err)
	time.Sleep(5 * time.Second)
	f.applyFrame(newPut(events, "b"))
	request.After = page.Next
	_, err = f.ReadChanges(t.Context(), request)
	assert.ErrorContains(t, err, "REFUSED this node is behind position 1:1000")
}

func TestPagesWithChangesAreRefusedAfterTheNodeWasBehindForAccessTimeout(t *testing.T) {
	const accessTimeout, lagTimeout = 20 * time.Second, 4500 * time.Millisecond
	// The node applies one entry a second, so a lag in entries is also one in seconds.
	for name, test := range map[string]struct {
		getLag    func(second int) uint64
		isRefused bool
	}{
		"short lag":   {func(int) uint64 { return 3 }, false},
		"steady lag":  {func(int) uint64 { return 10 }, true},
		"growing lag": {func(second int) uint64 { return uint64(10 + 3*second) }, true},
		"recurring lag": {func(second int) uint64 {
			if second%30 < 10 {
				return 10
			}
			return 0
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			synctest.Test(t, func(t *testing.T) {
				startTime := time.Now()
				changes := feed.New(f.log, f.store, &mockLeader{Cluster: f, respond: func() (api.Position, error) {
					lag := test.getLag(int(time.Since(startTime) / time.Second))
					return api.Position{Epoch: 1, Index: f.store.GetApplied().Index + lag}, nil
				}})
				changes.SetAccessTimeout(accessTimeout)
				request := api.ChangesRequest{Limit: 1}
				for range 90 {
					f.applyFrame(newPut(bookings, "a"))
					page, err := changes.ReadChanges(t.Context(), request)
					if err != nil {
						assert.True(t, test.isRefused)
						assert.ErrorContains(t, err, "REFUSED this node is behind")
						assert.InDelta(t, (lagTimeout + accessTimeout).Seconds(), time.Since(startTime).Seconds(), 1)
						return
					}
					assert.Len(t, page.Changes, 1)
					request.After = page.Next
					time.Sleep(time.Second)
				}
				assert.False(t, test.isRefused)
			})
		})
	}
}

func TestSteadyLagRefusesEveryPageUntilTheNodeHasCaughtUp(t *testing.T) {
	const accessTimeout, lagTimeout = 20 * time.Second, 4500 * time.Millisecond
	for _, pollSeconds := range []int{1, 12, 40} {
		t.Run(fmt.Sprintf("a page every %d s", pollSeconds), func(t *testing.T) {
			f := newFixture(t)
			synctest.Test(t, func(t *testing.T) {
				var lag atomic.Uint64 // The node applies one entry a second.
				lag.Store(10)
				changes := feed.New(f.log, f.store, &mockLeader{Cluster: f, respond: func() (api.Position, error) {
					return api.Position{Epoch: 1, Index: f.store.GetApplied().Index + lag.Load()}, nil
				}})
				changes.SetAccessTimeout(accessTimeout)
				applyFrames := func(count int) {
					for range count {
						time.Sleep(time.Second)
						f.applyFrame(newPut(bookings, "a"))
					}
				}
				applyFrames(1)
				for startTime := time.Now(); time.Since(startTime) < 90*time.Second; applyFrames(pollSeconds) {
					elapsed := time.Since(startTime)
					_, err := changes.ReadChanges(t.Context(), api.ChangesRequest{Limit: 1})
					if elapsed < lagTimeout+accessTimeout {
						assert.NoError(t, err, elapsed)
					} else {
						assert.ErrorContains(t, err, "REFUSED this node is behind", elapsed)
					}
				}
				lag.Store(0)
				applyFrames(10)
				page, err := changes.ReadChanges(t.Context(), api.ChangesRequest{Limit: 1})
				assert.NoError(t, err)
				assert.Len(t, page.Changes, 1)
			})
		})
	}
}
