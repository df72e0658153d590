package pacing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBatchSizeFollowsTheBandwidthAtAnyRoundTrip(t *testing.T) {
	var sizer BatchSizer
	for _, roundTrip := range []time.Duration{time.Millisecond, 100 * time.Millisecond, time.Second, time.Millisecond} {
		for _, bytesPerSecond := range []float64{1e8, 1e6, 1e7} {
			var longestTransfer time.Duration
			for index := range 60 {
				byteCount := sizer.GetLimit()
				transferDuration := time.Duration(float64(byteCount) / bytesPerSecond * float64(time.Second))
				sizer.RecordBatch(byteCount, roundTrip+transferDuration)
				if index >= 20 {
					longestTransfer = max(longestTransfer, transferDuration)
				}
			}
			require.InEpsilon(t, targetBatchDelay, longestTransfer, 0.25, "%v, %v bytes/s", roundTrip, bytesPerSecond)
		}
	}
	sizer.RecordFailure()
	require.Equal(t, initialBatchBytes, sizer.GetLimit())
}
