package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

// declareLeaderLostWhileReplicaIsDown kills a1 and a2, and gives up a1. The fence must still await a2.
func (s *scenario) declareLeaderLostWhileReplicaIsDown() {
	s.killNodes("a1,a2")
	s.waitForLeader(2)
	s.declareLost(s.findNode("a1"))
	s.runFor(2 * time.Second)
	require.Len(s.t, s.state.Fences, 1)
	require.Equal(s.t, "a1", s.state.FormatNodes(s.state.Fences[0].Lost))
}

// a1 and a2 confirm a write under group majority.
func TestCase07FenceAwaitsSecondHolder(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.confineLog("a1,a2")
	require.Equal(t, "MAJORITY ORIGIN_GROUP", s.commitWrite("group_strict", newPut("bookings", "k", "1")).Rule)
	s.declareLeaderLostWhileReplicaIsDown()
	s.restartUntilLifted("a2")
	s.requireValue("bookings", "k", "1")
}

// mergeWhilePending merges a1's orphans after request has been logged and before it aborts.
func (s *scenario) mergeWhilePending(request api.Request) {
	allowMerge := s.blockChannel("a1", host.ChannelMerge)
	s.findNode("a1").start()
	s.runFor(2 * time.Second)
	s.startAbortingWrite(request)
	allowMerge()
	s.requireCondition(func() bool { return s.eventCounts["orphan_merged"] > 0 })
	require.Zero(s.t, s.eventCounts["abort_logged"])
}

// A put that is newer than an orphan is pending during the merge, and then aborts.
func TestCase08OrphanSurvivesNewerAbortedPut(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.createOrphan(newPut("events", "k", "1"))
	s.mergeWhilePending(newWrite("", newPut("events", "k", "2")))
	s.restartUntilLifted("a1")
	s.requireValue("events", "k", "1")
}

// An orphan of epoch 1 writes a table without a grant. Epoch 2 reads that table, and then fences it itself.
func TestCase09OrphanIsNotMergedUnderLaterFence(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.confineLog("a1")
	s.commitWrite("async", newPut("events", "k", "1"))
	s.startCall("a1", newWrite("async", newPut("bookings", "k", "1")))
	s.requireCondition(func() bool { return len(s.oracle.writeList) == 2 })
	s.killNodes("a1")
	second := s.waitForLeader(2)
	s.requireValue("bookings", "k", "")
	s.confineLog(second)
	s.commitWrite("async", newPut("bookings", "other", "2"))
	s.killNodes(second)
	s.waitForLeader(3)
	require.Len(t, s.state.Fences, 2)
	s.restartUntilLifted("a1," + second)
	s.requireValue("bookings", "k", "")
	s.requireValue("bookings", "other", "2")
}

// A synchronous orphan has read an async orphan in another table, whose own grant is abandoned.
func TestCase11DependencyMergesAfterItsGrantIsAbandoned(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.confineLog("a1,a2")
	version := s.commitWrite("async", newPut("events", "k", "1")).Position
	s.commitWrite("any_two", newVersionCheck("events", "k", version), newPut("events", "j", "2"),
		newPut("bookings", "k", "2"))
	s.declareLeaderLostWhileReplicaIsDown()
	s.restartUntilLifted("a2")
	s.requireValue("events", "k", "1")
	s.requireValue("bookings", "k", "2")
}

// A replica has applied beyond an orphan's index, in the next epoch.
func TestCase17AfterReadDoesNotSkipOrphan(t *testing.T) {
	s := newScenario(t, threeByThree)
	orphan, _ := s.createOrphan(newPut("events", "k", "1"))
	for range 10 {
		s.commitWrite("majority", newPut("bookings", "k", "1"))
	}
	read := newGet("events", "k")
	read.Consistency = api.After
	read.Position = orphan.Response.Receipt.Position
	require.Greater(t, s.findNode("c3").process.store.GetApplied().Index, read.Position.Index)
	s.requireError(api.CodeUnknown, s.startCall("c3", read))
	s.restartUntilLifted("a1")
	require.True(t, s.requireSuccess(s.startCall("c3", read)).Found)
}

