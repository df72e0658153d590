package engine

import (
	"math"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/host"
)

// successorCheck tells a stalled leader whether this replica could lead. The fault may affect every node, and a
// successor that cannot start its epoch would also stop the reads and the weak writes that the leader still serves.
//
// While the leader asks, the replica sends a large forward.PathProbe to each of metadata.View.SuccessorCheckNodes on
// the connections that it would need as their leader. It passes once a majority has answered on all of them.
type successorCheck struct {
	probeAt host.Time
	// logAnswers and gatewayAnswers hold the time until which each node's last answer counts.
	logAnswers, gatewayAnswers [api.MaxMembers]host.Time
}

// advanceSuccessorCheck sends the probes that are due.
func (e *Engine) advanceSuccessorCheck(now host.Time) (deadline host.Time) {
	c, nodes := &e.successorCheck, e.view.SuccessorCheckNodes
	if nodes == 0 {
		return math.MaxInt64
	}
	if now >= c.probeAt {
		c.probeAt = now + stallTimeout/2
		probe := forward.EncodePathProbe(forward.PathProbe{Epoch: e.view.State.Epoch, PaddingBytes: pathProbeBytes})
		for node := range nodes.Without(e.view.Self).All() {
			e.host.Send(node, host.ChannelReplication, probe)
			e.host.Send(node, host.ChannelReply, probe)
		}
	}
	return c.probeAt
}

// passesSuccessorCheck returns metadata.LogReport.PassesSuccessorCheck.
func (e *Engine) passesSuccessorCheck(now host.Time) bool {
	c, nodes := &e.successorCheck, e.view.SuccessorCheckNodes
	reached := api.NodeSet(0).With(e.view.Self)
	for node := range nodes.All() {
		if now < min(c.logAnswers[node], c.gatewayAnswers[node]) {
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
		e.successorCheck.logAnswers[from] = now + stallTimeout
	case e.leader != nil:
		e.leader.paths.recordSuccess(now, from)
	default:
		e.successorCheck.gatewayAnswers[from] = now + stallTimeout
	}
	return err
}
