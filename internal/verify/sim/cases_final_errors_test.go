package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

// This file scripts the attempts that reach the leader after REFUSED or ABORTED has answered another under their ID.

const briefAllScope = "ALL CLUSTER ABORT ON (timeout=100ms)"

// Each function sends request through a2, and delays it until deliver is called.
var firstAttemptDelays = map[string]func(s *scenario, request api.Request) (deliver func() *call){
	"proxy": func(s *scenario, request api.Request) func() *call {
		return func() *call { return s.startCall("a2", request) }
	},
	// Only the gateway is paused, as if it were a router.
	"paused gateway": func(s *scenario, request api.Request) func() *call {
		gatewayHost := s.findNode("a2").process.gatewayHost
		gatewayHost.setPaused(true)
		return s.startCallUntil(request, func() { gatewayHost.setPaused(false) })
	},
	"queue": func(s *scenario, request api.Request) func() *call {
		heal := s.blockChannel("a2", host.ChannelRequest)
		s.runFor(600 * time.Millisecond)
		return s.startCallUntil(request, heal)
	},
	"stopped clocks": func(s *scenario, request api.Request) func() *call {
		return s.startCallUntil(request, s.freezeNode("a2"))
	},
	"new gateway with stopped clocks": func(s *scenario, request api.Request) func() *call {
		s.killNodes("a2")
		heal := s.blockChannel("a2", host.ChannelRequest)
		s.startNodes("a2")
		s.runFor(time.Second)
		deliver := s.startCallUntil(request, heal)
		resume := s.freezeNode("a2")
		return func() *call {
			resume()
			return deliver()
		}
	},
}

func (s *scenario) startCallUntil(request api.Request, release func()) (deliver func() *call) {
	delayed := s.startCall("a2", request)
	return func() *call {
		release()
		return delayed
	}
}

// failResend has the leader a1 answer write with expected. Its table has the minimum rule MAJORITY CLUSTER.
func (s *scenario) failResend(expected api.Code, write api.Request) {
	s.t.Helper()
	write.Scope = []byte("async")
	if expected == api.CodeAborted {
		write.Scope = []byte(briefAllScope)
		defer s.blockChannel("c3", host.ChannelReplication)()
	}
	resend := s.startCall("a1", write)
	require.Equal(s.t, expected, s.getClientCode(resend), resend.String())
	require.Empty(s.t, resend.Response.Error.Reason, "the first error has its own cause")
}

func TestDelayedAttemptHasNoEffectAfterItsResendFailed(t *testing.T) {
	for name, delay := range firstAttemptDelays {
		for _, expected := range []api.Code{api.CodeRefused, api.CodeAborted} {
			for _, hasFailover := range []bool{false, true} {
				t.Run(fmt.Sprint(name, "/", expected, "/failover=", hasFailover), func(t *testing.T) {
					s := newScenario(t, threeByThree)
					s.setMinimumRule("bookings", "MAJORITY CLUSTER")
					booking := newIDWrite("", "x", "majority", newPut("bookings", "b", "confirmed"))
					deliver := delay(s, booking)
					s.failResend(expected, booking)
					if hasFailover {
						s.killNodes("a1")
						s.waitForLeader(2)
					}
					s.requireErrorReason(api.CodeAborted, api.ErrorCancelled, deliver())
					s.requireValue("bookings", "b", "")
					s.requireOutcome(api.OutcomeCancelled, api.KindOutcome, booking)
					other := newIDWrite("", "x", "majority", newPut("bookings", "c", "1"))
					s.requireErrorReason(api.CodeAborted, api.ErrorCancelled, s.startCall("b1", other))
					s.requireSuccess(s.startCall("b1", newIDWrite("", "y", "majority", booking.Operations...)))
				})
			}
		}
	}
}

func TestErrorIsNotFinalWhileOnlyTheLeaderHasItsCancellation(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.setMinimumRule("bookings", "MAJORITY CLUSTER")
	heal := s.confineLog("a1")
	booking := newIDWrite("", "x", "async", newPut("bookings", "b", "confirmed"))
	require.Equal(t, api.CodeUnknown, s.getClientCode(s.startCall("a1", booking)))
	s.killNodes("a1")
	heal()
	booking.Scope = []byte("majority")
	s.requireSuccess(s.startCall(s.waitForLeader(2), booking))
}

