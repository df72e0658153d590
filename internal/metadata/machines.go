package metadata

import (
	"cmp"
	"net"

	"github.com/tervola/quorate/internal/api"
)

// GetColocatedNodes returns the data nodes whose peer addresses have the same host as that of node, which is one of
// them. They are assumed to fail together.
func (s *State) GetColocatedNodes(node api.NodeID) api.NodeSet {
	nodeHost := s.GetMember(node).getPeerHost()
	return s.GetLogRecipients() & SelectMembers(s.Members, func(m *Member) bool { return m.getPeerHost() == nodeHost })
}

// SelectOnOtherMachines returns those of nodes that are not on the machine of node. If that has them all, as in a
// development cluster, each counts as a machine of its own.
func (s *State) SelectOnOtherMachines(nodes api.NodeSet, node api.NodeID) api.NodeSet {
	nodeHost := s.GetMember(node).getPeerHost()
	others := nodes & SelectMembers(s.Members, func(m *Member) bool { return m.getPeerHost() != nodeHost })
	return cmp.Or(others, nodes.Without(node))
}

// GetDialableClientAddress returns the client address, with the peer address's host in place of a wildcard. A wildcard
// leads each caller to its own machine, and does not show a router whether it shares the member's.
func (m *Member) GetDialableClientAddress() string {
	if clientHost, port, _ := net.SplitHostPort(m.ClientAddress); net.ParseIP(clientHost).IsUnspecified() {
		return net.JoinHostPort(m.getPeerHost(), port)
	}
	return m.ClientAddress
}

func (m *Member) getPeerHost() string {
	peerHost, _, _ := net.SplitHostPort(m.PeerAddress) // The address was validated when the member was added.
	return peerHost
}
