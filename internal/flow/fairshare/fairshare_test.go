package fairshare

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

var (
	heavy        = Owner{"heavy", ParseAddress("10.0.0.1:1")}
	otherAddress = Owner{"heavy", ParseAddress("10.0.0.2:1")}
	otherUser    = Owner{"light", heavy.Address}
)

func TestBudgetRefusesTheLargestOwnerFirst(t *testing.T) {
	budget := &Budget{Limit: 10_000, HeadroomDivisor: 16}
	fillBudget := func(owner Owner, connectionAmount int) (count int) {
		for budget.TryAcquire(owner, 1, connectionAmount) {
			count++
		}
		return count
	}
	assert.Greater(t, fillBudget(heavy, 1000), 8500, "one owner can use most of it")
	assert.Greater(t, fillBudget(heavy, 0), 250, "a connection that holds nothing")
	assert.Greater(t, fillBudget(otherAddress, 0), 400)
	assert.Greater(t, fillBudget(otherUser, 0), 400)
	assert.LessOrEqual(t, budget.GetTotal(), budget.Limit)
	assert.False(t, budget.TryAcquire(heavy, 1, 0))
	budget.Release(heavy, 5000)
	assert.True(t, budget.TryAcquire(heavy, 1, 0))
}

func TestPoolRevokesTheOldestHoldOfTheLargestOwner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, revoked := &Pool{Limit: 10, MinAge: time.Second}, make(chan string, 10)
		newHold := func(name string) *Hold { return &Hold{Pool: pool, Revoke: func() { revoked <- name }} }
		first, second := newHold("first"), newHold("second")
		require.True(t, newHold("other user").TryResize(otherUser, 1))
		require.True(t, newHold("other address").TryResize(otherAddress, 1))
		require.True(t, first.TryResize(heavy, 4))
		require.True(t, second.TryResize(heavy, 4))
		require.False(t, first.Resize(heavy, 5), "it is the one to give way")
		require.False(t, newHold("early").TryResize(heavy, 1), "the others are younger than MinAge")

		require.True(t, newHold("new user").TryResize(otherUser, 1))
		require.Equal(t, "first", <-revoked)
		require.False(t, first.Release())

		start := time.Now()
		require.True(t, newHold("waiting").Resize(heavy, 4))
		require.Equal(t, "second", <-revoked)
		require.Equal(t, pool.MinAge, time.Since(start))
	})
}

func TestPoolStaysWithinItsLimitAndForgetsReleasedOwners(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		pool, holds := &Pool{Limit: 100}, make([]Hold, 8)
		for i := range holds {
			holds[i] = Hold{Pool: pool, Revoke: func() {}}
		}
		for range 50 {
			owner := rapid.SampledFrom([]Owner{heavy, otherAddress, otherUser}).Draw(t, "owner")
			holds[rapid.IntRange(0, 7).Draw(t, "index")].Resize(owner, rapid.IntRange(0, 120).Draw(t, "amount"))
			sum := 0
			for i := range holds {
				sum += holds[i].amount
			}
			require.Equal(t, sum, pool.held.total)
			require.LessOrEqual(t, sum, pool.Limit)
		}
		for i := range holds {
			holds[i].Release()
		}
		require.Zero(t, len(pool.holds)+len(pool.held.byUser)+len(pool.held.byOwner))
	})
}

func TestQueueServesUsersAndThenAddressesInTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, served := &Queue{SlotCount: 1}, make(chan Owner, 10)
		releaseFirst, err := queue.Acquire(t.Context(), heavy)
		require.NoError(t, err)
		for _, owner := range []Owner{heavy, heavy, heavy, otherAddress, otherUser} {
			go func() {
				release, err := queue.Acquire(t.Context(), owner)
				assert.NoError(t, err)
				served <- owner
				release()
			}()
			synctest.Wait()
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err = queue.Acquire(ctx, Owner{User: "cancelled"})
		require.ErrorIs(t, err, context.DeadlineExceeded)
		releaseFirst()
		for _, expected := range []Owner{heavy, otherUser, otherAddress, heavy, heavy} {
			require.Equal(t, expected, <-served)
		}
		synctest.Wait()
		require.Zero(t, queue.takenCount+len(queue.users.elements))
	})
}

func TestMinHoldTimeBoundsTheRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := &Queue{SlotCount: 2, MinHoldTime: 100 * time.Millisecond}
		ctx, cancel := context.WithTimeout(t.Context(), 950*time.Millisecond)
		defer cancel()
		var servedCount atomic.Int64
		for range 100 {
			go func() {
				if release, err := queue.Acquire(ctx, heavy); err == nil {
					servedCount.Add(1)
					release()
				}
			}()
		}
		time.Sleep(2 * time.Second)
		require.EqualValues(t, 20, servedCount.Load())
	})
}
