package replication

import (
	"github.com/gammazero/deque"

	"github.com/tervola/quorate/internal/host"
)

// replicaClock relates one process's clock to the leader's lease, so that the leader's own clock need not be trusted.
//
// A Confirm that the leader received before it sent a heartbeat was also sent before it. Once a majority has
// answered that heartbeat, no successor existed at the Confirm's time, nor for one lease afterwards.
type replicaClock struct {
	// promised is the latest reading that a promised heartbeat has followed. later holds the subsequent ones.
	promised clockReading
	later    deque.Deque[clockReading]
	// leaseUntil is on the replica's clock. It is 0 before the first promise.
	leaseUntil host.Time
}

// clockReading has sentAt on the replica's clock, and receivedAt on the leader's.
type clockReading struct{ sentAt, receivedAt host.Time }

func (c *replicaClock) addReading(reading clockReading) { c.later.PushBack(reading) }

// renewLease takes the leader's times, as in metadata.View, and reports whether promised has changed.
func (c *replicaClock) renewLease(promisedAt, leaseUntil host.Time) (hasChanged bool) {
	for c.later.Len() > 0 && c.later.Front().receivedAt < promisedAt {
		c.promised = c.later.PopFront()
		hasChanged = true
	}
	if c.promised.sentAt != 0 {
		// A stopped leader's clock only shortens this. The eighth allows for clock rates that differ.
		sinceReading := promisedAt - c.promised.receivedAt
		c.leaseUntil = c.promised.sentAt + sinceReading - sinceReading/8 + leaseUntil - promisedAt
	}
	return hasChanged
}
