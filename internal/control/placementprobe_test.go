package control

import (
	"cmp"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

func TestSlowLeaderHandsOverWithinItsGroup(t *testing.T) {
	for _, members := range []string{nineNodes, "a1 a2 b1", "a1 a2 w1"} {
		c := startCluster(t, members, 1)
		c.getNode("a1").sendDelay = 50 * millisecond
		require.Less(t, c.waitForLease(2), 4*time.Second, members)
		require.True(t, c.state.Resigned)
		c.runFor(30 * time.Second)
		require.EqualValues(t, 2, c.state.Epoch)
		require.Equal(t, "a2", c.getLeaderName())
	}
}

func TestLeaderStaysUnlessAnotherNodeIsMuchFaster(t *testing.T) {
	for name, injectFault := range map[string]func(*testCluster){
		"all links are slow": func(c *testCluster) {
			for _, node := range c.nodes {
				node.sendDelay = 15 * millisecond
			}
		},
		"the leader is a little slower": func(c *testCluster) { c.getNode("a1").sendDelay = 15 * millisecond },
		"the leader is slow for a second": func(c *testCluster) {
			c.getNode("a1").sendDelay = 50 * millisecond
			c.runFor(time.Second)
			c.getNode("a1").sendDelay = 0
		},
		"the leader stalls often": func(c *testCluster) {
			for range 50 {
				c.pauseNodes("a1", 100*millisecond)
				c.runFor(400 * millisecond)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, threeNodes, 1)
			injectFault(c)
			c.runFor(time.Minute)
			require.EqualValues(t, 1, c.state.Epoch)
		})
	}
}

// runWithIntermittentDelays delays each node in turn for duration while writes fail, as equal packet loss does at random.
func runWithIntermittentDelays(t *testing.T, duration time.Duration) (epoch uint64) {
	c := startCluster(t, threeNodes, 1)
	for _, node := range c.nodes {
		node.areWritesFailing = true
	}
	for range 30 {
		for _, node := range c.nodes {
			node.sendDelay = 60 * millisecond
			c.runFor(duration)
			node.sendDelay = 0
		}
	}
	return c.state.Epoch
}

// F1353. Each delay covers two thirds of the samples, so each node's median is sometimes the only high one.
func TestFailingLeaderStaysWhileAllNodesHaveIntermittentDelays(t *testing.T) {
	require.EqualValues(t, 1, runWithIntermittentDelays(t, 500*millisecond))
}

func TestKnownBugF1353DelaysThatCoverEverySampleCauseAHandover(t *testing.T) {
	require.Greater(t, runWithIntermittentDelays(t, 1500*millisecond), uint64(1))
}

func TestOneLowDelayReportAmongManyCausesNoHandover(t *testing.T) {
	c := startCluster(t, nineNodes, 1)
	for _, node := range c.nodes {
		node.cpuLoad, node.areWritesFailing = CPUTimes{Running: time.Second, Waiting: 3 * time.Second}, true
	}
	c.getNode("b2").cpuLoad = CPUTimes{Running: time.Second, MachineIdle: 3 * time.Second}
	c.runFor(30 * time.Second)
	require.EqualValues(t, 1, c.state.Epoch)
}

func TestSlowLeaderStaysIfHandoversAreOff(t *testing.T) {
	c := startClusterWith(t, threeNodes, 1, Options{})
	c.getNode("a1").sendDelay = 50 * millisecond
	c.runFor(time.Minute)
	require.EqualValues(t, 1, c.state.Epoch)
}

// runWithSlowLeader delays the messages of whichever node leads, as a load does that fills equal links.
func (c *testCluster) runWithSlowLeader(duration time.Duration) {
	for range duration / (10 * millisecond) {
		for _, node := range c.nodes {
			node.sendDelay = 0
			if node.id == c.state.Leader {
				node.sendDelay = 50 * millisecond
			}
		}
		c.runFor(10 * millisecond)
	}
}

func TestLoadThatSlowsEveryLeaderCausesNoOscillation(t *testing.T) {
	c := startCluster(t, threeNodes, 1)
	c.runWithSlowLeader(successorBackoff)
	require.EqualValues(t, 2, c.state.Epoch)
	c.runWithSlowLeader(candidacyBackoff - successorBackoff)
	require.EqualValues(t, 3, c.state.Epoch, "each node has led once")
}

