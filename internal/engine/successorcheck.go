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
	// maxProbeRoundTrip is how long they wait for the round trips to be measured.
	maxProbeRoundTrip = 500 * time.Millisecond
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
	// A query with a rate starts with a tiny probe to each of measured, which gives roundTrips. unanswered have not returned
	// it. The large probes follow together, because they must share the link. Each is due by transferDeadlines.
	measured, unanswered api.NodeSet
	roundTrips           [api.MaxMembers]time.Duration
	transferDeadlines    [api.MaxMembers]host.Time
}

// recordLogAnswer takes an answer on the log's connections, which does not say which probe it follows. Like a gateway's
// answer, it counts until that of the next probe is overdue.
func (c *successorCheck) recordLogAnswer(now host.Time, from api.NodeID) {
	if c.unanswered.Contains(from) {
		c.unanswered, c.roundTrips[from] = c.unanswered.Without(from), now-c.rateProbedAt
		return
	}
	c.logAnswers[from] = now + passageAnswerLifetime
	if c.rateProbedAt > c.passageProbedAt && now <= c.transferDeadlines[from] {
		c.rateAnswers[from] = now + rateProbeInterval + maxTransferDuration
	}
}

// startTransfers returns the nodes that get a large probe now, and its size. logRate is that of the query.
func (c *successorCheck) startTransfers(now host.Time, logRate uint64) (nodes api.NodeSet, byteCount int) {
	nodes, duration := c.measured&^c.unanswered, minTransferDuration
	for node := range nodes.All() {
		duration = max(duration, min(slowStartRoundTrips*c.roundTrips[node], maxTransferDuration))
	}
	nodeRate := float64(logRate) / float64(max(nodes.Count(), 1))
	probeBytes := min(max(nodeRate*duration.Seconds(), pathProbeBytes), maxRateProbeBytes)
	transferDuration := min(time.Duration(probeBytes/nodeRate*float64(time.Second)), maxTransferDuration)
	for node := range nodes.All() {
		// A long round trip may only have waited behind that node's own probe.
		c.transferDeadlines[node] = now + min(c.roundTrips[node], duration/4) + transferDuration
	}
	c.measured = 0
	return nodes, int(probeBytes)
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
	sendProbes := func(nodes api.NodeSet, channel host.Channel, byteCount int) {
		probe := forward.EncodePathProbe(forward.PathProbe{Epoch: e.view.State.Epoch, PaddingBytes: byteCount})
		for node := range nodes.All() {
			e.host.Send(node, channel, probe)
		}
	}
	switch {
	case now < c.getProbeTime(hasRate):
	case hasRate:
		// Such a query concerns only the log, and its links have no capacity to spare.
		c.rateProbedAt, c.measured, c.unanswered = now, peers, peers
		sendProbes(peers, host.ChannelReplication, 1)
	default:
		c.passageProbedAt, c.measured, c.unanswered = now, 0, 0
		sendProbes(peers, host.ChannelReplication, pathProbeBytes)
		sendProbes(peers, host.ChannelReply, pathProbeBytes)
	}
	if hasRate && c.measured != 0 {
		if transferAt := c.rateProbedAt + maxProbeRoundTrip; c.unanswered != 0 && now < transferAt {
			return transferAt
		}
		nodes, byteCount := c.startTransfers(now, query.LogRate)
		sendProbes(nodes, host.ChannelReplication, byteCount)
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
		if now < validUntil && (query.MaxRoundTrip == 0 || c.roundTrips[node] <= query.MaxRoundTrip) {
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
		e.successorCheck.recordLogAnswer(now, from)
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
