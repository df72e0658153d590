package pacing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBatchSizeFollowsTheBandwidthAtAnyRoundTrip(t *testing.T) {
	var sizer BatchSizer
	for _, roundTripMillis := range []time.Duration{1, 300, 1, 100, 1000, 1} {
		roundTrip := roundTripMillis * time.Millisecond
		for _, bytesPerSecond := range []float64{1e8, 1e6, 1e7} {
			sizedCount := 0
			for index := range 60 {
				byteCount := sizer.GetLimit()
				transferDuration := time.Duration(float64(byteCount) / bytesPerSecond * float64(time.Second))
				sizer.RecordBatch(byteCount, roundTrip+transferDuration)
				if index >= 40 && byteCount != minBatchBytes {
					require.InEpsilon(t, targetBatchDelay, transferDuration, 0.25, "%v, %v bytes/s", roundTrip, bytesPerSecond)
					sizedCount++
				}
			}
			require.GreaterOrEqual(t, sizedCount, 10, "at most every second batch measures the path")
		}
	}
	sizer.RecordFailure()
	require.Equal(t, initialBatchBytes, sizer.GetLimit())
}
