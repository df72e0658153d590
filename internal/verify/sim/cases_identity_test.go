package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/engine"
	"github.com/tervola/quorate/internal/gateway"
	"github.com/tervola/quorate/internal/host"
)

// This file scripts the executions in which a request could get two outcomes, or the outcome of another.

const slowAllScope = "ALL CLUSTER ABORT ON (timeout=60s)"

func newIDWrite(user, id, scope string, operations ...api.Operation) api.Request {
	request := newWrite(scope, operations...)
	request.User = user
	request.ID = api.HashRequestID([]byte(id))
	return request
}

// newIDQuery returns the OUTCOME or CANCEL of write.
func newIDQuery(kind api.RequestKind, write api.Request) api.Request {
	return api.Request{Kind: kind, User: write.User, ID: write.ID, Since: write.Since}
}

func newBooking(table, key string) api.Operation {
	operation := newIncrement(table, key)
	operation.Delta = -1
	operation.Min = 0
	return operation
}

func (s *scenario) requireOutcome(expected api.Outcome, kind api.RequestKind, write api.Request) {
	s.t.Helper()
	response := s.requireSuccess(s.startCall(s.findLeader().name, newIDQuery(kind, write)))
	require.Equal(s.t, expected, response.Outcome)
}

func (s *scenario) requireErrorText(code api.Code, text string, c *call) {
	s.t.Helper()
	s.requireError(code, c)
	require.Contains(s.t, c.Response.Error.Message, text)
}

func (s *scenario) requireErrorReason(code api.Code, reason api.ErrorReason, c *call) {
	s.t.Helper()
	s.requireError(code, c)
	require.Equal(s.t, reason, c.Response.Error.Reason)
}

func TestIDBelongsToItsUserAndOperations(t *testing.T) {
	s := newScenario(t, threeNodes)
	first := newIDWrite("ann", "B-1", "", newIncrement("sailings", "s"))
	receipt := s.requireSuccess(s.startCall("a1", first)).Receipt
	require.False(t, receipt.Replayed)

	other := newIDWrite("bob", "B-1", "", newPut("bookings", "B-1", "x"))
	s.requireOutcome(api.OutcomeNotFound, api.KindOutcome, other)
	require.False(t, s.requireSuccess(s.startCall("a2", other)).Receipt.Replayed)
	s.requireValue("bookings", "B-1", "x")
	s.requireOutcome(api.OutcomeCancelled, api.KindCancel, newIDWrite("eve", "B-1", ""))

	reuse := newIDWrite("ann", "B-1", "", newPut("bookings", "y", "1"))
	s.requireErrorText(api.CodeErr, "reused", s.startCall("a2", reuse))
	first.Scope = []byte("majority")
	resent := s.requireSuccess(s.startCall("a3", first)).Receipt
	require.True(t, resent.Replayed)
	require.Equal(t, receipt.Position, resent.Position)
}

// The reply to a write is lost with its leader, and the gateway resends it.
func TestGatewayResendIsReplayedOnlyIfTheClientSentTheRequestBefore(t *testing.T) {
	s := newScenario(t, threeNodes)
	earlier := newIDWrite("", "earlier", "majority", newPut("bookings", "j", "1"))
	s.requireSuccess(s.startCall("a1", earlier))
	s.blockChannel("a1", host.ChannelReply)
	resend := s.startCall("a2", earlier)
	first := s.startCall("a2", newIDWrite("", "first", "majority", newPut("bookings", "k", "1")))
	s.runFor(50 * time.Millisecond)
	s.killNodes("a1")
	require.Equal(t, uint64(1), s.requireSuccess(first).Receipt.Position.Epoch)
	require.False(t, first.Response.Receipt.Replayed)
	require.True(t, s.requireSuccess(resend).Receipt.Replayed)
}

