package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/control"
	"github.com/tervola/quorate/internal/host"
)

// These cases concern a leader whose writes fail or are late, although another node could commit them in time.

// maxReplacementTime is the longest time from a fault of the leader until its successor serves.
const maxReplacementTime = 3 * time.Second

// requireWritesCommit checks for duration that every write under "majority" succeeds, and that no election begins.
func (s *scenario) requireWritesCommit(gateway string, duration time.Duration) {
	s.t.Helper()
	epoch := s.state.Epoch
	for _, write := range s.runWrites(gateway, "majority", duration) {
		s.requireSuccess(write)
	}
	require.Equal(s.t, epoch, s.state.Epoch)
}

var exhaustedMemory = api.MemoryState{Level: api.MemoryExhausted}

// F960.
func TestFailingLeaderIsReplaced(t *testing.T) {
	for name, injectFault := range map[string]func(s *loadScenario, leader *node){
		"memory":     func(_ *loadScenario, leader *node) { leader.setMemoryState(exhaustedMemory) },
		"full disk":  func(s *loadScenario, leader *node) { s.reportLowSpace(leader.name) },
		"slow disk":  func(_ *loadScenario, leader *node) { leader.extraDiskDelay = 400 * time.Millisecond },
		"slow store": func(_ *loadScenario, leader *node) { leader.setStalled(true, host.QueueApply) },
		"delayed link": func(s *loadScenario, leader *node) {
			s.network.addFault(&linkFault{matches: selectOutbound(newNodeSet(leader)), delay: 130 * time.Millisecond})
		},
		"slow link": func(s *loadScenario, leader *node) { s.network.limitUplink(leader, 0.5*writeRate) },
	} {
		for _, members := range []topology{threeNodes, threeByThree} {
			t.Run(fmt.Sprint(name, "/", members), func(t *testing.T) {
				forEachSeed(t, func(t *testing.T) {
					config := newLoadConfig(members)
					config.control.HandsOverWhenSlow = true
					config.engine.MaxOverlayBytes = int(writeRate)
					s := startLoadScenario(t, config, "a3", "strict")
					s.runFor(time.Second)
					injectFault(s, s.findLeader())
					require.NotEqual(t, "a1", s.requireOneReplacement(maxReplacementTime))
				})
			})
		}
	}
}

// The election would prefer a2, which is in the leader's group, to nodes whose stores are cold.
func TestLeaderWithoutMemoryNamesASuccessorThatHasSome(t *testing.T) {
	s := startPlacementScenario(t, threeByThree, "")
	s.setMemoryState("b1,b2,b3,c1,c2,c3", api.MemoryState{IsStoreCold: true})
	s.setMemoryState("a1,a2,a3", exhaustedMemory)
	s.runFor(time.Second)
	s.requireLeader(2, "b,c")
	s.requireWritesCommit("a3", 3*time.Second)
}

// Collections take no time here, so a slow replica delays the writes instead.
func TestLeaderThatIsLowOnMemoryHandsOverOnceWritesAreLate(t *testing.T) {
	s := startPlacementScenario(t, threeByThree, "")
	s.setMemoryState("a1,a2", api.MemoryState{Level: api.MemoryLow})
	s.requireWritesCommit("c1", 3*time.Second)
	s.findNode("c3").extraDiskDelay = 300 * time.Millisecond
	s.runWrites("c1", "all", maxReplacementTime)
	require.Equal(t, "a3", s.findLeader().name)
	s.runWrites("c1", "all", 15*time.Second)
	require.EqualValues(t, 2, s.state.Epoch)
}

func TestLeaderWithoutMemoryStaysIfAMajorityHasNone(t *testing.T) {
	s := startPlacementScenario(t, threeNodes, "")
	s.setMemoryState("a1,a2", exhaustedMemory)
	s.runWrites("a3", "majority", 5*time.Second)
	require.EqualValues(t, 1, s.state.Epoch)
}

func TestMemoryThatFollowsTheLeadershipCausesOneHandover(t *testing.T) {
	s := startPlacementScenario(t, threeByThree, "")
	s.output = nil
	for range 80 / 2 {
		for _, n := range s.listMembers((*node).isDataNode) {
			if n.setMemoryState(api.MemoryState{}); n == s.findLeader() {
				n.setMemoryState(exhaustedMemory)
			}
		}
		s.runWrites("c1", "majority", 2*time.Second)
	}
	require.EqualValues(t, 2, s.state.Epoch)
}

