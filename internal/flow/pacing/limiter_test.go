package pacing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLimiterAllowsOneBurstAfterAnyIdleTime(t *testing.T) {
	const cost, burst = 10 * time.Millisecond, 50 * time.Millisecond
	var limiter Limiter
	countAllowed := func(now time.Duration) (count int) {
		for ; limiter.IsAllowed(now); count++ {
			limiter.Charge(now, cost, burst)
		}
		return count
	}
	require.Equal(t, 6, countAllowed(time.Hour))
	require.Equal(t, 0, countAllowed(time.Hour+cost-1))
	require.Equal(t, 2, countAllowed(time.Hour+2*cost))
	require.Equal(t, 6, countAllowed(2*time.Hour))
}
