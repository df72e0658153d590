package replication

import (
	"github.com/gammazero/deque"

	"github.com/tervola/quorate/internal/host"
)

// replicaClock relates one process's clock to the leader's lease, so that the leader's own clock need not be trusted.
//
// A Confirm that the leader received before it sent a heartbeat was also sent before it. Once a majority has
// answered that heartbeat, no successor existed at the Confirm's time.
type replicaClock struct {
	// promised is the latest reading that a promised heartbeat has followed. later holds the subsequent ones.
	promised clockReading
	later    deque.Deque[clockReading]
}

// clockReading has sentAt on the replica's clock, and receivedAt on the leader's.
type clockReading struct{ sentAt, receivedAt host.Time }

func (c *replicaClock) addReading(reading clockReading) { c.later.PushBack(reading) }

// renewLease takes metadata.View.PromisedAt, and reports whether promised has changed.
func (c *replicaClock) renewLease(promisedAt host.Time) (hasChanged bool) {
	for c.later.Len() > 0 && c.later.Front().receivedAt < promisedAt {
		c.promised = c.later.PopFront()
		hasChanged = true
	}
	return hasChanged
}