func TestHandoversBecomeRarerWhileEveryLeaderIsSlow(t *testing.T) {
	c := startCluster(t, threeNodes, 1)
	c.runWithSlowLeader(7 * candidacyBackoff)
	epoch := c.state.Epoch
	require.LessOrEqual(t, epoch, uint64(1+3*3), "a node hands over at most after 0, 10 and 30 minutes")

	leader := c.getNode(c.getLeaderName())
	leader.sendDelay = 0
	c.runFor(candidacyBackoff + time.Minute)
	leader.sendDelay = 50 * millisecond
	require.Less(t, c.waitForLease(epoch+1), 4*time.Second, "a period without a slow leader ends the backoffs")
}

func TestHandoverForStorePressureFollowsTheBackoff(t *testing.T) {
	c := startCluster(t, threeNodes, 1)
	for _, node := range c.nodes {
		node.areWritesFailing, node.healthierReplicas = true, (^api.NodeSet(0)).Without(node.id)
	}
	c.runFor(candidacyBackoff)
	require.EqualValues(t, 3, c.state.Epoch, "each node has led once")
}

// A handover that begins at the end of the decision resigns after it.
func TestHandoverThatOutlastsTheDecisionStartsTheBackoff(t *testing.T) {
	c := startCluster(t, threeNodes, 1)
	leader, successor := c.getNode("a1"), c.getNode("b1")
	leader.slowNodes = ^api.NodeSet(0) // The test resigns instead of the engine.
	leader.sendDelay = 50 * millisecond
	probe := &leader.process.lease.succession.probe
	c.waitUntil("the decision", func() bool { return probe.faster != 0 })
	c.waitUntil("the end of the decision", func() bool { return probe.faster == 0 })
	c.runFor(300 * millisecond)
	resignLeader(c, successor.id)
	c.waitForLease(2)
	leader.sendDelay, successor.sendDelay = 0, 50*millisecond
	c.runFor(successorBackoff - time.Second)
	require.EqualValues(t, 2, c.state.Epoch)
}

func TestFailoverStaysInTheLeadersGroup(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startCluster(t, nineNodes, seed)
		resignLeader(c, c.getNode("c2").id)
		c.waitForLease(2)
		c.runFor(time.Second)
		c.getNode("c1").diskDelay, c.getNode("c3").diskDelay = 8*millisecond, 8*millisecond
		c.killNodes("c2")
		c.waitForLease(3)
		require.Contains(t, []string{"c1", "c3"}, c.getLeaderName())
	})
}

func TestFailoverDoesNotWaitForAFailedGroup(t *testing.T) {
	c := startCluster(t, nineNodes, 1)
	c.runFor(settlingTime)
	c.killNodes("a1 a2 a3")
	c.waitUntil("the next epoch", func() bool { return c.state.Leader == api.NoNode })
	require.Less(t, c.waitForLease(2), 20*millisecond)
}

func TestLeadershipReturnsToThePreferredGroup(t *testing.T) {
	c := startClusterWith(t, "a1 a2 b1 c1 w1", 1, Options{HandsOverWhenSlow: true, PreferredGroup: "b"})
	require.Equal(t, "b1", c.getLeaderName())
	c.killNodes("b1")
	c.runFor(30 * time.Second)
	require.EqualValues(t, 2, c.state.Epoch)

	c.getNode("b1").sendDelay = 50 * millisecond
	c.startNodes("b1")
	c.runFor(30 * time.Second)
	require.EqualValues(t, 2, c.state.Epoch, "a slow node of the preferred group has taken over")

	c.getNode("b1").sendDelay = 0
	require.Less(t, c.waitForLease(3), probeInterval+2*probeDuration+time.Second)
	require.Equal(t, "b1", c.getLeaderName())
}

var (
	busyLoad    = CPUTimes{Running: time.Second, Waiting: 100 * millisecond, MachineIdle: 3 * time.Second}
	starvedLoad = CPUTimes{Running: 500 * millisecond, Waiting: 1500 * millisecond}
)

func (p *testProcess) readCPUTimes() CPUTimes {
	node := p.owner
	seconds := (p.Now() - node.cpuReadAt).Seconds()
	node.cpuTimes.Running += time.Duration(seconds * float64(node.cpuLoad.Running))
	node.cpuTimes.Waiting += time.Duration(seconds * float64(node.cpuLoad.Waiting))
	node.cpuTimes.MachineBusy += time.Duration(seconds * float64(node.cpuLoad.MachineBusy))
	node.cpuTimes.MachineStolen += time.Duration(seconds * float64(node.cpuLoad.MachineStolen))
	node.cpuTimes.MachineIdle += time.Duration(seconds * float64(node.cpuLoad.MachineIdle))
	node.cpuTimes.CoreLimit = cmp.Or(node.cpuLoad.CoreLimit, 4)
	node.cpuReadAt = p.Now()
	return node.cpuTimes
}