// An attempt waits on a paused node while its resend fails. The condition holds again when the node resumes.
func TestConflictStandsAgainstDelayedAttempt(t *testing.T) {
	s := newScenario(t, threeNodes)
	booking := newIDWrite("", "x", "majority", newBooking("sailings", "s"))
	s.findNode("a2").process.setAllPaused(true)
	delayed, resend := s.startCall("a2", booking), s.startCall("a1", booking)
	s.requireErrorText(api.CodeConflict, "operation=1 reason=below_min", resend)
	s.commitWrite("majority", newIncrement("sailings", "s"))
	s.findNode("a2").process.setAllPaused(false)
	s.requireError(api.CodeConflict, delayed)
	require.Equal(t, resend.Response.Error, delayed.Response.Error)
	s.requireOutcome(api.OutcomeConflict, api.KindOutcome, booking)

	s.killNodes("a1")
	leader := s.waitForLeader(2)
	s.requireSuccess(s.startCall(leader, newIDWrite("", "x", "majority", newPut("bookings", "k", "1"))))
	s.requireError(api.CodeConflict, s.startCall(leader, booking))
	s.requireValue("sailings", "s", "1")
}

// A condition fails only because of a write that then aborts.
func TestConflictAbortsWithTheWriteThatItRead(t *testing.T) {
	s := newScenario(t, threeNodes)
	s.killNodes("a3")
	aborted := s.startCall("a1", newWrite("ALL CLUSTER ABORT ON (timeout=50ms)", newPut("bookings", "k", "1")))
	s.runFor(5 * time.Millisecond)
	insert := newPut("bookings", "k", "2")
	insert.Condition = api.IfAbsent
	request := newIDWrite("", "x", "majority", insert)
	first := s.startCall("a1", request)
	s.requireError(api.CodeAborted, aborted)
	s.requireSuccess(first)
	require.Equal(t, 1, s.eventCounts["conflict_logged"])
	s.runFor(100 * time.Millisecond)
	require.True(t, s.requireSuccess(s.startCall("a2", request)).Receipt.Replayed)
}

// Only the leader receives the log. A conflict that it announced now could be forgotten in a failover.
func TestOutcomeWaitsForAMajorityButDelaysNoWeakWrite(t *testing.T) {
	s := newScenario(t, threeNodes, func(options *engine.Options) { options.SpillBytes = 1 })
	heal := s.confineLog("a1")
	booking := newIDWrite("", "x", "async", newBooking("events", "s"))
	s.requireErrorText(api.CodeRefused, "majority", s.startCall("a1", booking))
	s.requireError(api.CodeUnknown, s.startCall("a1", newIDQuery(api.KindCancel, newIDWrite("", "y", ""))))
	s.commitWrite("async", newIncrement("events", "s"))
	s.requireCondition(func() bool { return s.eventCounts["overlay_spilled"] > 0 })
	s.requireError(api.CodeRefused, s.startCall("a1", booking))
	heal()
	s.runFor(time.Second)
	s.requireError(api.CodeConflict, s.startCall("a1", booking))
}

func TestCancelEndsPendingAndDelayedAttempts(t *testing.T) {
	s := newScenario(t, threeNodes)
	s.findNode("a3").process.setAllPaused(true)
	write := newIDWrite("ann", "x", slowAllScope, newPut("bookings", "k", "1"))
	pending, delayed := s.startCall("a1", write), s.startCall("a3", write)
	s.runFor(20 * time.Millisecond)
	s.requireOutcome(api.OutcomePending, api.KindOutcome, write)
	s.requireOutcome(api.OutcomeCancelled, api.KindCancel, write)
	s.requireErrorText(api.CodeAborted, "CANCEL", pending)
	s.findNode("a3").process.setAllPaused(false)
	s.requireErrorText(api.CodeAborted, "CANCEL", delayed)
	s.requireOutcome(api.OutcomeCancelled, api.KindOutcome, write)
	s.requireValue("bookings", "k", "")
}

// A write that read a cancelled one aborts with it, but its own ID is not cancelled.
func TestResendOfADependentIsRetriedWithIt(t *testing.T) {
	s := newScenario(t, threeNodes)
	s.findNode("a3").process.setAllPaused(true)
	cancelled := newIDWrite("", "x", slowAllScope, newIncrement("sailings", "s"))
	dependent := newIDWrite("", "y", "majority", newIncrement("sailings", "s"))
	var calls []*call
	for _, request := range []api.Request{cancelled, cancelled, dependent, dependent} {
		calls = append(calls, s.startCall("a1", request))
		s.runFor(2 * time.Millisecond)
	}
	s.requireOutcome(api.OutcomeCancelled, api.KindCancel, cancelled)
	s.requireErrorText(api.CodeAborted, "CANCEL", calls[1])
	require.Equal(t, s.requireSuccess(calls[2]).Receipt.Position, s.requireSuccess(calls[3]).Receipt.Position)
}