func TestSuccessorThatHasServedHandsOverForItsOwnMemory(t *testing.T) {
	s := startPlacementScenario(t, threeByThree, "")
	for epoch := uint64(2); epoch <= 4; epoch++ {
		leader := s.findLeader()
		s.setMemoryState(leader.name, exhaustedMemory)
		s.runWrites("c3", "majority", time.Second)
		require.Equal(t, epoch, s.state.Epoch)
		s.setMemoryState(leader.name, api.MemoryState{})
		s.requireWritesCommit("c3", 6*time.Second)
	}
}

// F960.
func TestStalledLeaderNamesNoSuccessorWithoutMemory(t *testing.T) {
	s := startPlacementScenario(t, threeByThree, "")
	heal := s.confineLog("a1,a2,a3")
	s.findNode("b1").setMemoryState(exhaustedMemory)
	s.runWrites("c3", "majority", maxReplacementTime)
	require.NotEqual(t, "b1", s.waitForElection(2))
	s.requireLeader(2, "b,c")
	heal()
	s.requireWritesCommit("c3", time.Second)
}

// F59.
func TestWeakWritesDoNotKeepALeaderWithABlockedLog(t *testing.T) {
	for _, scopes := range [][]string{
		append(slices.Repeat([]string{"majority"}, 49), "async"), {"majority", "async"},
		append(slices.Repeat([]string{"async"}, 39), "majority"),
	} {
		for _, gateway := range []string{"a1", "a3"} {
			t.Run(fmt.Sprint(len(scopes), "/", gateway), func(t *testing.T) {
				forEachSeed(t, func(t *testing.T) {
					s := startStallScenario(t, threeNodes, scopes...)
					s.gateway, s.value = gateway, "v"
					s.confineLog("a1")
					require.NotEqual(t, "a1", s.requireOneReplacement(maxStallGap))
					require.Empty(t, s.state.Fences)
					require.Empty(t, s.state.Losses)
				})
			})
		}
	}
}

// The fence of a successor that cannot fetch the acknowledged write would expire.
func TestStalledLeaderStaysWhileItsSuccessorWouldDeclareWritesLost(t *testing.T) {
	s := startStallScenario(t, threeNodes, "majority")
	s.setDeclareLostAfter("sailings", 2*time.Second)
	s.confineLog("a1")
	allowMerge := s.dropMessages(matchChannels(matchDistinctNodes, host.ChannelMerge))
	require.True(t, s.commitWrite("async", newPut("sailings", "k", "1")).AtRisk)
	_, leaders := s.observeWrites(8 * time.Second)
	require.Empty(t, leaders)
	allowMerge()
	require.NotEqual(t, "a1", s.requireOneReplacement(maxStallGap))
	require.Empty(t, s.state.Losses)
	s.requireValue("sailings", "k", "1")
}

// restartWithCPULoads makes each second add the node's element of loads to its control.CPUTimes.
func (s *scenario) restartWithCPULoads(loads map[string]*control.CPUTimes) {
	for _, n := range s.nodes {
		load := loads[n.name]
		times, readAt := control.CPUTimes{CoreLimit: 8}, s.now
		n.readCPUTimes = func() control.CPUTimes {
			scale := func(rate time.Duration) time.Duration {
				return time.Duration((s.now - readAt).Seconds() * float64(rate))
			}
			times.Running += scale(load.Running)
			times.Waiting += scale(load.Waiting)
			times.MachineBusy += scale(load.MachineBusy)
			times.MachineStolen += scale(load.MachineStolen)
			times.MachineIdle += scale(load.MachineIdle)
			readAt = s.now
			return times
		}
		n.kill()
		n.start()
	}
	s.waitForLeader(2)
}

