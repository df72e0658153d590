package node_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/control"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/node/datadir"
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

// The other nodes still run with a configuration that lists the first c1.
func TestRemovedNameIsAddedAtAnotherAddress(t *testing.T) {
	t.Parallel()
	for _, variant := range []string{"running", "restarted", "restarted after the addition"} {
		t.Run(variant, func(t *testing.T) { checkAdditionAtAnotherAddress(t, variant) })
	}
}

// In the last variant the other nodes, like wiped ones, have never seen the name without a member.
func checkAdditionAtAnotherAddress(t *testing.T, variant string) {
	t.Parallel()
	nodes := startCluster(configureNodes(t, "a1", "b1", "c1"))
	connection, added := nodes[0].connectClient(), configureNodes(t, "c1")[0]
	_, err := connection.RemoveNode(t.Context(), "c1", client.Confirmed)
	require.NoError(t, err)
	require.ErrorIs(t, nodes[2].waitForExit(), control.ErrRemoved)
	if variant == "restarted" {
		stopNodes(nodes[:2]...)
		startNodes(nodes[:2]...)
	}
	require.Eventually(t, func() bool {
		_, err := connection.AddNode(t.Context(), added.getDefinition())
		return err == nil
	}, testTimeout, pollInterval)
	if variant == "restarted after the addition" {
		for _, n := range nodes[:2] {
			stopNodes(n)
			startNodes(n)
		}
	}
	added.options.Members = []metadata.Member{nodes[0].member, nodes[1].member, added.member}
	startNodes(added)
	added.waitForMetric("quorate_ready", 1)
}

// reuseName removes a stopped node, and adds its name on another machine, which then runs.
func reuseName(t *testing.T) (removed, added *testNode) {
	nodes := startCluster(configureNodes(t, "a1", "b1", "c1"))
	connection, removed, added := nodes[0].connectClient(), nodes[2], configureNodes(t, "c1")[0]
	stopNodes(removed)
	require.Eventually(t, func() bool {
		_, err := connection.RemoveNode(t.Context(), "c1", client.Confirmed)
		return err == nil
	}, testTimeout, pollInterval)
	require.Eventually(t, func() bool {
		_, err := connection.AddNode(t.Context(), added.getDefinition(), client.Confirmed)
		return err == nil
	}, testTimeout, pollInterval)
	added.options.Members = []metadata.Member{nodes[0].member, nodes[1].member, added.member}
	startNodes(added)
	added.waitForMetric("quorate_ready", 1)
	return removed, added
}

func TestEmptyRemovedMachineRemembersThatItsNameIsInUse(t *testing.T) {
	t.Parallel()
	removed, added := reuseName(t)
	require.NoError(t, os.RemoveAll(removed.options.DataDirectory))
	for range 2 {
		startNodes(removed)
		require.ErrorIs(t, removed.waitForExit(), control.ErrRemoved)
		stopNodes(added)
	}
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

// An expected failure. The member is down at its first start. Correct: the removed machine exits with control.ErrRemoved.
func TestKnownBugF259EmptyRemovedMachineReplacesTheMemberThatTookItsName(t *testing.T) {
	t.Parallel()
	removed, added := reuseName(t)
	stopNodes(added)
	require.NoError(t, os.RemoveAll(removed.options.DataDirectory))
	startNodes(removed)
	removed.waitForMetric("quorate_ready", 1)
}

func TestRemovedMachineDoesNotReplaceTheMemberThatTookItsName(t *testing.T) {
	t.Parallel()
	removed, added := reuseName(t)
	startNodes(removed)
	require.ErrorIs(t, removed.waitForExit(), control.ErrRemoved)
	stopNodes(added) // The other nodes now dial the removed machine first.
	startNodes(removed)
	require.ErrorIs(t, removed.waitForExit(), control.ErrRemoved)
	truncateFiles(t, filepath.Join(datadir.GetControlPath(removed.options.DataDirectory), "*"), 10)
	for range 2 { // The first start sets the control records aside.
		startNodes(removed)
		require.ErrorIs(t, removed.waitForExit(), control.ErrRemoved)
	}
	startNodes(added)
	added.waitForMetric("quorate_ready", 1)
	require.Less(t, added.getMetric(`quorate_events_total{event="incarnation_started"}`), 1.0)
}
