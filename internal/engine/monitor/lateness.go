package monitor

import (
	"time"

	"github.com/tervola/quorate/internal/host"
)

// The measurements behind these values are in journal/degrade-policy.md.
const (
	// faultThreshold of lateness is a fault. Timely confirmations reduce lateness at 1/recoveryDivisor of the rate
	// at which it grows, so a replica that is late for more than a third of the time reaches it too.
	faultThreshold  = 600 * time.Millisecond
	recoveryDivisor = 2
	// firstHold follows a fault. repeatedHold follows one that began within faultMemory of the last: it bridges the
	// 10 s between the swings of an unstable replica.
	firstHold    = time.Second
	repeatedHold = 13 * time.Second
	faultMemory  = 30 * time.Second
)

// lateness is one replica's record against one step's timeout.
//
// A replica is late while writes that a later step has met time out on it. Skipping it for that long needs no memory.
// A hold skips it afterwards too, and so gives up strict receipts that were available. It only spares the clients
// transitions, so it takes a fault of this one replica, or longStalls that recur on it.
type lateness struct {
	// lateSince is 0 unless the replica is late.
	lateSince host.Time
	// peakExcess is the most by which the stall has exceeded the timeout since then.
	peakExcess time.Duration
	// accumulated is at most faultThreshold.
	accumulated time.Duration
	// faultAt is the last moment of the last fault, or 0.
	faultAt    host.Time
	isRepeated bool
	// risingAt is when a rising latency last predicted a fault, or 0.
	risingAt host.Time
	flaps    flapLimiter
}

func (l *lateness) addLateTime(now host.Time, elapsed time.Duration) {
	if l.lateSince == 0 {
		// The elapsed time is no evidence: the leader itself may not have been running.
		l.lateSince = now
		return
	}
	l.accumulated = min(l.accumulated+elapsed, faultThreshold)
	if l.accumulated == faultThreshold {
		l.recordFault(now)
	}
}

func (l *lateness) reduceLateness(elapsed time.Duration) {
	l.accumulated = max(l.accumulated-elapsed/recoveryDivisor, 0)
}

func (l *lateness) recordFault(now host.Time) {
	if interval := now - l.faultAt; l.faultAt != 0 && interval > firstHold {
		l.isRepeated = interval < faultMemory
	}
	l.faultAt = now
}

// holdUntil starts the hold of a repeated fault, which lasts until endsAt.
func (l *lateness) holdUntil(endsAt host.Time) {
	l.faultAt = endsAt - repeatedHold
	l.isRepeated = true
}

// recordRise earns only firstHold. A latency that rises again within faultMemory is oscillating, and may never reach
// the timeout, so that predicts nothing.
func (l *lateness) recordRise(now host.Time) {
	if interval := now - l.risingAt; l.risingAt == 0 || interval < firstHold || interval > faultMemory {
		l.risingAt = now
	}
}

func (l *lateness) isHeld(now host.Time) bool {
	return l.isHeldForFault(now) || now < l.flaps.last.heldUntil || (l.risingAt != 0 && now-l.risingAt < firstHold)
}

func (l *lateness) isHeldForFault(now host.Time) bool {
	hold := firstHold
	if l.isRepeated {
		hold = repeatedHold
	}
	return l.faultAt != 0 && now-l.faultAt < hold
}

// getLongHoldEnd returns the end of the last hold that is longer than firstHold, or 0.
func (l *lateness) getLongHoldEnd() host.Time {
	if l.isRepeated {
		return max(l.faultAt+repeatedHold, l.flaps.last.heldUntil)
	}
	return l.flaps.last.heldUntil
}
