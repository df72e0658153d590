package control

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

var seedCount = flag.Uint64("seeds", 24, "number of seeds in each seeded test")

// The limits are in virtual time, with a 2 ms round trip and a 2 ms fsync.
func TestFailoverTime(t *testing.T) {
	for _, test := range []struct {
		name, members string
		// earlyLimit applies within settlingTime of the election, and limit afterwards.
		earlyLimit, limit time.Duration
		injectFault       func(*testCluster)
	}{
		{"killed", nineNodes, 400 * millisecond, 250 * millisecond, func(c *testCluster) { c.killNodes("a1") }},
		{"paused", nineNodes, 400 * millisecond, 250 * millisecond, func(c *testCluster) { c.pauseNodes("a1", time.Second) }},
		{
			"case 14: two data nodes", twoNodes, 400 * millisecond, 250 * millisecond,
			func(c *testCluster) { c.killNodes("a1") },
		},
		{"no witness", threeNodes, time.Second, time.Second, func(c *testCluster) { c.killNodes("a1") }},
		{"group and witness lost", nineNodes, time.Second, time.Second, func(c *testCluster) { c.killNodes("a1 a2 a3 w1") }},
		{
			"cannot send", nineNodes, 400 * millisecond, 250 * millisecond, func(c *testCluster) {
				c.blockLinks("a1", nineNodes)
			},
		},
		{
			"cannot receive", nineNodes, 900 * millisecond, 600 * millisecond, func(c *testCluster) {
				c.blockLinks(nineNodes, "a1")
			},
		},
		{"case 4: restarted", nineNodes, 200 * millisecond, 200 * millisecond, func(c *testCluster) {
			c.killNodes("a1")
			c.startNodes("a1")
		}},
		{"resigned", nineNodes, 50 * millisecond, 50 * millisecond, func(c *testCluster) { resignLeader(c, api.NoNode) }},
	} {
		for delay, limit := range map[time.Duration]time.Duration{0: test.earlyLimit, settlingTime: test.limit} {
			t.Run(fmt.Sprint(test.name, " after ", delay), func(t *testing.T) {
				var gaps []time.Duration
				for seed := range *seedCount {
					c := startCluster(t, test.members, seed)
					require.Equal(t, "a1", c.getLeaderName())
					c.runFor(delay + time.Duration(seed%100)*millisecond)
					test.injectFault(c)
					gaps = append(gaps, c.waitForLease(2))
					c.runFor(2 * time.Second)
					require.EqualValues(t, 2, c.state.Epoch)
				}
				slices.Sort(gaps)
				t.Logf("median %s, maximum %s", gaps[len(gaps)/2], slices.Max(gaps))
				require.Less(t, slices.Max(gaps), limit)
			})
		}
	}
}

func resignLeader(c *testCluster, successor api.NodeID) {
	node, epoch := c.getNode(c.getLeaderName()), c.state.Epoch
	if p := node.process; p != nil {
		p.scheduleCall(0, func() { p.resignEpoch(epoch, successor) })
	}
}

func TestResignationElectsSuccessor(t *testing.T) {
	c := startCluster(t, nineNodes, 1)
	c.getNode("c2").diskDelay = 20 * millisecond
	resignLeader(c, c.getNode("c2").id)
	c.waitForLease(2)
	require.Equal(t, "c2", c.getLeaderName())
}

// A delayed BeginEpoch commits just after a majority has renewed the lease of a leader that never learns of it.
func TestFailoverWaitsForPromises(t *testing.T) {
	others := strings.TrimPrefix(nineNodes, "a1 ")
	for _, restarted := range []string{"", others} {
		c := startCluster(t, nineNodes, 1)
		c.partitionNodes("a1", others)
		c.startNodes(restarted)
		witness := c.getNode("w1").process
		c.waitUntil("a controller", witness.group.isController)
		witness.scheduleCall(0, func() {
			witness.group.submitProposal(&metadata.Proposal{BeginEpoch: &metadata.BeginEpoch{Epoch: 2, Successor: api.NoNode}})
		})
		oldLeaseEnd := c.leaseView.LeaseUntil
		require.Greater(t, oldLeaseEnd, c.now+50*millisecond)
		c.waitForLease(2)
		require.Greater(t, c.now, oldLeaseEnd)
	}
}

