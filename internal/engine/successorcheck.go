package engine

import (
	"math"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/host"
)

const (
	// passageProbeInterval separates the probes of a query without a rate.
	passageProbeInterval = time.Second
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
	// probedAt is the time of the last probes, and hasRate says that their query had a rate.
	probedAt host.Time
	hasRate  bool
	// logAnswers and gatewayAnswers hold the time until which each node's last answer counts.
	logAnswers, gatewayAnswers [api.MaxMembers]host.Time
}

func getProbeInterval(hasRate bool) time.Duration {
	if hasRate {
		return rateProbeInterval
	}
	return passageProbeInterval
}

// recordAnswer keeps an answer in time valid until that of the next probe is overdue.
func (c *successorCheck) recordAnswer(now host.Time, validUntil *host.Time) {
	if !c.hasRate || now-c.probedAt <= rateProbeDuration {
		*validUntil = now + getProbeInterval(c.hasRate) + rateProbeDuration
	}
}

// advanceSuccessorCheck sends the probes that are due.
func (e *Engine) advanceSuccessorCheck(now host.Time) (deadline host.Time) {
	c, query := &e.successorCheck, e.view.SuccessorQuery
	peers, interval := query.Nodes.Without(e.view.Self), getProbeInterval(query.LogRate > 0)
	if peers == 0 {
		return math.MaxInt64
	}
	if c.probedAt == 0 || now >= c.probedAt+interval {
		c.probedAt, c.hasRate = now, query.LogRate > 0
		encodeProbe := func(byteCount float64) []byte {
			byteCount = min(max(byteCount, pathProbeBytes), maxRateProbeBytes)
			return forward.EncodePathProbe(forward.PathProbe{Epoch: e.view.State.Epoch, PaddingBytes: int(byteCount)})
		}
		logProbe := encodeProbe(float64(query.LogRate) * rateProbeDuration.Seconds() / float64(peers.Count()))
		gatewayProbe := encodeProbe(0)
		for node := range peers.All() {
			e.host.Send(node, host.ChannelReplication, logProbe)
			// A query with a rate concerns only the log, and its links have no capacity to spare.
			if !c.hasRate {
				e.host.Send(node, host.ChannelReply, gatewayProbe)
			}
		}
	}
	return c.probedAt + interval
}

// passesSuccessorCheck returns metadata.LogReport.PassesSuccessorCheck.
func (e *Engine) passesSuccessorCheck(now host.Time) bool {
	c, nodes := &e.successorCheck, e.view.SuccessorQuery.Nodes
	reached := api.NodeSet(0).With(e.view.Self)
	for node := range nodes.All() {
		if now < c.logAnswers[node] && (c.hasRate || now < c.gatewayAnswers[node]) {
			reached = reached.With(node)
		}
	}
	return nodes != 0 && isDataMajority(e.view.State, reached)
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
		e.successorCheck.recordAnswer(now, &e.successorCheck.logAnswers[from])
	case e.leader != nil:
		e.leader.paths.recordSuccess(now, from)
	default:
		e.successorCheck.recordAnswer(now, &e.successorCheck.gatewayAnswers[from])
	}
	return err
}
