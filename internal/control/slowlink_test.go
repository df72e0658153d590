package control

import (
	"fmt"
	"strings"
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

// queueOnConnection returns the delay of a message of byteCount, and reports its progress as the transport does.
func (p *testProcess) queueOnConnection(from api.NodeID, byteCount int) time.Duration {
	const progressInterval = 100 * millisecond
	now, busyUntil := p.cluster.now, &p.owner.connectionBusyUntil[from]
	start := max(*busyUntil, now)
	*busyUntil = start + time.Duration(byteCount)*time.Second/time.Duration(p.owner.connectionRate)
	for at := start + progressInterval; at < *busyUntil; at += progressInterval {
		p.scheduleCall(at-now, func() { p.RecordProgress(from) })
	}
	return *busyUntil - now
}

// requireDirectLog runs action, and requires that member gets little from others than the controller meanwhile.
func (c *testCluster) requireDirectLog(member *testNode, action func()) {
	controller := c.getNode(listByRole(c)[0])
	clear(member.receivedBytes[:])
	action()
	otherBytes := 0
	for _, node := range c.nodes {
		if node != controller {
			otherBytes += member.receivedBytes[node.id]
		}
	}
	require.Less(c.t, otherBytes, member.receivedBytes[controller.id]/5)
}

func TestLogIsNotCopiedThroughOthersToAMemberThatHearsTheController(t *testing.T) {
	c, member := startBusyCluster(t)
	member.receiveRate = 0
	c.runFor(time.Second)
	member.blocked = member.blocked.With(c.getNode(listByRole(c)[0]).id)
	c.requireDirectLog(member, func() { c.runFor(2 * time.Second) })
	require.True(t, c.isCurrent(member))
}

// The entries that follow the snapshot arrive in one message, which takes longer than the link timeout.
func TestLargeMessageInTransitSendsNoLogThroughOthers(t *testing.T) {
	c, slow := startBusyCluster(t)
	slow.receiveRate, slow.connectionRate = 0, 80_000
	c.blockLinks("a1 b1 w1", slow.name)
	c.runFor(2 * time.Second)
	healLinks(c)
	c.waitUntil("the snapshot", func() bool { return c.eventCounts["control_snapshot_installed"] > 0 })
	c.requireDirectLog(slow, func() {
		c.waitUntil("the lagging member", func() bool { return c.isCurrent(slow) })
	})
	require.Equal(t, 1, c.eventCounts["control_snapshot_installed"])
}

func TestLogIsRelayedAroundANearlyDeadLinkFromTheController(t *testing.T) {
	for _, bytesPerSecond := range []int{100, 300, 600} {
		c := startCluster(t, "a1 a2 b1 b2 c1 w1", 1)
		c.runFor(2 * time.Second)
		controller := c.getNode(listByRole(c)[0])
		targets := []*testNode{c.getNode("a2"), c.getNode("b1")}
		require.NotContains(t, targets, controller)
		for _, target := range targets {
			target.connectionRate, target.fastSenders = bytesPerSecond, (^api.NodeSet(0)).Without(controller.id)
		}
		c.runFor(8 * time.Second)
		c.killNodes(c.getLeaderName())
		require.Less(t, c.waitForLease(2), time.Second, "%d bytes/s", bytesPerSecond)
		c.runFor(time.Second)
		for _, target := range targets {
			require.Equal(t, c.state.Version, target.view.State.Version, "%d bytes/s", bytesPerSecond)
			target.connectionRate = 0
		}
		c.runFor(3 * time.Minute) // The queued messages keep their delays.
		for _, target := range targets {
			require.False(t, controller.process.network.isTooSlow(target.id))
		}
	}
}

func TestFormerControllerForgetsItsSlowLinks(t *testing.T) {
	c := startCluster(t, "a1 a2 b1 b2 c1", 1)
	c.runFor(2 * time.Second)
	former := c.getNode(listByRole(c)[0])
	// The controller's links were slow when it was cut off.
	others := listByRole(c)[1:]
	c.partitionNodes(former.name, strings.Join(others, " "))
	c.runFor(3 * time.Second)
	for _, name := range others {
		former.process.network.links[c.getNode(name).id].rate.isTooSlow = true
	}
	for _, node := range c.nodes {
		node.blocked = 0
	}
	c.runFor(5 * time.Second)

	controller := listByRole(c)[0]
	require.NotEqual(t, former.name, controller)
	c.partitionNodes(former.name, controller)
	c.runFor(time.Second)
	require.NoError(t, c.proposeCommand(former.name, metadata.Command{CreateScope: &metadata.NamedScope{
		Name: "added", Text: "ANY 2 CLUSTER",
	}}))
}

func TestControllerRelaysAroundABlockedLinkThroughSlowOnes(t *testing.T) {
	c := startCluster(t, "a1 a2 b1 b2 c1 w1", 1)
	c.runFor(2 * time.Second)
	names := listByRole(c)
	controller, target := c.getNode(names[0]), c.getNode(names[1])
	c.partitionNodes(controller.name, target.name)
	c.runFor(time.Second)
	network := controller.process.network
	for _, node := range c.nodes {
		network.links[node.id].rate.isTooSlow = true
	}
	network.links[target.id].relayUntil = 0
	require.NotEqual(t, api.NoNode, network.chooseRelay(target.id))
	require.Equal(t, api.NoNode, network.chooseRelay(c.getNode(names[2]).id), "its direct link is no slower than a relay's")
}

func TestIncompleteMessageOnANearlyDeadLinkDoesNotCountAsHeard(t *testing.T) {
	c := startCluster(t, "a1 a2 w1", 1)
	c.runFor(2 * time.Second)
	names := listByRole(c)
	controller, member := c.getNode(names[0]).process, c.getNode(names[1])
	for _, isTooSlow := range []bool{false, true} {
		peer, sent := &controller.network.links[member.id], &message{kind: kindMembership}
		peer.heardUntil, peer.receivingUntil, peer.rate.isTooSlow = 0, controller.now+time.Second, isTooSlow
		controller.network.encodeMessage(member.id, sent)
		require.Equal(t, !isTooSlow, sent.hearsRecipient)
	}
}
