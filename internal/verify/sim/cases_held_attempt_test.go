package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/gateway"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

type closedPeer struct{}

func (closedPeer) HasClosed() bool { return true }

// failResend has the leader answer booking with expected, and restores the floor of the scope all.
func (s *scenario) failResend(expected api.Code, booking api.Request) {
	s.t.Helper()
	heal := s.blockChannel("a3", host.ChannelReplication)
	if expected == api.CodeRefused {
		s.getClientCode(s.startCall("a1", newWrite("all", newPut("bookings", "other", "1"))))
	}
	require.Equal(s.t, expected, s.getClientCode(s.startCall("a1", booking)))
	heal()
	s.runFor(300 * time.Millisecond)
}

// Each hold keeps the attempts in a2's process. Only the gateway is paused, as if it were a router.
var attemptHolds = map[string]func(s *scenario) (release func()){
	"pause": func(s *scenario) func() {
		gatewayHost := s.findNode("a2").process.gatewayHost
		gatewayHost.setPaused(true)
		return func() { gatewayHost.setPaused(false) }
	},
	"queue": func(s *scenario) func() {
		heal := s.blockChannel("a2", host.ChannelRequest)
		s.runFor(600 * time.Millisecond)
		return heal
	},
}

func TestHeldAttemptHasNoEffectAfterItsResendFailed(t *testing.T) {
	for name, hold := range attemptHolds {
		for _, expected := range []api.Code{api.CodeRefused, api.CodeAborted} {
			t.Run(fmt.Sprint(name, "/", expected), func(t *testing.T) {
				s := newScenario(t, threeNodes)
				booking := newIDWrite("", "x", "all", newPut("bookings", "b", "confirmed"))
				release := hold(s)
				held := s.startPipeline("a2", booking, newIDWrite("", "y", "majority", newPut("bookings", "c", "1")))
				s.failResend(expected, booking)
				release()
				s.requireErrorText(api.CodeRefused, "while this one waited", held[0])
				s.requireSuccess(held[1])
				s.requireValue("bookings", "b", "")
				s.runFor(time.Second)
				s.requireSuccess(s.startCall("a2", booking))
			})
		}
	}
}

// The hold is too brief to be noticed, or the clocks stop during it.
func TestAttemptOfAClosedConnectionHasNoEffectAfterItsResendFailed(t *testing.T) {
	for _, hasFailover := range []bool{false, true} {
		t.Run(fmt.Sprint("failover=", hasFailover), func(t *testing.T) {
			s := newScenario(t, threeByThree)
			s.setMinimumRule("bookings", "MAJORITY CLUSTER")
			resume := s.freezeNode("c3")
			booking := newIDWrite("", "x", "majority", newPut("bookings", "b", "confirmed"))
			held := s.submit(s.findNode("c3"), &gateway.Session{Peer: closedPeer{}}, booking, nil)
			booking.Scope = []byte("async")
			require.Equal(t, api.CodeRefused, s.getClientCode(s.startCall("a1", booking)))
			if hasFailover {
				s.killNodes("a1")
				s.waitForLeader(2)
			}
			resume()
			s.requireCondition(held.isCompleted)
			require.False(t, held.hasSucceeded())
			s.requireValue("bookings", "b", "")
		})
	}
}

func TestSnapshotOmitsNoSuccessfulWriteThatPrecedesItInItsPipeline(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.commitWrite("all", newPut("bookings", "k", "old"))
	heal := s.isolateNodes("c3")
	calls := s.startPipeline("b1", newWrite("ALL CLUSTER ABORT ON (timeout=20s)", newPut("bookings", "k", "new")),
		api.Request{Kind: api.KindSnapshot, Snapshot: &api.SnapshotRequest{TTL: time.Minute}})
	s.requireSuccess(calls[1])
	s.killNodes("a1")
	heal()
	s.startNodes("a1")
	s.requireError(api.CodeUnknown, calls[0])
	s.requireValue("bookings", "k", "old")
}

