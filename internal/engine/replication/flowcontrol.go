package replication

import (
	"math"
	"time"

	"github.com/gammazero/deque"

	"github.com/tervola/quorate/internal/engine/replicastate"
	"github.com/tervola/quorate/internal/host"
)

// Frames that are queued behind a slow link are a liability. After a lost message or a failed source the replica
// cannot use them, yet the link still carries them, and a link with a fifth to spare needs five seconds to make up for
// each wasted one. So a sender keeps in flight only what the link delivers in a round trip and maxQueueDelay.
//
// The limit follows the delay until a message is confirmed as received, as in LEDBAT (RFC 6817). It doubles in each
// round trip while that delay is near the lowest one seen, and halves otherwise. A replica that keeps up soon has the
// whole of Options.WindowBytes, so bursts of live writes never wait for it. See journal/catch-up-convergence.md.
//
// Relays need a shorter queue. A repair waits behind it, and replicas whose queues differ reach their limits at
// different indexes, which splits their cohort. So the member that starts a chunk may have in flight only what the log
// grows by in a round trip and maxCohortQueueDelay, which leaves the other members room up to their own limits.

const (
	maxQueueDelay = 200 * time.Millisecond
	// Options.WindowBytes is divided by these for the first limit and for the lowest.
	initialLimitDivisor = 8
	minLimitDivisor     = 128
	// chunksPerLimit keeps each message short in time, so that a slow link does not look like a silent source.
	chunksPerLimit = 16

	maxCohortQueueDelay = 50 * time.Millisecond
	// Options.WindowBytes is divided by minCohortLimitDivisor for the lowest cohort limit.
	minCohortLimitDivisor = 4
)

// flowControl bounds the bytes that have been sent in one session and not received.
type flowControl struct {
	// minBytes <= limitBytes <= maxBytes.
	minBytes, limitBytes, maxBytes int
	inFlight                       deque.Deque[sentChunk]
	inFlightBytes                  int
	// baseDelay is the lowest delay since limitBytes was last at minBytes.
	baseDelay  time.Duration
	receivedAt host.Time
}

type sentChunk struct {
	lastIndex uint64
	bytes     int
	sentAt    host.Time
}

func newFlowControl(windowBytes int) flowControl {
	return flowControl{
		minBytes: max(windowBytes/minLimitDivisor, 1), limitBytes: max(windowBytes/initialLimitDivisor, 1),
		maxBytes: windowBytes, baseDelay: math.MaxInt64,
	}
}

func (c *flowControl) hasCapacity() bool { return c.inFlightBytes < c.limitBytes }

func (c *flowControl) getChunkBytes() int { return min(c.limitBytes/chunksPerLimit+1, maxChunkBytes) }

// getDelay returns the age of the oldest bytes in flight.
func (c *flowControl) getDelay(now host.Time) time.Duration {
	if c.inFlight.Len() == 0 {
		return 0
	}
	return now - c.inFlight.Front().sentAt
}

func (c *flowControl) recordSent(now host.Time, lastIndex uint64, bytes int) {
	c.inFlight.PushBack(sentChunk{lastIndex, bytes, now})
	c.inFlightBytes += bytes
}

func (c *flowControl) recordReceived(now host.Time, receivedIndex uint64) {
	var receivedBytes int
	var delay time.Duration
	for c.inFlight.Len() > 0 && c.inFlight.Front().lastIndex <= receivedIndex {
		chunk := c.inFlight.PopFront()
		receivedBytes += chunk.bytes
		delay = now - chunk.sentAt
	}
	if receivedBytes == 0 {
		return
	}
	c.inFlightBytes -= receivedBytes
	c.receivedAt = now
	// At the lowest limit the sender has no queue left to drain, so a high delay belongs to the path.
	if delay < c.baseDelay || c.limitBytes == c.minBytes {
		c.baseDelay = delay
	}
	if delay-c.baseDelay > maxQueueDelay {
		c.limitBytes = max(min(c.limitBytes, c.inFlightBytes+receivedBytes)-(receivedBytes+1)/2, c.minBytes)
	} else {
		c.limitBytes = min(c.limitBytes+receivedBytes, c.maxBytes)
	}
}

// hasCohortCapacity reports whether the replica may start a chunk for its cohort. logRate is pathEstimator.logRate.
func (c *flowControl) hasCohortCapacity(logRate float64) bool {
	limitBytes := max(c.maxBytes/minCohortLimitDivisor, 1)
	if c.receivedAt != 0 {
		limitBytes = max(limitBytes, int(logRate*(c.baseDelay+maxCohortQueueDelay).Seconds()))
	}
	return c.inFlightBytes < limitBytes
}

// detectStall lowers the limit to the bytes in flight if none have arrived for replicastate.SilenceTimeout. They may be
// lost, and whatever followed them would be discarded.
func (c *flowControl) detectStall(now host.Time) {
	if c.inFlight.Len() > 0 && now-max(c.receivedAt, c.inFlight.Front().sentAt) > replicastate.SilenceTimeout {
		c.limitBytes = max(min(c.limitBytes, c.inFlightBytes), c.minBytes)
	}
}