// The first attempt's gateway has sent it, but the reply is lost with the leader.
func TestGatewayResendsNoAttemptWhoseResendWasAborted(t *testing.T) {
	s := newScenario(t, threeByThree)
	heal := s.isolateNodes("c3")
	booking := newIDWrite("", "x", briefAllScope, newPut("bookings", "b", "confirmed"))
	first := s.startCall("a2", booking)
	s.runFor(5 * time.Millisecond)
	unblock := s.isolateNodes("a2")
	s.requireError(api.CodeAborted, s.startCall("a1", booking))
	s.killNodes("a1")
	s.runFor(10 * time.Millisecond) // The reply to the first attempt is still in transit.
	heal()
	unblock()
	s.startNodes("a1")
	s.requireErrorReason(api.CodeAborted, api.ErrorCancelled, first)
	s.requireValue("bookings", "b", "")
}

// A gateway repeats a dependent write only if no command follows it.
func TestAbortOfADependentCancelsItsIDOnlyIfItsClientGetsIt(t *testing.T) {
	for _, isLast := range []bool{false, true} {
		t.Run(fmt.Sprint("last=", isLast), func(t *testing.T) {
			s := newScenario(t, threeByThree)
			s.isolateNodes("c3")
			booking := newIDWrite("", "x", "majority", newIncrement("sailings", "s"))
			pipeline := []api.Request{newWrite(briefAllScope, newPut("sailings", "s", "10")), booking}
			if isLast {
				require.Equal(t, []int64{1}, s.requireSuccess(s.startPipeline("a2", pipeline...)[1]).Receipt.Results)
				return
			}
			pipeline = append(pipeline, newWrite("majority", newPut("bookings", "later", "1")))
			s.requireErrorText(api.CodeAborted, "read a write that was then aborted", s.startPipeline("a2", pipeline...)[1])
			s.requireErrorReason(api.CodeAborted, api.ErrorCancelled, s.startCall("b1", booking))
			s.requireValue("sailings", "s", "")
		})
	}
}

func TestAttemptBetweenAnAbortAndItsCancellationGivesBothCallsItsReceipt(t *testing.T) {
	s := newScenario(t, threeByThree)
	healReplica := s.isolateNodes("c3")
	booking := newIDWrite("", "x", briefAllScope, newIncrement("sailings", "s"))
	first := s.startCall("a2", booking)
	s.runFor(20 * time.Millisecond)
	healGateway := s.blockChannel("a2", host.ChannelRequest)
	s.requireCondition(func() bool { return first.Request.CancelsID })
	booking.Scope = []byte("majority")
	s.requireSuccess(s.startCall("a1", booking))
	healReplica()
	s.runFor(time.Second)
	healGateway()
	require.True(t, s.requireSuccess(first).Receipt.Replayed)
	s.requireValue("sailings", "s", "1")
}

// The gateway has the provisional abort. The leader fails before it gets the flagged write, or before it answers that.
func TestFailoverBetweenAnAbortAndItsCancellation(t *testing.T) {
	for name, isLogged := range map[string]bool{"request lost": false, "reply lost": true} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, threeByThree)
			s.blockChannel("c3", host.ChannelReplication)
			booking := newIDWrite("", "x", briefAllScope, newIncrement("sailings", "s"))
			first := s.startCall("a2", booking)
			s.runFor(20 * time.Millisecond)
			if isLogged {
				s.requireCondition(func() bool { return s.eventCounts["final_error_logged"] == 1 })
				s.blockChannel("a1", host.ChannelReply)
				s.runFor(10 * time.Millisecond)
			} else {
				s.blockChannel("a2", host.ChannelRequest)
				s.requireCondition(func() bool { return first.Request.CancelsID })
			}
			require.False(t, first.isCompleted())
			s.killNodes("a1")
			s.network.removeAllFaults()
			s.requireErrorText(api.CodeAborted, "within the scope's timeout", first)
			require.Equal(t, 1, s.eventCounts["final_error_logged"])
			booking.Scope = []byte("majority")
			s.requireErrorReason(api.CodeAborted, api.ErrorCancelled, s.startCall("b1", booking))
			s.requireValue("sailings", "s", "")
		})
	}
}

