package sim

import (
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

// network delivers the messages of each link and channel in order, unless a fault applies.
type network struct {
	// coalescesMessages lets a connection send several messages in one turn on a limitedLink, as TCP does. Otherwise a
	// saturated link starves a connection with many short messages.
	coalescesMessages bool
	simulation        *simulation
	faults            []*linkFault
	// limits and uplinks hold the inbound and outbound links that have a limited bandwidth, by node.index.
	limits, uplinks [api.MaxMembers]*limitedLink
}

type message struct {
	sender   *process
	receiver *node
	channel  host.Channel
	payload  []byte
	// connection is the argument of Host.Send. Messages keep their order only within it.
	connection host.Channel
}

// linkFault applies to the matching messages that are sent while it is active.
type linkFault struct {
	matches         func(*message) bool
	lossProbability float64
	delay           time.Duration
	// reorderProbability is the share of messages that later ones overtake, by up to maxReorderDelay.
	reorderProbability float64
	// retransmissionProbability is the share of messages that take retransmissionDelay longer, as after a packet loss.
	retransmissionProbability float64
	retransmissionDelay       time.Duration
	// isBuffering delays every message until the fault ends, as TCP does across a short outage.
	isBuffering bool
	buffered    []*message
}

const maxReorderDelay = 1500 * time.Millisecond

// matchOneWay selects the messages from senders to receivers. Both are sets of node.index.
func matchOneWay(senders, receivers api.NodeSet) func(*message) bool {
	return func(m *message) bool {
		return senders.Contains(m.sender.node.index) && receivers.Contains(m.receiver.index)
	}
}

// matchBothWays selects the messages between left and right.
func matchBothWays(left, right api.NodeSet) func(*message) bool {
	forward, backward := matchOneWay(left, right), matchOneWay(right, left)
	return func(m *message) bool { return forward(m) || backward(m) }
}

// matchChannels narrows matches to channels.
func matchChannels(matches func(*message) bool, channels ...host.Channel) func(*message) bool {
	return func(m *message) bool { return slices.Contains(channels, m.channel) && matches(m) }
}

// matchLarge narrows matches to the messages over maxBytes.
func matchLarge(matches func(*message) bool, maxBytes int) func(*message) bool {
	return func(m *message) bool { return len(m.payload) > maxBytes && matches(m) }
}

// matchBehindLarge is matchLarge as TCP shows it: every later message of a connection waits behind the large one.
func matchBehindLarge(matches func(*message) bool, maxBytes int) func(*message) bool {
	type connection struct {
		sender   *process
		receiver *node
		channel  host.Channel
	}
	isBlocked, isLarge := map[connection]bool{}, matchLarge(matches, maxBytes)
	return func(m *message) bool {
		key := connection{m.sender, m.receiver, m.connection}
		if isLarge(m) {
			isBlocked[key] = true
		}
		return isBlocked[key]
	}
}

// addFault activates fault, and returns an idempotent function that ends it.
func (n *network) addFault(fault *linkFault) (heal func()) {
	n.faults = append(n.faults, fault)
	return func() { n.removeFault(fault) }
}

func (n *network) removeFault(fault *linkFault) {
	n.faults = slices.DeleteFunc(n.faults, func(other *linkFault) bool { return other == fault })
	for _, m := range fault.buffered {
		n.transmit(m)
	}
	fault.buffered = nil
}

func (n *network) removeAllFaults() {
	for len(n.faults) > 0 {
		n.removeFault(n.faults[0])
	}
	for _, target := range n.simulation.nodes {
		removeLimit(&n.uplinks[target.index])
		removeLimit(&n.limits[target.index])
	}
}

// send runs when m leaves its process.
func (n *network) send(m *message) {
	if m.channel != host.ChannelControl && m.channel != host.ChannelReplication && m.channel != host.ChannelRequest {
		m.sender.nonLogBytes += int64(len(m.payload))
	}
	if link := n.uplinks[m.sender.node.index]; link != nil && m.receiver != m.sender.node && m.receiver.process != nil {
		link.enqueueMessage(m)
	} else {
		n.transmit(m)
	}
}

func (n *network) transmit(m *message) {
	s, sender := n.simulation, m.sender.node
	if sender == m.receiver {
		m.sender.receive(sender, m.channel, m.payload)
		return
	}
	delay := s.random.drawDuration(s.config.linkDelay/2, s.config.linkDelay)
	if sender.group != m.receiver.group {
		delay += s.config.groupDelay
	}
	isOvertaken := false
	for _, fault := range n.faults {
		switch {
		case !fault.matches(m):
		case s.random.drawBool(fault.lossProbability):
			return
		case fault.isBuffering:
			fault.buffered = append(fault.buffered, m)
			return
		default:
			delay += fault.delay
			if fault.retransmissionDelay != 0 && s.random.drawBool(fault.retransmissionProbability) {
				delay += fault.retransmissionDelay
			}
			isOvertaken = isOvertaken || s.random.drawBool(fault.reorderProbability)
		}
	}
	if lastArrival := &sender.lastArrivals[m.receiver.index][m.connection]; isOvertaken {
		delay += s.random.drawLogDuration(time.Millisecond, maxReorderDelay)
	} else {
		*lastArrival = max(*lastArrival, s.now+delay)
		delay = *lastArrival - s.now
	}
	n.recordTransmission(m, delay)
	s.schedule(delay, m.arrive)
}

// arrive runs when m reaches the receiver's link.
func (m *message) arrive() {
	if link := m.receiver.simulation.network.limits[m.receiver.index]; link != nil && m.receiver.process != nil {
		link.enqueueMessage(m)
	} else {
		m.deliver()
	}
}

func (m *message) deliver() {
	if m.receiver.process != nil && !m.sender.hasLostSendBuffers {
		m.receiver.process.receive(m.sender.node, m.channel, m.payload)
	}
}
