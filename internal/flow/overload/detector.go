package overload

import "time"

const (
	// Overload begins once the open loops' backlog has reached a new peak in minRisingCount windows, and holds
	// entryDelay of service and minEntryCost.
	minRisingCount = 7
	entryDelay     = 700 * time.Millisecond
	minEntryCost   = 1024
	// Heavier overload needs only minSteepCount windows, with steepEntryDelay of service.
	minSteepCount   = 3
	steepEntryDelay = 1200 * time.Millisecond
	// Growth below this fraction of the service rate is ignored. A latency that rises slowly causes it too.
	growthTolerance = 0.02
)

// growthDetector tells a backlog that keeps growing from one that a burst, a stall or a slower link has left.
type growthDetector struct {
	// excess is the open-loop cost that would remain if it had been served first.
	excess, peak float64
	risingCount  int
	// stallCost has started during the current run of windows in which nothing was served. The largest run is excused.
	stallCost, maxStallCost float64
}

// observeWindow reports whether overload has begun.
func (d *growthDetector) observeWindow(w *window, rate float64) bool {
	d.excess = max(d.excess+w.open-(1+growthTolerance)*w.served, 0)
	if d.excess <= d.peak/2 {
		*d = growthDetector{excess: d.excess, peak: d.excess, maxStallCost: min(d.maxStallCost, d.excess)}
	}
	// A stall counts as one rise, however long it lasts.
	continuesStall := w.served == 0 && d.stallCost > 0
	if w.served == 0 {
		d.stallCost += w.open
		d.maxStallCost = max(d.maxStallCost, d.stallCost)
	} else {
		d.stallCost = 0
	}
	isRising := d.excess > d.peak && !continuesStall
	d.peak = max(d.peak, d.excess)
	if !isRising {
		return false
	}
	d.risingCount++
	delay := steepEntryDelay
	if d.risingCount >= minRisingCount {
		delay = entryDelay
	}
	return d.risingCount >= minSteepCount && d.excess-d.maxStallCost >= max(rate*delay.Seconds(), minEntryCost)
}
