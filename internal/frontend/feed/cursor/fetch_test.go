package cursor

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/sleep"
)

func TestFetchLeavesOnlyASilentNode(t *testing.T) {
	const never = time.Hour
	for name, test := range map[string]struct {
		// The last search has found node a. Each node answers a probe after its delay.
		probeDelays     map[string]time.Duration
		fetchDelay      time.Duration
		expectedAddress string
		maxDuration     time.Duration
	}{
		"frozen":     {map[string]time.Duration{"a": never, "b": 0}, 0, "b", time.Second},
		"blocked":    {map[string]time.Duration{"a": time.Millisecond, "b": 0}, time.Minute, "a", 61 * time.Second},
		"all frozen": {map[string]time.Duration{"a": never, "b": never}, 0, "", time.Second + SearchTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				search := Search{Members: []string{"a", "b"}, Probe: func(ctx context.Context, address string) error {
					sleep.For(ctx, test.probeDelays[address])
					return ctx.Err()
				}}
				var lastAddress atomic.Pointer[string]
				lastAddress.Store(new("a"))
				servedBy, start := "", time.Now()
				failure, _ := search.FetchPage(t.Context(), &lastAddress, func(ctx context.Context, address string) error {
					if sleep.For(ctx, test.probeDelays[address]+test.fetchDelay) {
						servedBy = address
					}
					return ctx.Err()
				})
				require.Equal(t, test.expectedAddress, servedBy)
				require.Equal(t, servedBy == "", failure != nil)
				require.Less(t, time.Since(start), test.maxDuration)
			})
		})
	}
}

// Node a answers each probe first, but lacks the rest of the page (F914).
func TestFetchPassesOverANodeThatServesOnlyTheProbe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		search := Search{Members: []string{"a", "b"}, Probe: func(ctx context.Context, address string) error {
			if address == "b" {
				sleep.For(ctx, time.Millisecond)
			}
			return nil
		}}
		fetchErrors := map[string]error{"a": NewTrimmedError(api.Position{Epoch: 1, Index: 5}, api.Position{Epoch: 1, Index: 9})}
		fetch := func(_ context.Context, address string) error { return fetchErrors[address] }
		var lastAddress atomic.Pointer[string]
		failure, err := search.FetchPage(t.Context(), &lastAddress, fetch)
		require.Nil(t, failure)
		require.NoError(t, err)
		require.Equal(t, "b", *lastAddress.Load())

		fetchErrors["b"] = fetchErrors["a"]
		failure, _ = search.FetchPage(t.Context(), &lastAddress, fetch)
		require.ErrorContains(t, failure, "no longer retained by any node: ")
	})
}
