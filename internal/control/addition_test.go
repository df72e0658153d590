package control

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

// startFourNodes returns the controller's name, and those of the three other nodes.
func startFourNodes(t *testing.T) (c *testCluster, controller string, followers []string) {
	c = startCluster(t, "a1 a2 a3 a4", 1)
	for _, node := range c.nodes {
		if node.process.group.isController() {
			controller = node.name
		} else {
			followers = append(followers, node.name)
		}
	}
	return c, controller, followers
}

func TestFifthDataNodeAwaitsEveryVoter(t *testing.T) {
	for name, endWait := range map[string]func(c *testCluster, controller, absent string){
		"return": func(c *testCluster, _, absent string) { c.startNodes(absent) },
		"declaration": func(c *testCluster, controller, absent string) {
			require.NoError(c.t, c.proposeCommand(controller, metadata.Command{DeclareLost: absent}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, controller, followers := startFourNodes(t)
			absent := c.getNode(followers[2])
			c.killNodes(absent.name)
			require.NoError(t, c.proposeCommand(controller, metadata.Command{AddMember: &metadata.Member{Name: "a5", Group: "a"}}))
			c.addNode("a5")
			c.startNodes("a5")
			c.runFor(3 * time.Second)
			require.True(t, c.state.FindMember("a5").Learner)
			observer := c.getNode(followers[0]).process
			require.Equal(t, api.NodeSet(0).With(absent.id), observer.GetAwaited())
			require.Contains(t, observer.GetMembership().DescribeWait(observer.GetAwaited()), "a5 gets its vote only once")

			endWait(c, controller, absent.name)
			c.waitUntil("the promotion", func() bool { return c.state.FindMember("a5").CaughtUp && observer.GetAwaited() == 0 })
		})
	}
}

// One voter stores the addition, but never learns that it has committed. Two images are tolerated only from then on.
func TestImagesFromBeforeAnAdditionLearnItsLimitFromAnUnappliedEntry(t *testing.T) {
	c, controller, followers := startFourNodes(t)
	imaged, outdated := strings.Join(followers[:2], " "), c.getNode(followers[2])
	images := map[*testNode]*MemoryDisk{}
	for name := range strings.FieldsSeq(imaged) {
		images[c.getNode(name)] = c.getNode(name).disk.Clone()
	}
	p, lastIndex := c.getNode(controller).process, outdated.process.group.log.getLastIndex()
	p.scheduleCall(0, func() {
		p.Propose(metadata.Command{AddMember: &metadata.Member{Name: "a5", Group: "a"}}, func(error) {})
	})
	c.waitUntil("the entry", func() bool { return outdated.process.group.log.getLastIndex() > lastIndex })
	c.blockLinks(controller+" "+imaged, outdated.name)
	c.waitUntil("the addition", func() bool { return c.state.FindMember("a5") != nil })
	c.addNode("a5")
	c.blockLinks("a5", outdated.name)
	c.startNodes("a5")
	c.waitUntil("the promotion", func() bool { return c.state.GetRollbackLimit() == 2 })
	require.Nil(t, outdated.process.GetLatestState().FindMember("a5"))

	c.killNodes(controller + " a5 " + imaged)
	for node, image := range images {
		node.disk, node.view, node.blocked = image, metadata.View{}, 0
	}
	c.startNodes(imaged)
	c.runFor(2 * time.Second)
	for node := range images {
		require.Equal(t, phaseChecking, node.process.phase)
	}
}
