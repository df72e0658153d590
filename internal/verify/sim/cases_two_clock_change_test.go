package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

const twoClockEvent = "epoch_confirmed_by_two_clocks"

// wrongClocks maps a name to a fault that starts when a1 and its second clock a2 are cut off. The result ends the fault
// once a successor has overwritten the row.
var wrongClocks = map[string]func(s *scenario) (resume func()){
	"frozen leader": func(s *scenario) func() { return s.freezeNode("a1") },
	"slow leader":   func(s *scenario) func() { return s.slowClock("a1") },
	"slow member":   func(s *scenario) func() { return s.slowClock("a2") },
	"jump of a third member": func(s *scenario) func() {
		s.oracle.clockFaults.jumpEpoch = s.state.Epoch
		s.findNode("b1").clock.offset += longLease
		return func() {}
	},
}

func (s *scenario) slowClock(name string) (resume func()) {
	n := s.findNode(name)
	s.oracle.clockFaults.node, s.oracle.clockFaults.hasLagged = n, true
	n.clock.setRate(s.now, 0.1)
	s.t.Cleanup(func() { n.clock.setRate(s.now, 1) })
	return func() {}
}

// withLongTrustedLease lets a restart or a change of the membership finish within one lease.
func withLongTrustedLease(config clusterConfig) clusterConfig {
	config.control.TrustClocks, config.control.Lease = true, longLease
	return config
}

// requireNoOutdatedRead cuts off a1 and a2, calls interfere, and reads from a1 while and after a successor overwrites
// the row.
func (s *scenario) requireNoOutdatedRead(startFault func(*scenario) func(), interfere func()) {
	s.t.Helper()
	epoch := s.getElectedEpoch()
	s.isolateNodes("a1,a2")
	resume := startFault(s)
	interfere()
	var write *call
	for deadline := s.now + 5*longLease; write == nil || !write.hasSucceeded(); s.runFor(20 * time.Millisecond) {
		require.True(s.t, s.failure == nil && s.now < deadline, "no successor: %v", s.failure)
		s.startCall("a1", newGet("bookings", "k"))
		if leader := s.findLeader(); s.state.Epoch > epoch && leader != nil && (write == nil || write.isCompleted()) {
			write = s.startCall(leader.name, newWrite("any_two", newPut("bookings", "k", "2")))
		}
	}
	resume()
	var reads []*call
	for range 10 {
		reads = append(reads, s.startCall("a1", newGet("bookings", "k")))
		s.runFor(20 * time.Millisecond)
	}
	s.requireNoAnswer(reads...)
}

// forEachWrongClock runs test on a cluster that has the row, and requires a confirmation by two clocks.
func forEachWrongClock(t *testing.T, config clusterConfig, test func(s *scenario, startFault func(*scenario) func())) {
	for name, startFault := range wrongClocks {
		t.Run(name, func(t *testing.T) {
			s := startScenario(t, withLongTrustedLease(config))
			s.commitWrite("majority", newPut("bookings", "k", "1"))
			test(s, startFault)
			require.Positive(t, s.eventCounts[twoClockEvent])
		})
	}
}

func TestTwoClockLeaseWithEvenAndOddQuorums(t *testing.T) {
	for _, members := range []topology{twoByTwo, {2, 3, false}, {2, 3, true}, {2, 4, true}, {3, 3, false}} {
		t.Run(fmt.Sprint(members), func(t *testing.T) {
			forEachWrongClock(t, newScenarioConfig(members), func(s *scenario, startFault func(*scenario) func()) {
				s.requireNoOutdatedRead(startFault, func() {})
			})
		})
	}
}

// The partition falls before, into or after the change, so a1 may count the promises of an outdated quorum.
func TestTwoClockLeaseDuringAChangeOfTheQuorum(t *testing.T) {
	for name, command := range map[string]metadata.Command{
		"removal": {RemoveMember: "b3"}, "demotion": {DemoteMember: "b3"}, "promotion": {PromoteMember: "r1"},
	} {
		for _, isQuorumChanged := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " ", isQuorumChanged), func(t *testing.T) {
				config := newReadReplicaConfig(topology{2, 3, true}, 1)
				forEachWrongClock(t, config, func(s *scenario, startFault func(*scenario) func()) {
					s.runFor(longLease)
					target := s.findNode("b3")
					target.isRemovalRequested, target.isDemotionRequested = name != "promotion", name == "demotion"
					s.findNode("r1").isPromotionRequested = name == "promotion"
					propose := func() { s.proposeOn(s.findNode("b2"), command, nil) }
					if !isQuorumChanged {
						s.requireNoOutdatedRead(startFault, propose)
						return
					}
					propose()
					s.requireCondition(func() bool { return s.state.PendingQuorumVersion != 0 })
					s.requireNoOutdatedRead(startFault, func() {})
				})
			})
		}
	}
}

