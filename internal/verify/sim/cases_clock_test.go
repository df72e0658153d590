package sim

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

var (
	oneNode       = topology{1, 1, false}
	twoNodesAlone = topology{1, 2, false}
)

// freezeNode pauses a node and stops its clocks.
func (s *scenario) freezeNode(name string) (resume func()) {
	n := s.findNode(name)
	n.stopClocks()
	n.process.setAllPaused(true)
	return func() {
		n.clock.resume(s.now)
		n.process.setAllPaused(false)
	}
}

func newExpiringPut(key, value string, seconds uint32) api.Operation {
	put := newPut("bookings", key, value)
	put.TTLSeconds = seconds
	return put
}

func newStaleGet(key string, maxStaleness time.Duration) api.Request {
	read := newGet("bookings", key)
	read.Consistency = api.Stale
	read.MaxStaleness = maxStaleness
	return read
}

func (s *scenario) requireNoAnswer(calls ...*call) {
	s.t.Helper()
	s.runFor(time.Second)
	for _, c := range calls {
		require.True(s.t, !c.isCompleted() || c.hasError(api.CodeRefused, api.CodeUnknown), c.String())
	}
}

func TestDeposedLeaderWithStoppedClocksAnswersNothingFromItsState(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.commitWrite("all", newPut("bookings", "k", "1"))
	s.runFor(200 * time.Millisecond)
	resume := s.freezeNode("a1")
	s.isolateNodes("a1")
	s.waitForLeader(2)
	write := newWrite("majority", newPut("bookings", "k", "2"))
	write.ID = api.HashRequestID([]byte("overwrite"))
	position := s.requireSuccess(s.startCall("b1", write)).Receipt.Position
	s.runFor(time.Second)
	resume()
	s.requireNoAnswer(
		s.startCall("a1", newGet("bookings", "k")),
		s.startCall("a1", newStaleGet("k", 500*time.Millisecond)),
		s.startCall("a1", api.Request{Kind: api.KindRange, Table: []byte("bookings"), Limit: 10}),
		s.startCall("a1", newWrite("majority", newVersionCheck("bookings", "k", position))),
		s.startCall("a1", api.Request{Kind: api.KindOutcome, ID: write.ID}),
		s.startCall("a1", api.Request{Kind: api.KindAwait, Position: position}),
	)
}

func TestDeposedLeaderWithStoppedClocksGivesNoReceiptForInheritedWrite(t *testing.T) {
	s := newScenario(t, threeByThree)
	write := newIDWrite("", "inherited", "async", newPut("events", "k", "1"))
	s.requireSuccess(s.startCall("a1", write))
	s.runFor(200 * time.Millisecond)
	s.killNodes("a1")
	leader := s.waitForLeader(2)
	s.runFor(200 * time.Millisecond)
	resume := s.freezeNode(leader)
	s.isolateNodes(leader)
	s.waitForLeader(3)
	resume()
	s.requireNoAnswer(s.startCall(leader, write))
}

// The controller dies before it can tell the old leader of the failover. The other members are reachable again.
func TestMembersDoNotConfirmAnEndedEpoch(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.commitWrite("all", newPut("bookings", "k", "1"))
	s.requireCondition(func() bool { return s.findNode("a1").process.control.GetController() == s.findNode("w1").slot })
	resume := s.freezeNode("a1")
	heal := s.isolateNodes("a1")
	s.waitForLeader(2)
	s.commitWrite("majority", newPut("bookings", "k", "2"))
	s.killNodes("w1")
	s.runFor(10 * time.Millisecond)
	heal()
	resume()
	require.Equal(t, "2", string(s.requireSuccess(s.startCall("a1", newGet("bookings", "k"))).Value))
}

func TestDeposedLeaderWithStoppedClocksRefreshesNoReplica(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.commitWrite("all", newPut("bookings", "k", "1"))
	s.runFor(300 * time.Millisecond)
	resume := s.freezeNode("a1")
	s.isolateNodes("a1,a2")
	s.waitForLeader(2)
	s.commitWrite("majority", newPut("bookings", "k", "2"))
	s.runFor(2 * time.Second)
	resume()
	s.runFor(250 * time.Millisecond)
	s.requireNoAnswer(s.startCall("a2", newStaleGet("k", time.Second)))
}