func TestShortStarvationCausesNoHandover(t *testing.T) {
	c := startCluster(t, threeNodes, 1)
	for _, node := range c.nodes {
		node.cpuLoad = busyLoad
	}
	leader := c.getNode("a1")
	for range 30 {
		leader.cpuLoad = starvedLoad
		c.runFor(200 * millisecond)
		leader.areWritesFailing = true
		c.runFor(800 * millisecond)
		leader.cpuLoad, leader.areWritesFailing = busyLoad, false
		c.runFor(1600 * millisecond)
	}
	require.EqualValues(t, 1, c.state.Epoch)
}

// The delay starts a probe before the first window of the starvation has ended, and justifies no handover by itself.
func TestStarvedLeaderWithALongerDelayNeedsOneProbe(t *testing.T) {
	for phase := time.Duration(0); phase < cpuWindow; phase += cpuWindow / 5 {
		c := startCluster(t, threeNodes, 1)
		for _, node := range c.nodes {
			node.cpuLoad = busyLoad
			node.sendDelay = 3 * millisecond
		}
		c.runFor(15*time.Second + phase)
		leader := c.getNode("a1")
		leader.cpuLoad = CPUTimes{Running: 250 * millisecond, Waiting: 5 * time.Second}
		leader.sendDelay, leader.areWritesFailing = 20*millisecond, true
		require.Less(t, c.waitForLease(2), 2*time.Second, phase)
	}
}

func TestStealThatMovesBetweenMachinesCausesNoHandover(t *testing.T) {
	c := startCluster(t, threeNodes, 1)
	random := rand.New(rand.NewPCG(1, 2))
	for range 30 * time.Minute / (10 * time.Second) {
		for _, node := range c.nodes {
			stolen := min(time.Duration(random.ExpFloat64()*float64(600*millisecond)), 3*time.Second)
			node.cpuLoad = CPUTimes{Running: time.Second, MachineBusy: 3 * time.Second, MachineStolen: stolen}
		}
		c.getNode(c.getLeaderName()).cpuLoad.Waiting = 880 * millisecond
		c.runFor(10 * time.Second)
	}
	require.EqualValues(t, 1, c.state.Epoch)
}

func TestLeaderWithLastingStealHandsOverOnlyToAMachineWithout(t *testing.T) {
	busy := CPUTimes{Running: time.Second, Waiting: 100 * millisecond, MachineBusy: 3 * time.Second}
	stolen := CPUTimes{Running: time.Second, MachineBusy: 3 * time.Second, MachineStolen: time.Second}
	for others, expectedEpoch := range map[CPUTimes]uint64{busy: 2, stolen: 1} {
		c := startCluster(t, threeNodes, 1)
		for _, node := range c.nodes {
			node.cpuLoad = others
		}
		c.getNode("a1").cpuLoad = stolen
		for _, duration := range []time.Duration{110 * time.Second, 3 * time.Minute} {
			c.runFor(duration)
			require.Equal(t, expectedEpoch, c.state.Epoch)
		}
	}
}

func TestOnlyAStarvedLeaderHandsOverForCPU(t *testing.T) {
	idle := CPUTimes{Running: 10 * millisecond, MachineIdle: 4 * time.Second}
	stolen := CPUTimes{Running: time.Second, MachineBusy: time.Second, MachineStolen: 3 * time.Second}
	limitCores := func(load CPUTimes, coreLimit float64) CPUTimes {
		load.CoreLimit, load.MachineIdle = coreLimit, 4*time.Second
		return load
	}
	throttled := limitCores(CPUTimes{Running: 300 * millisecond}, 0.3)
	for name, test := range map[string]struct {
		leader, others CPUTimes
		expectedEpoch  uint64
	}{
		"starved":                {starvedLoad, busyLoad, 2},
		"half starved":           {CPUTimes{Running: 2 * time.Second, Waiting: 2200 * millisecond}, busyLoad, 2},
		"overloaded":             {CPUTimes{Running: 3 * time.Second, Waiting: 6 * time.Second}, busyLoad, 1},
		"stolen":                 {stolen, busyLoad, 2},
		"all are stolen":         {stolen, stolen, 1},
		"waits because it leads": {CPUTimes{Running: 1500 * millisecond, Waiting: 1320 * millisecond}, busyLoad, 1},
		"all are starved":        {starvedLoad, starvedLoad, 1},
		"saturated":              {CPUTimes{Running: 8 * time.Second, Waiting: 2 * time.Second}, busyLoad, 1},
		"idle on a busy machine": {CPUTimes{Running: 10 * millisecond, Waiting: 100 * millisecond}, idle, 1},
		"a lower quota":          {throttled, busyLoad, 2},
		"equal quotas":           {throttled, limitCores(idle, 0.3), 1},
		"one machine for all": {
			CPUTimes{Running: 2 * time.Second, Waiting: 5 * time.Second, MachineIdle: 500 * millisecond},
			CPUTimes{Running: 500 * millisecond, MachineIdle: 500 * millisecond}, 1,
		},
	} {
		c := startCluster(t, threeNodes, 1)
		for _, node := range c.nodes {
			node.cpuLoad = test.others
		}
		leader := c.getNode("a1")
		leader.cpuLoad = test.leader
		c.runFor(15 * time.Second)
		require.EqualValues(t, 1, c.state.Epoch, "%s: no write fails", name)
		leader.areWritesFailing = true
		for _, duration := range []time.Duration{1500 * millisecond, 30 * time.Second} {
			c.runFor(duration)
			require.Equal(t, test.expectedEpoch, c.state.Epoch, name)
		}
	}
}

