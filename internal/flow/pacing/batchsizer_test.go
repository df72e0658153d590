package pacing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBatchSizeFollowsTheBandwidthAtAnyRoundTrip(t *testing.T) {
	var sizer BatchSizer
	for _, roundTrip := range []time.Duration{time.Millisecond, 300 * time.Millisecond, time.Millisecond} {
		for _, bytesPerSecond := range []float64{1e8, 1e6, 1e7} {
			var transferDuration time.Duration
			for range 40 {
				byteCount := sizer.GetLimit()
				transferDuration = time.Duration(float64(byteCount) / bytesPerSecond * float64(time.Second))
				sizer.RecordBatch(byteCount, roundTrip+transferDuration)
			}
			require.InEpsilon(t, targetBatchDelay, transferDuration, 0.25, "%v, %v bytes/s", roundTrip, bytesPerSecond)
		}
	}
	sizer.RecordFailure()
	require.Equal(t, initialBatchBytes, sizer.GetLimit())
}
