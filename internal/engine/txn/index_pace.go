package txn

import (
	"time"

	"github.com/tervola/quorate/internal/flow/pacing"
)

// A build competes with clients for the leader's processors, the links, and the replicas' disks and processors. A queue in any
// of them also delays the build's own batches. So while clients write, the build pauses in proportion to the time that
// its last batch took beyond the quickest recent one. See journal/indexes.md.

const (
	buildPauseFactor = 3
	// The base duration follows a longer path within about buildBaseWindow batches.
	buildBaseWindow = 64
	maxBuildPause   = time.Second
	// maxSliceCount bounds the workers and the memory of a build.
	maxSliceCount = 4
)

// buildPace sizes and spaces the batches of a build.
type buildPace struct {
	sizer        pacing.BatchSizer
	baseDuration time.Duration
	// interval is the last batch's duration and pause.
	interval time.Duration
}

// recordBatch takes the time until a batch had committed, and returns the pause after it.
func (p *buildPace) recordBatch(byteCount int, duration time.Duration, hasClients bool) (pause time.Duration) {
	if p.baseDuration == 0 {
		p.baseDuration = duration
	}
	p.baseDuration = min(duration, p.baseDuration+(duration-p.baseDuration)/buildBaseWindow)
	if pause = p.sizer.RecordBatch(byteCount, duration); hasClients {
		pause = max(pause, min(buildPauseFactor*(duration-p.baseDuration), maxBuildPause))
	}
	p.interval = duration + pause
	return pause
}

// getSliceCount returns how many slices may be read ahead, so that none waits for maxSliceAge.
func (p *buildPace) getSliceCount() int {
	return min(max(int(maxSliceAge/2/max(p.interval, 1)), 1), maxSliceCount)
}