// F870. Handlers take no time here, so the leader's engine runs only after each pause, and the gateway's small window
// bounds what it then sequences. The control loop is not delayed: the kernel favors it.
func TestLeaderThatLacksCPUTimeIsReplacedOnlyByANodeWithMore(t *testing.T) {
	const pause = 100 * time.Millisecond
	idle := control.CPUTimes{Running: time.Second, MachineBusy: 2 * time.Second, MachineIdle: 6 * time.Second}
	for name, test := range map[string]struct {
		leaderLoad control.CPUTimes
		isReplaced bool
	}{
		// Its wait is 192% of its running time, of which the steal is 25%.
		"steal": {control.CPUTimes{
			Running: 2 * time.Second, Waiting: 3340 * time.Millisecond, MachineBusy: 8 * time.Second, MachineStolen: 2 * time.Second,
		}, true},
		"overload": {control.CPUTimes{Running: 7 * time.Second, Waiting: 16 * time.Second, MachineBusy: 8 * time.Second}, false},
	} {
		t.Run(name, func(t *testing.T) {
			config := newScenarioConfig(threeNodes, scaleSpareRate)
			config.control.HandsOverWhenSlow = true
			config.gateway.WindowBytes = 2048
			s := startScenario(t, config)
			s.output = nil
			loads := map[string]*control.CPUTimes{}
			for _, n := range s.nodes {
				loads[n.name] = new(idle)
			}
			s.restartWithCPULoads(loads)
			s.runFor(15 * time.Second)
			leader := s.findLeader()
			gateway := s.listMembers(func(n *node) bool { return n != leader })[0].name
			*loads[leader.name] = test.leaderLoad
			var calls []*call
			for _, duration := range []time.Duration{maxReplacementTime, 9 * time.Second} {
				for end := s.now + duration; s.now < end; {
					leader.process.engineHost.setPaused(s.findLeader() == leader)
					calls = s.offerWrites(gateway, "majority", 1, pause)
					leader.process.engineHost.setPaused(false)
					s.runFor(time.Millisecond)
				}
				require.Equal(t, test.isReplaced, s.findLeader() != leader)
			}
			refusedCount := 0
			for _, write := range calls {
				s.requireCondition(write.isCompleted)
				if write.hasError(api.CodeRefused) {
					refusedCount++
				}
			}
			require.Equal(t, test.isReplaced, refusedCount == 0, refusedCount)
		})
	}
}

const longTimeoutScope = "MAJORITY CLUSTER ABORT ON (timeout=30s)"

// F1350. The links carry any rate, but a successor's round trips would be as long.
func TestLeaderStaysWhenTheLatencyToAMajorityRises(t *testing.T) {
	for names, delay := range map[string]time.Duration{"a1,a2,a3,a4,a5": 80 * time.Millisecond, "a3,a4,a5": 170 * time.Millisecond} {
		t.Run(names, func(t *testing.T) {
			forEachSeed(t, func(t *testing.T) {
				s := startStallScenario(t, topology{1, 5, false}, "majority")
				s.value = "v" // A higher rate would turn on relays, under which the lag far exceeds a successor's.
				s.runFor(2 * time.Second)
				s.network.addFault(&linkFault{
					matches: matchChannels(matchOneWay(newNodeSet(s.getNodes(names)...), ^api.NodeSet(0)), dataChannels...), delay: delay,
				})
				_, leaders := s.observeWrites(8 * time.Second)
				require.Empty(t, leaders)
			})
		})
	}
}

// F1351. Late writes do not count in these cases, and none fails for 15 s.
func TestLongTimeoutDoesNotKeepALeaderWithABlockedLog(t *testing.T) {
	for name, test := range map[string]struct {
		groupDelay time.Duration
		scopes     []string
	}{
		"weak writes":    {0, []string{longTimeoutScope, "async"}},
		"distant groups": {25 * time.Millisecond, []string{longTimeoutScope}},
	} {
		t.Run(name, func(t *testing.T) {
			forEachSeed(t, func(t *testing.T) {
				config := newLoadConfig(topology{3, 1, false})
				config.control.HandsOverWhenSlow, config.groupDelay = true, test.groupDelay
				s := startLoadScenario(t, config, "c1", test.scopes...)
				s.value = "v"
				s.runFor(time.Second)
				s.confineLog("a1")
				require.NotEqual(t, "a1", s.requireOneReplacement(maxStallGap))
				require.Empty(t, s.state.Losses)
			})
		})
	}
}

// runLargeWriteOnEqualLinks sends a write whose frame travels for seconds, in which no replica confirms anything.
func runLargeWriteOnEqualLinks(t *testing.T, scope string) (*scenario, *call) {
	const valueBytes = 900_000
	s := startPlacementScenario(t, threeNodes, "")
	s.output = nil
	for _, n := range s.nodes {
		s.network.limitUplink(n, valueBytes/3)
	}
	write := s.startCall("a1", newWrite(scope, newPut("bookings", "k", strings.Repeat("v", valueBytes))))
	s.runFor(10 * time.Second)
	return s, write
}

// F1352.
func TestLargeWriteOnEqualLinksCausesNoElection(t *testing.T) {
	forEachSeed(t, func(t *testing.T) {
		s, write := runLargeWriteOnEqualLinks(t, longTimeoutScope)
		require.EqualValues(t, 1, s.state.Epoch)
		s.requireSuccess(write)
	})
}
