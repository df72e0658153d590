package replication

import (
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

// A source stamps what it sends, and each replica echoes the last stamp, so round trips include the queues of the
// network and exclude the disk. Only the lowest round trip of an interval counts, as in CoDel (RFC 8289): a process
// that is briefly descheduled raises some samples, but only a standing queue raises them all.

const (
	linkInterval = 50 * time.Millisecond
	// rateDecay is the share of the log rate that is forgotten in each linkInterval.
	rateDecay = 0.1
)

// pathEstimator measures a Sender's paths and its log rate. The fan-out, the zones, repairs and catch-up read it.
type pathEstimator struct {
	paths [api.MaxMembers]path
	// sampled have a round trip in the present interval, and measured have one in their present session.
	sampled, measured api.NodeSet
	// logRate, in bytes per second, follows a rise at once and a fall slowly.
	logRate float64
	// The present interval began at intervalAt, when Log.appendedBytes was intervalBytes.
	intervalAt    host.Time
	intervalBytes int64
}

type path struct {
	// roundTrip is the lowest of the last interval with a sample. base is the lowest since the session began or
	// resetBases. It does not expire, or a queue that grows slowly would become part of it.
	roundTrip, base time.Duration
}

func (e *pathEstimator) startSession(node api.NodeID) {
	e.sampled = e.sampled.Without(node)
	e.measured = e.measured.Without(node)
}

func (e *pathEstimator) addSample(node api.NodeID, roundTrip time.Duration) {
	p := &e.paths[node]
	roundTrip = max(roundTrip, 0)
	if !e.sampled.Contains(node) || roundTrip < p.roundTrip {
		p.roundTrip = roundTrip
	}
	if !e.measured.Contains(node) || roundTrip < p.base {
		p.base = roundTrip
	}
	e.sampled = e.sampled.With(node)
	e.measured = e.measured.With(node)
}

// resetBases takes the latest round trips for those of paths without a queue.
func (e *pathEstimator) resetBases() {
	for node := range e.measured.All() {
		e.paths[node].base = e.paths[node].roundTrip
	}
}

// endInterval updates logRate if linkInterval has passed, and then returns the nodes with a sample in that interval.
func (e *pathEstimator) endInterval(now host.Time, appendedBytes int64) (sampled api.NodeSet, hasEnded bool) {
	if now-e.intervalAt < linkInterval {
		return 0, false
	}
	if e.intervalAt != 0 {
		e.logRate = max(float64(appendedBytes-e.intervalBytes)/(now-e.intervalAt).Seconds(), e.logRate*(1-rateDecay))
	}
	e.intervalAt = now
	e.intervalBytes = appendedBytes
	sampled = e.sampled
	e.sampled = 0
	return sampled, true
}

func (e *pathEstimator) getRoundTrip(node api.NodeID) time.Duration { return e.paths[node].roundTrip }

func (e *pathEstimator) getBase(node api.NodeID) time.Duration { return e.paths[node].base }

// GetBaseRoundTrip returns the round trip to a replica without any queue, or 0 if it has not been measured.
func (s *Sender) GetBaseRoundTrip(node api.NodeID) time.Duration { return s.estimator.getBase(node) }

func (e *pathEstimator) getQueueDelay(node api.NodeID) time.Duration {
	return e.getRoundTrip(node) - e.getBase(node)
}
