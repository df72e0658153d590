package pacing

import (
	"cmp"
	"time"
)

const (
	// targetBatchDelay is for how long one batch may occupy the links, and so delay the clients' writes.
	targetBatchDelay  = 100 * time.Millisecond
	initialBatchBytes = 16 << 10
	minBatchBytes     = 4 << 10
	// After maxDelayedCount delayed batches in a row, the smallest one tests whether the path has become longer.
	maxDelayedCount = 3
)

// BatchSizer fits the batches of a background job that writes to the log, one batch at a time, to links of any
// bandwidth. What a batch takes beyond the shortest duration seen is its delay. The size doubles while that is below
// targetBatchDelay, and falls in proportion otherwise. The zero value is ready for use.
type BatchSizer struct {
	limitBytes   int
	baseDuration time.Duration
	delayedCount int
}

// GetLimit returns the size in bytes at which the next batch ends.
func (s *BatchSizer) GetLimit() int { return cmp.Or(s.limitBytes, initialBatchBytes) }

// RecordBatch takes the size of a batch, and the duration until a majority had it. The returned pause leaves the links
// to the clients for as long as the batch has occupied them.
func (s *BatchSizer) RecordBatch(byteCount int, duration time.Duration) (pause time.Duration) {
	// The smallest batch causes no queue, so its duration belongs to the path or to the clients.
	if s.baseDuration == 0 || duration < s.baseDuration || s.limitBytes == minBatchBytes {
		s.baseDuration = max(duration, 1)
	}
	delay := duration - s.baseDuration
	if delay <= targetBatchDelay/2 {
		s.limitBytes = max(2*byteCount, initialBatchBytes)
		s.delayedCount = 0
		return 0
	}
	s.delayedCount++
	if s.delayedCount >= maxDelayedCount {
		s.limitBytes = minBatchBytes
		return delay
	}
	s.limitBytes = max(int(float64(byteCount)*targetBatchDelay.Seconds()/delay.Seconds()), minBatchBytes)
	return delay
}

// RecordFailure follows a batch that was refused or aborted.
func (s *BatchSizer) RecordFailure() { s.limitBytes = min(s.GetLimit(), initialBatchBytes) }