func TestLeaderKeepsLease(t *testing.T) {
	for name, injectFault := range map[string]func(*testCluster){
		"case 21: witness crashes": func(c *testCluster) {
			require.Equal(c.t, c.getNode("w1").id, c.getNode("a1").process.GetController())
			c.killNodes("w1")
		},
		"minority paused":            func(c *testCluster) { c.pauseNodes("a2 b1 c1 w1", 2*time.Second) },
		"controller's disk stalled":  func(c *testCluster) { c.getNode("w1").diskDelay = time.Minute },
		"leader cut from controller": func(c *testCluster) { c.partitionNodes("a1", "w1") },
		"controller cannot receive":  func(c *testCluster) { c.blockLinks(nineNodes, "w1") },
		"5% loss":                    func(c *testCluster) { c.lossRate = 0.05 },
		"all disks slow": func(c *testCluster) {
			for _, node := range c.nodes {
				node.diskDelay = 200 * millisecond
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, nineNodes, 1)
			injectFault(c)
			for range 500 {
				c.runFor(10 * millisecond)
				require.Greater(t, c.leaseView.LeaseUntil, c.now)
			}
			require.NoError(t, c.proposeCommand("a1", metadata.Command{CreateTable: &metadata.Table{Name: "sailings"}}))
			require.NotNil(t, c.getNode("a1").view.State.FindTable("sailings"))
			require.EqualValues(t, 1, c.state.Epoch)
		})
	}
}

func TestPauseOfAllNodesCausesNoFailover(t *testing.T) {
	c := startCluster(t, nineNodes, 1)
	c.pauseNodes(nineNodes, time.Second)
	c.pauseNodes("a1", 1100*millisecond)
	c.runFor(3 * time.Second)
	require.EqualValues(t, 1, c.state.Epoch)
	require.Greater(t, c.leaseView.LeaseUntil, c.now)
}

// A host that stalls its processes for 30 ms, just before they suspect a frozen leader, delays the failover by no more
// than twice that. The lease is at its full length, and the limit is that of TestFailoverTime plus this delay.
func TestBriefStallOfTheMembersDelaysAFailoverOnlyInProportion(t *testing.T) {
	const stall = 30 * millisecond
	var gaps []time.Duration
	for offset := 250 * millisecond; offset < 350*millisecond; offset += 5 * millisecond {
		c := startCluster(t, nineNodes, uint64(offset))
		c.pauseNodes("a1", 2*time.Second)
		c.runFor(offset)
		c.pauseNodes("a2 a3 b1 b2 b3 c1 c2 c3 w1", stall)
		gaps = append(gaps, offset+c.waitForLease(2))
	}
	t.Logf("minimum %s, maximum %s", slices.Min(gaps), slices.Max(gaps))
	require.Less(t, slices.Max(gaps), 400*millisecond+2*stall)
}

func TestNodeWithoutLinksToAMajorityIsNotElected(t *testing.T) {
	c := startCluster(t, nineNodes, 1)
	// a2 reports first and has the lowest ID.
	for _, node := range c.nodes[2:] {
		node.diskDelay = 10 * millisecond
	}
	c.partitionNodes("a2", "b1 b2 b3 c1 c2 c3")
	c.killNodes("a1")
	c.waitForLease(2)
	require.EqualValues(t, 2, c.state.Epoch)
	require.NotEqual(t, "a2", c.getLeaderName())
}

func TestWitnessBecomesControllerAgain(t *testing.T) {
	c := startCluster(t, nineNodes, 1)
	c.killNodes("w1")
	c.runFor(time.Second)
	c.startNodes("w1")
	c.waitUntil("the transfer", c.getNode("w1").process.group.isController)
	require.EqualValues(t, 1, c.state.Epoch)
}

func TestLeaderWithStalledControlDiskIsReplaced(t *testing.T) {
	c := startCluster(t, nineNodes, 1)
	leader := c.getNode("a1")
	leader.diskDelay = time.Hour
	leader.logIndex = 1
	c.waitForLease(2)
	c.runFor(100 * millisecond)
	require.EqualValues(t, 1, leader.view.State.Epoch)
	require.Equal(t, c.state.Leader, leader.view.GetRoutingView().State.Leader)
}

// A candidate that won before its term was durable could restart and win the same term with another log.
func TestCandidateWithStalledDiskIsNotElected(t *testing.T) {
	c := startCluster(t, nineNodes, 1)
	c.killNodes("w1")
	c.runFor(time.Second)
	c.startNodes("w1")
	c.runFor(500 * millisecond)
	witness := c.getNode("w1")
	witness.diskDelay = time.Hour
	c.waitUntil("the witness to campaign", func() bool { return witness.process.group.role == raft.StateCandidate })
	c.runFor(time.Second)
	require.False(t, witness.process.group.isController())
}

