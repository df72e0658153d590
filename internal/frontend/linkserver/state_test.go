package linkserver

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/metadata"
)

// A router finds the leader, and whether they share a machine, by this address (F404).
func TestRouterGetsThePeerHostInPlaceOfAWildcard(t *testing.T) {
	for _, test := range []struct{ peerAddress, clientAddress, expected string }{
		{"a1.example:7600", "0.0.0.0:7400", "a1.example:7400"},
		{"[2001:db8::1]:7600", "[::]:7400", "[2001:db8::1]:7400"},
		{"a1.example:7600", "192.0.2.1:7400", "192.0.2.1:7400"},
		{"a1.example:7600", "clients.example:7400", "clients.example:7400"},
		{"w1.example:7600", "", ""},
	} {
		state := new(metadata.State)
		state.Members = []metadata.Member{{PeerAddress: test.peerAddress, ClientAddress: test.clientAddress}}
		require.Equal(t, test.expected, new(link).selectClusterState(state).Members[0].ClientAddress)
	}
}
