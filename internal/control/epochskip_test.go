package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

const skippingMembers = "a1 b1 c1"

// startSkippingCluster returns a cluster whose later processes skip epochs, as a server's do.
func startSkippingCluster(t *testing.T, seed uint64) *testCluster {
	c := startCluster(t, skippingMembers, seed)
	c.options.KeepsEpochsConsecutive = false
	return c
}

// startCopy returns a running cluster with copies of the disks as they are now.
func (c *testCluster) startCopy(t *testing.T, seed uint64) *testCluster {
	copied := startSkippingCluster(t, seed)
	copied.killNodes(skippingMembers)
	for i, node := range copied.nodes {
		node.disk, node.view = c.nodes[i].disk.Clone(), metadata.View{}
	}
	copied.startNodes(skippingMembers)
	return copied
}

// The copies are from every step of the original's own election, including those with its skip in the Raft log.
func TestCopyLeadsInAnotherEpochThanTheOriginal(t *testing.T) {
	original := startSkippingCluster(t, 1)
	original.killNodes(skippingMembers)
	original.startNodes(skippingMembers)
	var copies []*testCluster
	for original.leaseView.State.Epoch == 1 {
		isElecting := original.state.Leader == api.NoNode || original.state.Epoch > 1
		if isElecting || len(copies) == 0 {
			copies = append(copies, original.startCopy(t, uint64(2+len(copies))))
		}
		original.runFor(2 * millisecond)
	}
	require.Greater(t, len(copies), 3)
	epochs := map[uint64]bool{original.state.Epoch: true, original.state.Epoch + 1: true}
	for _, copied := range copies {
		copied.waitForLease(2)
		require.False(t, epochs[copied.state.Epoch], "two clusters have epoch %d", copied.state.Epoch)
		epochs[copied.state.Epoch] = true
	}
}

func TestOnlyARestartOfAllNodesSkipsEpochs(t *testing.T) {
	c := startSkippingCluster(t, 1)
	c.killNodes(skippingMembers)
	c.startNodes(skippingMembers)
	c.waitForLease(2)
	require.Greater(t, c.state.Epoch, uint64(api.EpochSkipUnit))
	require.Equal(t, 1, api.CountElections(1, c.state.Epoch))
	for range 3 {
		c.runFor(time.Second)
		epoch, leader := c.state.Epoch, c.getLeaderName()
		c.killNodes(leader)
		c.waitForLease(epoch + 1)
		require.Equal(t, epoch+1, c.state.Epoch)
		c.startNodes(leader)
	}
}