// The connection of the held attempt stays open.
func TestHeldAttemptOfAnOpenConnectionHasNoEffectAfterARefusal(t *testing.T) {
	holds := map[string]func(s *scenario) func(){
		"pause": attemptHolds["pause"], "queue": attemptHolds["queue"],
		"stopped clocks": func(s *scenario) func() { return s.freezeNode("a2") },
	}
	for _, name := range []string{
		"pause", "queue", "stopped clocks", "pause/failover", "queue/failover", "stopped clocks/failover",
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, threeByThree)
			s.setMinimumRule("bookings", "MAJORITY CLUSTER")
			holdName, hasFailover := strings.CutSuffix(name, "/failover")
			release := holds[holdName](s)
			booking := newIDWrite("", "x", "majority", newPut("bookings", "b", "confirmed"))
			held, resend := s.startCall("a2", booking), booking
			resend.Scope = []byte("async")
			require.Equal(t, api.CodeRefused, s.getClientCode(s.startCall("a1", resend)))
			if hasFailover {
				s.killNodes("a1")
				s.waitForLeader(2)
			}
			release()
			s.requireCondition(held.isCompleted)
			require.Contains(t, held.String(), "while this one waited")
			s.requireValue("bookings", "b", "")
			s.runFor(time.Second)
			s.requireSuccess(s.startCall("a2", booking))
		})
	}
}

// No duration that c3 has measured reaches back to the refusal.
func TestHeldAttemptHasNoEffectAfterAStopOfItsClocksAcrossAFailover(t *testing.T) {
	for _, name := range []string{"listed", "unlisted", "restart"} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, threeByThree)
			s.setMinimumRule("bookings", "MAJORITY CLUSTER")
			s.runFor(time.Second)
			// A query that c3 received would be recorded after the stop, and so follow the attempt on any clock.
			heal, resume := s.isolateNodes("c3"), s.freezeNode("c3")
			booking := newIDWrite("", "x", "majority", newPut("bookings", "b", "confirmed"))
			held, resend := s.startCall("c3", booking), booking
			unrelated := s.startCall("c3", newIDWrite("", "y", "majority", newPut("bookings", "c", "1")))
			resend.Scope = []byte("async")
			require.Equal(t, api.CodeRefused, s.getClientCode(s.startCall("a1", resend)))
			if name == "unlisted" {
				s.runFor(11 * time.Second)
			}
			s.killNodes("a1")
			if name == "restart" {
				s.killNodes("a2,a3,b1,b2,b3,c1,c2,w1")
				s.startNodes("a1,a2,a3,b1,b2,b3,c1,c2,w1")
			}
			s.waitForLeader(2)
			s.runFor(time.Second)
			heal()
			resume()
			s.requireCondition(held.isCompleted)
			require.Contains(t, held.String(), "while this one waited")
			s.requireValue("bookings", "b", "")
			s.requireCondition(unrelated.isCompleted)
			require.Equal(t, name == "listed", unrelated.hasSucceeded())
		})
	}
}

// The members that recorded the refusal have lost their memory of it.
func TestHeldAttemptHasNoEffectAfterARefusalAndARestartOfTheOthers(t *testing.T) {
	s := newScenario(t, threeNodes)
	s.setMinimumRule("bookings", "MAJORITY CLUSTER")
	heal := s.isolateNodes("a2")
	booking := newIDWrite("", "x", "majority", newPut("bookings", "b", "confirmed"))
	held := s.startCall("a2", booking)
	booking.Scope = []byte("async")
	require.Equal(t, api.CodeRefused, s.getClientCode(s.startCall("a1", booking)))
	s.killNodes("a1,a3")
	s.startNodes("a1,a3")
	heal()
	s.requireCondition(held.isCompleted)
	require.Contains(t, held.String(), "while this one waited")
	s.requireValue("bookings", "b", "")
}

// Its gateway has sent the attempt, but the reply is lost with the leader.
func TestGatewayResendsNoAttemptWhoseResendWasAborted(t *testing.T) {
	s := newScenario(t, threeByThree)
	heal := s.isolateNodes("c3")
	booking := newIDWrite("", "x", "ALL CLUSTER ABORT ON (timeout=100ms)", newPut("bookings", "b", "confirmed"))
	first := s.startCall("a2", booking)
	s.runFor(5 * time.Millisecond)
	unblock := s.isolateNodes("a2")
	s.requireError(api.CodeAborted, s.startCall("a1", booking))
	s.killNodes("a1")
	s.runFor(10 * time.Millisecond) // The reply to the first attempt is still in transit.
	heal()
	unblock()
	s.startNodes("a1")
	s.requireErrorText(api.CodeUnknown, "while this one waited", first)
	s.requireValue("bookings", "b", "")
}

func TestRetryCommitsAtOnceThroughAnyNodeAndAcrossAFailover(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.setMinimumRule("bookings", "MAJORITY CLUSTER")
	for _, name := range []string{"a1", "c3", "b1"} {
		booking := newIDWrite("", name, "async", newPut("bookings", name, "confirmed"))
		require.Equal(t, api.CodeRefused, s.getClientCode(s.startCall("a1", booking)))
		if name == "b1" {
			s.runFor(time.Millisecond)
			s.killNodes("a1")
		}
		booking.Scope = []byte("majority")
		s.requireSuccess(s.startCall(name, booking))
	}
}

