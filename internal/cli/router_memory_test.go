package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRouterHeapLimitStaysWithinItsControlGroup(t *testing.T) {
	const totalBytes = 400 << 20
	for _, liveBytes := range []int64{0, totalBytes / 2, totalBytes} {
		require.LessOrEqual(t, newRouterCollector(totalBytes).getLimit(liveBytes), int64(totalBytes*3/4))
	}
	large := newRouterCollector(64 << 30)
	require.EqualValues(t, routerMemoryLimit, large.getLimit(0))
	require.Greater(t, large.getLimit(1<<30), int64(1<<30))
}

// F961: stacks took the limit's whole margin, so a router whose clients were reconnecting collected without a pause.
func TestRouterHeapLimitLeavesRoomBesideTheStacks(t *testing.T) {
	const liveBytes, goroutineCount, minStackBytes = 1 << 30, 10_000, 2 << 10
	for range goroutineCount {
		go func() { <-t.Context().Done() }()
	}
	marginBytes := newRouterCollector(64<<30).getLimit(liveBytes) - liveBytes
	require.GreaterOrEqual(t, marginBytes, int64(routerMemoryLimit/8+goroutineCount*minStackBytes))
}
