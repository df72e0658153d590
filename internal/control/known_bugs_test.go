package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/metadata"
)

// This expected failure asserts the wrong behaviour in journal/bugs/f2-sole-voter-image.md.
// Correct: a1 gets no lease, because its disk is older than the cluster's membership.
func TestKnownBugF2ImageOfOnlyMemberLeadsUntilAMemberReachesIt(t *testing.T) {
	c := startCluster(t, "a1", 1)
	node := c.getNode("a1")
	image := node.disk.Clone()
	require.NoError(t, c.proposeCommand("a1", metadata.Command{AddMember: &metadata.Member{Name: "b1", Group: "b"}}))
	c.addNode("b1")
	c.startNodes("b1")
	c.waitUntil("the added member", c.isCaughtUp)
	c.killNodes("a1 b1")
	node.disk, node.view = image, metadata.View{}
	c.startNodes("a1")
	c.runFor(time.Second)
	require.Positive(t, node.view.LeaseUntil)
}

// This expected failure asserts the wrong behaviour in journal/bugs/f157-images-from-before-growth.md.
// Correct: no image gets a lease, because the three are a minority of the cluster's seven members.
func TestKnownBugF157ImagesOfAnEarlierClusterLeadUntilAMemberReachesThem(t *testing.T) {
	const group = "a1 a2 a3"
	c := startCluster(t, group, 1)
	c.growAndRestoreImages(group, "b1 b2 c1 c2")
	c.leaseView = metadata.View{}
	c.startNodes(group)
	c.runFor(time.Second)
	require.Positive(t, c.leaseView.LeaseUntil)
	require.Len(t, c.leaseView.State.Members, 3)
}
