package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/metadata"
)

// These tests assert limits of the fault model in docs/guide/guarantees.md. Images of a whole former cluster get the
// same input as that cluster after a restart, which must serve.

// See journal/bugs/f2-sole-voter-image.md.
func TestFaultModelImageOfOnlyMemberLeadsUntilAMemberReachesIt(t *testing.T) {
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

// See journal/bugs/f157-images-from-before-growth.md.
func TestFaultModelImagesOfAnEarlierClusterLeadUntilAMemberReachesThem(t *testing.T) {
	const group = "a1 a2 a3"
	c := startCluster(t, group, 1)
	c.growAndRestoreImages(group, "b1 b2 c1 c2")
	c.leaseView = metadata.View{}
	c.startNodes(group)
	c.runFor(time.Second)
	require.Positive(t, c.leaseView.LeaseUntil)
	require.Len(t, c.leaseView.State.Members, 3)
}
