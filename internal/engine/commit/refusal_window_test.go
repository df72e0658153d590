package commit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/host"
)

func TestRefusalWindowShrinksAfterALateCancellationAndRecovers(t *testing.T) {
	var window RefusalWindow
	var now host.Time
	var lastIndex uint64
	fillAndConfirm := func(roundTrip time.Duration) (count int) {
		for ; !window.IsFull(now); count++ {
			lastIndex++
			window.Add(now, lastIndex)
		}
		now += roundTrip
		window.update(now, lastIndex)
		return count
	}
	require.Equal(t, maxRefusalWindowSize, fillAndConfirm(lateCancellationAge))
	require.Equal(t, maxRefusalWindowSize, fillAndConfirm(lateCancellationAge+1))
	for _, expected := range []int{128, 256, 512, 1024, 2048, 4096, 8192, 8192} {
		require.Equal(t, expected, fillAndConfirm(time.Millisecond))
	}
	fillAndConfirm(time.Second)
	now += refusalWindowResetDelay
	require.Equal(t, maxRefusalWindowSize, fillAndConfirm(time.Millisecond))
}
