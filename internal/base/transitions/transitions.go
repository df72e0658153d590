// Package transitions finds the changes between strict and degraded commits that a client sees in its receipts.
package transitions

import "time"

// BucketLength is the resolution of a transition.
const BucketLength = 250 * time.Millisecond

// Bucket counts the receipts of one period.
type Bucket struct {
	FirstStepCount int64 `json:"first_step_count,omitempty"`
	DegradedCount  int64 `json:"degraded_count,omitempty"`
}

// Add adds the counts of other.
func (b *Bucket) Add(other Bucket) {
	b.FirstStepCount += other.FirstStepCount
	b.DegradedCount += other.DegradedCount
}

// List returns the times of the transitions in consecutive buckets, and the time spent degraded. A bucket is strict
// with at least 90% of its receipts at the first step, degraded with at most 50%, and otherwise like the previous one.
// The state before the first bucket is strict.
func List(buckets []Bucket) (times []time.Duration, degradedTime time.Duration) {
	isDegraded := false
	for i, bucket := range buckets {
		isChange := bucket.FirstStepCount <= bucket.DegradedCount
		if isDegraded {
			isChange = bucket.FirstStepCount >= 9*bucket.DegradedCount
		}
		if isChange && bucket != (Bucket{}) {
			isDegraded = !isDegraded
			times = append(times, time.Duration(i)*BucketLength)
		}
		if isDegraded {
			degradedTime += BucketLength
		}
	}
	return times, degradedTime
}

// CountPeakPerMinute returns the highest number of the ascending times that lie within one minute.
func CountPeakPerMinute(times []time.Duration) (peak int) {
	first := 0
	for last := range times {
		for times[last]-times[first] > time.Minute {
			first++
		}
		peak = max(peak, last-first+1)
	}
	return peak
}
