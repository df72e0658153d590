package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/engine"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

func TestResendOfASpilledWriteGetsItsReceipt(t *testing.T) {
	for _, scope := range []string{"async", "any_two", "group_strict"} {
		t.Run(scope, func(t *testing.T) {
			s := newScenario(t, threeByThree, func(options *engine.Options) { options.SpillBytes = 1 })
			s.confineLog(originNodes)
			write := newIDWrite("", "x", scope, newIncrement("events", "k"))
			first := s.requireSuccess(s.startCall("a1", write)).Receipt
			s.requireCondition(func() bool { return s.eventCounts["overlay_spilled"] > 0 })
			s.runFor(100 * time.Millisecond)
			resend := s.requireSuccess(s.startCall("a1", write)).Receipt
			require.Equal(t, []any{first.Position, first.Rule, first.Results, true},
				[]any{resend.Position, resend.Rule, resend.Results, resend.Replayed})

			// No merge would take the write for the grant of another rule.
			write.Scope = []byte("ANY 3 CLUSTER")
			s.commitWrite("ANY 3 CLUSTER", newPut("events", "other", "1"))
			s.requireError(api.CodeUnknown, s.startCall("a1", write))
		})
	}
}

func TestMinimumRuleKeepsItsVisibility(t *testing.T) {
	const minimum = "ALL CLUSTER ON visible"
	s := newScenario(t, threeNodes)
	earlier := newIDWrite("", "x", "all", newPut("bookings", "k", "1"))
	s.findNode("a3").setStalled(true, host.QueueApply)
	position := s.requireSuccess(s.startCall("a1", earlier)).Receipt.Position
	s.setMinimumRule("bookings", minimum)
	for _, scope := range []string{"all", "ALL CLUSTER AND ANY 2 CLUSTER ON visible"} {
		s.requireErrorText(api.CodeRefused, "below the minimum", s.startCall("a1", newWrite(scope, earlier.Operations...)))
	}
	resend := s.startCall("a1", earlier)
	await := s.startCall("a1", api.Request{Kind: api.KindAwait, Position: position, Scope: []byte("all")})
	s.runFor(100 * time.Millisecond)
	require.False(t, resend.isCompleted() || await.isCompleted())
	s.findNode("a3").setStalled(false, host.QueueApply)
	require.Equal(t, minimum, s.requireSuccess(resend).Receipt.Rule)
	require.Equal(t, minimum, s.requireSuccess(await).Receipt.Rule)
}

func TestAfterFailsIfItsWriteAborts(t *testing.T) {
	s := newScenario(t, threeNodes)
	s.commitWrite("all", newPut("bookings", "k", "old"))
	s.killNodes("a3")
	write := s.startCall("a1", newWrite("ALL CLUSTER ABORT ON (timeout=500ms)", newPut("bookings", "k", "new")))
	s.runFor(10 * time.Millisecond)
	read := newGet("bookings", "k")
	read.Consistency, read.Position = api.After, s.oracle.writeList[1].version
	early := s.startCall("a2", read)
	s.requireError(api.CodeAborted, write)
	s.requireError(api.CodeAborted, early)
	for range 2 { // The write is in the leader's overlay, and then only in the stores.
		s.requireError(api.CodeAborted, s.startCall("a1", read))
		s.requireError(api.CodeAborted, s.startCall("a2", read))
		s.runFor(time.Second)
	}
}

func TestAfterOfAnotherKeyAwaitsItsPendingWrite(t *testing.T) {
	for _, delay := range []time.Duration{10 * time.Millisecond, 600 * time.Millisecond} { // It is suspended by then.
		for _, commits := range []bool{false, true} {
			t.Run(fmt.Sprint(delay, " ", commits), func(t *testing.T) { checkAfterOfPendingWrite(t, delay, commits) })
		}
	}
}

func checkAfterOfPendingWrite(t *testing.T, delay time.Duration, commits bool) {
	s := newScenario(t, threeNodes)
	heal := s.isolateNodes("a3")
	write := s.startCall("a1", newWrite("ALL CLUSTER ABORT ON (timeout=3s)", newPut("bookings", "k", "new")))
	s.runFor(delay)
	read := newGet("bookings", "other")
	read.Consistency, read.Position = api.After, s.oracle.writeList[0].version
	reads := []*call{s.startCall("a1", read), s.startCall("a2", read)}
	s.runFor(100 * time.Millisecond)
	if commits {
		heal()
	}
	s.runFor(5 * time.Second)
	for _, current := range append(reads, write) {
		if commits {
			require.True(t, current.hasSucceeded())
		} else {
			s.requireError(api.CodeAborted, current)
		}
	}
}

func TestReplicaServesAfterOfAResumedWriteWithoutALeader(t *testing.T) {
	s := newScenario(t, threeNodes)
	heal := s.isolateNodes("a3")
	write := s.startCall("a1", newWrite("ALL CLUSTER ABORT ON (timeout=15s)", newPut("bookings", "k", "1")))
	s.runFor(600 * time.Millisecond)
	heal()
	s.runFor(2 * time.Second)
	require.True(t, write.hasSucceeded())
	require.Positive(t, s.eventCounts["write_resumed"])
	s.isolateNodes("a2")
	read := newGet("bookings", "k")
	read.Consistency, read.Position = api.After, write.Response.Receipt.Position
	local := s.startCall("a2", read)
	s.runFor(100 * time.Millisecond)
	require.True(t, local.hasSucceeded())
}

