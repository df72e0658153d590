package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/metadata"
)

// Raft admits one change of its configuration at a time, and turns any other into an empty entry.
func TestStaleJoinDoesNotDisplaceAValidOne(t *testing.T) {
	c := startCluster(t, nineNodes, 1)
	c.waitUntil("the witness is the controller", c.getNode("w1").process.group.isController)
	controller := c.getNode("w1").process
	c.killNodes("c1")
	previous := c.state.FindMember("c1").Incarnation
	for _, request := range []metadata.JoinRequest{
		{Name: "removed", Previous: 1, Token: 1},
		{Name: "b1", Previous: previous + 1, Token: 2},
		{Name: "c1", Previous: previous, Token: 3},
	} {
		controller.group.submitProposal(&metadata.Proposal{Join: &request})
	}
	c.runFor(500 * millisecond)
	require.Greater(t, c.state.FindMember("c1").Incarnation, previous)
}
