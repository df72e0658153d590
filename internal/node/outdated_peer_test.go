package node_test

import (
	"log/slog"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/transport"
)

// replayProbeResponse replaces n with a mock that answers each call as n answers a probe now. To a caller, that
// is a node which runs but is cut off from the other members.
func (n *testNode) replayProbeResponse() {
	target := transport.Peer{Name: n.member.Name, Address: n.member.PeerAddress}
	response, err := transport.Call(n.t.Context(), nil, "", transport.Peer{Name: "a1"}, target, []byte("{}"))
	require.NoError(n.t, err)
	require.Contains(n.t, string(response), `"cluster_version"`, "the node must have passed its disk check")
	stopNodes(n)
	listener, err := new(net.ListenConfig).Listen(n.t.Context(), "tcp", target.Address)
	require.NoError(n.t, err)
	n.t.Cleanup(transport.New(transport.Config{
		Name: target.Name, Listener: listener, Logger: slog.New(slog.DiscardHandler),
		HandleCall: func(string, []byte) ([]byte, error) {
			return response, nil
		},
	}).Close)
}

// a1 and a2 have what their images would have if the cluster had grown to five nodes while a3 was cut off (F335).
func TestMemberThatMissedTheGrowthDoesNotVouchForImages(t *testing.T) {
	t.Parallel()
	nodes := configureNodes(t, "a1", "a2", "a3", "b1", "b2")
	imaged, members := nodes[:2], nodes[0].options.Members
	for _, n := range nodes[:3] {
		n.options.Members = members[:3]
	}
	startCluster(nodes[:3])
	nodes[2].replayProbeResponse()
	stopNodes(imaged...)
	for _, n := range imaged {
		n.options.Members = members
	}
	startNodes(imaged...)
	for _, n := range imaged {
		require.Eventually(t, func() bool {
			_, body := n.fetchPage("/readyz")
			return strings.Contains(body, "waiting for b1, b2")
		}, testTimeout, pollInterval)
	}
}
