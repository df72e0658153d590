package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/host"
)

const (
	// maxStallGap is the longest time without a successful write when the leader's links fail.
	maxStallGap = 5 * time.Second
	// packetBytes is the largest message that passes a path which loses large packets.
	packetBytes = 1400
)

// sideFault affects the links between side and the other nodes.
type sideFault func(s *loadScenario, side api.NodeSet)

func selectOutbound(side api.NodeSet) func(*message) bool { return matchOneWay(side, ^side) }
func selectInbound(side api.NodeSet) func(*message) bool  { return matchOneWay(^side, side) }
func selectBothWays(side api.NodeSet) func(*message) bool { return matchBothWays(side, ^side) }

func newChannelFault(selectLinks func(api.NodeSet) func(*message) bool, channels ...host.Channel) sideFault {
	return func(s *loadScenario, side api.NodeSet) { s.dropMessages(matchChannels(selectLinks(side), channels...)) }
}

var dataChannels = []host.Channel{host.ChannelReplication, host.ChannelRequest, host.ChannelReply}

// newPacketFault spares the control channel, on which a large message would soon end the lease.
func newPacketFault(
	selectLinks func(api.NodeSet) func(*message) bool, matchSize func(func(*message) bool, int) func(*message) bool,
) sideFault {
	return func(s *loadScenario, side api.NodeSet) {
		s.dropMessages(matchSize(matchChannels(selectLinks(side), dataChannels...), packetBytes))
	}
}

var sideFaults = map[string]sideFault{
	"log":                       newChannelFault(selectOutbound, host.ChannelReplication),
	"confirmations":             newChannelFault(selectInbound, host.ChannelReplication),
	"requests":                  newChannelFault(selectInbound, host.ChannelRequest),
	"replies":                   newChannelFault(selectOutbound, host.ChannelReply),
	"every data channel":        newChannelFault(selectBothWays, dataChannels...),
	"large outbound messages":   newPacketFault(selectOutbound, matchLarge),
	"large inbound messages":    newPacketFault(selectInbound, matchLarge),
	"large outbound TCP packet": newPacketFault(selectOutbound, matchBehindLarge),
	"large inbound TCP packet":  newPacketFault(selectInbound, matchBehindLarge),
}

// startStallScenario sends the writes through the last data node.
func startStallScenario(t *testing.T, members topology, scopes ...string) *loadScenario {
	config := newLoadConfig(members)
	config.control.HandsOverWhenSlow = true
	gateway := fmt.Sprintf("%c%d", 'a'+members.groupCount-1, members.groupSize)
	s := startLoadScenario(t, config, gateway, scopes...)
	s.runFor(time.Second)
	return s
}

// observeWrites runs for duration, and returns the longest time without a successful write, and each new leader.
func (s *loadScenario) observeWrites(duration time.Duration) (longestGap time.Duration, leaders []string) {
	epoch, succeededAt, successCount := s.state.Epoch, s.now, s.countSuccesses()
	for end := s.now + duration; s.now < end; {
		s.runFor(50 * time.Millisecond)
		longestGap = max(longestGap, s.now-succeededAt)
		if count := s.countSuccesses(); count > successCount {
			successCount, succeededAt = count, s.now
		}
		if leader := s.findLeader(); leader != nil && s.state.Epoch != epoch {
			epoch, leaders = s.state.Epoch, append(leaders, leader.name)
		}
	}
	return longestGap, leaders
}

func (s *loadScenario) countSuccesses() (count int) {
	for _, write := range s.calls {
		if write.hasSucceeded() {
			count++
		}
	}
	return count
}

// requireOneReplacement returns the leader of the only election, under which every write succeeds.
func (s *loadScenario) requireOneReplacement(timeout time.Duration) (leader string) {
	s.t.Helper()
	longestGap, leaders := s.observeWrites(timeout)
	require.Len(s.t, leaders, 1)
	require.Less(s.t, longestGap, maxStallGap)
	firstIndex := len(s.calls)
	_, laterLeaders := s.observeWrites(5 * time.Second)
	require.Empty(s.t, laterLeaders)
	for _, write := range s.calls[firstIndex : len(s.calls)-int(time.Second/loadInterval)] {
		require.True(s.t, write.hasSucceeded(), "write %d: %v", write.number, write.Response.Error)
	}
	return leaders[0]
}

