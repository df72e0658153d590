package control

import (
	"encoding/binary"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

// link is what this node knows about its paths to one peer. Each time is when the evidence expires.
type link struct {
	// heardUntil covers messages from the peer; twoWayUntil also needs the peer to have heard this node.
	heardUntil, twoWayUntil host.Time
	// receivingUntil covers the bytes of an incomplete message from the peer.
	receivingUntil host.Time
	// unheardUntil says that the peer's last message, by any path, denied that this node reaches it directly.
	unheardUntil host.Time
	// relay is the member through which the peer last reached this node.
	relay      api.NodeID
	relayUntil host.Time
	// copiedHeartbeatUntil says that the peer is the controller, and has sent a Raft heartbeat through a third member.
	// Only the controller measures the round trip, whose slow direction may be the one from this node.
	copiedHeartbeatUntil host.Time
	// membershipAt limits the rate of kindMembership messages.
	membershipAt host.Time
	rate         linkRateMonitor
}

// network sends control messages, and tracks which peers answer.
type network struct {
	*localNode
	stamps *stampStore

	// clusterHash is in every message. It is the hash of the cluster ID, and never changes.
	clusterHash uint64
	// links records evidence only from current incarnations, and only in phaseRunning.
	links [api.MaxMembers]link
}

func (n *network) observeLink(from, relay api.NodeID, hearsRecipient bool) {
	peer, until := &n.links[from], n.now+n.options.getLinkTimeout()
	peer.unheardUntil = until
	if hearsRecipient {
		peer.unheardUntil = 0
	}
	if relay != api.NoNode {
		peer.relay = relay
		peer.relayUntil = until
		return
	}
	peer.heardUntil = until
	if hearsRecipient {
		peer.twoWayUntil = until
	}
}

// getTwoWayPeers returns the members with which this node has recently exchanged messages directly.
func (n *network) getTwoWayPeers() api.NodeSet {
	return metadata.SelectMembers(n.membership.Members, func(m *metadata.Member) bool {
		return n.links[m.ID].twoWayUntil > n.now
	})
}

func (n *network) encodeMessage(to api.NodeID, m *message) []byte {
	m.clusterHash = n.clusterHash
	m.incarnation = n.incarnation
	peer := &n.links[to]
	isReceiving := peer.receivingUntil > n.now && !n.hasSlowMeasurement(to)
	m.hearsRecipient = peer.heardUntil > n.now || isReceiving
	stamps := &n.stamps.known
	if m.kind == kindPromise {
		stamps = &n.stamps.stored.stamps
	}
	return n.encodeFormat(m.encode(stamps))
}

func (n *network) sendDirect(to api.NodeID, m message) {
	payload := n.encodeMessage(to, &m)
	n.links[to].rate.sentBytes += uint64(len(payload))
	n.host.Send(to, host.ChannelControl, payload)
}

func (n *network) sendToPeers(nodes api.NodeSet, m message) {
	for node := range nodes.Without(n.self).All() {
		n.sendDirect(node, m)
	}
}

// sendRouted sends a message between the controller and a member. While their direct link is in doubt,
// a copy goes through a third member, so that a partial partition does not hide State from anyone.
func (n *network) sendRouted(to api.NodeID, m message) {
	n.sendDirect(to, m)
	n.sendCopy(to, m)
}

// sendCopy is the part of sendRouted that goes through a third member.
func (n *network) sendCopy(to api.NodeID, m message) {
	if peer := &n.links[to]; peer.twoWayUntil > n.now && peer.copiedHeartbeatUntil <= n.now && !n.isTooSlow(to) {
		return
	}
	if relay := n.chooseRelay(to); relay != api.NoNode {
		n.sendDirect(relay, message{kind: kindRelayRequest, value: uint64(to), body: n.encodeMessage(to, &m)})
	}
}

func (n *network) isAnswering(peer api.NodeID) bool {
	return max(n.links[peer].heardUntil, n.links[peer].relayUntil) > n.now
}

// hasSlowMeasurement reports whether the direct link to peer has delivered less than minLinkRate. That result ends with
// the heartbeats that could revise it, as on a former controller.
func (n *network) hasSlowMeasurement(peer api.NodeID) bool {
	rate := &n.links[peer].rate
	return rate.isTooSlow && n.now-rate.heartbeatAt < n.options.getLinkTimeout()
}

// isTooSlow is hasSlowMeasurement for a peer that runs.
func (n *network) isTooSlow(peer api.NodeID) bool {
	return n.hasSlowMeasurement(peer) && n.isAnswering(peer)
}

// markHeartbeat returns the context of the next direct Raft heartbeat to a member.
func (n *network) markHeartbeat(to api.NodeID) []byte {
	rate := &n.links[to].rate
	rate.recordHeartbeat(n.now, n.isAnswering(to), n.options.getLinkTimeout())
	return binary.AppendUvarint(nil, rate.sentBytes)
}

// observeHeartbeat records a Raft heartbeat. relay is api.NoNode if it has arrived directly.
func (n *network) observeHeartbeat(from, relay api.NodeID) {
	if relay != api.NoNode {
		n.links[from].copiedHeartbeatUntil = n.now + n.options.getLinkTimeout()
	}
}

// observeEcho takes the context of a heartbeat's response, which is empty for a copy.
func (n *network) observeEcho(from api.NodeID, context []byte) {
	byteCount, _ := binary.Uvarint(context)
	n.links[from].rate.recordEcho(byteCount)
}

// sendLog is sendRouted for entries and snapshots, which need evidence that the direct link is down or nearly so. A
// link is also in doubt while it is full, and copies would then keep it full, and overtake the messages that they follow.
func (n *network) sendLog(to api.NodeID, m message) {
	if n.links[to].unheardUntil > n.now || n.isTooSlow(to) {
		n.sendRouted(to, m)
	} else {
		n.sendDirect(to, m)
	}
}

// chooseRelay makes the controller try its peers at random, and a member answer by the last path that worked.
func (n *network) chooseRelay(to api.NodeID) api.NodeID {
	if peer := &n.links[to]; peer.relayUntil > n.now && !n.isTooSlow(peer.relay) {
		return peer.relay
	}
	peers := n.getTwoWayPeers()
	relays := peers.Without(to)
	for relay := range relays.All() {
		if n.isTooSlow(relay) {
			relays = relays.Without(relay)
		}
	}
	if relays == 0 && !peers.Contains(to) { // A slow path is better than none.
		relays = peers
	}
	return n.drawNode(relays)
}

// sendMembership tells a barred incarnation of the membership that bars it, at most once per Raft tick.
func (n *network) sendMembership(to api.NodeID) {
	if peer := &n.links[to]; n.now >= peer.membershipAt {
		peer.membershipAt = n.now + n.options.getRaftTick()
		n.sendDirect(to, message{kind: kindMembership, body: metadata.EncodeJSON(n.membership)})
	}
}

// selectAnswering returns those of nodes that have answered the last Raft heartbeat. A node that failed with the
// leader has not.
func (n *network) selectAnswering(nodes api.NodeSet) api.NodeSet {
	for node := range nodes.All() {
		heardAt := n.links[node].heardUntil - n.options.getLinkTimeout()
		if node != n.self && n.now-heardAt > n.options.getRaftTick() {
			nodes = nodes.Without(node)
		}
	}
	return nodes
}

// selectLastHeard returns the one peer in voters that was heard last, or no node.
func (n *network) selectLastHeard(voters api.NodeSet) (peer api.NodeSet) {
	var latest host.Time
	for node := range voters.Without(n.self).All() {
		if until := n.links[node].heardUntil; until > latest {
			peer = api.NodeSet(0).With(node)
			latest = until
		}
	}
	return peer
}
