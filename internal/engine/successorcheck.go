package engine

import (
	"math"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

const (
	// passageProbeInterval separates the probes of a query without a rate.
	passageProbeInterval  = time.Second
	passageAnswerLifetime = 2 * passageProbeInterval
	// The probes of a query with a rate carry rateProbeDuration of the log, and must be answered within that time. They
	// load links that may be full already, so they are rateProbeInterval apart.
	rateProbeDuration, rateProbeInterval = time.Second, 30 * time.Second
	// maxRateProbeBytes keeps a probe well below host.MaxMessageBytes.
	maxRateProbeBytes = 4 << 20
)

// successorCheck tells a stalled leader whether this replica could lead. The fault may affect every node. A successor
// that cannot start its epoch would then also stop the reads, and one on a slow link would commit even fewer writes.
//
// While the leader asks, the replica sends a large forward.PathProbe to each node of metadata.View.SuccessorQuery, on
// the connections that it would need as their leader. It passes once a majority has answered on all of them. All nodes
// probe at the same time, so each link carries one copy of the log in each direction, as with relays.
type successorCheck struct {
	// passageProbedAt and rateProbedAt are the times of the last probes of a query without a rate, and with one.
	passageProbedAt, rateProbedAt host.Time
	// These hold the time until which each node's last answer counts. Only rateAnswers counts for a query with a rate.
	// It lasts too long to show that the log still passes, so a query without a rate needs the other two.
	logAnswers, gatewayAnswers, rateAnswers [api.MaxMembers]host.Time
}

// recordLogAnswer takes an answer on the log's connections, which does not say which probe it follows. Like a gateway's
// answer, it counts until that of the next probe is overdue.
func (c *successorCheck) recordLogAnswer(now host.Time, from api.NodeID) {
	c.logAnswers[from] = now + passageAnswerLifetime
	if c.rateProbedAt > c.passageProbedAt && now-c.rateProbedAt <= rateProbeDuration {
		c.rateAnswers[from] = now + rateProbeInterval + rateProbeDuration
	}
}

// getProbeTime returns the earliest time for the next probes. Those of one kind wait for the answers to the other kind.
func (c *successorCheck) getProbeTime(hasRate bool) (probeAt host.Time) {
	if probedAt := max(c.passageProbedAt, c.rateProbedAt); probedAt != 0 {
		probeAt = probedAt + passageProbeInterval
	}
	if hasRate && c.rateProbedAt != 0 {
		probeAt = max(probeAt, c.rateProbedAt+rateProbeInterval)
	}
	return probeAt
}

// advanceSuccessorCheck sends the probes that are due.
func (e *Engine) advanceSuccessorCheck(now host.Time) (deadline host.Time) {
	c, query := &e.successorCheck, e.view.SuccessorQuery
	peers, hasRate := query.Nodes.Without(e.view.Self), query.LogRate > 0
	if peers == 0 {
		return math.MaxInt64
	}
	if now >= c.getProbeTime(hasRate) {
		if hasRate {
			c.rateProbedAt = now
		} else {
			c.passageProbedAt = now
		}
		encodeProbe := func(byteCount float64) []byte {
			byteCount = min(max(byteCount, pathProbeBytes), maxRateProbeBytes)
			return forward.EncodePathProbe(forward.PathProbe{Epoch: e.view.State.Epoch, PaddingBytes: int(byteCount)})
		}
		logProbe := encodeProbe(float64(query.LogRate) * rateProbeDuration.Seconds() / float64(peers.Count()))
		gatewayProbe := encodeProbe(0)
		for node := range peers.All() {
			e.host.Send(node, host.ChannelReplication, logProbe)
			// A query with a rate concerns only the log, and its links have no capacity to spare.
			if !hasRate {
				e.host.Send(node, host.ChannelReply, gatewayProbe)
			}
		}
	}
	return c.getProbeTime(hasRate)
}

// selectReached returns the nodes of query whose answers count for it.
func (c *successorCheck) selectReached(now host.Time, query metadata.SuccessorQuery) (reached api.NodeSet) {
	for node := range query.Nodes.All() {
		validUntil := min(c.logAnswers[node], c.gatewayAnswers[node])
		if query.LogRate > 0 {
			validUntil = c.rateAnswers[node]
		}
		if now < validUntil {
			reached = reached.With(node)
		}
	}
	return reached
}

// passesSuccessorCheck returns metadata.LogReport.PassesSuccessorCheck.
func (e *Engine) passesSuccessorCheck(now host.Time) bool {
	query := e.view.SuccessorQuery
	return query.Nodes != 0 && isDataMajority(e.view.State, e.successorCheck.selectReached(now, query).With(e.view.Self))
}

// receivePathProbe takes a probe that a gateway has returned, or one of the log's connections. Only small confirmations
// travel against the log, so the answer to a probe on those has no padding.
func (e *Engine) receivePathProbe(from api.NodeID, channel host.Channel, payload []byte) error {
	probe, err := forward.DecodePathProbe(payload)
	switch now := e.host.Now(); {
	case err != nil || probe.Epoch != e.view.State.Epoch || from >= api.MaxMembers:
	case channel == host.ChannelReplication && probe.PaddingBytes > 0:
		e.host.Send(from, channel, forward.EncodePathProbe(forward.PathProbe{Epoch: probe.Epoch}))
	case channel == host.ChannelReplication:
		e.successorCheck.recordLogAnswer(now, from)
	case e.leader != nil:
		e.leader.paths.recordSuccess(now, from)
	default:
		e.successorCheck.gatewayAnswers[from] = now + passageAnswerLifetime
	}
	return err
}
