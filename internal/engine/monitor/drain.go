package monitor

import (
	"time"

	"github.com/tervola/quorate/internal/host"
)

const (
	// drainedLag ends a Drain. It is half of the lag from which the commit package suspends writes.
	drainedLag = 100 * time.Millisecond
	// drainRetryInterval follows a Drain that has not reached drainedLag.
	drainRetryInterval = 20 * time.Second
)

// Drain prolongs a refusal of writes that would be suspended. Such a write is logged twice, so a refusal that ended at
// the lag at which it began would keep the replica at that lag. See journal/bugs/f55-suspension-sustains-lag.md.
//
// The zero value is inactive.
type Drain struct {
	startLag, lowestLag time.Duration
	// endsAt is when the lag counts as latency, which no refusal lowers, unless it has fallen below lowestLag by then.
	endsAt host.Time
	// retryAt is the earliest next start after such an end. A lossy link would otherwise cause one drain after another.
	retryAt host.Time
}

// Start follows each refusal for another cause.
func (d *Drain) Start(now host.Time, lag time.Duration) {
	switch {
	case now < d.retryAt:
	case d.endsAt == 0:
		d.startLag = lag
		d.extendTimeout(now, lag)
	case 4*d.lowestLag > 3*d.startLag:
		// Once the lag has fallen by a quarter, a rise is not due to the refused writes, and does not prolong the drain.
		d.extendTimeout(now, lag)
	}
}

func (d *Drain) extendTimeout(now host.Time, lag time.Duration) {
	d.lowestLag = lag
	// The replica receives the suspended writes, and then their copies.
	d.endsAt = now + max(2*lag, stallTimeout)
}

// HasEnded reports whether Update would return false whatever the lag.
func (d *Drain) HasEnded(now host.Time) bool { return now >= d.endsAt }

// Update reports whether the refusal continues: lag exceeds drainedLag, and still falls.
func (d *Drain) Update(now host.Time, lag time.Duration) (isActive bool) {
	switch {
	case lag <= drainedLag:
		*d = Drain{}
	case d.endsAt == 0:
	case d.HasEnded(now):
		*d = Drain{retryAt: d.endsAt + drainRetryInterval}
	case lag < d.lowestLag:
		d.extendTimeout(now, lag)
	}
	return d.endsAt != 0
}
