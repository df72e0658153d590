package pacing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runLargeRows returns the share of the time in which the batches occupy the link, and their largest size.
func runLargeRows(sizer *BatchSizer, roundTrip, rowDuration time.Duration) (share float64, maxRowCount int) {
	const rowBytes = 100_000
	var busyDuration, totalDuration time.Duration
	for range 100 {
		rowCount := min((sizer.GetLimit()+rowBytes-1)/rowBytes, 20)
		transferDuration := time.Duration(rowCount) * rowDuration
		pause := sizer.RecordBatch(rowCount*rowBytes, roundTrip+transferDuration)
		busyDuration, totalDuration = busyDuration+transferDuration, totalDuration+transferDuration+pause
		maxRowCount = max(maxRowCount, rowCount)
	}
	return float64(busyDuration) / float64(totalDuration), maxRowCount
}

func TestLargeRowsTakeHalfOfALinkAndKeepUpWithALongerPath(t *testing.T) {
	var sizer BatchSizer
	share, maxRowCount := runLargeRows(&sizer, time.Millisecond, 200*time.Millisecond)
	require.Less(t, share, 0.55)
	require.Equal(t, 2, maxRowCount)
	_, maxRowCount = runLargeRows(&sizer, 300*time.Millisecond, time.Millisecond)
	require.Equal(t, 20, maxRowCount)
}

func TestRowsThatOutlastTheFirstPauseTakeHalfOfALink(t *testing.T) {
	share, _ := runLargeRows(new(BatchSizer), time.Millisecond, time.Second)
	require.Less(t, share, 0.55)
}

func TestLargeRowsAreRarelyBatchedInPairs(t *testing.T) {
	const rowBytes = 400_000
	var sizer BatchSizer
	pairCount := 0
	for range 100 {
		rowCount := (sizer.GetLimit() + rowBytes - 1) / rowBytes
		sizer.RecordBatch(rowCount*rowBytes, time.Duration(rowCount)*400*time.Millisecond)
		pairCount += rowCount - 1
	}
	require.LessOrEqual(t, pairCount, 2)
}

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
				if index >= 20 && byteCount != minBatchBytes {
					require.InEpsilon(t, targetBatchDelay, transferDuration, 0.25, "%v, %v bytes/s", roundTrip, bytesPerSecond)
					sizedCount++
				}
			}
			require.GreaterOrEqual(t, sizedCount, 20, "at most every second batch measures the path")
		}
	}
	sizer.RecordFailure()
	require.Equal(t, initialBatchBytes, sizer.GetLimit())
}
