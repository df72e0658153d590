package monitor

import (
	"time"

	"github.com/tervola/quorate/internal/host"
)

const (
	// minGracePercent of the timeout is the grace period of a quiet cluster, and maxGrace that of the noisiest. A delay
	// of all nodes that lasts longer than maxGrace is no stall either.
	minGracePercent = 10
	maxGrace        = 100 * time.Millisecond
	// A stall counts toward the grace period for 10 s. Those that end in the same slot count as one.
	stallSlot      = 250 * time.Millisecond
	stallSlotCount = 40
)

// stallHistory derives by how much a stall may exceed the timeout before a step skips the replica. A stall is the time
// for which a late replica has confirmed nothing, or has been late.
//
// A stall and a failure look alike until the stall ends. Skipping a stall costs the writes of its last timeout their
// strict receipts, whereas waiting for a failure costs no write more than the timeout. So the grace period is one and a
// half times the second longest of the stalls that have ended recently. However noisy the machines are, at most about
// two stalls in 10 s then exceed it, and a single one leaves it unchanged.
type stallHistory struct {
	// longest holds the longest stall of each slot, indexed by its number modulo stallSlotCount.
	longest [stallSlotCount]time.Duration
	slot    int64
	// secondLongest is derived from longest.
	secondLongest time.Duration
}

// advance forgets the stalls that are older than the last stallSlotCount slots.
func (h *stallHistory) advance(now host.Time) {
	slot := int64(now / stallSlot)
	if slot == h.slot {
		return
	}
	for expired := max(h.slot, slot-stallSlotCount) + 1; expired <= slot; expired++ {
		h.longest[expired%stallSlotCount] = 0
	}
	h.slot = slot
	h.rankStalls()
}

// addStall records that a replica has recovered after its wait exceeded the timeout by duration.
func (h *stallHistory) addStall(duration time.Duration) {
	longest := &h.longest[h.slot%stallSlotCount]
	*longest = max(*longest, duration)
	h.rankStalls()
}

func (h *stallHistory) rankStalls() {
	var first, second time.Duration
	for _, duration := range h.longest {
		second = max(second, min(first, duration))
		first = max(first, duration)
	}
	h.secondLongest = second
}

func (h *stallHistory) getGrace(timeout time.Duration) time.Duration {
	return min(max(h.secondLongest*3/2, timeout*minGracePercent/100), maxGrace)
}
