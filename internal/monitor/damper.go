package monitor

import (
	"time"

	"github.com/tervola/quorate/internal/host"
)

// The measurements behind these values are in journal/degrade-policy.md.
const (
	// maxHold exceeds the 10 s between the swings that must not cause transitions, and leaves room to be
	// strict again within 15 s.
	maxHold = 12 * time.Second
	minHold = 2 * time.Millisecond
	// holdGain is the hold that one unit of slow time adds, before relapses multiply it.
	holdGain = 16
	// A replica may be slow for maxAllowance at once, and for 1/allowancePeriod of the time, without any hold.
	maxAllowance    = 250 * time.Millisecond
	allowancePeriod = 20
	// relapseDecay is the time without a hold after which one relapse is forgotten.
	relapseDecay    = time.Minute
	maxRelapseCount = 3
	// An episode that begins within isolationTime of the last slow time is recurring. It ends only after
	// recurrenceWindow without slow time.
	isolationTime    = time.Second
	recurrenceWindow = 250 * time.Millisecond
	// While only other replicas are slow, stalls are common to the cluster. The allowance then refills at
	// 1/noiseAllowancePeriod of the time, and neither window applies for noiseMemory.
	noiseAllowancePeriod = 2
	noiseMemory          = 10 * time.Second
	// marginalWindow is how long a replica whose wait stays near the timeout must go without being slow.
	marginalWindow = 2 * time.Second
)

// damper decides when one step may rely on one replica again. Slow time first spends the allowance, a token
// bucket that absorbs isolated stalls. The rest adds to hold, which other time reduces.
type damper struct {
	spentAllowance time.Duration
	hold           time.Duration
	// relapseCount counts the recent episodes that added hold, the current one excluded.
	relapseCount int
	hasAddedHold bool
	holdAddedAt  host.Time
	beganAt      host.Time
	slowAt       host.Time
	isRecurring  bool
	// unsettledTime is the time spent in the current recurrenceWindow or marginalWindow. It counts as slow
	// time if the replica becomes slow again before that window ends.
	unsettledTime time.Duration
	noisyUntil    host.Time
}

func (d *damper) beginEpisode(now host.Time, wait time.Duration) {
	if d.hasAddedHold {
		d.relapseCount, d.hasAddedHold = min(d.relapseCount+1, maxRelapseCount), false
	}
	d.relapseCount = max(d.relapseCount-int((now-d.holdAddedAt)/relapseDecay), 0)
	d.beganAt, d.isRecurring, d.unsettledTime = now, now-d.slowAt < isolationTime, 0
	d.addSlowTime(now, wait)
}

func (d *damper) isEarlyInRecurrence(now host.Time) bool {
	return d.isRecurring && now-d.beganAt < recurrenceWindow
}

func (d *damper) addSlowTime(now host.Time, elapsed time.Duration) {
	d.spentAllowance += elapsed + d.unsettledTime
	d.hold, d.slowAt, d.unsettledTime = max(d.hold, minHold), now, 0
	if excess := d.spentAllowance - maxAllowance; excess > 0 {
		d.hold = min(d.hold+excess*holdGain<<d.relapseCount, maxHold)
		d.spentAllowance, d.hasAddedHold, d.holdAddedAt = maxAllowance, true, now
	}
}

// addNoiseTime records time in which another replica was slow and this one was not.
func (d *damper) addNoiseTime(now host.Time, elapsed time.Duration) {
	d.noisyUntil, d.spentAllowance = now+noiseMemory, max(d.spentAllowance-elapsed/noiseAllowancePeriod, 0)
}

// addFastTime records time in which the replica was not slow, and reports whether its hold has ended.
func (d *damper) addFastTime(now host.Time, elapsed time.Duration, isMarginal bool) (mayRestore bool) {
	d.hold, d.spentAllowance = max(d.hold-elapsed, 0), max(d.spentAllowance-elapsed/allowancePeriod, 0)
	sinceSlow := now - d.slowAt
	if now >= d.noisyUntil && (isMarginal && sinceSlow < marginalWindow || d.isRecurring && sinceSlow < recurrenceWindow) {
		d.unsettledTime += elapsed
		return false
	}
	d.unsettledTime = 0
	return d.hold == 0
}
