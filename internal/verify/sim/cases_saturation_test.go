package sim

import (
	"slices"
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

// isEveryReplicaLagging reports whether the leader's status has no streaming replica.
func (s *loadScenario) isEveryReplicaLagging() bool {
	replicas := s.findLeader().process.engine.GetLeaderStatus().Replicas
	return !slices.ContainsFunc(replicas, func(status api.ReplicaStatus) bool { return status.State == "streaming" })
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
			for _, n := range s.listReplicas() {
				s.network.limitBandwidth(n, 0.8*writeRate) // A limit on the gateway's uplink would lower the write rate.
			}
		},
		"late log on a fast link": func(s *loadScenario) {
			leader := newNodeSet(s.findLeader())
			s.network.addFault(&linkFault{
				matches: matchChannels(matchOneWay(leader, ^leader), host.ChannelReplication), delay: 700 * time.Millisecond,
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			forEachSeed(t, func(t *testing.T) {
				s := startSaturationScenario(t, threeByThree, "async")
				injectFault(s)
				var hasLagged bool
				for range 300 {
					s.runFor(100 * time.Millisecond)
					require.EqualValues(t, 1, s.state.Epoch)
					hasLagged = hasLagged || s.isEveryReplicaLagging()
				}
				require.True(t, hasLagged)
			})
		})
	}
}

// Replies to routers fill the link of whichever node leads, and leave the log a small share. Every other link is idle.
func TestRepliesOnEqualLinksCauseNoHandover(t *testing.T) {
	const connectionCount, firstChannel = 16, host.Channel(100)
	forEachSeed(t, func(t *testing.T) {
		s := startSaturationScenario(t, threeNodes, "majority")
		for _, n := range s.listMembers((*node).isDataNode) {
			// The link must release the replies while they are still dropped, because their connections do not exist.
			t.Cleanup(s.network.limitUplink(n, 6*writeRate))
		}
		reply := make([]byte, loadValueBytes)
		s.dropMessages(func(m *message) bool {
			if m.channel < firstChannel {
				return false
			}
			s.schedule(0, func() {
				if !s.isStopped {
					s.network.send(m) // The connection's next reply.
				}
			})
			return true
		})
		for index := range host.Channel(connectionCount) {
			s.network.send(&message{
				sender: s.findLeader().process, receiver: s.findNode("a2"), payload: reply,
				channel: firstChannel + index, connection: firstChannel + index,
			})
		}
		s.runFor(10 * time.Second)
		require.EqualValues(t, 1, s.state.Epoch)
		require.Less(t, s.countSuccesses(), len(s.calls)*4/5, "the replies must make writes fail")
	})
}

func TestStatusNamesTheSaturatedLinkOfTheLeader(t *testing.T) {
	s := startLoadScenario(t, newLoadConfig(threeByThree), "a2", "async")
	s.saturateLeader()
	s.runFor(5 * time.Second)
	for _, status := range s.findLeader().process.engine.GetLeaderStatus().Replicas {
		expected := "^probably waiting for the link or the CPU of the leader a1: lag"
		if status.Name == "a1" {
			expected = "^its link or its CPU is probably saturated: every replica lags"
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

func TestSwitchoverIsRefusedForAnExcessiveBacklog(t *testing.T) {
	s := startLoadScenario(t, newLoadConfig(threeNodes), "a2", "async")
	s.network.limitUplink(s.findLeader(), 0.2*writeRate)
	s.runFor(8 * time.Second)
	switchover := s.startCall("a1", api.Request{Kind: api.KindSwitchover, Key: []byte("a3")})
	s.requireError(api.CodeRefused, switchover)
	require.ErrorContains(t, switchover.Response.Error, `node "a3" needs over 10s for its backlog`)
}

// The delivery rate of all replicas has admitted the switchover, but the successor's own link is slower.
func TestSwitchoverIsCancelledOnceTheBacklogShrinksTooSlowly(t *testing.T) {
	forEachSeed(t, func(t *testing.T) {
		s := startLongSwitchover(t)
		s.network.limitBandwidth(s.findNode("a3"), 0.2*writeRate)
		getCancelled := func() string { return s.findLeader().process.engine.GetLeaderStatus().CancelledSuccessor }
		require.Empty(t, getCancelled())
		s.runFor(1100 * time.Millisecond)
		s.requireSuccess(s.startCall("a1", newWrite("async", newPut("sailings", "k", "2"))))
		require.Equal(t, "a3", getCancelled())
		require.EqualValues(t, 1, s.state.Epoch)
	})
}
