package txn

import (
	"time"

	"github.com/tervola/quorate/internal/host"
)

// A read from the page cache costs the leader little more CPU than a query to a replica, needs no round trip, and fills
// the row cache. So the leader asks for hints only when its reads from the disk would keep several workers busy. It
// still reads some keys itself, and so goes on measuring. See journal/replica-reads.md.

const (
	readLoadInterval = 100 * time.Millisecond
	// Hints begin after overloadedIntervalCount intervals in a row above the limit, which one pause of the process
	// cannot cause. They end after underloadedIntervalCount below half of it.
	overloadedIntervalCount, underloadedIntervalCount = 3, 30
)

// ReadLoad estimates how many workers the leader's disk reads would occupy without hints. The zero value is ready.
type ReadLoad struct {
	// DetectDiskRead calls work, and reports whether it may have read from a disk. If it is nil, every job counts.
	DetectDiskRead func(work func()) bool

	startedAt host.Time
	// Since startedAt, missCount keys were not in memory, and workers have read sampleCount keys. The jobs that read from
	// the disk have spent sampleDuration on theirs.
	missCount, sampleCount int
	sampleDuration         time.Duration
	needsHints             bool
	// opposingCount is the number of last intervals that speak for a change of needsHints.
	opposingCount int
}

func (l *ReadLoad) addSample(keyCount int, duration time.Duration) {
	l.sampleCount += keyCount
	l.sampleDuration += duration
}

// NeedsHints reports whether the load has been above maxWorkerCount. With a limit of 0 it always has.
func (l *ReadLoad) NeedsHints(now host.Time, maxWorkerCount float64) bool {
	if elapsed := now - l.startedAt; elapsed >= readLoadInterval {
		meanDuration := float64(l.sampleDuration) / float64(max(l.sampleCount, 1))
		l.observeInterval(meanDuration*float64(l.missCount)/float64(elapsed), maxWorkerCount)
		l.startedAt = now
		l.missCount = 0
		l.sampleCount = 0
		l.sampleDuration = 0
	}
	return l.needsHints || maxWorkerCount == 0
}

func (l *ReadLoad) observeInterval(workerCount, maxWorkerCount float64) {
	isOpposing, requiredCount := workerCount > maxWorkerCount, overloadedIntervalCount
	if l.needsHints {
		isOpposing = workerCount < maxWorkerCount/2
		requiredCount = underloadedIntervalCount
	}
	l.opposingCount++
	if !isOpposing {
		l.opposingCount = 0
	} else if l.opposingCount == requiredCount {
		l.needsHints = !l.needsHints
		l.opposingCount = 0
	}
}
