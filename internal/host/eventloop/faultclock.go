package eventloop

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/host"
)

const (
	// While pauses are hidden, the clock is read every pauseSampleInterval. A gap of minHiddenPause is a pause.
	pauseSampleInterval = 5 * time.Millisecond
	minHiddenPause      = 100 * time.Millisecond
)

// ClockFaults describes how a development node's clocks differ from the system's.
type ClockFaults struct {
	// WallOffset is added to the wall clock.
	WallOffset time.Duration
	// HidePauses stops both clocks while the process does not run, as a hypervisor's pause can. The lost time
	// stays lost to the monotonic clock, and to the wall clock until HidePauses is cleared.
	HidePauses bool
}

// Clock is the clock of one node's loops. The zero value follows the system. It is safe for concurrent use.
type Clock struct {
	wallOffset  atomic.Int64
	hidesPauses atomic.Bool
	// hiddenTime is the sum of all hidden pauses, and hiddenWallTime that of those since hidesPauses was set.
	hiddenTime, hiddenWallTime atomic.Int64

	// mutex guards sampledAt, the system's time at the last reading while hidesPauses is set, and stopSampling.
	mutex        sync.Mutex
	sampledAt    host.Time
	stopSampling context.CancelFunc
}

// SetFaults replaces the injected faults. Pauses are hidden at most until ctx ends.
func (c *Clock) SetFaults(ctx context.Context, faults ClockFaults) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.wallOffset.Store(int64(faults.WallOffset))
	if faults.HidePauses == c.hidesPauses.Load() {
		return
	}
	c.sampledAt = processClock.readTime()
	c.hiddenWallTime.Store(0)
	c.hidesPauses.Store(faults.HidePauses)
	if !faults.HidePauses {
		c.stopSampling()
		return
	}
	ctx, c.stopSampling = context.WithCancel(ctx)
	go func() {
		for sleep.For(ctx, pauseSampleInterval) {
			c.Now()
		}
	}()
}

// Now returns the monotonic time.
func (c *Clock) Now() host.Time {
	if !c.hidesPauses.Load() {
		return processClock.readTime() - time.Duration(c.hiddenTime.Load())
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.hidePause(processClock.readTime())
}

// hidePause converts the system's time, and omits the gap since the last reading if that was a pause.
func (c *Clock) hidePause(systemTime host.Time) host.Time {
	if gap := systemTime - c.sampledAt; gap >= minHiddenPause {
		c.hiddenTime.Add(int64(gap))
		c.hiddenWallTime.Add(int64(gap))
	}
	c.sampledAt = systemTime
	return systemTime - time.Duration(c.hiddenTime.Load())
}

// WallTime returns the wall time.
func (c *Clock) WallTime() time.Time {
	wallTime := time.Now()
	if c.hidesPauses.Load() {
		c.Now() // This may be the first reading after a pause.
	}
	return wallTime.Add(time.Duration(c.wallOffset.Load() - c.hiddenWallTime.Load()))
}
