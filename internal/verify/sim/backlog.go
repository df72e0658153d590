package sim

import (
	"time"

	"github.com/tervola/quorate/internal/host"
)

// transmission is a message that has left its sender's link. TCP acknowledges it at acknowledgedAt.
type transmission struct {
	receiver       *node
	channel        host.Channel
	byteCount      int
	acknowledgedAt time.Duration
}

// recordTransmission takes the delay until m arrives.
func (n *network) recordTransmission(m *message, delay time.Duration) {
	s, transmissions := n.simulation, &m.sender.transmissions
	for transmissions.Len() > 0 && transmissions.Front().acknowledgedAt <= s.now {
		transmissions.PopFront()
	}
	if m.sender.node.group != m.receiver.group {
		delay += s.config.groupDelay
	}
	transmissions.PushBack(transmission{m.receiver, m.channel, len(m.payload), s.now + delay})
}

// sumBacklog implements host.Host.GetNetworkBacklog.
func (n *network) sumBacklog(sender *process, receiver *node, channel host.Channel) (byteCount int) {
	for t := range sender.transmissions.Iter() {
		if t.receiver == receiver && t.channel == channel && t.acknowledgedAt > n.simulation.now {
			byteCount += t.byteCount
		}
	}
	for _, link := range []*limitedLink{n.uplinks[sender.node.index], n.limits[receiver.index]} {
		if link == nil {
			continue
		}
		for _, queue := range link.busy {
			if queue.sender == sender && queue.receiver == receiver.process && queue.connection.GetReceivingChannel() == channel {
				for m := range queue.messages.Iter() {
					byteCount += len(m.payload)
				}
			}
		}
	}
	return byteCount
}