// Unless two clocks stop with TrustClocks, the write is not even logged.
func TestDeposedLeaderWithStoppedClocksCommitsNoOutdatedCheck(t *testing.T) {
	s := startScenario(t, newTrustedClockConfig(threeByThree))
	version := s.commitWrite("all", newPut("bookings", "lock", "1")).Position
	s.openAsyncGrant()
	s.runFor(20 * time.Millisecond)
	resumeMember, resumeLeader := s.freezeNode("a2"), s.freezeNode("a1")
	s.isolateNodes("a1,a2")
	s.waitForLeader(2)
	s.commitWrite("majority", newPut("bookings", "lock", "2"))
	resumeMember()
	resumeLeader()
	write := newWrite("async", newVersionCheck("bookings", "lock", version), newPut("events", "j", "1"))
	s.requireNoAnswer(s.startCall("a1", write))
	s.restartUntilLifted("a1,a2")
	s.requireValue("events", "j", "")
}

func TestReplicaWithStoppedClocksKeepsTheStaleBound(t *testing.T) {
	for _, isolated := range []string{"c1", "c1,c2"} {
		t.Run(isolated, func(t *testing.T) {
			s := newScenario(t, threeByThree)
			s.commitWrite("all", newPut("bookings", "k", "1"))
			s.runFor(300 * time.Millisecond)
			resume := s.freezeNode("c1")
			s.isolateNodes(isolated)
			s.commitWrite("majority", newPut("bookings", "k", "2"))
			s.runFor(2 * time.Second)
			resume()
			s.requireNoAnswer(s.startCall("c1", newStaleGet("k", time.Second)))
		})
	}
}

func TestStaleReadNeedsOnlyOneOtherNode(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.commitWrite("all", newPut("bookings", "k", "1"))
	s.runFor(300 * time.Millisecond)
	require.True(t, s.requireSuccess(s.startCall("c1", newStaleGet("k", time.Minute))).Found)
	s.killNodes("a1,a2,a3,b1,b2,b3,c2,w1")
	s.runFor(time.Second)
	require.True(t, s.requireSuccess(s.startCall("c1", newStaleGet("k", time.Minute))).Found)
}

// Simulated time is exact: one round trip between nodes takes at least 0.4 ms, and the heartbeat's period is 50 ms.
func TestReadWaitsForNoDiskAndNoMinority(t *testing.T) {
	for members, down := range map[topology]string{threeByThree: "b3,c1,c2,c3", twoByTwo: "b1,b2", oneNode: ""} {
		t.Run(members.String(), func(t *testing.T) {
			s := newScenario(t, members)
			s.requireValue("bookings", "k", "")
			if down != "" {
				s.killNodes(down)
			}
			for _, n := range s.nodes {
				n.setStalled(true, host.QueueControl, host.QueueLog, host.QueueApply)
			}
			for range 20 {
				read := s.startCall("a1", newGet("bookings", "k"))
				s.requireSuccess(read)
				require.Less(t, read.completedAt-read.invokedAt, 3*time.Millisecond)
			}
		})
	}
}

// requireLifetime writes a row with a TTL of 3 s, and checks that it lasts for that long.
func (s *scenario) requireLifetime(key string) {
	s.t.Helper()
	s.commitWrite("majority", newExpiringPut(key, "1", 3))
	response := s.requireSuccess(s.startCall(s.findLeader().name, newGet("bookings", key)))
	require.InDelta(s.t, 2950, response.ExpiresAt-response.UnixMillis, 50)
	s.runFor(2900 * time.Millisecond)
	s.requireValue("bookings", key, "1")
	s.runFor(600 * time.Millisecond)
	s.requireValue("bookings", key, "")
}

