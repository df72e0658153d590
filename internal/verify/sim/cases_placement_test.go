package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

// startPlacementScenario uses the server's default settings, and the tables that are given beside the usual ones.
func startPlacementScenario(t *testing.T, members topology, preferredGroup string, tables ...metadata.Table) *scenario {
	config := newScenarioConfig(members)
	config.control.HandsOverWhenSlow, config.control.PreferredGroup = true, preferredGroup
	config.tables = append(config.tables, tables...)
	return startScenario(t, config)
}

// runWrites sends a write every 50 ms for duration, and returns them all.
func (s *scenario) runWrites(gateway, scope string, duration time.Duration) (writes []*call) {
	for end := s.now + duration; s.now < end && s.failure == nil; s.runFor(50 * time.Millisecond) {
		writes = append(writes, s.startCall(gateway, newWrite(scope, newPut("bookings", fmt.Sprint(s.now), "1"))))
	}
	return writes
}

func (s *scenario) requireLeader(epoch uint64, groups string) {
	s.t.Helper()
	require.Equal(s.t, epoch, s.state.Epoch)
	require.Contains(s.t, strings.Split(groups, ","), s.findLeader().group)
}

func TestElectionAvoidsAGroupThatCannotMeetItsFloor(t *testing.T) {
	for name, stopLeader := range map[string]func(*scenario){
		"kill":     func(s *scenario) { s.killNodes("a1") },
		"shutdown": func(s *scenario) { s.beginShutdown("a1") },
		"stall":    func(s *scenario) { s.findNode("a1").setStalled(true, host.QueueLog) },
		"full":     func(s *scenario) { s.reportLowSpace("a1") },
	} {
		t.Run(name, func(t *testing.T) {
			s := startPlacementScenario(t, threeByThree, "a")
			s.killNodes("a2")
			s.runFor(time.Second)
			stopLeader(s)
			s.waitForLeader(2)
			s.commitWrite("group_strict", newPut("bookings", "k", "1"))
			s.requireLeader(2, "b,c")
		})
	}
}

func TestLeaderWithTheLongestLogHandsOverForItsFloor(t *testing.T) {
	s := startPlacementScenario(t, threeByThree, "")
	s.killNodes("a2")
	s.runWrites("c1", "group_strict", time.Second)
	heal := s.confineLog("a1,a3")
	s.commitWrite("group_strict", newPut("bookings", "k", "1"))
	s.killNodes("a1")
	require.Equal(t, "a3", s.waitForElection(2))
	heal()
	s.runFor(1500 * time.Millisecond)
	s.requireLeader(3, "b,c")
	s.requireValue("bookings", "k", "1")
	s.commitWrite("group_strict", newPut("bookings", "k", "2"))
}

func TestLeaderHandsOverWhenItsGroupFails(t *testing.T) {
	for name, test := range map[string]struct {
		table       metadata.Table
		scope, down string
	}{
		"default scope": {metadata.Table{DefaultScope: "group_strict"}, "strict", "a2,a3"},
		"minimum rule":  {metadata.Table{DefaultScope: "all", MinimumRule: "ALL ORIGIN_GROUP"}, "strict", "a2"},
		"named scope":   {metadata.Table{}, "group_strict", "a2,a3"},
		"inline scope":  {metadata.Table{}, "ALL ORIGIN_GROUP ABORT ON (timeout=3s)", "a3"},
		"other groups":  {metadata.Table{}, "ANY 5 NOT ORIGIN_GROUP", "b1,b2"},
	} {
		t.Run(name, func(t *testing.T) {
			test.table.Name = "local"
			s := startPlacementScenario(t, threeByThree, "a", test.table)
			s.killNodes(test.down)
			s.runWrites("c1", test.scope, 1600*time.Millisecond)
			s.requireLeader(2, "b,c")
			// The preferred group is probed twice meanwhile.
			for _, write := range s.runWrites("c1", test.scope, 30*time.Second) {
				s.requireSuccess(write)
			}
			s.requireLeader(2, "b,c")
			s.startNodes(test.down)
			s.runFor(15 * time.Second)
			s.requireLeader(3, "a")
		})
	}
}

func TestFailoverKnowsTheInlineScopesInUse(t *testing.T) {
	s := startPlacementScenario(t, threeByThree, "")
	s.runWrites("c1", "ALL ORIGIN_GROUP", time.Second)
	s.killNodes("b1,a1")
	s.waitForLeader(2)
	s.requireLeader(2, "c")
}

func TestLeadershipDoesNotReturnToTheOnlyRunningNodeOfItsGroup(t *testing.T) {
	s := startPlacementScenario(t, threeByThree, "a")
	s.killNodes("a1,a2,a3")
	s.waitForLeader(2)
	s.startNodes("a1")
	s.runFor(30 * time.Second)
	s.requireLeader(2, "b,c")
	s.startNodes("a2")
	s.runFor(15 * time.Second)
	s.requireLeader(3, "a")
}

func TestLeaderStaysUnlessAnotherMeetsMoreFloorsInUse(t *testing.T) {
	for name, test := range map[string]struct{ scope, down string }{
		"no group is whole":   {"ALL ORIGIN_GROUP", "a2,b1,c2"},
		"no use of the group": {"strict", "a2,a3"},
		"a fixed group":       {"MAJORITY (a)", "a2,a3"},
		"an ASYNC floor":      {"ALL ORIGIN_GROUP DEGRADE ON (timeout=5ms) TO ASYNC", "a2,a3"},
	} {
		t.Run(name, func(t *testing.T) {
			s := startPlacementScenario(t, threeByThree, "")
			s.killNodes(test.down)
			s.runWrites("c1", test.scope, 5*time.Second)
			s.requireLeader(1, "a")
		})
	}
}

