package control

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

// reportDurableIndex extends or truncates a node's data log and waits for its stamp to spread.
func reportDurableIndex(c *testCluster, name string, index, truncation uint64) {
	node := c.getNode(name)
	node.logIndex = index
	node.process.scheduleCall(0, func() {
		node.process.ReportLog(metadata.LogReport{DurableIndex: index, Truncation: truncation})
	})
	c.runFor(350 * millisecond)
}

func TestWrongDiskBecomesNewIncarnation(t *testing.T) {
	for name, replaceDisk := range map[string]func(node *testNode, image *MemoryDisk){
		"empty": func(node *testNode, _ *MemoryDisk) {
			node.disk = NewMemoryDisk()
			node.logIndex = 0
		},
		"old image": func(node *testNode, image *MemoryDisk) {
			node.disk = image
			node.logIndex = 0
		},
		"short data log":   func(node *testNode, _ *MemoryDisk) { node.logIndex = 99 },
		"no control files": func(node *testNode, _ *MemoryDisk) { node.disk = NewMemoryDisk() },
	} {
		for _, member := range []string{"a1", "b2", "w1"} {
			t.Run(name+"/"+member, func(t *testing.T) {
				c := startCluster(t, nineNodes, 1)
				node := c.getNode(member)
				image := node.disk.Clone()
				reportDurableIndex(c, member, 100, 0)
				// The peers restart too, so only their durable records can refute the disk.
				c.killNodes(nineNodes)
				replaceDisk(node, image)
				c.startNodes(nineNodes)
				run := node.view.Run
				c.waitUntil("the first View", func() bool { return node.view.Run > run })
				require.EqualValues(t, 2, node.view.Incarnation)
				c.waitUntil("MarkCaughtUp", c.isCaughtUp)
			})
		}
	}
}

func TestCase19PowerLossOnAllNodes(t *testing.T) {
	c := startCluster(t, nineNodes, 1)
	for range 20 {
		epoch := c.state.Epoch
		resignLeader(c, 3)
		c.runFor(time.Duration(c.random.IntN(30)) * millisecond)
		c.killNodes(nineNodes)
		c.startNodes(nineNodes)
		c.waitForLease(epoch + 1)
	}
	require.EqualValues(t, 1, c.state.MembershipVersion)
}

func TestStampedTruncationPassesCheck(t *testing.T) {
	c := startCluster(t, threeNodes, 1)
	reportDurableIndex(c, "b1", 100, 0)
	reportDurableIndex(c, "b1", 90, 1)
	require.EqualValues(t, 1, c.getNode("b1").view.StampedTruncation)
	c.startNodes("b1")
	c.runFor(time.Second)
	require.Zero(t, c.getNode("b1").view.StampedTruncation)
	require.Zero(t, c.eventCounts["disk_rejected"])
}

func TestEmptyNodesDoNotVerifyADisk(t *testing.T) {
	c := startCluster(t, threeNodes, 1)
	c.wipeNodes("b1 c1")
	c.startNodes(threeNodes)
	c.runFor(5 * time.Second)
	require.Equal(t, phaseChecking, c.getNode("a1").process.phase)
	require.Equal(t, phaseJoining, c.getNode("b1").process.phase)
	require.ErrorIs(t, c.proposeCommand("a1", metadata.Command{DropTable: "events"}), ErrUnavailable)
}

func TestForeignDiskIsRefused(t *testing.T) {
	c := startCluster(t, threeNodes, 1)
	other, node := newTestState(t, threeNodes), c.getNode("b1")
	other.ClusterID = "other"
	require.ErrorIs(t, Bootstrap(node.disk, other, "b1"), ErrInitialized)
	_, err := New(Config{Host: node.process, Disk: node.disk, Name: "c1"})
	require.ErrorIs(t, err, ErrForeignDisk)

	c.wipeNodes("b1")
	require.NoError(t, Bootstrap(node.disk, other, "b1"))
	c.startNodes("b1")
	c.runFor(time.Second)
	require.ErrorIs(t, node.failure, ErrForeignDisk)
	info, err := ReadDisk(node.disk)
	require.NoError(t, err)
	require.Equal(t, "other", info.State.ClusterID)
	require.EqualValues(t, 1, c.state.Epoch)
}

