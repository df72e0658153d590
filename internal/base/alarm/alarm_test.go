package alarm

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWaitEndsAfterTheLastDelay(t *testing.T) {
	a, err := New()
	require.NoError(t, err)
	defer a.Close()
	for _, delay := range []time.Duration{-time.Second, 0, 100 * time.Microsecond, 5 * time.Millisecond} {
		a.Set(0)
		a.Set(time.Hour)
		start := time.Now()
		a.Set(delay)
		require.True(t, a.Wait())
		require.GreaterOrEqual(t, time.Since(start), delay)
	}
}

func TestCloseEndsWait(t *testing.T) {
	a, err := New()
	require.NoError(t, err)
	a.Set(time.Hour)
	go a.Close()
	require.False(t, a.Wait())
	a.Set(0)
	require.False(t, a.Wait())
}
