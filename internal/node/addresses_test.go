package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

func TestOnlyAMemberOfThePreviousReleaseMayStateItsFormerAddress(t *testing.T) {
	var n node
	n.discovery.clusterVersion.Store(api.ClusterVersion4)
	require.True(t, n.acceptsFormerAddress(api.PreviousRelease))
	require.False(t, n.acceptsFormerAddress(api.GetRelease()))
	n.discovery.clusterVersion.Store(api.ClusterVersion5)
	require.False(t, n.acceptsFormerAddress(api.PreviousRelease))
}
