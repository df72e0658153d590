package node_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Debian maps the machine's own name to 127.0.1.1, and Linux connects to that address from 127.0.0.1.
func TestRouterThatReachesTheLeaderAtAnotherLocalAddressHasAMirror(t *testing.T) {
	t.Parallel()
	nodes := configureNodes(t, "a1", "b1", "c1")
	for i, n := range nodes {
		n.member.PeerAddress = strings.Replace(n.member.PeerAddress, "127.0.0.1", fmt.Sprint("127.0.2.", i+1), 1)
		n.member.ClientAddress = strings.Replace(n.member.ClientAddress, "127.0.0.1", "127.0.1.1", 1)
		n.options.Members[i] = n.member
	}
	writer := startRouter(startCluster(nodes)[0])
	require.Eventually(t, func() bool {
		writer.writeRows(0, 50, "async")
		mirroredCount := 0.0
		for _, n := range nodes {
			mirroredCount += max(0, n.getMetric(`quorate_events_total{event="writes_mirrored"}`))
		}
		return mirroredCount > 0
	}, testTimeout, pollInterval)
}