func TestCommandsTakeEffectOnceAndReachLaggingMemberBySnapshot(t *testing.T) {
	c := startCluster(t, nineNodes, 1)
	c.blockLinks(nineNodes, "c3")
	c.lossRate = 0.1
	for i := range 100 {
		require.NoError(t, c.proposeCommand("b1", metadata.Command{CreateTable: &metadata.Table{Name: fmt.Sprint("t", i)}}))
	}
	require.ErrorContains(t, c.proposeCommand("b2", metadata.Command{CreateTable: &metadata.Table{Name: "t0"}}),
		"already exists")
	for _, node := range c.nodes {
		node.blocked = 0
	}
	c.waitUntil("the snapshot", func() bool { return len(c.getNode("c3").view.State.Tables) == 102 })
	require.Positive(t, c.eventCounts["control_snapshot_installed"])

	c.partitionNodes("b1", nineNodes)
	require.ErrorIs(t, c.proposeCommand("b1", metadata.Command{DropTable: "t0"}), ErrTimeout)
	require.ErrorIs(t, c.proposeCommand("b1", metadata.Command{DropTable: "t1"}), ErrUnavailable)
}

func TestNodeJoinsMajorityWithMemberThatItNeverKnew(t *testing.T) {
	c := startCluster(t, threeNodes, 1)
	c.killNodes("c1")
	require.NoError(t, c.proposeCommand("a1", metadata.Command{AddMember: &metadata.Member{Name: "d1", Group: "d"}}))
	c.addNode("d1")
	c.startNodes("d1")
	c.waitUntil("the added member", c.isCaughtUp)
	require.NoError(t, c.proposeCommand("a1", metadata.Command{RemoveMember: "b1"}))
	c.runFor(2 * time.Second)
	c.killNodes("a1")
	c.startNodes("c1")
	p := c.getNode("c1").process
	c.waitUntil("the wait for a1", func() bool { return c.state.FormatNodes(p.GetAwaited()) == "a1" })
	require.NoError(t, c.proposeCommand("c1", metadata.Command{DeclareLost: "a1"}))
	c.waitForLease(2)
}

func TestMembersAreReplacedOneAtATime(t *testing.T) {
	c := startCluster(t, "a1 a2 b1 b2 w1", 1)
	c.killNodes("b2")
	for _, names := range [][2]string{{"a2", "a3"}, {"w1", "w2"}, {"b1", "b3"}} {
		removed, added := c.getNode(names[0]), names[1]
		require.NoError(t, c.proposeCommand("a1", metadata.Command{RemoveMember: removed.name}))
		require.NoError(t, c.proposeCommand("a1", metadata.Command{
			AddMember: &metadata.Member{Name: added, Group: added[:1], Role: metadata.NewRole(added[0] == 'w', false)},
		}))
		require.ErrorContains(t, c.proposeCommand("a1", metadata.Command{RemoveMember: "b2"}), "still being added")
		require.ErrorIs(t, removed.failure, ErrRemoved)
		node := c.addNode(added)
		require.False(t, c.state.GetTopology().GetNodes().Contains(node.id))
		c.startNodes(added)
		c.waitUntil("the added member", c.isCaughtUp)
	}
	// Only one of the members that b2 knows remains.
	c.startNodes("b2")
	c.waitUntil("b2 to return", func() bool { return c.getNode("b2").view.State.Version == c.state.Version })
	require.Equal(t, "a1,a3,b2,b3", c.state.FormatNodes(c.state.GetTopology().GetNodes()))
	require.EqualValues(t, 1, c.getNode("b2").view.Incarnation)
	require.EqualValues(t, 1, c.state.Epoch)
}

// The members have seen an old image of b1, so its present files may lack confirmations under the table grant.
func TestSealReportIsTornIfEvidenceConcernsTheEpochOfATableGrant(t *testing.T) {
	for evidenceEpoch, isTorn := range map[uint64]bool{0: false, 1: true} {
		p := startCluster(t, threeNodes, 1).getNode("b1").process
		sealed := *p.latest.State
		sealed.Epoch, sealed.Leader, sealed.Resigned = 2, api.NoNode, true
		sealed.Grants = append(slices.Clip(sealed.Grants), metadata.Grant{Epoch: 1, Tables: []api.TableID{1}})
		p.latest.State, p.durable.State = &sealed, &sealed
		p.logReport = metadata.LogReport{SealEpoch: sealed.Epoch}
		p.check.evidence.Epoch = evidenceEpoch
		p.sealer.advance()
		require.True(t, p.sealer.lastReport.Uncertain)
		require.Equal(t, isTorn, p.sealer.lastReport.Torn)
	}
}