// A hold's TTL ends while the write that confirmed the hold is an orphan.
func TestCase18ExpiryWaitsForTheFence(t *testing.T) {
	s := newScenario(t, threeByThree)
	hold := newPut("events", "k", "held")
	hold.TTLSeconds = 1
	s.commitWrite("", hold)
	s.createOrphan(newPut("events", "k", "confirmed"))
	s.runFor(2 * time.Second)
	s.restartUntilLifted("a1")
	s.runFor(time.Second)
	s.requireValue("events", "k", "confirmed")
}

// An orphan is merged, the leader crashes before the lift, and the only orphan log is wiped.
func TestCase23LossRecordOmitsEarlierMerge(t *testing.T) {
	s := newScenario(t, threeByThree)
	orphan, second := s.createOrphan(newPut("events", "k", "1"))
	position := orphan.Response.Receipt.Position
	s.dropMessages(matchPayload(host.ChannelControl, "LiftFence"))
	s.findNode("a1").start()
	s.requireCondition(s.oracle.writes[position].isEffective)
	s.killNodes(second)
	s.findNode("a1").wipeDisk()
	s.declareLost(s.findNode("a1"))
	s.restartUntilLifted("a1")
	require.Len(t, s.state.Losses, 1)
	require.GreaterOrEqual(t, s.state.Losses[0].AfterIndex, position.Index)
	s.requireSuccess(s.startCall("c3", api.Request{Kind: api.KindAwait, Position: position}))
}

// The orphan's holder reports to a leader whose epoch never starts.
func TestCase24FenceIsNotResolvedBeforeTheEpochStarts(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.confineLog("a1")
	s.commitWrite("async", newPut("events", "k", "1"))
	s.killNodes("a1")
	second := s.waitForElection(2)
	s.confineLog(second)
	s.findNode("a1").start()
	s.runFor(time.Second)
	require.NotEmpty(t, s.findNode("a1").disk.log.orphans)
	require.Len(t, s.state.Fences, 1)
	require.Zero(t, s.eventCounts["orphan_merged"])
	s.killNodes(second)
	s.restartUntilLifted("a1")
	s.requireValue("events", "k", "1")
}

// The first attempt of a put is an orphan that a later orphan overwrites, and its reply is lost. The gateway
// and then the client resend it to a table that accepts writes while fenced.
func TestCase25ResendIsNotLoggedOnFencedTable(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.commitWrite("async", newPut("events", "other", "1"))
	s.confineLog("a1")
	put := s.startCall("c3", newWrite("async", newPut("events", "k", "1")))
	s.dropMessages(matchPayload(host.ChannelReply, "ASYNC"))
	s.requireCondition(func() bool { return len(s.oracle.writeList) == 2 })
	s.startCall("a1", newWrite("async", newPut("events", "k", "2")))
	s.runFor(20 * time.Millisecond)
	s.killNodes("a1")
	s.requireError(api.CodeUnknown, put)
	s.requireError(api.CodeRefused, s.startCall("c3", put.Request))
	s.commitWrite("majority", newPut("events", "other", "2"))
	s.restartUntilLifted("a1")
	require.EqualValues(t, 1, s.requireSuccess(s.startCall("c3", put.Request)).Receipt.Position.Epoch)
	s.requireValue("events", "k", "2")
}

// A transaction reads a table that is not fenced and writes one that is.
func TestCase26ConditionalWriteToFencedTableIsRefused(t *testing.T) {
	s := newScenario(t, threeByThree)
	version := s.commitWrite("", newPut("bookings", "k", "1")).Position
	_, leader := s.createOrphan(newPut("events", "k", "1"))
	put := newPut("events", "k", "2")
	s.requireError(api.CodeRefused,
		s.startCall(leader, newWrite("majority", newVersionCheck("bookings", "k", version), put)))
	s.commitWrite("majority", put)
}

// b1 had no orphans when it sealed for epoch 2, but has them after the fork has dropped.
func TestCase27SealReportIsNoOrphanReport(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.dropFork()
	s.declareLost(s.findNode("a1"))
	s.blockChannel("b1", host.ChannelMerge)
	s.findNode("b1").start()
	s.runFor(2 * time.Second)
	require.Len(t, s.state.Fences, 1)
	s.restartUntilLifted("b1")
	s.requireValue("bookings", "k", "1")
}