// A gateway repeats a dependent only if no command follows it.
func TestResendDoesNotContradictAPipelinedAttemptThatAbortsAsADependent(t *testing.T) {
	for _, isHeld := range []bool{false, true} {
		t.Run(fmt.Sprint("held=", isHeld), func(t *testing.T) {
			s := newScenario(t, threeByThree)
			s.isolateNodes("c3")
			booking := newIDWrite("", "x", "majority", newIncrement("sailings", "s"))
			unmet := newWrite("ALL CLUSTER ABORT ON (timeout=100ms)", newPut("sailings", "s", "10"))
			first := s.startPipeline("a1", unmet, booking, newWrite("majority", newPut("bookings", "later", "1")))[1]
			s.runFor(20 * time.Millisecond)
			if !isHeld {
				resend := s.startCall("a2", booking)
				s.requireError(api.CodeUnknown, first)
				s.requireSuccess(resend)
				return
			}
			release := attemptHolds["pause"](s)
			resend := s.startCall("a2", booking)
			s.requireError(api.CodeAborted, first)
			release()
			s.requireErrorText(api.CodeRefused, "while this one waited", resend)
			s.requireValue("sailings", "s", "")
		})
	}
}

// A member lists only the last metadata.MaxListedRefusals. The others exclude every attempt that precedes them.
func TestFormerLeadersRefusalsExcludeNoOtherRequestWhileTheyAreListed(t *testing.T) {
	for _, refusalCount := range []int{metadata.MaxListedRefusals, metadata.MaxListedRefusals + 1} {
		for _, interval := range []time.Duration{0, time.Millisecond} {
			t.Run(fmt.Sprint(refusalCount, "/", interval), func(t *testing.T) {
				s := newScenario(t, threeByThree)
				s.setMinimumRule("bookings", "MAJORITY CLUSTER")
				release := attemptHolds["pause"](s)
				put := newPut("bookings", "b", "confirmed")
				held := s.startCall("a2", newIDWrite("", "0", "majority", put))
				unrelated := s.startCall("a2", newIDWrite("", "other", "majority", newPut("bookings", "c", "1")))
				var refused *call
				for i := range refusalCount {
					refused = s.startCall("a1", newIDWrite("", fmt.Sprint(i), "async", put))
					s.runFor(interval)
				}
				require.Equal(t, api.CodeRefused, s.getClientCode(refused))
				s.killNodes("a1")
				s.waitForLeader(2)
				release()
				s.requireErrorText(api.CodeRefused, "while this one waited", held)
				s.requireCondition(unrelated.isCompleted)
				require.Equal(t, refusalCount == metadata.MaxListedRefusals, unrelated.hasSucceeded())
			})
		}
	}
}

func TestHeldAttemptHasNoEffectAfterAStopOfTheLeadersClocks(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.setMinimumRule("bookings", "MAJORITY CLUSTER")
	s.runFor(2 * time.Second)
	resume := s.freezeNode("a1")
	s.runFor(100 * time.Millisecond)
	resume()
	release := attemptHolds["pause"](s)
	booking := newIDWrite("", "x", "majority", newPut("bookings", "b", "confirmed"))
	held := s.startCall("a2", booking)
	s.runFor(10 * time.Millisecond)
	booking.Scope = []byte("async")
	require.Equal(t, api.CodeRefused, s.getClientCode(s.startCall("a1", booking)))
	release()
	s.requireErrorText(api.CodeRefused, "while this one waited", held)
	s.requireValue("bookings", "b", "")
}

func TestCancelExcludesAnAttemptWhereverItIsHeld(t *testing.T) {
	for _, isInProxy := range []bool{false, true} {
		t.Run(fmt.Sprint("proxy=", isInProxy), func(t *testing.T) {
			s := newScenario(t, threeNodes)
			s.setMinimumRule("bookings", "MAJORITY CLUSTER")
			booking := newIDWrite("", "x", "majority", newPut("bookings", "b", "confirmed"))
			deliver := func() *call { return s.startCall("a2", booking) }
			if !isInProxy {
				resume, held := s.freezeNode("a2"), deliver()
				deliver = func() *call {
					resume()
					return held
				}
			}
			resend := booking
			resend.Scope = []byte("async")
			require.Equal(t, api.CodeRefused, s.getClientCode(s.startCall("a1", resend)))
			s.requireOutcome(api.OutcomeCancelled, api.KindCancel, resend)
			s.requireErrorReason(api.CodeAborted, api.ErrorCancelled, deliver())
		})
	}
}