func TestFailuresWithoutAMajorityLogNothingAndLeaveTheirIDsOpen(t *testing.T) {
	s := newScenario(t, threeByThree)
	// A leader whose log reaches no replica is replaced. Here too few run to follow a successor.
	s.killNodes("b1,b2,c1,c2")
	heal := s.confineLog("a1")
	timedOut := newIDWrite("", "x", "majority", newIncrement("sailings", "s"))
	require.Equal(t, api.CodeUnknown, s.getClientCode(s.startCall("a2", timedOut)))
	startedAt := s.now
	var refused api.Request
	for i := range 20 {
		refused = newIDWrite("", fmt.Sprint(i), "majority", newIncrement("sailings", "s"))
		c := s.startCall("a2", refused)
		require.Equal(t, api.CodeUnknown, s.getClientCode(c))
		require.Contains(t, c.Response.Error.Message, "unreachable")
	}
	require.Less(t, s.now-startedAt, time.Second)
	heal()
	s.runFor(2 * time.Second)
	s.requireSuccess(s.startCall("a2", timedOut))
	s.requireSuccess(s.startCall("a2", refused))
}

func TestUnreachableFloorGivesAQuickFinalRefusalWithItsCause(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.killNodes("c3")
	s.runFor(3 * time.Second)
	startedAt, booking := s.now, newIDWrite("", "x", "all", newPut("bookings", "b", "confirmed"))
	c := s.startCall("a2", booking)
	require.Equal(t, api.CodeRefused, s.getClientCode(c))
	require.Contains(t, c.Response.Error.Message, "not confirming in time: c3")
	require.Less(t, s.now-startedAt, 50*time.Millisecond)
	s.requireOutcome(api.OutcomeCancelled, api.KindOutcome, booking)
}

func TestErrorsAreNotFinalBeforeTheUpgradeIsFinalized(t *testing.T) {
	config := newScenarioConfig(threeByThree)
	config.earlierVersion = api.ClusterVersion4
	s := startScenario(t, config)
	s.setMinimumRule("bookings", "MAJORITY CLUSTER")
	for _, expected := range []api.Code{api.CodeRefused, api.CodeAborted} {
		booking := newIDWrite("", expected.String(), "majority", newPut("bookings", "b", "confirmed"))
		s.failResend(expected, booking)
		s.requireSuccess(s.startCall("a2", booking))
	}
}

// refuseDuringFence has the leader refuse a write to a table without a fence, and returns that write.
func (s *scenario) refuseDuringFence(user, id string) api.Request {
	require.Len(s.t, s.state.Fences, 1)
	write := newIDWrite(user, id, "async", newIncrement("bookings", "k"))
	require.Equal(s.t, api.CodeRefused, s.getClientCode(s.startCall("b1", write)))
	write.Scope = []byte("majority")
	return write
}

func TestFinalErrorDuringAFenceCancelsNoMissingWrite(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.setMinimumRule("bookings", "MAJORITY CLUSTER")
	s.openAsyncGrant()
	heal := s.confineLog("a1")
	// Its client gets no reply, so no list of lost writes has its ID.
	s.blockChannel("a1", host.ChannelReply)
	missing := newIDWrite("", "x", "async", newIncrement("events", "k"))
	s.startCall("c1", missing)
	s.runFor(20 * time.Millisecond)
	s.killNodes("a1,c1")
	heal()
	s.network.removeAllFaults()
	s.waitForLeader(2)

	unrelated, reuse := s.refuseDuringFence("", "y"), s.refuseDuringFence("", "x")
	s.requireOutcome(api.OutcomeInDoubt, api.KindOutcome, unrelated) // No leader can tell it from the reuse.
	s.requireErrorReason(api.CodeAborted, api.ErrorCancelled, s.startCall("b1", unrelated))
	s.requireErrorReason(api.CodeAborted, api.ErrorCancelled, s.startCall("b1", reuse))
	require.Equal(t, api.CodeUnknown, s.getClientCode(s.startCall("b1", missing)))
	s.requireError(api.CodeUnknown, s.startCall("b1", newIDQuery(api.KindCancel, missing)))

	s.restartUntilLifted("a1")
	require.True(t, s.requireSuccess(s.startCall("b1", missing)).Receipt.Replayed)
	s.requireOutcome(api.OutcomeCommitted, api.KindOutcome, missing)
	s.requireErrorReason(api.CodeErr, api.ErrorReusedID, s.startCall("b1", reuse))
	s.requireOutcome(api.OutcomeCancelled, api.KindOutcome, unrelated)
	s.requireErrorReason(api.CodeAborted, api.ErrorCancelled, s.startCall("b1", unrelated))
	s.requireValue("bookings", "k", "")
}

