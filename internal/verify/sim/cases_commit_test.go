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

// abortingScope cannot be met while a replica is paused.
const abortingScope = "ALL CLUSTER ABORT ON (timeout=400ms)"

// startAbortingWrite pauses c3 and logs a write that will abort.
func (s *scenario) startAbortingWrite(request api.Request) *call {
	s.findNode("c3").process.setAllPaused(true)
	request.Scope = []byte(abortingScope)
	loggedCount := len(s.oracle.writeList)
	c := s.startCall(s.findLeader().name, request)
	s.requireCondition(func() bool { return len(s.oracle.writeList) > loggedCount })
	return c
}

// A write commits, its reply is lost, and no leader can serve the resend.
func TestCase02ResendWithoutLeaderIsUnknown(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.requireSuccess(s.startCall("b1", newGet("bookings", "k")))
	heal := s.blockChannel("a1", host.ChannelReply)
	write := s.startCall("b1", newWrite("majority", newPut("bookings", "k", "1")))
	s.runFor(20 * time.Millisecond)
	s.requireValue("bookings", "k", "1")
	s.killNodes("b2,b3,c1,c2,c3,w1")
	s.runFor(time.Second)
	heal()
	s.requireError(api.CodeUnknown, write)
	require.Positive(t, s.eventCounts["gateway_resend"])
}

// A first attempt is delayed until its resend has had CONFLICT and its condition has become true.
func TestCase03DelayedFirstAttemptIsDiscarded(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.commitWrite("", newPut("bookings", "k", "1"))
	fault := &linkFault{isBuffering: true}
	fault.matches = func(m *message) bool {
		return len(fault.buffered) == 0 && matchPayload(host.ChannelRequest, "delayed")(m)
	}
	deliver := s.network.addFault(fault)
	insert := newPut("bookings", "k", "delayed")
	insert.Condition = api.IfAbsent
	s.requireError(api.CodeConflict, s.startCall("b1", newWrite("", insert)))
	require.Len(t, fault.buffered, 1)
	s.commitWrite("", api.Operation{Kind: api.OpDelete, Table: insert.Table, Key: insert.Key})
	deliver()
	s.runFor(100 * time.Millisecond)
	s.requireValue("bookings", "k", "")
}

// A write reaches a2, but its abort record stays on the leader, which is then destroyed.
func TestCase05UnreplicatedAbortIsUnknown(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.confineLog("a1,a2")
	write := s.startCall("a1", newWrite("MAJORITY CLUSTER ABORT ON (timeout=40ms)", newPut("bookings", "k", "1")))
	s.runFor(20 * time.Millisecond)
	s.confineLog("a1")
	s.requireError(api.CodeUnknown, write)
	require.Equal(t, 1, s.eventCounts["abort_logged"])
	s.findNode("a1").wipeDisk()
}

// An increment reads 5 from the store and waits in its stream. A put of 6 is applied meanwhile.
func TestCase15PrefetchedTransactionSeesLaterApply(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.commitWrite("", newPut("bookings", "k", "5"))
	leader := s.findLeader()
	leader.setStalled(true, host.QueueRead)
	session := new(gateway.Session) // Another session's increment would overtake the stalled read.
	s.submit(s.findNode("b1"), session, newGet("bookings", "other"), nil)
	s.runFor(20 * time.Millisecond)
	leader.stalledQueues[host.QueueRead] = false // Only the read that has already begun stays stalled.
	increment := s.submit(s.findNode("b1"), session, newWrite("", newIncrement("bookings", "k")), nil)
	s.runFor(20 * time.Millisecond)
	s.commitWrite("ALL CLUSTER ON visible", newPut("bookings", "k", "6"))
	require.False(t, increment.isCompleted())
	leader.setStalled(false, host.QueueRead)
	require.Equal(t, []int64{7}, s.requireSuccess(increment).Receipt.Results)
}

// A connection pipelines an increment, which reads a write that will abort, and then a put.
func TestCase16AbortedDependentIsNotResentAfterLaterCommand(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.startAbortingWrite(newWrite("", newPut("bookings", "k", "100")))
	session := new(gateway.Session)
	increment := s.submit(s.findNode("b1"), session, newWrite("majority", newIncrement("bookings", "k")), nil)
	s.requireSuccess(s.submit(s.findNode("b1"), session, newWrite("majority", newPut("bookings", "k", "5")), nil))
	s.requireError(api.CodeAborted, increment)
	s.requireValue("bookings", "k", "5")
}

// A replica catches up one frame at a time, so it holds an aborted write before its abort record.
func TestCase20CatchUpNeverAppliesAbortedWrite(t *testing.T) {
	s := newScenario(t, threeByThree, func(options *engine.Options) { options.Replication.WindowBytes = 1 })
	s.requireError(api.CodeAborted, s.startAbortingWrite(newWrite("", newPut("bookings", "k", "1"))))
	s.runFor(300 * time.Millisecond)
	s.findNode("c3").heal()
	s.runFor(300 * time.Millisecond)
	read := newGet("bookings", "k")
	read.Consistency = api.Stale
	read.MaxStaleness = 200 * time.Millisecond
	require.False(t, s.requireSuccess(s.startCall("c3", read)).Found)
	require.Equal(t, 1, s.eventCounts["local_read_served"])
}
