package node_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/control"
	"github.com/tervola/quorate/internal/metadata"
)

func (n *testNode) getDefinition() client.Node {
	return client.Node{
		Name: n.member.Name, Group: n.member.Group, PeerAddress: n.member.PeerAddress, ClientAddress: n.member.ClientAddress,
	}
}

// Two nodes are a majority of three, but not of four.
func TestAdditionBelowAMinimumRuleNeedsConfirmation(t *testing.T) {
	t.Parallel()
	leader, _ := findRoles(startCluster(configureNodes(t, "a1", "b1", "c1")))
	leader.requireSuccess("ADMIN", "table.create",
		`{"name": "orders", "default_scope": "any_two", "minimum_rule": "MAJORITY CLUSTER"}`)
	connection, added := leader.connectClient(), configureNodes(t, "d1")[0].getDefinition()
	_, err := connection.AddNode(t.Context(), added)
	require.ErrorIs(t, err, client.ErrRefused)
	require.ErrorContains(t, err, "below the minimum rule")
	_, err = connection.AddNode(t.Context(), added, client.Confirmed)
	require.NoError(t, err)
}

// The removed machine could return with its former configuration, and the other nodes may still have its address (F259).
func TestRemovedNameIsAddedOnlyAtItsFormerAddress(t *testing.T) {
	t.Parallel()
	nodes := startCluster(configureNodes(t, "a1", "b1", "c1"))
	connection, removed := nodes[0].connectClient(), nodes[2]
	_, err := connection.RemoveNode(t.Context(), "c1", client.Confirmed)
	require.NoError(t, err)
	require.ErrorIs(t, removed.waitForExit(), control.ErrRemoved)
	require.Eventually(t, func() bool {
		status, err := connection.GetStatus(t.Context())
		return err == nil && len(status.Nodes) == 2
	}, testTimeout, pollInterval)
	_, err = connection.AddNode(t.Context(), configureNodes(t, "c1")[0].getDefinition(), client.Confirmed)
	require.ErrorContains(t, err, "add this machine under a new name")
	require.Eventually(t, func() bool {
		_, err := connection.AddNode(t.Context(), removed.getDefinition())
		return err == nil
	}, testTimeout, pollInterval)
	removed.options.DataDirectory = t.TempDir()
	startUntilReady(removed)
}

func TestMovedMemberJoinsEmptyBesideAForeignNodeAtItsFormerAddress(t *testing.T) {
	t.Parallel()
	nodes := startCluster(configureNodes(t, "a1", "b1", "c1"))
	stopNodes(nodes...)
	moved, former := configureNodes(t, "c1")[0], nodes[2].member
	members := []metadata.Member{nodes[0].member, nodes[1].member, moved.member}
	for _, n := range []*testNode{nodes[0], nodes[1], moved} {
		n.options.Members = members
	}
	foreign := configureNodes(t, "c1")[0]
	foreign.member.PeerAddress = former.PeerAddress
	foreign.options.Members = []metadata.Member{foreign.member}
	startCluster([]*testNode{foreign})
	startNodes(nodes[0], nodes[1], moved)
	moved.waitForMetric("quorate_ready", 1)
}
