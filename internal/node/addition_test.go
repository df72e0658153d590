package node_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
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
