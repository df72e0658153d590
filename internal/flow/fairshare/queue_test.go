package fairshare

import (
	"context"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAsyncWaitEndsOnceAndNeedsNoGoroutine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const waiterCount = 1000
		queue, results := &Queue{SlotCount: 1, IsLIFO: true}, make(chan error, 2*waiterCount)
		releases := make(chan func(), 1)
		acquireSlot := func(ctx context.Context) {
			queue.AcquireAsync(ctx, Owner{}, time.Second, func(release func(), err error) {
				if err == nil {
					releases <- release
				}
				results <- err
			})
		}
		acquireSlot(t.Context())
		require.NoError(t, <-results)
		goroutineCount := runtime.NumGoroutine()
		for range waiterCount {
			acquireSlot(t.Context())
		}
		require.Less(t, runtime.NumGoroutine(), goroutineCount+waiterCount/2)

		ctx, cancel := context.WithCancel(t.Context())
		acquireSlot(ctx)
		cancel()
		require.ErrorIs(t, <-results, context.Canceled)
		(<-releases)()
		require.NoError(t, <-results)
		for range waiterCount - 1 {
			require.ErrorIs(t, <-results, context.DeadlineExceeded)
		}
		(<-releases)()
		synctest.Wait()
		require.Empty(t, results)
		require.Zero(t, queue.takenCount)
	})
}
