package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

// longLease leaves time for a whole failover, or for a restart, within one lease.
const longLease = 2 * time.Second

func newTrustedClockConfig(members topology) clusterConfig {
	config := newScenarioConfig(members)
	config.control.TrustClocks = true
	return config
}

// overwriteOnSuccessor waits for the second leader, and replaces the row that requireNoOutdatedAnswer reads.
func (s *scenario) overwriteOnSuccessor() {
	s.t.Helper()
	s.requireSuccess(s.startCall(s.waitForLeader(2), newWrite("any_two", newPut("bookings", "k", "2"))))
}

// requireNoOutdatedAnswer sends reads and a failing condition to the deposed leader a1 for the rest of its lease.
func (s *scenario) requireNoOutdatedAnswer() {
	s.t.Helper()
	leader, amendment := s.findNode("a1"), newPut("bookings", "k", "3")
	amendment.Condition = api.IfVersion
	amendment.Version = api.Position{Epoch: 2, Index: 1}
	require.True(s.t, leader.process.holdsLease())
	var calls []*call
	for ; s.failure == nil && leader.process.holdsLease(); s.runFor(20 * time.Millisecond) {
		calls = append(calls, s.startCall("a1", newGet("bookings", "k")), s.startCall("a1", newWrite("async", amendment)))
	}
	s.requireNoAnswer(calls...)
}

func TestTrustedClocksAvoidTheRoundTripBetweenGroups(t *testing.T) {
	// With one group down, one member more than a majority remains.
	for _, members := range []topology{threeByThree, {3, 3, false}} {
		for _, scopeName := range []string{"async", "any_two", "group_strict"} {
			t.Run(fmt.Sprint(members, scopeName), func(t *testing.T) {
				config := newTrustedClockConfig(members)
				config.groupDelay = groupRoundTrip / 2
				s := startScenario(t, config)
				s.killNodes("c1,c2,c3")
				s.runFor(3 * time.Second)
				s.measureMedianLatency(scopeName)
				for range 50 {
					for _, request := range []api.Request{
						newWrite(scopeName, newPut("bookings", "k", "1")), newGet("bookings", "k"), newStaleGet("k", time.Second),
					} {
						c := s.startCall("a1", request)
						s.requireSuccess(c)
						require.Less(t, c.completedAt-c.invokedAt, 4*time.Millisecond)
						s.runFor(61 * time.Millisecond)
					}
				}
				require.EqualValues(t, 1, s.state.Epoch)
			})
		}
	}
}

func TestTrustedClocksTolerateAStoppedClockOfTheLeader(t *testing.T) {
	for scopeName, isolated := range map[string]string{"async": "a1", "any_two": "a1,a2", "group_strict": originNodes} {
		for _, kind := range []string{"write", "read"} {
			t.Run(scopeName+" "+kind, func(t *testing.T) {
				s := startScenario(t, newTrustedClockConfig(threeByThree))
				s.openTableGrant(scopeName)
				resume := s.freezeNode("a1")
				s.isolateNodes(isolated)
				s.overwriteOnSuccessor()
				resume()
				if kind == "write" {
					s.requireNoLateWrite(scopeName)
				} else {
					s.requireNoOutdatedAnswer()
				}
			})
		}
	}
}

func TestStoppedSecondClockConfirmsNothingAfterTheLease(t *testing.T) {
	s := startScenario(t, newTrustedClockConfig(threeByThree))
	leader := s.findNode("a1").process
	s.findNode("a2").stopClocks()
	s.isolateNodes("a1,a2")
	s.runFor(time.Second)
	require.Greater(t, leader.view.ConfirmedAt, leader.view.PromisedAt)
	require.Less(t, leader.view.ConfirmedAt, leader.view.LeaseUntil)
	s.findNode("a2").clock.resume(s.now)
}

// b1 completes the majority of the leader's lease, and after its jump that of the election.
func TestTrustedClocksTolerateAPromiseThatEndsEarly(t *testing.T) {
	config := newTrustedClockConfig(twoByTwo)
	config.control.Lease = longLease
	s := startScenario(t, config)
	s.requireCondition(func() bool { return s.findNode("a1").process.control.GetController() == s.findNode("w1").slot })
	s.dropMessages(matchBothWays(newNodeSet(s.getNodes("a1,a2")...), newNodeSet(s.getNodes("b2,w1")...)))
	s.runFor(2 * longLease)
	s.commitWrite("majority", newPut("bookings", "k", "1"))
	s.isolateNodes("a1,a2")
	s.runFor(time.Millisecond)
	s.oracle.clockFaults.jumpEpoch = s.state.Epoch
	s.findNode("b1").clock.offset += longLease
	s.overwriteOnSuccessor()
	s.requireNoOutdatedAnswer()
}

// The machine of a2 reboots, so its later readings are below the earlier ones.
func TestRestartedMemberIsNoSecondClockForAnEarlierHeartbeat(t *testing.T) {
	config := newTrustedClockConfig(threeByThree)
	config.control.Lease = longLease
	s := createScenario(t, config)
	member := s.findNode("a2")
	member.clock.offset += 2 * time.Hour
	s.waitForLeader(1)
	s.runFor(time.Second)
	resume := s.freezeNode("a1")
	member.kill()
	member.start()
	s.requireCondition(func() bool { return member.process.view.State != nil })
	require.Less(t, member.clock.read(s.now), 2*time.Hour)
	s.isolateNodes("a1,a2")
	s.overwriteOnSuccessor()
	resume()
	s.requireNoOutdatedAnswer()
}

func TestTwoFrozenNodesConfirmNoEpoch(t *testing.T) {
	oneMachine := newTrustedClockConfig(threeByThree)
	oneMachine.colocatedNodes = []string{"a1", "a2"}
	for name, config := range map[string]clusterConfig{
		"default": newScenarioConfig(threeByThree), "trust_clocks on one machine": oneMachine,
	} {
		t.Run(name, func(t *testing.T) {
			s := startScenario(t, config)
			resumeMember, resumeLeader := s.freezeNode("a2"), s.freezeNode("a1")
			s.isolateNodes("a1,a2")
			s.overwriteOnSuccessor()
			resumeMember()
			resumeLeader()
			s.requireNoOutdatedAnswer()
		})
	}
}

func TestTrustedClocksKeepTheStaleBoundOfAFrozenReplica(t *testing.T) {
	s := startScenario(t, newTrustedClockConfig(threeByThree))
	resume := s.freezeNode("c1")
	s.isolateNodes("c1,c2")
	s.commitWrite("majority", newPut("bookings", "k", "2"))
	s.runFor(2 * time.Second)
	resume()
	s.requireNoAnswer(s.startCall("c1", newStaleGet("k", time.Second)))
}
