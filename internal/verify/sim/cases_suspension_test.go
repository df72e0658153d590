package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/engine"
)

// startSuspendedWrite sends a write through b1 that waits for c3, which is down, and returns once it is suspended.
func (s *scenario) startSuspendedWrite(scope string, operations ...api.Operation) *call {
	s.t.Helper()
	s.killNodes("c3")
	waiting := s.startCall("b1", newWrite(scope, operations...))
	s.runFor(400 * time.Millisecond)
	require.Positive(s.t, s.eventCounts["write_suspended"])
	require.False(s.t, waiting.isCompleted(), waiting.String())
	return waiting
}

func newAfterGet(table, key string, position api.Position) api.Request {
	request := newGet(table, key)
	request.Consistency = api.After
	request.Position = position
	return request
}

func TestWaitingWriteHoldsOnlyItsKeys(t *testing.T) {
	s := newScenario(t, threeByThree)
	waiting := s.startSuspendedWrite(longAllScope, newPut("bookings", "held", "5"))
	expiring := newPut("bookings", "expiring", "1")
	expiring.TTLSeconds = 1
	visible := s.commitWrite("MAJORITY CLUSTER ON visible", expiring)
	leaderRead := s.startCall("b2", newGet("bookings", "held"))
	localRead := s.startCall("b3", newAfterGet("bookings", "held", visible.Position))
	s.runFor(2 * time.Second)
	s.requireValue("bookings", "expiring", "")
	require.False(t, waiting.isCompleted() || leaderRead.isCompleted() || localRead.isCompleted())

	s.findNode("c3").start()
	receipt := s.requireSuccess(waiting).Receipt
	require.Equal(t, "ALL CLUSTER", receipt.Rule)
	for _, read := range []*call{
		leaderRead, localRead, s.startCall("c1", newAfterGet("bookings", "held", receipt.Position)),
	} {
		require.Equal(t, receipt.Position, s.requireSuccess(read).Version)
	}
	s.runFor(time.Second)
	s.requireSuccess(s.startCall("b1", api.Request{Kind: api.KindAwait, Position: receipt.Position}))
}

func TestOverwriteFollowsSuspendedWrite(t *testing.T) {
	s := newScenario(t, threeByThree)
	waiting := s.startSuspendedWrite(longAllScope,
		newPut("bookings", "overwritten", "1"), newPut("bookings", "deleted", "1"), newPut("bookings", "kept", "1"))
	overwrite := s.startCall("a1", newWrite("majority", newPut("bookings", "overwritten", "2"),
		api.Operation{Kind: api.OpDelete, Table: []byte("bookings"), Key: []byte("deleted")}))
	s.commitWrite("MAJORITY CLUSTER ON visible", newPut("bookings", "other", "1"))
	s.runFor(100 * time.Millisecond)
	require.False(t, overwrite.isCompleted())
	// A node that restarts finds the intents in its store.
	require.NoError(t, s.findNode("b2").process.store.Flush())
	s.killNodes("b2")
	s.restartUntilLifted("b2,c3")
	s.requireSuccess(waiting)
	s.requireSuccess(overwrite)
	s.runFor(100 * time.Millisecond)
	s.requireValue("bookings", "overwritten", "2")
	s.requireValue("bookings", "deleted", "")
	s.requireValue("bookings", "kept", "1")
}

func TestOverwriteSurvivesAbortOfItsPredecessor(t *testing.T) {
	for _, timeout := range []string{"50ms", "1s"} {
		t.Run(timeout, func(t *testing.T) {
			s := newScenario(t, threeByThree)
			s.killNodes("c3")
			waiting := s.startCall("a1", newWrite("ALL CLUSTER ABORT ON (timeout="+timeout+")", newPut("bookings", "k", "1")))
			s.runFor(10 * time.Millisecond)
			s.commitWrite("majority", newPut("bookings", "k", "2"))
			s.requireError(api.CodeAborted, waiting)
			s.requireValue("bookings", "k", "2")
		})
	}
}

func TestOverwriteFollowsPredecessorOfAbortedWrite(t *testing.T) {
	s := newScenario(t, threeByThree)
	first := s.startSuspendedWrite(longAllScope, newPut("bookings", "k", "1"))
	second := s.startCall("a1", newWrite("MAJORITY CLUSTER ABORT ON (timeout=100ms)", newPut("bookings", "k", "2")))
	s.runFor(10 * time.Millisecond)
	third := s.startCall("a1", newWrite("majority", newPut("bookings", "k", "3")))
	s.requireError(api.CodeAborted, second)
	s.runFor(100 * time.Millisecond)
	require.False(t, third.isCompleted())
	s.findNode("c3").start()
	s.requireSuccess(first)
	s.requireSuccess(third)
	s.requireValue("bookings", "k", "3")
}

