package monitor

import "time"

// The measurements behind these values are in journal/scope-holds.md.
const (
	// The stalls of one replica may take replicaStallPercent of the time between them, and those of all of a step's
	// replicas sharedStallPercent.
	replicaStallPercent = 6
	sharedStallPercent  = 15
	// A budget saves its percentage of up to maxSavingTime. stallMemory without a stall ends a series, and its savings.
	maxSavingTime = 10 * time.Second
	stallMemory   = 30 * time.Second
)

// stallBudget decides whether a series of short stalls is a fault. A hold gives up all strict receipts, which is no
// remedy for stalls that cost a few percent of them.
type stallBudget struct {
	// balance is the stalled time of the series, less the allowed percentage of the time between the stalls. It falls
	// below zero, so that stalls which come close together by chance are no fault in a series within that percentage.
	balance   time.Duration
	isStalled bool
	// idleTime has passed since the last stall. gap is the idleTime before that stall, or 0 if it found no positive balance.
	idleTime, gap time.Duration
}

// update takes whether a stall is in progress, and reports whether it takes the balance to longStall together with
// earlier ones. A stall has lasted for minStall by the time that it counts as one.
func (b *stallBudget) update(percent, elapsed, minStall time.Duration, isStalled, isHeld bool) (isExceeded bool) {
	switch {
	case !isStalled:
		b.idleTime += elapsed
		allowance := elapsed * percent / 100
		if isHeld {
			// Stalls near the percentage would otherwise start and end one hold after another.
			allowance /= 2
		}
		b.balance = max(b.balance-allowance, -maxSavingTime*percent/100)
	case b.isStalled:
		b.balance = min(b.balance+elapsed, longStall)
	default:
		b.gap = 0
		if b.balance > 0 {
			b.gap = b.idleTime
		}
		b.idleTime = 0
		b.balance = min(b.balance+minStall, longStall)
	}
	b.isStalled = isStalled
	return isStalled && b.gap > 0 && b.balance == longStall
}
