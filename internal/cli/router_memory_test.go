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
