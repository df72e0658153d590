// Package pacing chooses the time between the batches of a busy stream.
package pacing

import "time"

const (
	// MinRequestCount is the number of unanswered requests below which batches are not paced.
	MinRequestCount = 8
	// MaxBatchCount is the number of batches in flight from which the next one waits for MaxInterval.
	MaxBatchCount = 4
	// MaxInterval bounds that wait, because the batches in flight may be crossing a long link, or wait for their scope.
	MaxInterval = 2 * time.Millisecond
)

// GetInterval returns the minimum time between the last batch and the next. It is the one rule for a gateway's batches and
// the leader's frames, and that of group commit: a batch grows while the earlier ones are in flight, so a path that is short
// of CPU or disk time gets fewer, larger batches. A lower MaxBatchCount would make each stage wait for the next to finish
// its large batch. See journal/batching-rule.md.
//
// requestCount counts the unanswered requests, and batchCount the batches in flight.
func GetInterval(minInterval time.Duration, requestCount, batchCount int) time.Duration {
	switch {
	case requestCount < MinRequestCount:
		return 0
	case batchCount < MaxBatchCount:
		return minInterval
	default:
		return max(minInterval, MaxInterval)
	}
}
