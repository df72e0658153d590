package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

func startSaturationScenario(t *testing.T, members topology, scopeName string) *loadScenario {
	config := newLoadConfig(members)
	config.control.HandsOverWhenSlow = true
	s := startLoadScenario(t, config, "a2", scopeName)
	s.runFor(2 * time.Second)
	return s
}

func TestLeaderHandsOverFromASaturatedLink(t *testing.T) {
	for scopeName, topologies := range map[string][]topology{
		"majority": {threeNodes, threeByThree}, "async": {threeNodes},
	} {
		for _, members := range topologies {
			for _, delaysHeartbeats := range []bool{false, true} {
				t.Run(fmt.Sprint(members, scopeName, delaysHeartbeats), func(t *testing.T) {
					s := startSaturationScenario(t, members, scopeName)
					if delaysHeartbeats {
						s.saturateLeader()
					} else {
						s.network.limitUplink(s.findLeader(), 0.8*writeRate)
					}
					start := s.now
					require.True(t, s.waitUntil(15*time.Second, func() bool { return s.state.Epoch > 1 }))
					t.Logf("handed over after %v", s.now-start)
					require.Contains(t, []string{"a2", "a3"}, s.waitForElection(2))
					s.requireConvergence()
					require.EqualValues(t, 2, s.state.Epoch)
				})
			}
		}
	}
}

func TestLeaderStaysUnlessItsOwnLinkIsTheLimit(t *testing.T) {
	limitUplinks := func(factor float64) func(*loadScenario) {
		return func(s *loadScenario) {
			for _, n := range s.listMembers((*node).isDataNode) {
				s.network.limitUplink(n, factor*writeRate)
			}
		}
	}
	for name, injectFault := range map[string]func(*loadScenario){
		"equal links, nearly full": limitUplinks(0.9),
		"equal links, overloaded":  limitUplinks(0.2),
		"slow replicas' links": func(s *loadScenario) {
			s.limitLinks(s.listMembers(func(n *node) bool { return n != s.findLeader() }), 0.8)
		},
		"late log on a fast link": func(s *loadScenario) {
			leader := newNodeSet(s.findLeader())
			s.network.addFault(&linkFault{
				matches: matchChannels(matchOneWay(leader, ^leader), host.ChannelReplication), delay: 700 * time.Millisecond,
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startSaturationScenario(t, threeByThree, "async")
			injectFault(s)
			s.runFor(30 * time.Second)
			require.EqualValues(t, 1, s.state.Epoch)
			require.Positive(t, s.eventCounts["link_probe_started"])
			require.LessOrEqual(t, s.eventCounts["link_probe_started"], 4)
		})
	}
}

func TestStatusNamesTheSaturatedLinkOfTheLeader(t *testing.T) {
	s := startLoadScenario(t, newLoadConfig(threeByThree), "a2", "async")
	s.saturateLeader()
	s.runFor(5 * time.Second)
	for _, status := range s.findLeader().process.engine.GetLeaderStatus().Replicas {
		expected := "^waiting for the saturated link of the leader a1: lag"
		if status.Name == "a1" {
			expected = "^its link is saturated: every replica lags"
		}
		require.Regexp(t, expected, status.Detail)
	}
}

// startLongSwitchover names a3 when it needs several seconds for its backlog.
func startLongSwitchover(t *testing.T) *loadScenario {
	s := startLoadScenario(t, newLoadConfig(threeNodes), "a2", "async")
	s.commitWrite("majority", newPut("sailings", "k", "1"))
	s.network.limitUplink(s.findLeader(), 0.6*writeRate)
	s.runFor(5 * time.Second)
	s.requireSuccess(s.startCall("a1", api.Request{Kind: api.KindSwitchover, Key: []byte("a3")}))
	return s
}

func TestSwitchoverServesReadsWhileTheSuccessorReceivesItsBacklog(t *testing.T) {
	s := startLongSwitchover(t)
	start := s.now
	var longestRead time.Duration
	for s.state.Epoch == 1 {
		require.Less(t, s.now-start, 12*time.Second)
		readAt := s.now
		s.requireValue("sailings", "k", "1")
		longestRead = max(longestRead, s.now-readAt)
		s.runFor(100 * time.Millisecond)
	}
	t.Logf("switchover %v, longest read %v", s.now-start, longestRead)
	require.Greater(t, s.now-start, 3*time.Second)
	require.Less(t, longestRead, time.Second)
	require.Equal(t, "a3", s.waitForElection(2))
	s.requireConvergence()
}

func TestSwitchoverIsCancelledIfTheLaggingSuccessorFails(t *testing.T) {
	s := startLongSwitchover(t)
	s.runFor(100 * time.Millisecond)
	require.ErrorContains(t, s.calls[len(s.calls)-6].Response.Error, `a handover waits until node "a3"`)
	s.killNodes("a3")
	s.runFor(time.Second)
	require.True(t, s.calls[len(s.calls)-10].hasSucceeded())
	require.EqualValues(t, 1, s.state.Epoch)
}

// This expected failure asserts the remainder in journal/bug-f59-saturated-leader.md. The backlog outgrows the limit of
// an automatic handover before the probe has ended, and ASYNC writes keep it growing.
// Correct: a1 hands over without refusing writes for long.
func TestKnownBugF59LeaderStaysWhileAsyncWritesKeepTheBacklogLong(t *testing.T) {
	s := startSaturationScenario(t, threeByThree, "async")
	s.saturateLeader()
	s.runFor(10 * time.Second)
	require.Positive(t, s.eventCounts["link_probe_started"])
	require.EqualValues(t, 1, s.state.Epoch)
}
