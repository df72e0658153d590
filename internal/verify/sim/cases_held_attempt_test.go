package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/gateway"
	"github.com/tervola/quorate/internal/host"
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

// These attempts have the bytes, the connection and the timing of a retry. Only CANCEL excludes them.
func TestAttemptThatLooksLikeARetryCommitsAfterARefusalUnlessCancelled(t *testing.T) {
	delays := map[string]func(s *scenario, booking api.Request) (deliver func() *call){
		"held by a proxy": func(s *scenario, booking api.Request) func() *call {
			return func() *call { return s.startCall("a2", booking) }
		},
		"open connection and stopped clocks": func(s *scenario, booking api.Request) func() *call {
			resume, held := s.freezeNode("a2"), s.startCall("a2", booking)
			return func() *call {
				resume()
				return held
			}
		},
	}
	for name, delay := range delays {
		for _, isCancelled := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/cancelled=", isCancelled), func(t *testing.T) {
				s := newScenario(t, threeNodes)
				s.setMinimumRule("bookings", "MAJORITY CLUSTER")
				booking := newIDWrite("", "x", "majority", newPut("bookings", "b", "confirmed"))
				deliver := delay(s, booking)
				booking.Scope = []byte("async")
				require.Equal(t, api.CodeRefused, s.getClientCode(s.startCall("a1", booking)))
				if isCancelled {
					s.requireOutcome(api.OutcomeCancelled, api.KindCancel, booking)
					s.requireErrorReason(api.CodeAborted, api.ErrorCancelled, deliver())
				} else {
					s.requireSuccess(deliver())
				}
			})
		}
	}
}
