package monitor

import (
	"time"

	"github.com/tervola/quorate/internal/host"
)

// This file decides when lateness is a fault. A replica is late while writes that a later step has met time out on it.
// The measurements behind these values are in journal/degrade-policy.md and journal/scope-holds.md.
const (
	// faultThreshold of one replica's lateness is a fault. Timely confirmations reduce it at recoveryPercent of the rate
	// at which it grows, so a replica reaches it only if it is late for over 60% of the time. A busy machine can be late
	// for half of the time, and the other half gives strict receipts.
	faultThreshold  = 600 * time.Millisecond
	recoveryPercent = 150
	// A late replica stalls while its wait exceeds the timeout by minStallExcess, as in a pause or a retransmission.
	minStallExcess = maxGrace
	// Lateness that ends within minStallExcess is noise, which counts for about noiseMemory. A replica is not held while
	// the noise of the others takes over maxNoisePercent of the time: the step then has no steady state to protect.
	noiseMemory     = 10 * time.Second
	maxNoisePercent = 5
	// A rising latency skips its replica for riseDuration, once in riseInterval.
	riseDuration = time.Second
	riseInterval = 30 * time.Second
)

// stallLimit is the stalled time that is no fault: allowance at once, which refills at 1/refillDivisor of the time.
type stallLimit struct{ allowance, refillDivisor time.Duration }

var (
	// replicaLimit applies to each replica, and sharedLimit to all of a step's replicas together. A step that is
	// stalled for more than a tenth of the time flaps about every second, as under packet loss on all links.
	replicaLimit = stallLimit{allowance: 350 * time.Millisecond, refillDivisor: 20}
	sharedLimit  = stallLimit{allowance: 400 * time.Millisecond, refillDivisor: 10}
)

// lateness is one replica's record against one step's timeout.
type lateness struct {
	// lateSince is 0 unless the replica is late.
	lateSince host.Time
	// peakExcess is the most by which the stall has exceeded the timeout since then.
	peakExcess time.Duration
	// accumulated is at most faultThreshold.
	accumulated time.Duration
	// noise is a sum of durations that decays with the time constant noiseMemory.
	noise  time.Duration
	budget stallBudget
	hold   hold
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

func (l *lateness) addTimelyTime(now host.Time, elapsed time.Duration) {
	if l.lateSince != 0 && now-l.lateSince <= minStallExcess {
		l.noise += now - l.lateSince
	}
	l.lateSince = 0
	l.peakExcess = 0
	l.reduceLateness(elapsed)
}

func (l *lateness) reduceLateness(elapsed time.Duration) {
	l.accumulated = max(l.accumulated-elapsed*recoveryPercent/100, 0)
}

func (l *lateness) reduceNoise(elapsed time.Duration) {
	l.noise -= time.Duration(float64(l.noise) * min(elapsed.Seconds()/noiseMemory.Seconds(), 1))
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

// getMinHold returns the least hold for a fault. An isolated stall predicts no other, so it needs none. Stalls that
// have exceeded the allowance together are expected to recur after the same gap.
func (l *lateness) getMinHold(exceedsOnlyOwnAllowance bool) time.Duration {
	switch {
	case l.budget.isStalled && l.budget.gap > 0:
		return firstHold + l.budget.gap
	case exceedsOnlyOwnAllowance:
		return 0
	default:
		return firstHold
	}
}

// stallBudget is a leaky bucket of stalled time. A hold gives up all strict receipts, which is no remedy for stalls that
// cost a few percent of them.
type stallBudget struct {
	// spent is at most the limit's allowance.
	spent     time.Duration
	isStalled bool
	// idleTime has passed since the last stall. gap is the idleTime before that stall, or 0 if the allowance had refilled.
	idleTime, gap time.Duration
}

// update takes whether a stall is in progress, and reports whether that is a fault. A stall has lasted for minStall by
// the time that it counts as one.
func (b *stallBudget) update(limit stallLimit, elapsed, minStall time.Duration, isStalled bool) (isFault bool) {
	switch {
	case !isStalled:
		b.idleTime += elapsed
		b.spent = max(b.spent-elapsed/limit.refillDivisor, 0)
	case b.isStalled:
		b.spent = min(b.spent+elapsed, limit.allowance)
	default:
		b.gap = 0
		if b.spent > 0 {
			b.gap = b.idleTime
		}
		b.idleTime = 0
		b.spent = min(b.spent+minStall, limit.allowance)
	}
	b.isStalled = isStalled
	return isStalled && b.spent == limit.allowance
}
