package diskio

import (
	"sync/atomic"
	"time"
)

// A sync waits for every byte that the device has been given before it. So background I/O reaches the device in small
// steps, and pauses after each one in proportion to the time that the step took. The budget is thus a share of the
// device's time. Its bytes per second follow from the device's speed and its other load, and need no setting.
//
// A fixed share could be less than the store needs. So each task states its pressure, which rises from 0 to 1 with its
// backlog and raises its share. At 1 nothing holds it back. See journal/background-io.md.

const (
	// StepBytes is the size of one step of background I/O.
	StepBytes = 256 << 10
	// baseShare is the part of the time in which tasks without pressure may have a step in progress.
	baseShare = 0.25
	// Pauses are summed up to minPause, which spares timers. maxPause keeps a stall from being multiplied.
	minPause = time.Millisecond
	maxPause = 50 * time.Millisecond
	// syncTimeout is how long after the log's last sync tasks still pause. An idle log syncs every 100 ms, so they run
	// at full speed only in a node that is starting, rebuilding, cut off or stopping.
	syncTimeout = 250 * time.Millisecond
)

// Budget divides a share of the disk's time among a node's background tasks. A nil Budget never pauses them.
type Budget struct {
	// activeCount is the number of tasks that are in a step or in its pause.
	activeCount atomic.Int64
	syncedAt    atomic.Pointer[time.Time]
	// busyTime and pausedTime are sums of time.Duration over all tasks.
	busyTime, pausedTime atomic.Int64
}

// ObserveSync records a sync for which a commit may have waited.
func (b *Budget) ObserveSync() {
	if b != nil {
		b.syncedAt.Store(new(time.Now()))
	}
}

// GetTotals returns how long tasks have spent in steps, and in pauses.
func (b *Budget) GetTotals() (busyTime, pausedTime time.Duration) {
	return time.Duration(b.busyTime.Load()), time.Duration(b.pausedTime.Load())
}

func (b *Budget) hasRecentSync() bool {
	syncedAt := b.syncedAt.Load()
	return syncedAt != nil && time.Since(*syncedAt) < syncTimeout
}

// Task is one sequence of background steps. It is not safe for concurrent use.
type Task struct {
	Budget *Budget
	// GetPressure, if set, returns 0 or less without a backlog, and 1 or more once the backlog must not grow.
	GetPressure func() float64
	// pendingPause is negative after a sleep that ended late.
	pendingPause time.Duration
}

// getShare returns the part of the time that the task may take if it is alone.
func (t *Task) getShare() float64 {
	switch {
	case t.Budget == nil || !t.Budget.hasRecentSync():
		return 1
	case t.GetPressure == nil:
		return baseShare
	}
	return min(baseShare+(1-baseShare)*max(t.GetPressure(), 0), 1)
}

func (t *Task) isPaced() bool { return t.getShare() < 1 }

// RunStep calls step, which waits for the I/O that it starts, and then pauses.
func (t *Task) RunStep(step func() error) error {
	if t.Budget == nil {
		return step()
	}
	t.Budget.activeCount.Add(1)
	defer t.Budget.activeCount.Add(-1)
	start := time.Now()
	err := step()
	t.pauseAfter(time.Since(start))
	return err
}

func (t *Task) pauseAfter(stepTime time.Duration) {
	t.Budget.busyTime.Add(int64(stepTime))
	share := t.getShare()
	if share == 1 {
		return
	}
	// The base share is divided among the active tasks. What pressure adds is the task's own.
	share += baseShare/float64(t.Budget.activeCount.Load()) - baseShare
	t.pendingPause = min(t.pendingPause+time.Duration(float64(stepTime)*(1/share-1)), maxPause)
	if t.pendingPause < minPause {
		return
	}
	start := time.Now()
	time.Sleep(t.pendingPause)
	pause := time.Since(start)
	t.pendingPause = max(t.pendingPause-pause, -minPause)
	t.Budget.pausedTime.Add(int64(pause))
}
