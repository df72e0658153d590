package monitor

import (
	"time"

	"github.com/tervola/quorate/internal/host"
)

// The measurements behind these values are in journal/scope-holds.md.
const (
	// firstHold joins the parts of one fault. repeatedHold bridges the 10 s between the swings of an unstable replica.
	firstHold    = time.Second
	repeatedHold = 13 * time.Second
	// flapInterval between two restores allows four transitions a minute.
	flapInterval = 30 * time.Second
)

// hold skips a replica until it has had no fault for a time. It grows while each fault follows the previous restore
// within flapInterval: the second waits for repeatedHold, and later ones also last at least flapInterval.
//
// A degrade cannot be prevented, so only a later restore limits the transitions. The price is the strict receipts
// between the faults. Only a replica's own faults lengthen its hold, since those of different replicas predict nothing.
type hold struct {
	// endsAt is at least duration after the last moment of the last fault, or 0.
	endsAt   host.Time
	duration time.Duration
	// repeatCount is the number of earlier holds that each ended within flapInterval of the next one's start.
	repeatCount int
}

func (h *hold) isActive(now host.Time) bool { return now < h.endsAt }

// isRepeated reports whether the hold is active, and longer than firstHold.
func (h *hold) isRepeated(now host.Time) bool { return h.isActive(now) && h.duration > firstHold }

// recordFault starts or renews the hold, for at least minDuration. If isStepHeld, the fault causes no transition, and
// need not last flapInterval. Faults within firstHold of each other count as one, even if the hold was shorter.
func (h *hold) recordFault(now host.Time, minDuration time.Duration, isStepHeld bool) {
	if now >= h.endsAt+max(firstHold-h.duration, 0) {
		h.repeatCount++
		if h.endsAt == 0 || now-h.endsAt >= flapInterval {
			h.repeatCount = 0
		}
		// Two faults may be chance, so they get repeatedHold only if it would have prevented the second degrade.
		isBridged := now-h.endsAt < repeatedHold-h.duration
		h.duration = 0
		if h.repeatCount >= 2 || (h.repeatCount == 1 && isBridged) {
			h.duration = repeatedHold
		}
		if h.repeatCount >= 2 && !isStepHeld {
			h.endsAt = now + flapInterval
		}
	}
	h.duration = max(h.duration, minDuration)
	h.endsAt = max(h.endsAt, now+h.duration)
}

// newInheritedHold continues a previous leader's hold, of which only the end is known.
func newInheritedHold(now, endsAt host.Time) hold {
	return hold{endsAt: min(endsAt, now+flapInterval), duration: repeatedHold, repeatCount: 1}
}
