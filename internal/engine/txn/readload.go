package txn

import (
	"time"

	"github.com/tervola/quorate/internal/host"
)

// While the leader finds most keys in memory, its one warm cache costs less CPU than a query to a replica.
// So it asks for hints only when the other keys would keep several workers busy: when they wait for the disk, or for a
// core. It still reads some keys itself, and so goes on measuring. See journal/replica-reads.md.

const (
	readLoadInterval = 100 * time.Millisecond
	// Hints begin after overloadedIntervalCount intervals in a row above the limit, which one pause of the process
	// cannot cause. They end after relievedIntervalCount below half of it.
	overloadedIntervalCount, relievedIntervalCount = 3, 30
)

// ReadLoad estimates how many workers the leader's point reads would occupy without hints. The zero value is ready.
type ReadLoad struct {
	startedAt host.Time
	// Since startedAt, missCount keys were not in memory. Workers have read sampleCount keys in sampleDuration.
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
		l.startedAt, l.missCount = now, 0
		l.sampleCount, l.sampleDuration = 0, 0
	}
	return l.needsHints || maxWorkerCount == 0
}

func (l *ReadLoad) observeInterval(workerCount, maxWorkerCount float64) {
	isOpposing, requiredCount := workerCount > maxWorkerCount, overloadedIntervalCount
	if l.needsHints {
		isOpposing, requiredCount = workerCount < maxWorkerCount/2, relievedIntervalCount
	}
	l.opposingCount++
	if !isOpposing {
		l.opposingCount = 0
	} else if l.opposingCount == requiredCount {
		l.needsHints, l.opposingCount = !l.needsHints, 0
	}
}
