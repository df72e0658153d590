package control

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

// link is what this node knows about its paths to one peer. Each time is when the evidence expires.
type link struct {
	// heardUntil covers messages from the peer; twoWayUntil also needs the peer to have heard this node.
	heardUntil, twoWayUntil host.Time
	// relay is the member through which the peer last reached this node.
	relay      api.NodeID
	relayUntil host.Time
	// rosterAt limits the rate of kindRoster messages.
	rosterAt host.Time
	// publishedVersion is the peer's last kindVersionReply.
	publishedVersion uint64
}

// Receive implements host.Machine.
func (n *Node) Receive(from api.NodeID, _ host.Channel, payload []byte) {
	n.now = n.host.Now()
	n.ensureStarted()
	n.receiveMessage(from, api.NoNode, payload)
}

func (n *Node) receiveMessage(from, relay api.NodeID, payload []byte) {
	if n.phase == phaseStopped || from >= api.MaxMembers || from == n.self {
		return
	}
	m := &n.incoming
	payload, err := decodeFormat(payload, messageVersion, n.config.Release)
	if err != nil || m.decode(payload) != nil {
		n.host.CountEvent("control_malformed_message")
		return
	}
	if m.clusterHash != n.clusterHash {
		n.receiveForeignMessage(from, m)
		return
	}
	if m.roster != nil {
		n.learnRoster(*m.roster)
	}
	switch {
	case n.phase == phaseStopped:
	case m.kind == kindStampQuery:
		n.answerStampQuery(from, m)
	case m.kind == kindStampReply && m.answer.isEmpty():
		n.receiveStampReply(from, m) // Its sender may have no incarnation yet.
	case m.kind == kindProposal && m.proposal.Join != nil && m.incarnation == 0:
		n.submitProposal(m.proposal)
	case n.isBarred(from, m.incarnation):
		if m.kind != kindRoster && n.now >= n.links[from].rosterAt {
			n.links[from].rosterAt = n.now + n.options.getRaftTick()
			n.sendDirect(from, message{kind: kindRoster, body: metadata.EncodeJSON(n.roster)})
		}
	case m.kind == kindStampReply:
		n.receiveStampReply(from, m)
	case m.kind == kindLogQuery:
		n.answerLogQuery(from)
	case m.kind == kindLogReply:
		n.adoptLog(m.log)
	case m.kind == kindAwaited:
		n.receiveWaitReport(from, m)
	case m.kind == kindWaiver:
		n.receiveWaiver(m)
	case n.phase == phaseRunning:
		n.observeLink(from, relay, m.hearsRecipient)
		n.mergeStamps(from, m.stamps)
		if n.phase == phaseRunning {
			n.dispatchMessage(from, relay, m)
		}
	}
}

// isBarred reports whether an incarnation has been replaced or removed. One that is newer than this
// node's roster has not.
func (n *Node) isBarred(node api.NodeID, incarnation uint64) bool {
	member := n.roster.GetMember(node)
	return incarnation <= n.roster.Version && (member == nil || member.Incarnation != incarnation)
}

func (n *Node) dispatchMessage(from, relay api.NodeID, m *message) {
	switch m.kind {
	case kindRaft:
		n.receiveRaft(from, m)
	case kindProposal:
		n.appendProposal(m.proposal, m.body)
	case kindHeartbeat:
		n.receiveHeartbeat(from, m)
	case kindEpochQuery:
		n.receiveEpochQuery(from, m)
	case kindPromise, kindEpochReply:
		n.receiveAnswer(from, m)
	case kindSuspicion, kindSealReport:
		n.receiveMemberStatus(from, m)
	case kindPing:
		n.sendDirect(from, message{kind: kindPong, value: m.value})
	case kindPong:
		n.receivePong(from, host.Time(m.value))
	case kindVersionQuery:
		if n.view.State != nil {
			n.sendDirect(from, message{kind: kindVersionReply, value: n.view.State.Version})
		}
	case kindVersionReply:
		n.links[from].publishedVersion = m.value
	case kindRelayRequest:
		if destination := api.NodeID(m.value); relay == api.NoNode && n.members.Contains(destination) {
			n.sendDirect(destination, message{kind: kindRelayed, value: uint64(from), body: m.body})
		}
	case kindRelayed:
		if relay == api.NoNode {
			n.receiveMessage(api.NodeID(m.value), from, m.body)
		}
	default: // The other kinds carry only stamps or a roster.
	}
}

func (n *Node) observeLink(from, relay api.NodeID, hearsRecipient bool) {
	peer, until := &n.links[from], n.now+n.options.getLinkTimeout()
	if relay != api.NoNode {
		peer.relay, peer.relayUntil = relay, until
		return
	}
	peer.heardUntil = until
	if hearsRecipient {
		peer.twoWayUntil = until
	}
}

// getTwoWayPeers returns the members with which this node has recently exchanged messages directly.
func (n *Node) getTwoWayPeers() api.NodeSet {
	return metadata.SelectMembers(n.roster.Members, func(m *metadata.Member) bool { return n.links[m.ID].twoWayUntil > n.now })
}

func (n *Node) encodeMessage(to api.NodeID, m *message) []byte {
	m.clusterHash, m.incarnation, m.hearsRecipient = n.clusterHash, n.incarnation, n.links[to].heardUntil > n.now
	stamps := &n.writer.knownStamps
	if m.kind == kindPromise {
		stamps = &n.writer.stamp.stamps
	}
	return n.encodeFormat(m.encode(stamps))
}

func (n *Node) sendDirect(to api.NodeID, m message) {
	n.host.Send(to, host.ChannelControl, n.encodeMessage(to, &m))
}

func (n *Node) sendToPeers(nodes api.NodeSet, m message) {
	for node := range nodes.Without(n.self).All() {
		n.sendDirect(node, m)
	}
}

// sendRouted sends a message between the controller and a member. While their direct link is in doubt,
// a copy goes through a third member, so that a partial partition does not hide State from anyone.
func (n *Node) sendRouted(to api.NodeID, m message) {
	payload := n.encodeMessage(to, &m)
	n.host.Send(to, host.ChannelControl, payload)
	if n.links[to].twoWayUntil > n.now {
		return
	}
	if relay := n.chooseRelay(to); relay != api.NoNode {
		n.sendDirect(relay, message{kind: kindRelayRequest, value: uint64(to), body: payload})
	}
}

// chooseRelay makes the controller try its peers at random, and a member answer by the last path that worked.
func (n *Node) chooseRelay(to api.NodeID) api.NodeID {
	if peer := &n.links[to]; peer.relayUntil > n.now {
		return peer.relay
	}
	return n.drawNode(n.getTwoWayPeers().Without(to))
}

// drawNode returns a random element of nodes, or api.NoNode if it is empty.
func (n *Node) drawNode(nodes api.NodeSet) api.NodeID {
	if nodes == 0 {
		return api.NoNode
	}
	for range n.random.IntN(nodes.Count()) {
		nodes = nodes.Without(metadata.GetFirstNode(nodes))
	}
	return metadata.GetFirstNode(nodes)
}