func TestCancelIsUnknownUntilTheMerge(t *testing.T) {
	s := newScenario(t, threeByThree)
	orphan, leader := s.createOrphan(newPut("events", "k", "1"))
	s.requireError(api.CodeUnknown, s.startCall(leader, newIDQuery(api.KindCancel, orphan.Request)))
	s.restartUntilLifted("a1")
	s.requireOutcome(api.OutcomeCommitted, api.KindCancel, orphan.Request)
}

func TestFencedTableAcceptsBlindWriteWithLaterSince(t *testing.T) {
	s := newScenario(t, topology{1, 5, false})
	earlier := s.commitWrite("majority", newPut("bookings", "other", "1")).Position
	heal := s.confineLog("a1")
	orphan := newIDWrite("", "orphan", "async", newPut("bookings", "k", "1"))
	orphan.Since = earlier
	for s.now < 2*time.Second { // The table's grant takes a delayed write.
		s.commitWrite("async", newPut("bookings", "other", "2"))
		s.runFor(100 * time.Millisecond)
	}
	s.requireSuccess(s.startCall("a1", orphan))
	s.killNodes("a1")
	heal()
	leader := s.waitForLeader(2)
	s.requireErrorReason(api.CodeRefused, api.ErrorFencedResend, s.startCall(leader, orphan))

	write := newIDWrite("", "new", "async", newPut("bookings", "k", "2"))
	write.Since = s.requireSuccess(s.startCall(leader, api.Request{Kind: api.KindPosition})).Version
	s.requireSuccess(s.startCall(leader, write))
	conditional := newIDWrite("", "conditional", "async", newIncrement("bookings", "k"))
	conditional.Since = write.Since
	s.requireError(api.CodeRefused, s.startCall(leader, conditional))
	s.restartUntilLifted("a1")
	s.requireValue("bookings", "k", "2")
}

// A RANGE waits for a write while the GET after it is answered. The key then changes, and the leader fails.
func TestResentReadDoesNotFollowLaterRead(t *testing.T) {
	for _, laterTable := range []string{"bookings", "sailings"} {
		t.Run(laterTable, func(t *testing.T) {
			s := newScenario(t, topology{1, 5, false})
			writeBoth := func(value string) {
				s.commitWrite("majority", newPut("bookings", "k", value), newPut("sailings", "k", value))
			}
			writeBoth("1")
			s.killNodes("a5")
			s.startCall("a1", newWrite(slowAllScope, newPut("bookings", "j", "1")))
			s.runFor(10 * time.Millisecond)
			session, n := new(gateway.Session), s.findNode("a2")
			first := s.submit(n, session, api.Request{Kind: api.KindRange, Table: []byte("bookings"), Limit: 10}, nil)
			s.requireSuccess(s.submit(n, session, newGet(laterTable, "k"), nil))
			writeBoth("2")
			require.False(t, first.isCompleted())
			s.killNodes("a1")
			s.requireError(api.CodeRefused, first)
		})
	}
}

func TestIDOfMergedWriteIsTakenBeforeItIsApplied(t *testing.T) {
	s := newScenario(t, topology{1, 5, false})
	heal := s.confineLog("a1")
	s.requireSuccess(s.startCall("a1", newIDWrite("", "reused", "async", newPut("events", "k", "1"))))
	s.killNodes("a1")
	heal()
	leader := s.waitForLeader(2)
	s.commitWrite("majority", newPut("bookings", "other", "1"))
	s.findNode("a1").start()
	s.requireCondition(func() bool { return s.eventCounts["orphan_merged"] > 0 })
	reuse := newIDWrite("", "reused", "majority", newPut("bookings", "k", "2"))
	s.requireErrorText(api.CodeRefused, "being merged", s.startCall(leader, reuse))
	s.runFor(time.Second)
	s.requireErrorText(api.CodeErr, "reused", s.startCall(leader, reuse))
}
