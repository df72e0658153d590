package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/host"
)

func matchDistinctNodes(m *message) bool { return m.sender.node != m.receiver }

// F383: no successor could do better, and one that cannot start its epoch would stop the reads too.
func TestLeaderStaysWhileEveryNodeHasItsFault(t *testing.T) {
	for name, newMatcher := range map[string]func() func(*message) bool{
		"log":      func() func(*message) bool { return matchChannels(matchDistinctNodes, host.ChannelReplication) },
		"requests": func() func(*message) bool { return matchChannels(matchDistinctNodes, host.ChannelRequest) },
		"replies":  func() func(*message) bool { return matchChannels(matchDistinctNodes, host.ChannelReply) },
		"large messages": func() func(*message) bool {
			return matchLarge(matchChannels(matchDistinctNodes, host.ChannelReplication), packetBytes)
		},
		"large TCP packet": func() func(*message) bool {
			return matchBehindLarge(matchChannels(matchDistinctNodes, dataChannels...), packetBytes)
		},
	} {
		for _, members := range []topology{threeNodes, threeByThree} {
			t.Run(fmt.Sprint(name, "/", members), func(t *testing.T) {
				s := startStallScenario(t, members, "majority")
				s.commitWrite("majority", newPut("sailings", "k", "1"))
				heal := s.dropMessages(newMatcher())
				_, leaders := s.observeWrites(7 * time.Second)
				require.Empty(t, leaders)
				s.requireSuccess(s.startCall("a1", newGet("sailings", "k")))

				heal()
				_, leaders = s.observeWrites(3 * time.Second)
				require.Empty(t, leaders, "an election after the end of the fault")
				s.commitWrite("majority", newPut("sailings", "k", "2"))
			})
		}
	}
}

// The election alone would choose a2, which could not start its epoch.
func TestStalledLeaderNamesASuccessorThatReachesAMajority(t *testing.T) {
	forEachSeed(t, func(t *testing.T) {
		s := startStallScenario(t, topology{1, 5, false}, "majority")
		s.confineLog("a1")
		s.confineLog("a2")
		require.NotContains(t, []string{"a1", "a2"}, s.requireOneReplacement(maxStallGap))
	})
}

// F382: a small request of a2 does not show that large packets pass.
func TestSmallRequestsDoNotHideTheLossOfLargePackets(t *testing.T) {
	forEachSeed(t, func(t *testing.T) {
		s := startStallScenario(t, threeNodes, "majority")
		for i := range 6 {
			s.schedule(time.Duration(i)*time.Second, func() { s.startCall("a2", newGet("sailings", "k")) })
		}
		sideFaults["large inbound TCP packet"](s, newNodeSet(s.findLeader()))
		require.NotEqual(t, "a1", s.requireOneReplacement(maxStallGap))
	})
}

// F384: the one gateway that fails is no majority, but neither is the leader's own.
func TestLeaderOfTwoRunningNodesIsReplacedIfRequestsDoNotReachIt(t *testing.T) {
	for name, members := range map[string]topology{"two data nodes": {2, 1, true}, "one of three is down": threeNodes} {
		for _, fault := range []string{"requests", "replies"} {
			t.Run(name+"/"+fault, func(t *testing.T) {
				forEachSeed(t, func(t *testing.T) {
					s := startStallScenario(t, members, "majority")
					if members == threeNodes {
						s.killNodes("a2")
					}
					sideFaults[fault](s, newNodeSet(s.findLeader()))
					require.Equal(t, s.gateway, s.requireOneReplacement(maxStallGap))
					s.requireSuccess(s.startCall("a1", newWrite("majority", newPut("sailings", "k", "1"))))
				})
			})
		}
	}
}

func TestLeaderOfTwoNodesStaysIfRequestsFailInBothDirections(t *testing.T) {
	s := startStallScenario(t, topology{2, 1, true}, "majority")
	newChannelFault(selectBothWays, host.ChannelRequest)(s, newNodeSet(s.findLeader()))
	_, leaders := s.observeWrites(8 * time.Second)
	require.Empty(t, leaders)
}

