package monitor

import (
	"time"

	"github.com/tervola/quorate/internal/host"
)

// This file decides when lateness is a fault. A replica is late while writes that a later step has met time out on it.
// The measurements behind these values are in journal/degrade-policy.md and journal/scope-holds.md.
const (
	// faultThreshold of one replica's lateness is a fault. Timely confirmations reduce it at 1/recoveryDivisor of the
	// rate at which it grows, so a replica that is late for more than a third of the time reaches it.
	faultThreshold  = 600 * time.Millisecond
	recoveryDivisor = 2
	// A stall is long once its replica has been late for minLongStall. Shorter ones are the noise of healthy machines,
	// and a client does not see one as a transition.
	minLongStall = maxGrace
	// A step's long stalls are a fault while they exceed stallAllowance, which refills at 1/refillDivisor of the time.
	stallAllowance = 200 * time.Millisecond
	refillDivisor  = 50
	// A rising latency skips its replica for riseDuration, once in riseInterval.
	riseDuration = time.Second
	riseInterval = 30 * time.Second
)

// lateness is one replica's record against one step's timeout.
type lateness struct {
	// lateSince is 0 unless the replica is late.
	lateSince host.Time
	// peakExcess is the most by which the stall has exceeded the timeout since then.
	peakExcess time.Duration
	// accumulated is at most faultThreshold.
	accumulated time.Duration
	// risingAt is when a rising latency last predicted a fault, or 0.
	risingAt host.Time
}

func (l *lateness) addLateTime(now host.Time, elapsed time.Duration) {
	if l.lateSince == 0 {
		// The elapsed time is no evidence: the leader itself may not have been running.
		l.lateSince = now
		return
	}
	l.accumulated = min(l.accumulated+elapsed, faultThreshold)
}

func (l *lateness) reduceLateness(elapsed time.Duration) {
	l.accumulated = max(l.accumulated-elapsed/recoveryDivisor, 0)
}

// recordRise ignores a latency that rises again within riseInterval. It is oscillating, and may never reach the timeout.
func (l *lateness) recordRise(now host.Time) {
	if l.risingAt == 0 || l.isRising(now) || now-l.risingAt > riseInterval {
		l.risingAt = now
	}
}

func (l *lateness) isRising(now host.Time) bool {
	return l.risingAt != 0 && now-l.risingAt < riseDuration
}

// stallBudget is a leaky bucket of the long stalls that have degraded a step, on whichever replicas. A hold gives up
// all strict receipts, which is no remedy for stalls that cost under 1/refillDivisor of them.
type stallBudget struct {
	// spent is at most stallAllowance.
	spent     time.Duration
	isStalled bool
}

// update takes whether the step is in a long stall, and reports whether that is a fault.
func (b *stallBudget) update(elapsed time.Duration, isStalled bool) (isFault bool) {
	switch {
	case !isStalled:
		b.spent = max(b.spent-elapsed/refillDivisor, 0)
	case b.isStalled:
		b.spent = min(b.spent+elapsed, stallAllowance)
	default:
		b.spent = min(b.spent+minLongStall, stallAllowance)
	}
	b.isStalled = isStalled
	return isStalled && b.spent == stallAllowance
}
