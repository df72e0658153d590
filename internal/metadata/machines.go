package metadata

import (
	"net"

	"github.com/tervola/quorate/internal/api"
)

// GetColocatedNodes returns the data nodes whose peer addresses have the same host as that of node, which is one of
// them. They are assumed to fail together.
func (s *State) GetColocatedNodes(node api.NodeID) api.NodeSet {
	nodeHost := s.GetMember(node).getPeerHost()
	return s.GetLogRecipients() & SelectMembers(s.Members, func(m *Member) bool { return m.getPeerHost() == nodeHost })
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
