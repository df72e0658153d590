package node_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/metadata"
)

func TestNodeOfAnotherClusterAnswersNoProbeForAMember(t *testing.T) {
	t.Parallel()
	nodes := startCluster(configureNodes(t, "a1", "b1", "c1"))
	stopNodes(nodes[2])
	foreign := configureNodes(t, "c1")[0]
	foreign.member.PeerAddress = nodes[2].member.PeerAddress
	foreign.options.Members = []metadata.Member{foreign.member}
	startCluster([]*testNode{foreign})

	status, err := nodes[0].connectClient().GetUpgradeStatus(t.Context())
	require.NoError(t, err)
	require.Equal(t, "c1", status.Nodes[2].Name)
	require.False(t, status.Nodes[2].Reachable)
}
