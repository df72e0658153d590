package pacing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIntervalFollowsRoundTripWithinBounds(t *testing.T) {
	const minimum = 500 * time.Microsecond
	for roundTrip, expected := range map[time.Duration]time.Duration{
		0: minimum, 4 * time.Millisecond: time.Millisecond, time.Second: MaxInterval,
	} {
		pacer := Pacer{MinInterval: minimum}
		pacer.ObserveRoundTrip(time.Hour)
		require.Equal(t, minimum, pacer.GetInterval(), "after one outlier")
		for range 200 {
			pacer.ObserveRoundTrip(roundTrip)
		}
		require.InEpsilon(t, expected, pacer.GetInterval(), 0.01)
	}
}