func TestUnmetWriteStaysSuspendedAfterItsPredecessorAborts(t *testing.T) {
	s := newScenario(t, threeByThree)
	first := s.startSuspendedWrite("ALL CLUSTER ABORT ON (timeout=600ms)", newPut("bookings", "k", "1"))
	second := s.startCall("a1", newWrite(longAllScope, newPut("bookings", "k", "2")))
	s.requireError(api.CodeAborted, first)
	s.commitWrite("MAJORITY CLUSTER ON visible", newPut("bookings", "other", "1"))
	require.False(t, second.isCompleted())
	require.Zero(t, s.eventCounts["write_resumed"])
}

func TestDependentsOfSuspendedWriteFollowIt(t *testing.T) {
	s := newScenario(t, threeByThree)
	waiting := s.startSuspendedWrite(longAllScope, newPut("bookings", "k", "5"))
	var increments []*call
	for _, scope := range []string{"majority", "MAJORITY CLUSTER ON visible", "async"} {
		increments = append(increments, s.startCall("a1", newWrite(scope, newIncrement("bookings", "k"))))
		s.runFor(2 * time.Millisecond)
	}
	insert := newWrite("majority", newPut("bookings", "k", "0"))
	insert.ID = api.RequestID{1}
	insert.Operations[0].Condition = api.IfAbsent
	conflict := s.startCall("a1", insert)
	s.commitWrite("MAJORITY CLUSTER ON visible", newPut("bookings", "other", "1"))

	s.findNode("c3").start()
	s.requireSuccess(waiting)
	for i, increment := range increments {
		require.Equal(t, []int64{int64(6 + i)}, s.requireSuccess(increment).Receipt.Results)
	}
	s.requireError(api.CodeConflict, conflict)
	s.runFor(time.Second)
	require.Equal(t, api.OutcomeConflict,
		s.requireSuccess(s.startCall("b1", api.Request{Kind: api.KindOutcome, ID: insert.ID})).Outcome)
}

func TestBusyKeyLeavesSuspension(t *testing.T) {
	s := newScenario(t, threeByThree)
	waiting := s.startSuspendedWrite(longAllScope, newPut("bookings", "k", "0"))
	incrementUntil := func(isDone func() bool) {
		for !isDone() {
			s.startCall("a1", newWrite("majority", newIncrement("bookings", "k")))
			s.runFor(200 * time.Microsecond)
		}
	}
	s.findNode("c3").start()
	incrementUntil(waiting.isCompleted)
	resumedCount, end := s.eventCounts["write_resumed"], s.now+20*time.Millisecond
	incrementUntil(func() bool { return s.now > end })
	require.Equal(t, resumedCount, s.eventCounts["write_resumed"])
}

// The write cannot have been acknowledged without its copy.
func TestFailoverDropsSuspendedWrite(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.startSuspendedWrite("ALL CLUSTER ABORT ON (timeout=2s)", newPut("bookings", "k", "5"))
	s.startCall("a1", newWrite("majority", newIncrement("bookings", "k")))
	s.killNodes("b1")
	s.runFor(10 * time.Millisecond)
	s.killNodes("a1")
	s.waitForLeader(2)
	s.requireValue("bookings", "k", "")
	read := s.startCall("b2", newAfterGet("bookings", "k", s.commitWrite("majority", newPut("events", "e", "1")).Position))
	s.requireSuccess(read)
	require.Positive(t, s.eventCounts["local_read_served"])
}

// The copy is on the leader alone when it dies, so nothing may have been acknowledged.
func TestResumedWriteWaitsForItsCopy(t *testing.T) {
	s := newScenario(t, threeByThree)
	waiting := s.startSuspendedWrite(longAllScope, newPut("bookings", "k", "5"))
	s.findNode("c3").start()
	s.onEvent = func(_ *node, name string) {
		if name == "write_resumed" {
			s.confineLog("a1")
		}
	}
	s.requireCondition(func() bool { return s.eventCounts["write_resumed"] > 0 })
	s.runFor(100 * time.Millisecond)
	require.False(t, waiting.isCompleted())
}

// An acknowledged orphan read a write that the history has only as a skipped entry and a copy.
func TestOrphanOfResumedWriteIsMerged(t *testing.T) {
	s := newScenario(t, threeByThree)
	waiting := s.startSuspendedWrite(longAllScope, newPut("events", "k", "5"))
	s.findNode("c3").start()
	s.requireCondition(func() bool { return s.eventCounts["write_resumed"] > 0 })
	s.confineLog("a1")
	orphan := s.startCall("a1", newWrite("async", newIncrement("events", "k")))
	s.requireSuccess(waiting)
	s.requireSuccess(orphan)
	s.killNodes("a1")
	s.waitForLeader(2)
	s.restartUntilLifted("a1")
	s.requireValue("events", "k", "6")
}

func TestSuspendedWritesCannotFillTheOverlay(t *testing.T) {
	s := newScenario(t, threeByThree, func(options *engine.Options) { options.MaxOverlayBytes = 64 << 10 })
	s.startSuspendedWrite(longAllScope, newPut("bookings", "k", "5"))
	var last *call
	for i := range 100 {
		last = s.startCall("b1", newWrite(longAllScope, newPut("bookings", fmt.Sprint("k", i), "5")))
		s.commitWrite("majority", newPut("sailings", "s", "1"))
	}
	s.requireError(api.CodeRefused, last)
}