// F385: writes fail, but every successor would have links that are as slow, or slower.
func TestLeaderStaysIfNoSuccessorCarriesTheLog(t *testing.T) {
	for name, injectFault := range map[string]func(*loadScenario){
		"slow replicas' links": func(s *loadScenario) {
			for _, n := range s.listReplicas() {
				s.network.limitBandwidth(n, 0.8*writeRate)
			}
		},
		"equal links": func(s *loadScenario) {
			for _, n := range s.listMembers((*node).isDataNode) {
				s.network.limitUplink(n, 0.9*writeRate)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			forEachSeed(t, func(t *testing.T) {
				s := startSaturationScenario(t, threeByThree, "majority")
				injectFault(s)
				_, leaders := s.observeWrites(20 * time.Second)
				require.Empty(t, leaders)
				require.Less(t, s.countSuccesses(), len(s.calls)*9/10)
			})
		})
	}
}

// F417: the replicas have passed the check of the previous leader, before the fault began.
func TestAnswersOfAnEarlierSuccessorCheckDoNotHideABlockedLog(t *testing.T) {
	s := startStallScenario(t, topology{1, 5, false}, "majority")
	s.commitWrite("majority", newPut("sailings", "k", "1"))
	heal := s.network.limitUplink(s.findLeader(), 0.8*writeRate)
	leader := s.requireOneReplacement(10 * time.Second)
	heal()
	s.dropMessages(matchChannels(matchDistinctNodes, host.ChannelReplication))
	_, leaders := s.observeWrites(7 * time.Second)
	require.Empty(t, leaders)
	s.requireSuccess(s.startCall(leader, newGet("sailings", "k")))
}

// F417: the replicas' links carried the log when the previous leader asked, but no longer do.
func TestAnswersOfAnEarlierSuccessorCheckDoNotHideSlowLinks(t *testing.T) {
	s := startStallScenario(t, topology{1, 5, false}, "majority")
	s.network.limitUplink(s.findLeader(), 0.8*writeRate)
	s.requireOneReplacement(8 * time.Second)
	for _, n := range s.listMembers((*node).isDataNode) {
		s.network.limitUplink(n, 0.9*writeRate)
	}
	s.gateway = s.findLeader().name // A limit on another gateway's uplink would lower the write rate.
	_, leaders := s.observeWrites(25 * time.Second)
	require.Empty(t, leaders)
	require.Less(t, s.countSuccesses(), len(s.calls)*9/10)
}

// The check takes several round trips, each of which is longer than half of the default lease.
func TestSuccessorCheckPassesBetweenDistantGroups(t *testing.T) {
	for _, fault := range []string{"log", "requests"} {
		t.Run(fault, func(t *testing.T) {
			config := newLoadConfig(topology{3, 1, false})
			config.groupDelay = 125 * time.Millisecond
			s := startLoadScenario(t, config, "c1", "majority")
			s.runFor(4 * time.Second)
			sideFaults[fault](s, newNodeSet(s.findLeader()))
			_, leaders := s.observeWrites(2 * maxStallGap)
			require.Len(t, leaders, 1)
			require.NotEqual(t, "a1", leaders[0])
			s.commitWrite("majority", newPut("sailings", "k", "1"))
		})
	}
}

// The kills range from before the first query until after the election.
func TestFailureOfACandidateDuringTheSuccessorCheck(t *testing.T) {
	for delay := 2900 * time.Millisecond; delay <= 3300*time.Millisecond; delay += 100 * time.Millisecond {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			s := startStallScenario(t, topology{1, 5, false}, "majority")
			s.confineLog("a1")
			s.schedule(delay, func() { s.killNodes("a2") })
			longestGap, leaders := s.observeWrites(8 * time.Second)
			require.Less(t, longestGap, maxStallGap)
			require.NotContains(t, leaders, "a1")
		})
	}
}