// F306.
func TestLeaderWithABlockedPathIsReplaced(t *testing.T) {
	for name, injectFault := range sideFaults {
		for _, members := range []topology{threeNodes, twoByTwo, threeByThree} {
			t.Run(fmt.Sprint(name, "/", members), func(t *testing.T) {
				forEachSeed(t, func(t *testing.T) {
					s := startStallScenario(t, members, "strict")
					injectFault(s, newNodeSet(s.findLeader()))
					require.NotEqual(t, "a1", s.requireOneReplacement(maxStallGap))
				})
			})
		}
	}
}

// An election prefers the last leader's group, whose other nodes would stall in turn.
func TestLeadershipLeavesAGroupWithABlockedPath(t *testing.T) {
	for name, injectFault := range sideFaults {
		t.Run(name, func(t *testing.T) {
			s := startStallScenario(t, threeByThree, "strict")
			injectFault(s, newNodeSet(s.getNodes("a1,a2,a3")...))
			require.NotEqual(t, "a", s.findNode(s.requireOneReplacement(maxStallGap)).group)
		})
	}
}

func TestBlockedPathOfAReplicaCausesNoElection(t *testing.T) {
	for name, injectFault := range sideFaults {
		for _, replica := range []string{"a2", "a3"} { // a3 is the gateway.
			t.Run(name+"/"+replica, func(t *testing.T) {
				s := startStallScenario(t, threeNodes, "strict")
				injectFault(s, newNodeSet(s.findNode(replica)))
				_, leaders := s.observeWrites(8 * time.Second)
				require.Empty(t, leaders)
			})
		}
	}
}

// F59.
func TestLeaderOnASaturatedLinkIsReplaced(t *testing.T) {
	for _, members := range []topology{threeNodes, threeByThree} {
		for _, linkFactor := range []float64{0.3, 0.8} {
			t.Run(fmt.Sprint(members, "/", linkFactor), func(t *testing.T) {
				forEachSeed(t, func(t *testing.T) {
					s := startStallScenario(t, members, "strict")
					s.network.limitUplink(s.findLeader(), linkFactor*writeRate)
					require.NotEqual(t, "a1", s.requireOneReplacement(maxReplacementTime))
				})
			})
		}
	}
}

// F198.
func TestLeaderOnASaturatedLinkIsReplacedBetweenDistantGroups(t *testing.T) {
	forEachSeed(t, func(t *testing.T) {
		config := newLoadConfig(topology{3, 1, false})
		config.groupDelay = 90 * time.Millisecond
		s := startLoadScenario(t, config, "c1", "majority")
		s.runFor(2 * time.Second)
		s.network.limitUplink(s.findLeader(), 0.8*writeRate)
		require.NotEqual(t, "a1", s.requireOneReplacement(10*time.Second))
	})
}

// An election is no reason to keep a leader whose link is slower than the others'.
func TestSaturatedLeaderIsReplacedAfterAnElection(t *testing.T) {
	s := startStallScenario(t, threeNodes, "strict")
	s.requireSuccess(s.startCall("a1", api.Request{Kind: api.KindSwitchover, Key: []byte("a2")}))
	s.waitForLeader(s.waitForLaterEpoch(s.state.Epoch))
	s.network.limitUplink(s.findNode("a2"), 0.8*writeRate)
	require.NotEqual(t, "a2", s.requireOneReplacement(maxReplacementTime))
}

func TestStalledLeaderStaysWhileOnlyWeakScopesAreUsed(t *testing.T) {
	for _, gateway := range []string{"a1", "a3"} {
		t.Run(gateway, func(t *testing.T) {
			s := startStallScenario(t, threeNodes, "async")
			s.gateway = gateway
			s.confineLog("a1")
			longestGap, leaders := s.observeWrites(8 * time.Second)
			require.Empty(t, leaders)
			require.Less(t, longestGap, time.Second)
		})
	}
}

// The writes commit, but without a mirror the leader's own gateway passes on no receipt.
func TestStalledLeaderResignsIfNoWeakReceiptReachesAClient(t *testing.T) {
	s := startStallScenario(t, threeNodes, "async")
	s.gateway = "a1"
	sideFaults["every data channel"](s, newNodeSet(s.findLeader()))
	_, leaders := s.observeWrites(maxStallGap)
	require.Len(t, leaders, 1)
	require.NotEqual(t, "a1", leaders[0])
}

