package monitor

import (
	"cmp"
	"time"

	"github.com/tervola/quorate/internal/host"
)

// A replica is late while writes that a later step has met time out on it.
// The measurements behind these values are in journal/degrade-policy.md and journal/scope-holds.md.
const (
	// faultThreshold of one replica's lateness is a fault. Timely confirmations reduce it at recoveryPercent of the rate
	// at which it grows, so a replica reaches it only if it is late for over 60% of the time. A busy machine can be late
	// for half of the time, and the other half gives strict receipts.
	faultThreshold  = 600 * time.Millisecond
	recoveryPercent = 150
	// A late replica stalls while its wait exceeds the timeout by minStallExcess, as in a pause or a retransmission.
	// A stall is a fault once the replica has been late for longStall. Shorter ones are left to the stallBudgets.
	minStallExcess = maxGrace
	longStall      = 350 * time.Millisecond
	// Lateness that ends within minStallExcess is noise, which counts for about noiseMemory. While the noise of the other
	// replicas takes over maxNoisePercent of the time, the step has no steady state to protect. Only unbroken lateness
	// of lastingLateness is then a fault.
	noiseMemory     = 10 * time.Second
	maxNoisePercent = 5
	lastingLateness = time.Second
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
	// noise is a sum of durations that decays with the time constant noiseMemory.
	noise  time.Duration
	budget stallBudget
	// risingAt is when a rising latency last predicted a fault, or 0.
	risingAt host.Time
}

func (l *lateness) getLateTime(now host.Time) time.Duration { return now - cmp.Or(l.lateSince, now) }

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