func TestSingleNodeRestarts(t *testing.T) {
	c := startCluster(t, "a1", 1)
	c.killNodes("a1")
	c.startNodes("a1")
	c.waitForLease(2)
	require.NoError(t, c.proposeCommand("a1", metadata.Command{DropTable: "events"}))
}

func injectRandomFault(c *testCluster) {
	node := c.nodes[c.random.IntN(len(c.nodes))]
	switch kind := c.random.IntN(10); {
	case node.process == nil:
		c.startNodes(node.name)
	case kind == 0:
		c.killNodes(node.name)
	case kind == 1 && c.isCaughtUp():
		c.wipeNodes(node.name)
	case kind == 2:
		c.pauseNodes(node.name, time.Duration(c.random.IntN(1000))*millisecond)
	case kind == 3:
		node.blocked = api.NodeSet(c.random.Uint64())
	case kind == 4:
		node.diskDelay = time.Duration(c.random.IntN(200)) * millisecond
	case kind == 5 && c.state.Leader != api.NoNode:
		resignLeader(c, node.id)
	case kind == 6:
		p, command := node.process, metadata.Command{CreateTable: &metadata.Table{Name: fmt.Sprint("t", c.random.Uint64())}}
		p.scheduleCall(0, func() {
			p.Propose(command, func(err error) { require.NotContains(c.t, fmt.Sprint(err), "already exists") })
		})
	default:
		node.blocked = 0
		node.diskDelay = millisecond
		c.lossRate = c.random.Float64() / 10
	}
}

func injectFaultsAndHeal(c *testCluster, faultCount int) {
	for range faultCount {
		injectRandomFault(c)
		c.runFor(time.Duration(c.random.IntN(1<<c.random.IntN(11))) * millisecond)
	}
	c.lossRate = 0
	for _, node := range c.nodes {
		node.blocked = 0
		node.diskDelay = millisecond
		if node.process == nil {
			c.startNodes(node.name)
		}
	}
	c.runFor(2 * time.Second)
}

func TestMembershipChangesUnderRandomFaults(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startCluster(t, "a1 a2 b1 b2 w1", seed)
		for i, removed := range []string{"a1", "b1", "a2", "b2"} {
			require.NoError(t, c.proposeCommand("w1", metadata.Command{RemoveMember: removed}))
			injectFaultsAndHeal(c, 15)
			c.waitUntil("the deletion", func() bool { return errors.Is(c.getNode(removed).failure, ErrRemoved) })
			added := fmt.Sprint("c", i)
			require.NoError(t, c.proposeCommand("w1", metadata.Command{AddMember: &metadata.Member{Name: added, Group: "c"}}))
			c.killNodes(removed)
			c.addNode(added)
			injectFaultsAndHeal(c, 15)
			c.waitUntil("all members to catch up", c.isCaughtUp)
		}
		require.Equal(t, "c0,c1,c2,c3", c.state.FormatNodes(c.state.GetTopology().GetNodes()))
	})
}

func runSeeds(t *testing.T, run func(t *testing.T, seed uint64)) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			run(t, seed)
		})
	}
}

func runRandomFaults(t *testing.T, seed uint64) *testCluster {
	names := []string{nineNodes, twoNodes, threeNodes, "a1 a2 b1 b2 w1"}[seed%4]
	c := startCluster(t, names, seed)
	injectFaultsAndHeal(c, 100)
	c.waitUntil("all members to catch up", c.isCaughtUp)
	c.waitForLease(c.state.Epoch)
	require.NoError(t, c.proposeCommand(strings.Fields(names)[1], metadata.Command{DropTable: "events"}))
	c.runFor(time.Second)
	for _, node := range c.nodes {
		require.NoError(t, node.failure)
		require.Equal(t, metadata.EncodeJSON(c.state), metadata.EncodeJSON(node.view.State))
	}
	require.Zero(t, c.eventCounts["disk_rejected"])
	return c
}

func TestRandomFaults(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) { runRandomFaults(t, seed) })
}

func TestSeedReplaysExactly(t *testing.T) {
	first, second := runRandomFaults(t, 4), runRandomFaults(t, 4)
	require.Equal(t, first.messageCount, second.messageCount)
	require.Equal(t, first.state, second.state)
}

// BenchmarkIdleSecond measures one virtual second of ten idle members.
func BenchmarkIdleSecond(b *testing.B) {
	c := startCluster(b, nineNodes, 1)
	c.messageCount = 0
	for b.Loop() {
		c.runFor(time.Second)
	}
	b.ReportMetric(float64(c.messageCount)/float64(b.N), "messages/op")
}