// Only the stalled leader covers its table grant, so an election without fences would have to choose it again.
func TestStalledLeaderWithAnOrphanIsNotElectedAgain(t *testing.T) {
	forEachSeed(t, func(t *testing.T) {
		s := startStallScenario(t, threeNodes, "majority")
		s.confineLog("a1")
		require.True(t, s.commitWrite("async", newPut("sailings", "k", "1")).AtRisk)
		require.NotEqual(t, "a1", s.requireOneReplacement(maxStallGap))
		require.Empty(t, s.state.Fences)
		s.requireValue("sailings", "k", "1")
	})
}

func TestStalledLeaderIsNotElectedAtTheNextFailover(t *testing.T) {
	s := startStallScenario(t, topology{1, 5, false}, "majority")
	sideFaults["requests"](s, newNodeSet(s.findLeader()))
	s.killNodes(s.requireOneReplacement(maxStallGap))
	require.NotEqual(t, "a1", s.requireOneReplacement(time.Second))
}

func TestLeaderThatCannotStartItsEpochIsReplaced(t *testing.T) {
	forEachSeed(t, func(t *testing.T) {
		s := startStallScenario(t, threeNodes, "majority")
		s.requireSuccess(s.startCall("a1", api.Request{Kind: api.KindSwitchover, Key: []byte("a2")}))
		require.Equal(t, "a2", s.waitForElection(s.waitForLaterEpoch(s.state.Epoch)))
		s.confineLog("a2")
		require.NotEqual(t, "a2", s.requireOneReplacement(maxStallGap))
	})
}

// No successor could start its epoch, so the leader stays and serves reads.
func TestLeaderStaysWhileAMajorityCannotConfirm(t *testing.T) {
	for name, injectFault := range map[string]func(s *loadScenario){
		"stalled disks": func(s *loadScenario) { s.stallLogs("a2,a3", 10*time.Second) },
		"full disks": func(s *loadScenario) {
			for _, n := range s.getNodes("a2,a3") {
				n.setDiskFull(true)
			}
		},
		"one node is down": func(s *loadScenario) {
			s.killNodes("a2")
			s.confineLog("a1")
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startStallScenario(t, threeNodes, "majority")
			s.commitWrite("majority", newPut("sailings", "k", "1"))
			injectFault(s)
			_, leaders := s.observeWrites(8 * time.Second)
			require.Empty(t, leaders)
			s.requireValue("sailings", "k", "1")
		})
	}
}

// The gateways have had no reply during the pause, but not for a fault of their paths.
func TestPauseOfTheLeadersEngineIsNoBlockedPath(t *testing.T) {
	forEachSeed(t, func(t *testing.T) {
		s := startStallScenario(t, threeNodes, "majority")
		s.findLeader().process.engineHost.setPaused(true)
		s.startCall("a2", newGet("bookings", "k"))
		s.runFor(2500 * time.Millisecond)
		s.findLeader().process.engineHost.setPaused(false)
		_, leaders := s.observeWrites(3 * time.Second)
		require.Empty(t, leaders)
	})
}

func TestLeaderThatOnlyDelaysWritesIsReplacedUnlessHandoversAreOff(t *testing.T) {
	for handsOver, expectedEpoch := range map[bool]uint64{true: 2, false: 1} {
		t.Run(fmt.Sprint(handsOver), func(t *testing.T) {
			config := newLoadConfig(threeNodes)
			config.control.HandsOverWhenSlow = handsOver
			s := startLoadScenario(t, config, "a3", "MAJORITY CLUSTER ABORT ON (timeout=30s)")
			s.runFor(time.Second)
			leader := newNodeSet(s.findLeader())
			s.network.addFault(&linkFault{
				matches: matchChannels(selectOutbound(leader), host.ChannelReplication), delay: 1500 * time.Millisecond,
			})
			s.runFor(8 * time.Second)
			require.Equal(t, expectedEpoch, s.state.Epoch)
		})
	}
}

// Without the backoff there would be an election about every 3 s. The probes pass, so the successors seem to work.
func TestElectionsBackOffWhileEveryLeaderStalls(t *testing.T) {
	s := startStallScenario(t, threeNodes, "majority")
	s.value = "v"
	s.dropMessages(func(m *message) bool { return m.channel == host.ChannelReplication && !forward.IsPathProbe(m.payload) })
	_, leaders := s.observeWrites(time.Minute)
	require.Len(t, leaders, 4) // After about 2, 4, 14 and 34 s.
	s.network.removeAllFaults()
	s.requireConvergence()
}
