package bench

import (
	"time"

	"github.com/tervola/quorate/internal/base/transitions"
)

// halfIntervalLength divides both IntervalLength and transitions.BucketLength.
const halfIntervalLength = IntervalLength / 2

// TransitionFigures describes the changes between strict and degraded receipts, as transitions.List defines them.
type TransitionFigures struct {
	Count           int     `json:"count"`
	PeakPerMinute   int     `json:"peak_per_minute"`
	DegradedSeconds float64 `json:"degraded_s"`
}

func computeTransitions(intervals []Interval) TransitionFigures {
	buckets := make([]transitions.Bucket,
		(time.Duration(len(intervals))*IntervalLength+transitions.BucketLength-1)/transitions.BucketLength)
	for i := range intervals {
		for half, counts := range intervals[i].Halves {
			buckets[time.Duration(2*i+half)*halfIntervalLength/transitions.BucketLength].Add(counts)
		}
	}
	times, degradedTime := transitions.List(buckets)
	return TransitionFigures{len(times), transitions.CountPeakPerMinute(times), degradedTime.Seconds()}
}