func TestFailedConditionOnAWaitingWriteKeepsItsOwnTimeout(t *testing.T) {
	const timeout = 200 * time.Millisecond
	s := newScenario(t, threeNodes)
	heal := s.isolateNodes("a3")
	first := s.startCall("a1", newWrite("ALL CLUSTER ABORT ON (timeout=15s)", newPut("bookings", "k", "1")))
	s.runFor(10 * time.Millisecond)
	insert := newPut("bookings", "k", "2")
	insert.Condition = api.IfAbsent
	const scope = "MAJORITY CLUSTER ABORT ON (timeout=200ms)"
	withID := newIDWrite("", "x", scope, insert)
	for _, request := range []api.Request{newWrite(scope, insert), withID, withID} {
		c := s.startCall("a1", request)
		s.requireError(api.CodeRefused, c)
		require.InDelta(t, timeout, c.completedAt-c.invokedAt, float64(timeout/10))
	}
	heal()
	s.requireSuccess(first)
	s.requireError(api.CodeConflict, s.startCall("a1", withID))
}

func TestReplaysOfAConflictDelayNoOtherWriteUnderItsID(t *testing.T) {
	s := newScenario(t, threeNodes)
	update := newPut("bookings", "k", "1")
	update.Condition = api.IfExists
	conflicted := newIDWrite("", "x", "majority", update)
	s.requireError(api.CodeConflict, s.startCall("a1", conflicted))
	slow := newNodeSet(s.findNode("a2"))
	s.network.addFault(&linkFault{matches: matchOneWay(slow, ^slow), delay: 30 * time.Millisecond})
	write := s.startCall("a2", newIDWrite("", "x", "majority", newPut("bookings", "other", "1")))
	for range 100 {
		s.startCall("a1", conflicted)
		s.runFor(5 * time.Millisecond)
	}
	require.True(t, write.hasSucceeded(), write.String())
}

func TestResendOfAnOrphanDoesNotRunOnTheNamesakeOfItsDroppedTable(t *testing.T) {
	s := newScenario(t, threeByThree)
	changeCatalog := func(command metadata.Command, exists bool) {
		command.DropSequence = s.state.GetDropSequence()
		s.propose(command, nil)
		s.requireCondition(func() bool { return (s.state.FindTable("events") != nil) == exists })
		s.runFor(50 * time.Millisecond)
	}
	heal := s.confineLog("a1")
	write := newIDWrite("", "x", "async", newIncrement("events", "k"))
	position := s.requireSuccess(s.startCall("a1", write)).Receipt.Position
	changeCatalog(metadata.Command{DropTable: "events"}, false)
	s.killNodes("a1")
	heal()
	s.waitForLeader(2)
	require.Equal(t, api.CodeUnknown, s.getClientCode(s.startCall("b1", write)))
	changeCatalog(metadata.Command{CreateTable: &metadata.Table{Name: "events"}}, true)
	require.Equal(t, api.CodeUnknown, s.getClientCode(s.startCall("b1", write)))
	s.requireSuccess(s.startCall("b1", newIDWrite("", "y", "", newPut("sailings", "k", "1"))))
	s.requireSuccess(s.startCall("b1", newWrite("", newPut("events", "other", "1"))))

	s.restartUntilLifted("a1")
	require.Equal(t, position, s.requireSuccess(s.startCall("b1", write)).Receipt.Position)
	// The oracle's model knows tables by name, so it would expect the orphan's row in the new table.
	s.commitWrite("", newPut("events", "k", "new"))
}

// OUTCOME describes an ID, which a conflict leaves free for other operations.
func TestConflictIsFinalForItsOperationsButNotForItsID(t *testing.T) {
	s := newScenario(t, threeByThree)
	update := newPut("events", "k", "1")
	update.Condition = api.IfExists
	cancelled, reused := newIDWrite("", "cancelled", "", update), newIDWrite("", "reused", "", update)
	requireConflicts := func() {
		for _, request := range []api.Request{cancelled, reused} {
			s.requireError(api.CodeConflict, s.startCall("b1", request))
		}
	}
	requireConflicts()
	s.requireOutcome(api.OutcomeConflict, api.KindOutcome, reused)
	s.requireOutcome(api.OutcomeCancelled, api.KindCancel, cancelled)

	heal := s.confineLog("a1")
	s.requireSuccess(s.startCall("a1", newIDWrite("", "reused", "async", newPut("events", "k", "2"))))
	s.killNodes("a1")
	heal()
	s.waitForLeader(2)
	s.requireOutcome(api.OutcomeInDoubt, api.KindOutcome, reused)
	s.requireOutcome(api.OutcomeCancelled, api.KindOutcome, cancelled)
	requireConflicts()

	s.restartUntilLifted("a1")
	s.requireOutcome(api.OutcomeCommitted, api.KindOutcome, reused)
	requireConflicts()
}
