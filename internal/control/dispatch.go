package control

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

// Receive implements host.Machine.
func (n *Node) Receive(from api.NodeID, _ host.Channel, payload []byte) {
	n.now = n.host.Now()
	n.ensureStarted()
	n.receiveMessage(from, api.NoNode, payload)
}

// RecordProgress records that further bytes of an incomplete message from a peer have arrived.
func (n *Node) RecordProgress(from api.NodeID) {
	if from < api.MaxMembers {
		n.network.links[from].receivingUntil = n.host.Now() + n.options.getLinkTimeout()
	}
}

func (n *Node) receiveMessage(from, relay api.NodeID, payload []byte) {
	if n.phase == phaseStopped || from >= api.MaxMembers || from == n.self {
		return
	}
	m := &n.incoming
	payload, err := decodeFormat(payload, n.config.Release)
	if err != nil || m.decode(payload) != nil {
		n.host.CountEvent("control_malformed_message")
		return
	}
	if m.clusterHash != n.network.clusterHash {
		n.check.receiveForeignMessage(from, m)
		return
	}
	n.check.observeSender(from, m)
	if m.membership != nil {
		n.check.learnMembership(*m.membership)
	}
	switch {
	case n.phase == phaseStopped:
	case m.kind == kindStampQuery:
		n.check.answerStampQuery(from, m)
	case m.kind == kindStampReply && m.answer.isEmpty():
		n.check.receiveStampReply(from, m) // Its sender may have no incarnation yet.
	case m.kind == kindProposal && m.proposal.Join != nil && m.incarnation == 0:
		n.group.submitProposal(m.proposal)
	case n.isBarred(from, m.incarnation):
		if m.kind != kindMembership {
			n.network.sendMembership(from)
		}
	case m.kind == kindStampReply:
		n.check.receiveStampReply(from, m)
	case m.kind == kindLogQuery:
		n.group.answerLogQuery(from)
	case m.kind == kindLogReply:
		n.check.receiveLogReply(m.log)
	case m.kind == kindAwaited:
		n.waits.receiveWaitReport(from, m)
	case m.kind == kindWaiver:
		n.check.receiveWaiver(m)
	case n.phase == phaseRunning:
		n.network.observeLink(from, relay, m.hearsRecipient)
		n.check.mergeStamps(from, m.stamps)
		if n.phase == phaseRunning {
			n.dispatchMessage(from, relay, m)
		}
	}
}

func (n *Node) dispatchMessage(from, relay api.NodeID, m *message) {
	switch m.kind {
	case kindRaft:
		if m.raft.GetType() == raftpb.MsgHeartbeat {
			n.network.observeHeartbeat(from, relay)
		}
		n.group.receiveRaft(from, m)
	case kindProposal:
		n.group.appendProposal(m.proposal, m.body)
	case kindHeartbeat:
		n.receiveHeartbeat(from, m)
	case kindEpochQuery:
		if n.check.isParticipating() {
			n.detector.receiveEpochQuery(from, m)
		}
	case kindPromise, kindEpochReply:
		n.lease.receiveAnswer(from, m)
	case kindSuspicion, kindSealReport:
		n.controller.receiveMemberStatus(from, m)
	case kindSuccessorQuery, kindSuccessorReply:
		n.successors.receiveMessage(from, m)
	case kindPing:
		n.network.sendDirect(from, message{kind: kindPong, value: m.value})
	case kindPong:
		n.candidacy.receivePong(from, host.Time(m.value))
		n.recorders.receivePong(from, host.Time(m.value))
	case kindVersionQuery:
		if n.view.State != nil {
			n.network.sendDirect(from, message{kind: kindVersionReply, value: n.view.State.Version})
		}
	case kindVersionReply:
		n.proposer.publishedVersions[from] = m.value
	case kindRelayRequest:
		if destination := api.NodeID(m.value); relay == api.NoNode && n.members.Contains(destination) {
			n.network.sendDirect(destination, message{kind: kindRelayed, value: uint64(from), body: m.body})
		}
	case kindRelayed:
		if relay == api.NoNode {
			n.receiveMessage(api.NodeID(m.value), from, m.body)
		}
	default: // The other kinds carry only stamps or a membership.
	}
}

func (n *Node) receiveHeartbeat(from api.NodeID, heartbeat *message) {
	if n.check.isParticipating() && n.detector.makePromise(heartbeat) {
		n.clock.adoptClusterTime(heartbeat)
		n.detector.slowNodes = heartbeat.slowNodes
		n.detector.hold = heartbeat.hold
		if heartbeat.hold.Nodes != 0 {
			n.detector.hold.EndsAt += n.now
		}
		body := appendUints(n.encodeWallTime(), uint64(n.detector.limitLease(heartbeat)))
		report := n.candidacy.followProbe(heartbeat.isProbe)
		body = appendUints(body, uint64(report.delay), report.cpuWaitPercent, report.coreCount, report.stealPercent)
		body = n.appendClockReading(body)
		if heartbeat.isProbe && n.latest.State.GetClusterVersion() >= api.ClusterVersion6 {
			body = appendUints(body, uint64(1000*report.availableCores))
		}
		n.network.sendDirect(from, message{
			kind: kindPromise, epoch: heartbeat.epoch, value: heartbeat.value, body: body,
			stampNodes: api.NodeSet(0).With(n.self).With(from),
		})
	}
}