func TestFailureUnderTheIDOfALostWriteCancelsNothing(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.confineLog("a1")
	lost, _ := s.commitUnsafeWrite("b1", "x", "1")
	s.destroyLeader()
	s.declareLeaderLost()
	s.setMinimumRule("events", "MAJORITY CLUSTER")
	require.Equal(t, api.CodeUnknown, s.getClientCode(s.startCall("b1", lost)))
	s.requireOutcome(api.OutcomeLost, api.KindOutcome, lost)
	lost.Scope = []byte(briefAllScope)
	require.Equal(t, api.CodeUnknown, s.getClientCode(s.startCall("b1", lost)))
	lost.Scope = []byte("majority")
	s.requireSuccess(s.startCall("b1", lost))
}

func TestCancellationOfAReusedIDHidesNoWriteThatIsListedLater(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.setMinimumRule("bookings", "MAJORITY CLUSTER")
	s.confineLog("a1")
	lost, _ := s.commitUnsafeWrite("c1", "x", "1")
	gatewayHost := s.findNode("c1").process.gatewayHost
	gatewayHost.setPaused(true)
	s.destroyLeader()
	reuse := s.refuseDuringFence("alice", "x")
	gatewayHost.setPaused(false)
	s.runFor(time.Second)
	s.requireOutcome(api.OutcomeInDoubt, api.KindOutcome, lost)
	s.declareLeaderLost()
	s.requireOutcome(api.OutcomeLost, api.KindOutcome, lost)
	require.Equal(t, api.CodeUnknown, s.getClientCode(s.startCall("b1", reuse)))
	s.requireValue("bookings", "k", "")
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

// F928.
func TestDelayedAttemptHasNoEffectAfterItsResendGotErr(t *testing.T) {
	for name, delay := range firstAttemptDelays {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, threeByThree)
			payment := newIDWrite("", "x", "majority", newIncrement("accounts", "balance"))
			deliver := delay(s, payment)
			s.requireErrorText(api.CodeErr, "unknown table", s.startCall("b1", payment))
			s.proposeOn(s.findLeader(), metadata.Command{CreateTable: &metadata.Table{Name: "accounts"}}, nil)
			s.runFor(50 * time.Millisecond)
			s.requireErrorReason(api.CodeAborted, api.ErrorCancelled, deliver())
			s.requireValue("accounts", "balance", "")
		})
	}
}

func TestErrThatCannotBeMadeFinalIsUnknown(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.confineLog("a1")
	for _, id := range []string{"timed out", "not logged"} {
		payment := newIDWrite("", id, "majority", newIncrement("accounts", "balance"))
		require.Equal(t, api.CodeUnknown, s.getClientCode(s.startCall("b1", payment)))
	}
}

// F929.
func TestOutcomeIsInDoubtWhileACancelledIDMayBeThatOfAMissingWrite(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.setMinimumRule("bookings", "MAJORITY CLUSTER")
	heal := s.confineLog("a1")
	missing, _ := s.commitUnsafeWrite("c1", "x", "1")
	s.killNodes("a1,c1")
	heal()
	s.waitForLeader(2)
	s.refuseDuringFence("alice", "x")
	s.requireOutcome(api.OutcomeInDoubt, api.KindOutcome, missing)
	s.restartUntilLifted("a1,c1")
	s.requireOutcome(api.OutcomeCommitted, api.KindOutcome, missing)
}