func TestOneWrongWallClockChangesNoLifetime(t *testing.T) {
	for _, members := range []topology{threeByThree, threeNodes, twoNodes} {
		for _, wallError := range []time.Duration{time.Hour, -time.Hour} {
			t.Run(fmt.Sprint(members, wallError), func(t *testing.T) {
				s := newScenario(t, members)
				s.commitWrite("all", newExpiringPut("hold", "1", 900))
				successor := s.nodes[1]
				successor.setWallError(wallError)
				s.requireSuccess(s.startCall("a1", api.Request{Kind: api.KindSwitchover, Key: []byte(successor.name)}))
				require.Equal(t, successor.name, s.waitForElection(2))
				s.requireLifetime("after the election")
				successor.setWallError(-wallError)
				s.requireLifetime("after a jump")
				s.requireValue("bookings", "hold", "1")
			})
		}
	}
}

func TestTwoClocksThatDisagreeDeleteNoRowEarly(t *testing.T) {
	for _, members := range []topology{threeNodes, twoNodesAlone, oneNode} {
		for _, name := range []string{"a1", "a2"}[:min(members.groupSize, 2)] {
			t.Run(fmt.Sprint(members, name), func(t *testing.T) {
				s := newScenario(t, members)
				s.commitWrite("all", newExpiringPut("earlier", "1", 900))
				if members == threeNodes {
					s.killNodes("a3")
				}
				s.findNode(name).setWallError(-time.Hour)
				s.runFor(time.Second)
				s.commitWrite("majority", newExpiringPut("later", "1", 900))
				s.findNode(name).setWallError(time.Hour)
				s.runFor(time.Second)
				s.requireValue("bookings", "earlier", "1")
				s.requireValue("bookings", "later", "1")
			})
		}
	}
}

func TestSoleMemberKeepsItsSecondClockAcrossEpochs(t *testing.T) {
	s := newScenario(t, oneNode)
	s.commitWrite("all", newExpiringPut("hold", "1", 900))
	sole := s.findNode("a1")
	sole.setWallError(time.Hour)
	s.runFor(time.Second)
	sole.process.control.Resign(metadata.Resignation{Epoch: s.state.Epoch, Successor: api.NoNode})
	s.waitForLeader(2)
	s.runFor(time.Second)
	s.requireValue("bookings", "hold", "1")
}

// jumpMonotonicClock moves the monotonic clock of the leader a1 ahead, and lets it log a frame.
func (s *scenario) jumpMonotonicClock(jump time.Duration) {
	leader, frameCount := s.findNode("a1"), len(s.oracle.frameTimes)
	s.oracle.clockFaults.node = leader
	s.oracle.clockFaults.jumpEpoch = s.state.Epoch
	leader.clock.offset += jump
	s.startCall("a1", newWrite("majority", newPut("bookings", "k", "1")))
	s.runFor(2 * time.Millisecond)
	// The jump has made the heartbeat due, but simulated timers follow the true time. The frame comes first, so that no
	// new reading corrects it.
	leader.process.controlHost.Post(func() {})
	s.runFor(3 * time.Millisecond)
	require.Greater(s.t, len(s.oracle.frameTimes), frameCount)
}

func (s *scenario) getLastFrameTime() time.Time {
	return time.UnixMilli(slices.Max(slices.Collect(maps.Values(s.oracle.frameTimes))))
}

// The clocks of a scenario have no skew, so no frame may be ahead of the true time at all.
func TestJumpOfTheLeadersClockMovesNoFrameAhead(t *testing.T) {
	s := newScenario(t, threeNodes)
	s.commitWrite("all", newPut("bookings", "k", "0"))
	s.runFor(200 * time.Millisecond)
	s.isolateNodes("a1") // No new reading can correct the jump.
	s.jumpMonotonicClock(80 * time.Millisecond)
	require.LessOrEqual(t, s.getLastFrameTime().Sub(wallOrigin), s.now)
}

