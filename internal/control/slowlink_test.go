package control

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/scope"
)

// startBusyCluster has a state of about 170 KB, whose leader changes a table grant every 20 ms. It returns a member that
// is neither the leader nor the controller, and whose link needs over a second for that state.
func startBusyCluster(t *testing.T) (c *testCluster, slow *testNode) {
	const names = "a1 b1 c1 w1"
	state := newTestState(t, names)
	for i := range 1500 {
		state.Tables = append(state.Tables, metadata.Table{ID: state.NextTable, Name: fmt.Sprint("t", i), DefaultScope: "all"})
		state.NextTable++
	}
	c = startClusterFrom(t, state, names, 1, Options{})
	leader := c.getNode(c.getLeaderName()).process
	var changeGrant func()
	changeGrant = func() {
		grant := metadata.Grant{Rule: scope.NewRule("ANY 1", 1, 1), Eligible: 1, Tables: []api.TableID{1}}
		leader.ProposeAsLeader(newGrantsCommand(leader.latest.State, grant))
		leader.scheduleCall(20*millisecond, changeGrant)
	}
	leader.scheduleCall(0, changeGrant)
	slow = c.getNode("c1")
	require.NotEqual(t, leader, slow.process)
	slow.receiveRate = 150_000
	return c, slow
}

func (c *testCluster) isCurrent(node *testNode) bool {
	return node.process.view.State != nil && node.view.State.Version+retainedEntryCount/2 > c.state.Version
}

func TestRestartedMemberRejoinsWhileTheControlLogGrows(t *testing.T) {
	c, slow := startBusyCluster(t)
	c.killNodes(slow.name)
	c.runFor(time.Second)
	c.startNodes(slow.name)
	c.waitUntil("the restarted member", func() bool { return c.isCurrent(slow) })
}

func TestOneSnapshotSufficesOnASlowLink(t *testing.T) {
	c, slow := startBusyCluster(t)
	c.blockLinks("a1 b1 w1", slow.name)
	c.runFor(2 * time.Second)
	healLinks(c)
	c.waitUntil("the lagging member", func() bool { return c.isCurrent(slow) })
	require.Equal(t, 1, c.eventCounts["control_snapshot_installed"])
}

func TestControllerLogsARepeatedProposalOnce(t *testing.T) {
	c := startCluster(t, threeNodes, 1)
	leader, log := c.getNode(c.getLeaderName()).process, c.getNode(listByRole(c)[0]).process.group.log
	for _, node := range c.nodes {
		node.diskDelay = 200 * millisecond
	}
	lastIndex, command := log.getLastIndex(), newGrantsCommand(c.state)
	for i := range 20 {
		leader.scheduleCall(time.Duration(i)*50*millisecond, func() { leader.ProposeAsLeader(command) })
	}
	c.runFor(2 * time.Second)
	require.Equal(t, lastIndex+1, log.getLastIndex())
}
