package metadata

import (
	"net"

	"github.com/tervola/quorate/internal/api"
)

// GetColocatedNodes returns the data nodes whose peer addresses have the same host as that of node, which is one of
// them. They are assumed to fail together.
func (s *State) GetColocatedNodes(node api.NodeID) api.NodeSet {
	nodeHost := s.GetMember(node).getPeerHost()
	return s.GetVotingReplicas() & SelectMembers(s.Members, func(m *Member) bool { return m.getPeerHost() == nodeHost })
}

func (m *Member) getPeerHost() string {
	peerHost, _, _ := net.SplitHostPort(m.PeerAddress) // The address was validated when the member was added.
	return peerHost
}
