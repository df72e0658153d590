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
	// maxBatchPause applies to a batch that has waited through an outage, during which it occupied no link. Large rows
	// delay every batch, so a pause may also be twice the previous one.
	maxBatchPause = 5 * targetBatchDelay
	// singleRowRoundCount is how often one large row stands for both the delayed and the smallest batch, between two
	// batches of two rows. Those tell the links from the path, but delay the clients twice as long.
	singleRowRoundCount = 31
)

// BatchSizer fits the batches of a background job that writes to the log, one batch at a time, to links of any
// bandwidth. What a batch takes beyond the base duration is its delay, and the size follows that toward
// targetBatchDelay. A path that has become longer looks the same, so the smallest batch follows a delayed one, and
// measures the base again before the size changes. The zero value is ready for use.
type BatchSizer struct {
	limitBytes   int
	baseDuration time.Duration
	// delayed is the last batch if the next one must measure baseDuration again, and otherwise zero.
	delayed   batch
	lastPause time.Duration
	// remainingRoundCount counts down from singleRowRoundCount.
	remainingRoundCount int
}

type batch struct {
	byteCount int
	duration  time.Duration
}

// GetLimit returns the size in bytes at which the next batch ends.
func (s *BatchSizer) GetLimit() int { return cmp.Or(s.limitBytes, initialBatchBytes) }

// RecordBatch takes the size of a batch, and the duration until a majority had it. The returned pause leaves the links
// to the clients for as long as the batch has occupied them.
func (s *BatchSizer) RecordBatch(byteCount int, duration time.Duration) (pause time.Duration) {
	s.lastPause = min(s.measureDelay(byteCount, duration), max(maxBatchPause, 2*s.lastPause))
	return s.lastPause
}

// measureDelay sets the next limit, and returns the batch's time on the links, or 0 if that needs no pause.
func (s *BatchSizer) measureDelay(byteCount int, duration time.Duration) time.Duration {
	if s.delayed.duration != 0 {
		return s.measureBase(batch{byteCount, duration})
	}
	if s.baseDuration == 0 || duration < s.baseDuration {
		s.baseDuration = max(duration, 1)
	}
	delay := duration - s.baseDuration
	if delay <= targetBatchDelay/2 {
		s.limitBytes, s.remainingRoundCount = computeLimit(byteCount, delay), 0
		return 0
	}
	s.delayed, s.limitBytes = batch{byteCount, duration}, minBatchBytes
	return delay
}

// measureBase compares the delayed batch with the smallest one, and returns the latter's own time on the links. That
// counts if its one row is large.
func (s *BatchSizer) measureBase(smallest batch) (delay time.Duration) {
	delayed := s.delayed
	s.delayed = batch{}
	switch extraBytes := delayed.byteCount - smallest.byteCount; {
	case extraBytes > smallest.byteCount/2:
		extraDuration := max(delayed.duration-smallest.duration, 0)
		delay = min(extraDuration*time.Duration(smallest.byteCount)/time.Duration(extraBytes), smallest.duration)
		s.remainingRoundCount = singleRowRoundCount
	case smallest.byteCount > initialBatchBytes:
		// Two batches of one size do not tell the links from the path.
		if s.remainingRoundCount--; s.remainingRoundCount < 0 {
			s.limitBytes, s.remainingRoundCount = 2*smallest.byteCount, singleRowRoundCount
		}
		return max(smallest.duration-s.baseDuration, 0)
	}
	s.baseDuration = max(smallest.duration-delay, 1)
	s.limitBytes = computeLimit(delayed.byteCount, delayed.duration-s.baseDuration)
	return delay
}

func computeLimit(byteCount int, delay time.Duration) int {
	if delay <= targetBatchDelay/2 {
		return max(2*byteCount, initialBatchBytes)
	}
	return max(int(float64(byteCount)*targetBatchDelay.Seconds()/delay.Seconds()), minBatchBytes)
}

// RecordFailure follows a batch that was refused or aborted.
func (s *BatchSizer) RecordFailure() { s.limitBytes = min(s.GetLimit(), initialBatchBytes) }