func TestInlineScopesDoNotOutweighATable(t *testing.T) {
	s := startPlacementScenario(t, threeByThree, "", metadata.Table{Name: "local", DefaultScope: "group_strict"})
	s.killNodes("b1,b2")
	for _, scope := range []string{"ALL NOT ORIGIN_GROUP", "ANY 5 NOT ORIGIN_GROUP", "ANY 6 NOT ORIGIN_GROUP"} {
		s.runWrites("c1", scope, time.Second)
	}
	s.requireLeader(1, "a")
}

func TestBriefOutagesOfTheGroupCauseNoHandover(t *testing.T) {
	s := startPlacementScenario(t, threeByThree, "")
	for range 5 {
		heal := s.isolateNodes("a2,a3")
		s.runWrites("c1", "group_strict", 700*time.Millisecond)
		heal()
		s.runWrites("c1", "group_strict", time.Second)
	}
	s.requireLeader(1, "a")
}

// No node reaches its own group, so each leader believes that another group is better.
func TestHandoversForFloorsBackOff(t *testing.T) {
	s := startPlacementScenario(t, threeByThree, "", metadata.Table{Name: "local", DefaultScope: "group_strict"})
	s.dropMessages(func(m *message) bool {
		return m.sender.node != m.receiver && m.sender.node.group == m.receiver.group
	})
	s.runFor(time.Minute)
	epoch := s.state.Epoch
	s.runFor(time.Minute)
	require.LessOrEqual(t, s.state.Epoch-epoch, uint64(9))
}

func TestSlowLeaderHandsOverOnlyWhereItsFloorsAreMet(t *testing.T) {
	s := startPlacementScenario(t, threeByThree, "", metadata.Table{Name: "local", DefaultScope: "ALL ORIGIN_GROUP"})
	s.killNodes("b3,c3")
	for _, n := range s.getNodes("a1,a2,a3") {
		n.extraDiskDelay = 100 * time.Millisecond
	}
	s.runFor(15 * time.Second)
	s.requireLeader(1, "a")
	s.startNodes("c3")
	s.runFor(15 * time.Second)
	s.requireLeader(2, "c")
}

// A write takes up to twice extraDiskDelay. Once async writes wait for over a second, the slow leader refuses them.
func TestLeaderWithSlowDiskHandsOver(t *testing.T) {
	for name, test := range map[string]struct {
		scope     string
		delay     time.Duration
		mayRefuse bool
	}{
		"async":          {"async", 200 * time.Millisecond, false},
		"async, refused": {"async", 400 * time.Millisecond, true},
		"group_strict":   {"group_strict", 400 * time.Millisecond, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := startPlacementScenario(t, threeByThree, "")
			s.runFor(time.Second)
			s.findNode("a1").extraDiskDelay = test.delay
			for _, write := range s.runWrites("c1", test.scope, 5*time.Second) {
				if !test.mayRefuse || !write.hasError(api.CodeRefused) {
					s.requireSuccess(write)
				}
			}
			s.requireLeader(2, "a")
			for _, write := range s.runWrites("c1", test.scope, 30*time.Second) {
				s.requireSuccess(write)
			}
			s.requireLeader(2, "a")
		})
	}
}

func TestSlowDisksOfAllNodesCauseNoHandover(t *testing.T) {
	s := startPlacementScenario(t, threeByThree, "")
	for _, delay := range []time.Duration{100, 0, 400, 30, 0, 200} {
		for _, n := range s.nodes {
			n.extraDiskDelay = delay * time.Millisecond
		}
		s.runWrites("c1", "strict", 7*time.Second)
	}
	s.requireLeader(1, "a")
}

func TestReturnToAPreferredGroupThatKeepsFailingBacksOff(t *testing.T) {
	for name, injectFault := range map[string]func(*node){
		"pause": func(n *node) { n.process.setAllPaused(true) },
		"kill":  (*node).kill,
	} {
		t.Run(name, func(t *testing.T) {
			s := startPlacementScenario(t, topology{3, 1, false}, "a")
			failoverCount := 0
			for range 7 {
				if s.findLeader().name == "a1" {
					failoverCount++
				}
				injectFault(s.findNode("a1"))
				s.runFor(time.Second)
				s.findNode("a1").heal()
				s.runFor(17 * time.Second)
			}
			require.Equal(t, 3, failoverCount)
			s.runFor(2 * time.Minute)
			require.Equal(t, "a1", s.findLeader().name)
		})
	}
}

func TestLeaderUndoesASwitchoverThatStopsWrites(t *testing.T) {
	s := startPlacementScenario(t, threeByThree, "")
	s.killNodes("b2,b3")
	s.runWrites("c1", "group_strict", time.Second)
	s.requireSuccess(s.startCall("a1", api.Request{Kind: api.KindSwitchover, Key: []byte("b1")}))
	require.Equal(t, "b1", s.waitForElection(2))
	s.runFor(1500 * time.Millisecond)
	s.requireLeader(3, "a,c")
}

// No node is ever fast here, so the successor cannot show that leading does not slow it.
func TestSuccessorWithANewFaultHandsOverToo(t *testing.T) {
	s := startPlacementScenario(t, threeByThree, "")
	for _, n := range s.nodes {
		n.extraDiskDelay = 60 * time.Millisecond
	}
	s.runFor(5 * time.Second)
	for epoch := uint64(2); epoch <= 3; epoch++ {
		leader := s.findLeader()
		leader.extraDiskDelay = 600 * time.Millisecond
		s.runFor(8 * time.Second)
		require.Equal(t, epoch, s.state.Epoch)
		require.NotEqual(t, leader.name, s.findLeader().name)
	}
}