// A new process has forgotten its promise, and so must wait out a whole lease.
func TestTwoClockLeaseWhileThePromisingMembersRestart(t *testing.T) {
	for _, kind := range []string{"crash", "shutdown", "rollback", "wipe"} {
		t.Run(kind, func(t *testing.T) {
			forEachWrongClock(t, newScenarioConfig(threeByThree), func(s *scenario, startFault func(*scenario) func()) {
				target := s.findNode("c1")
				image := s.takeImage(target)
				s.runFor(100 * time.Millisecond)
				s.requireNoOutdatedRead(startFault, func() {
					restarted := []*node{target}
					switch kind {
					case "crash": // After more crashes, the rollback limit would make the election wait for a1 and a2.
						restarted = s.getNodes("c1,c2")
					case "shutdown":
						restarted = s.getNodes("a3,b2,b3,c1,c2,c3,w1")
					case "rollback":
						target.rollBackDisk(image)
					case "wipe":
						target.wipeDisk()
					}
					for _, n := range restarted {
						if kind == "shutdown" {
							n.stopCleanly()
						}
						n.kill()
						n.start()
						s.runFor(70 * time.Millisecond)
					}
				})
			})
		})
	}
}

// A resignation ends the promises at once, and the returning leader must not use the readings of its earlier epoch.
func TestTwoClockLeaseAfterHandovers(t *testing.T) {
	forEachWrongClock(t, newScenarioConfig(threeByThree), func(s *scenario, startFault func(*scenario) func()) {
		s.switchLeader("b1")
		s.switchLeader("a1")
		s.runFor(200 * time.Millisecond)
		s.startCall("a1", api.Request{Kind: api.KindSwitchover, Key: []byte("b2")})
		s.requireCondition(func() bool { return s.state.Leader == api.NoNode })
		s.requireNoOutdatedRead(startFault, func() {})
	})
}

// measureReadLatency returns the duration of a default read on the leader.
func (s *scenario) measureReadLatency() time.Duration {
	s.runFor(500 * time.Millisecond)
	read := s.startCall(s.findLeader().name, newGet("bookings", "k"))
	s.requireSuccess(read)
	return read.completedAt - read.invokedAt
}

func TestOnlyTheLeadersTrustClocksCounts(t *testing.T) {
	config := newScenarioConfig(threeByThree)
	config.groupDelay = groupRoundTrip / 2
	s := startScenario(t, config)
	s.config.control.TrustClocks = true
	s.killNodes("b1")
	s.startNodes("b1")
	s.runFor(2 * time.Second)
	require.Greater(t, s.measureReadLatency(), groupRoundTrip)
	s.switchLeader("b1")
	require.Less(t, s.measureReadLatency(), 4*time.Millisecond)
	s.switchLeader("a1")
	require.Greater(t, s.measureReadLatency(), groupRoundTrip)
}

func TestTwoClockLeaseStartsWithClusterVersion5(t *testing.T) {
	for name, startFault := range wrongClocks {
		for _, delay := range []time.Duration{0, groupRoundTrip, time.Second} {
			t.Run(fmt.Sprint(name, " ", delay), func(t *testing.T) {
				config := withLongTrustedLease(newScenarioConfig(threeByThree))
				config.earlierVersion, config.groupDelay = api.ClusterVersion4, groupRoundTrip/2
				s := createScenario(t, config)
				for _, n := range s.nodes {
					n.kill()
					n.hasNextRelease = true
					n.start()
				}
				if s.waitForLeader(1) != "a1" {
					s.switchLeader("a1")
				}
				s.commitWrite("majority", newPut("bookings", "k", "1"))
				require.Greater(t, s.measureReadLatency(), groupRoundTrip)
				require.Zero(t, s.eventCounts[twoClockEvent])
				s.finalizeUpgrade()
				s.requireCondition(s.isFinalized)
				s.runFor(delay)
				require.Equal(t, delay == time.Second, s.eventCounts[twoClockEvent] > 0)
				s.requireNoOutdatedRead(startFault, func() {})
				require.Zero(t, s.eventCounts["control_malformed_message"])
			})
		}
	}
}

// With at most three members, the leader and one other member are a majority, which trusts no clock.
func TestSmallClustersNeverConfirmByTwoClocks(t *testing.T) {
	for _, members := range []topology{oneNode, {1, 2, false}, {1, 2, true}, {1, 3, false}} {
		t.Run(fmt.Sprint(members), func(t *testing.T) {
			s := startScenario(t, newTrustedClockConfig(members))
			s.commitWrite("async", newPut("bookings", "k", "1"))
			s.requireValue("bookings", "k", "1")
			if len(s.state.Members) > 1 {
				s.isolateNodes("a1")
				s.requireNoAnswer(s.startCall("a1", newGet("bookings", "k")))
			}
			require.Zero(t, s.eventCounts[twoClockEvent])
		})
	}
}