func TestFrameTimeRunsAtHalfSpeedWhileTwoClocksDisagree(t *testing.T) {
	s := newScenario(t, twoNodesAlone)
	s.commitWrite("all", newPut("bookings", "k", "0"))
	s.runFor(200 * time.Millisecond)
	s.findNode("a1").setWallError(-time.Hour)
	s.runFor(200 * time.Millisecond)
	start := s.getLastFrameTime()
	s.runFor(2 * time.Second)
	require.InDelta(t, 1, s.getLastFrameTime().Sub(start).Seconds(), 0.1)
	for range 40 {
		s.jumpMonotonicClock(80 * time.Millisecond)
	}
	require.InDelta(t, 1.1, s.getLastFrameTime().Sub(start).Seconds(), 0.1)
}

// Two nodes cannot fail over, so the leader resumes with its epoch and with clocks that lack ten seconds.
func TestTTLDoesNotStartFromAStoppedClock(t *testing.T) {
	s := newScenario(t, twoNodesAlone)
	s.commitWrite("all", newPut("bookings", "k", "0"))
	resume := s.freezeNode("a1")
	heal := s.isolateNodes("a1")
	s.runFor(10 * time.Second)
	resume()
	write := s.startCall("a1", newWrite("majority", newExpiringPut("k", "1", 5)))
	s.runFor(20 * time.Millisecond)
	heal()
	s.requireSuccess(write)
	s.findNode("a1").setWallError(0)
	s.runFor(4 * time.Second)
	s.requireValue("bookings", "k", "1")
}

func TestBusyCounterExpiresOnTime(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.commitWrite("", newExpiringPut("k", "1000000", 1))
	deadline, hasExpired := s.now+1400*time.Millisecond, false
	var addRepeatedly func(previous *call)
	addRepeatedly = func(previous *call) {
		if previous != nil && previous.hasSucceeded() && previous.Response.Receipt.Results[0] == 1 {
			hasExpired = true
		}
		if s.now < deadline {
			s.submit(s.findNode("a1"), nil, newWrite("", newIncrement("bookings", "k")), func(c *call) {
				s.schedule(0, func() { addRepeatedly(c) })
			})
		}
	}
	for range 8 {
		addRepeatedly(nil)
	}
	s.runFor(1500 * time.Millisecond)
	require.True(t, hasExpired)
}

func TestExpiryIgnoresTheScopeOfItsTable(t *testing.T) {
	for members, down := range map[topology]string{threeByThree: "c3", twoByTwo: "b1,b2"} {
		t.Run(members.String(), func(t *testing.T) {
			s := newScenario(t, members)
			change := metadata.AlterTable{Name: "bookings", DefaultScope: new("all"), MinimumRule: new("ALL CLUSTER")}
			s.propose(metadata.Command{AlterTable: &change}, nil)
			s.requireCondition(func() bool { return s.state.FindTable("bookings").MinimumRule != "" })
			s.commitWrite("", newExpiringPut("k", "1", 1))
			s.killNodes(down)
			s.runFor(1500 * time.Millisecond)
			s.requireValue("bookings", "k", "")
		})
	}
}

func TestFastClockPreventsNoElectionOverSlowLinks(t *testing.T) {
	for _, rate := range []float64{4, 20, 100} {
		t.Run(fmt.Sprint("rate=", rate), func(t *testing.T) {
			config := newScenarioConfig(threeByThree)
			config.groupDelay = 15 * time.Millisecond
			s := createScenario(t, config)
			stoppedNames := "w1," + s.waitForLeader(1)
			s.runFor(time.Second)
			s.killNodes(stoppedNames)
			s.startNodes(stoppedNames)
			fastNode := s.findNode("b1")
			s.oracle.clockFaults.node, s.oracle.clockFaults.jumpEpoch = fastNode, math.MaxUint64
			fastNode.clock.setRate(s.now, rate)
			isElected := s.waitUntil(20*time.Second, func() bool { return s.state.Epoch > 1 && s.findLeader() != nil })
			require.True(t, isElected)
			fastNode.clock.setRate(s.now, 1)
			s.waitForElection(2)
		})
	}
}
