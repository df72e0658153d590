package monitor

import (
	"time"

	"github.com/tervola/quorate/internal/host"
)

const (
	// maxHold exceeds the 10 s between the swings that must not cause transitions, and leaves room to be
	// strict again within 15 s.
	maxHold = 12 * time.Second
	minHold = 2 * time.Millisecond
	// holdGain is the hold that one unit of slow time earns, before relapses multiply it.
	holdGain = 16
	// A step may be slow for maxAllowance at once, and for 1/allowancePeriod of the time, without any hold.
	maxAllowance    = 250 * time.Millisecond
	allowancePeriod = 20
	// relapseDecay is the time without a hold after which one relapse is forgotten.
	relapseDecay    = time.Minute
	maxRelapseCount = 3
)

// damper decides how long a degraded step must be fast before it is restored. Slow time first spends the
// allowance, a token bucket that absorbs isolated hiccups. The rest earns hold, which fast time pays off.
type damper struct {
	spentAllowance time.Duration
	hold           time.Duration
	// relapseCount counts the recent episodes that earned hold, the current one excluded.
	relapseCount int
	hasEarned    bool
	earnedAt     host.Time
}

func (d *damper) beginEpisode(now host.Time, wait time.Duration) {
	if d.hasEarned {
		d.relapseCount, d.hasEarned = min(d.relapseCount+1, maxRelapseCount), false
	}
	d.relapseCount = max(d.relapseCount-int((now-d.earnedAt)/relapseDecay), 0)
	d.addSlowTime(now, wait)
}

func (d *damper) addSlowTime(now host.Time, elapsed time.Duration) {
	d.hold, d.spentAllowance = max(d.hold, minHold), d.spentAllowance+elapsed
	if excess := d.spentAllowance - maxAllowance; excess > 0 {
		d.hold = min(d.hold+excess*holdGain<<d.relapseCount, maxHold)
		d.spentAllowance, d.hasEarned, d.earnedAt = maxAllowance, true, now
	}
}

func (d *damper) addFastTime(elapsed time.Duration) {
	d.hold, d.spentAllowance = max(d.hold-elapsed, 0), max(d.spentAllowance-elapsed/allowancePeriod, 0)
}