// runWithOverloadedLeader gives whichever node leads failing writes, leaderLoad, and heartbeats whose delay swings.
func (c *testCluster) runWithOverloadedLeader(duration time.Duration, leaderLoad, replicaLoad CPUTimes) {
	for step := range duration / (10 * millisecond) {
		for _, node := range c.nodes {
			node.cpuLoad, node.sendDelay, node.areWritesFailing = replicaLoad, 0, false
			if node.id == c.state.Leader {
				node.cpuLoad, node.sendDelay, node.areWritesFailing = leaderLoad, step/500%2*60*millisecond, true
			}
		}
		c.runFor(10 * millisecond)
	}
}

func TestEqualNodesDoNotTakeTurnsUnderOverload(t *testing.T) {
	for name, test := range map[string]struct {
		leader, others CPUTimes
		expectedEpoch  uint64
	}{
		"quotas": {
			CPUTimes{Running: 300 * millisecond, Waiting: 2500 * millisecond, MachineIdle: 4 * time.Second, CoreLimit: 0.3},
			CPUTimes{Running: 100 * millisecond, MachineIdle: 4 * time.Second, CoreLimit: 0.3}, 1,
		},
		"links":                            {busyLoad, busyLoad, 2},
		"the kernel takes half of the CPU": {CPUTimes{Running: 2 * time.Second, Waiting: 4 * time.Second}, busyLoad, 2},
	} {
		c := startCluster(t, nineNodes, 1)
		c.runWithOverloadedLeader(100*time.Second, test.leader, test.others)
		require.Equal(t, test.expectedEpoch, c.state.Epoch, name)
	}
}

// F1143. The leader's heartbeats wait behind its other goroutines, now and then for longer than the lease.
func TestStallsOfASaturatedLeaderCauseNoElection(t *testing.T) {
	for load, expectedEpoch := range map[CPUTimes]uint64{{Running: 4 * time.Second}: 1, busyLoad: 2} {
		c := startCluster(t, threeNodes, 1)
		c.getNode("a1").cpuLoad = load
		for _, stall := range []time.Duration{100, 100, 100, 100, 100, 600, 100} {
			c.pauseNodes("a1", stall*millisecond)
			c.runFor((stall + 200) * millisecond)
		}
		require.Equal(t, expectedEpoch, c.state.Epoch)
		c.killNodes(c.getLeaderName())
		require.Less(t, c.waitForLease(expectedEpoch+1), maxSilenceTimeout+defaultLease)
	}
}

// Its backlog makes the first writes of a successor late.
func TestSuccessorThatHasCarriedTheLoadHandsOverAtOnce(t *testing.T) {
	c := startCluster(t, nineNodes, 1)
	for _, node := range c.nodes {
		node.cpuLoad = busyLoad
	}
	for epoch := uint64(2); epoch <= 4; epoch++ {
		leader := c.getNode(c.getLeaderName())
		leader.areWritesFailing = true
		c.runFor(2 * time.Second)
		leader.areWritesFailing = false
		c.runFor(trialDuration + time.Second)
		leader.cpuLoad, leader.areWritesFailing = CPUTimes{Running: 2 * time.Second, Waiting: 4 * time.Second}, true
		require.Less(t, c.waitForLease(epoch), 2*time.Second)
	}
}
