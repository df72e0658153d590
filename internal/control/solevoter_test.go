package control

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

// restoreCluster bootstraps a1 as a restore does, and starts no node.
func restoreCluster(t *testing.T, names string) *testCluster {
	previous := newTestState(t, names)
	state, err := metadata.NewRecoveredState("restored", previous.Members, "a1", previous, api.Position{})
	require.NoError(t, err)
	c := &testCluster{
		t: t, random: rand.New(rand.NewPCG(1, 0)), now: time.Second, state: state, eventCounts: map[string]int{},
	}
	for _, member := range state.Members {
		c.addNode(member.Name)
	}
	require.NoError(t, Bootstrap(c.getNode("a1").disk, state, "a1"))
	return c
}

func TestImageOfRestoredNodeIsRefuted(t *testing.T) {
	const members, others = "a1 b1 c1 w1", "b1 c1 w1"
	c := restoreCluster(t, members)
	node := c.getNode("a1")
	image := node.disk.Clone()
	c.startNodes(members)
	c.waitUntil("the other members", c.isCaughtUp)
	c.runFor(time.Second)
	c.killNodes(members)
	node.disk = image
	for range 3 {
		c.startNodes("a1")
		c.runFor(2 * time.Second)
		require.Equal(t, phaseChecking, node.process.phase)
		require.Equal(t, "b1,c1,w1", c.state.FormatNodes(node.process.GetAwaited()))
	}
	c.startNodes(others)
	c.waitUntil("a new incarnation", func() bool { return node.view.Incarnation > 1 })
	c.waitUntil("MarkCaughtUp", c.isCaughtUp)
}

// c1 alone may have joined a1 before its disk rolled back.
func TestRestoredNodeAwaitsEveryMemberUntilItIsDeclaredLost(t *testing.T) {
	c := restoreCluster(t, "a1 b1 c1 w1")
	c.startNodes("a1 b1 w1")
	c.runFor(2 * time.Second)
	require.Equal(t, "c1", c.state.FormatNodes(c.getNode("a1").process.GetAwaited()))
	require.NoError(t, c.proposeCommand("a1", metadata.Command{DeclareLost: "c1"}))
	c.waitUntil("b1", func() bool { return c.state.FindMember("b1").CaughtUp })
}

// The image names no other member, so its processes have later Runs than any that the members know.
func TestImageOfOnlyMemberIsRefutedAfterItHasLed(t *testing.T) {
	c := startCluster(t, "a1", 1)
	node := c.getNode("a1")
	image := node.disk.Clone()
	for _, name := range []string{"b1", "c1"} {
		require.NoError(t, c.proposeCommand("a1", metadata.Command{AddMember: &metadata.Member{Name: name, Group: name[:1]}}))
		c.addNode(name)
		c.startNodes(name)
		c.waitUntil("the added member", c.isCaughtUp)
		c.runFor(time.Second)
	}
	c.killNodes(threeNodes)
	node.disk, node.view = image, metadata.View{}
	for range 2 {
		c.startNodes("a1")
		c.runFor(time.Second)
		require.Positive(t, node.view.LeaseUntil)
		c.releaseLease(node)
	}
	c.leaseView = metadata.View{}
	c.startNodes("b1 c1")
	c.waitUntil("the rejection", func() bool { return c.eventCounts["disk_rejected"] == 1 })
	node.view, c.leaseView = metadata.View{}, metadata.View{}
	c.waitUntil("a new incarnation", func() bool { return node.view.Incarnation > 1 })
	c.waitUntil("MarkCaughtUp", c.isCaughtUp)
}

// growAndRestoreImages adds members to a cluster of group, stops all, and gives group its disks from before that.
func (c *testCluster) growAndRestoreImages(group, added string) {
	images := map[*testNode]*MemoryDisk{}
	for _, node := range c.nodes {
		images[node] = node.disk.Clone()
	}
	for name := range strings.FieldsSeq(added) {
		member := &metadata.Member{Name: name, Group: name[:1]}
		require.NoError(c.t, c.proposeCommand("a1", metadata.Command{AddMember: member}))
		c.addNode(name)
		c.startNodes(name)
		c.waitUntil("the added member", c.isCaughtUp)
		c.runFor(time.Second)
	}
	c.killNodes(group + " " + added)
	for node, image := range images {
		node.disk, node.view = image, metadata.View{}
	}
}

// The images are a whole earlier cluster, so they pass each other's checks and take later Runs and terms.
func TestImagesOfAnEarlierClusterAreRefutedAfterTheyHaveLed(t *testing.T) {
	const group, added = "a1 a2 a3", "b1 b2 c1 c2"
	for name, restartsGroup := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, group, 1)
			c.growAndRestoreImages(group, added)
			for range 3 {
				c.killNodes(group)
				c.leaseView = metadata.View{}
				c.startNodes(group)
				c.runFor(time.Second)
				require.Len(t, c.leaseView.State.Members, 3)
			}
			if restartsGroup {
				c.killNodes(group)
				c.startNodes(group)
			}
			c.startNodes(added)
			c.waitUntil("the rejections", func() bool {
				c.leaseView = metadata.View{}
				return c.eventCounts["disk_rejected"] == 3
			})
			for name := range strings.FieldsSeq(group) {
				c.getNode(name).view = metadata.View{}
			}
			c.waitUntil("new incarnations", func() bool { return c.isCaughtUp() && c.state.FindMember("a1").Incarnation > 1 })
			require.Len(t, c.state.Members, 7)
		})
	}
}
