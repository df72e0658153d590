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
	// The probes of a query with a rate carry minTransferDuration of that rate, or more on a long path, whose connection
	// needs slowStartRoundTrips to reach it. They load links that may be full already, so they are rateProbeInterval apart.
	minTransferDuration, maxTransferDuration = 250 * time.Millisecond, time.Second
	slowStartRoundTrips                      = 8
	rateProbeInterval                        = 30 * time.Second
	// maxRateProbeBytes keeps a probe well below host.MaxMessageBytes. A smaller probe has less time.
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
	// A query with a rate starts with a tiny probe, which measures the round trip. unanswered holds the nodes that have not
	// returned it. Each other one has got a probe of peerRate, which it must answer by its element of transferDeadlines.
	unanswered        api.NodeSet
	peerRate          float64
	transferDeadlines [api.MaxMembers]host.Time
}

// recordLogAnswer takes an answer on the log's connections, which does not say which probe it follows. Like a gateway's
// answer, it counts until that of the next probe is overdue. It returns the size of the node's next probe, or 0.
func (c *successorCheck) recordLogAnswer(now host.Time, from api.NodeID) (byteCount int) {
	if !c.unanswered.Contains(from) {
		c.logAnswers[from] = now + passageAnswerLifetime
		if c.rateProbedAt > c.passageProbedAt && now <= c.transferDeadlines[from] {
			c.rateAnswers[from] = now + rateProbeInterval + maxTransferDuration
		}
		return 0
	}
	c.unanswered = c.unanswered.Without(from)
	roundTrip := now - c.rateProbedAt
	if roundTrip > maxTransferDuration/2 {
		return 0
	}
	duration := min(max(slowStartRoundTrips*roundTrip, minTransferDuration), maxTransferDuration)
	probeBytes := min(max(c.peerRate*duration.Seconds(), pathProbeBytes), maxRateProbeBytes)
	c.transferDeadlines[from] = now + roundTrip + min(time.Duration(probeBytes/c.peerRate*float64(time.Second)), maxTransferDuration)
	return int(probeBytes)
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
	if now < c.getProbeTime(hasRate) {
		return c.getProbeTime(hasRate)
	}
	sendProbes := func(channel host.Channel, byteCount int) {
		probe := forward.EncodePathProbe(forward.PathProbe{Epoch: e.view.State.Epoch, PaddingBytes: byteCount})
		for node := range peers.All() {
			e.host.Send(node, channel, probe)
		}
	}
	if hasRate {
		// Such a query concerns only the log, and its links have no capacity to spare.
		c.rateProbedAt, c.unanswered, c.peerRate = now, peers, float64(query.LogRate)/float64(peers.Count())
		sendProbes(host.ChannelReplication, 1)
	} else {
		c.passageProbedAt, c.unanswered = now, 0
		sendProbes(host.ChannelReplication, pathProbeBytes)
		sendProbes(host.ChannelReply, pathProbeBytes)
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

// passesSuccessorCheck returns metadata.LogReport.PassesSuccessorCheck. The election does not examine the fitness of a
// named successor, and a stalled leader may get no confirmation that reports it.
func (e *Engine) passesSuccessorCheck(now host.Time) bool {
	query := e.view.SuccessorQuery
	canAcceptWrites := !e.isShuttingDown && !e.lacksDiskSpace() && e.log.Memory.Level < api.MemoryExhausted
	return query.Nodes != 0 && canAcceptWrites &&
		isDataMajority(e.view.State, e.successorCheck.selectReached(now, query).With(e.view.Self))
}

// receivePathProbe takes a probe that a gateway has returned, or one on the connections of the log or of a merge. Only
// small messages travel against the data of those, so the answer to a probe has no padding.
func (e *Engine) receivePathProbe(from api.NodeID, channel host.Channel, payload []byte) error {
	probe, err := forward.DecodePathProbe(payload)
	switch now := e.host.Now(); {
	case err != nil || probe.Epoch != e.view.State.Epoch || from >= api.MaxMembers:
	case channel != host.ChannelRequest && probe.PaddingBytes > 0:
		e.host.Send(from, channel, forward.EncodePathProbe(forward.PathProbe{Epoch: probe.Epoch}))
	case channel == host.ChannelReplication:
		if byteCount := e.successorCheck.recordLogAnswer(now, from); byteCount > 0 {
			e.host.Send(from, channel, forward.EncodePathProbe(forward.PathProbe{Epoch: probe.Epoch, PaddingBytes: byteCount}))
		}
	case channel == host.ChannelMerge:
		if e.leader != nil {
			e.leader.search.mergeTargets = e.leader.search.mergeTargets.With(from)
		}
	case e.leader != nil:
		e.leader.paths.recordSuccess(now, from)
	default:
		e.successorCheck.gatewayAnswers[from] = now + passageAnswerLifetime
	}
	return err
}
