// Package overload tells a queue that keeps growing from one that a burst, a stall or a slow link has filled.
// The measurements behind it are in journal/overload.md.
package overload

import (
	"time"

	"github.com/tervola/quorate/internal/host"
)

const (
	// Overload begins when the lowest delay of a window has passed its last peak by minRise
	// minRisingCount times, and has risen by entryDelay in total. A rise ends after plateauTime without a peak.
	window         = 200 * time.Millisecond
	plateauTime    = 3 * time.Second
	minRise        = 20 * time.Millisecond
	minRisingCount = 4
	entryDelay     = 300 * time.Millisecond
	// During overload, delay above targetDelay is excessive. Overload ends after exitTime without any.
	targetDelay = 100 * time.Millisecond
	exitTime    = 2 * time.Second
)

// Detector watches one queue. The zero value is ready to use.
type Detector struct {
	windowAt, peakAt host.Time
	// minDelay belongs to the window that began at windowAt, and peakDelay to the one that ended at peakAt.
	minDelay, peakDelay time.Duration
	// baseDelay is the delay before the rise, which refusals cannot remove.
	baseDelay   time.Duration
	risingCount int
	// overloadedUntil is in the future during overload.
	overloadedUntil host.Time
	isExcessive     bool
}

// ObserveDelay records how long an item that has just left the queue spent in it.
func (d *Detector) ObserveDelay(now host.Time, delay time.Duration) {
	if now-d.windowAt >= window {
		d.endWindow(now)
		d.windowAt, d.minDelay = now, delay
	}
	d.minDelay, d.baseDelay = min(d.minDelay, delay), min(d.baseDelay, delay)
	if d.isExcessive = now < d.overloadedUntil && delay > d.baseDelay+targetDelay; d.isExcessive {
		d.overloadedUntil = now + exitTime
	}
}

func (d *Detector) endWindow(now host.Time) {
	switch {
	case now < d.overloadedUntil:
	case d.minDelay >= d.peakDelay+minRise:
		d.risingCount, d.peakDelay, d.peakAt = d.risingCount+1, d.minDelay, now
		if d.risingCount >= minRisingCount && d.minDelay >= d.baseDelay+entryDelay {
			d.risingCount, d.peakDelay, d.overloadedUntil = 0, d.baseDelay, now+exitTime
		}
	case d.minDelay < d.baseDelay+minRise || now-d.peakAt > plateauTime:
		d.risingCount, d.baseDelay, d.peakDelay = 0, d.minDelay, d.minDelay
	}
}

// IsExcessive reports whether new items should be refused. The caller must still admit them while the queue
// is short, so that it stays busy and the observations continue.
func (d *Detector) IsExcessive(now host.Time) bool { return d.isExcessive && now < d.overloadedUntil }
