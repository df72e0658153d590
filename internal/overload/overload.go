// Package overload tells a queue that keeps growing from one that a burst, a stall or a slow link has filled.
// The measurements behind it are in journal/overload.md.
package overload

import (
	"time"

	"github.com/tervola/quorate/internal/host"
)

const (
	// Overload begins when the lowest delay has risen by minRise in each of minRisingCount consecutive
	// windows, and by entryDelay in total.
	window         = 200 * time.Millisecond
	minRise        = 2 * time.Millisecond
	minRisingCount = 4
	entryDelay     = 300 * time.Millisecond
	// During overload, delay above targetDelay is excessive. Overload ends after exitTime without any.
	targetDelay = 100 * time.Millisecond
	exitTime    = time.Second
)

// Detector watches one queue. The zero value is ready to use.
type Detector struct {
	windowAt host.Time
	// minDelay belongs to the window that began at windowAt, and previousDelay to the one before it.
	minDelay, previousDelay time.Duration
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
		d.windowAt, d.previousDelay, d.minDelay = now, d.minDelay, delay
	}
	d.minDelay, d.baseDelay = min(d.minDelay, delay), min(d.baseDelay, delay)
	if d.isExcessive = now < d.overloadedUntil && delay > d.baseDelay+targetDelay; d.isExcessive {
		d.overloadedUntil = now + exitTime
	}
}

func (d *Detector) endWindow(now host.Time) {
	switch {
	case now < d.overloadedUntil:
	case d.minDelay < d.previousDelay+minRise:
		d.risingCount, d.baseDelay = 0, d.minDelay
	default:
		if d.risingCount++; d.risingCount >= minRisingCount && d.minDelay >= d.baseDelay+entryDelay {
			d.risingCount, d.overloadedUntil = 0, now+exitTime
		}
	}
}

// IsExcessive reports whether new items should be refused. The caller must still admit them while the queue
// is short, so that it stays busy and the observations continue.
func (d *Detector) IsExcessive(now host.Time) bool { return d.isExcessive && now < d.overloadedUntil }
