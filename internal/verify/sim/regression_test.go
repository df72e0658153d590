package sim

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/engine"
	"github.com/tervola/quorate/internal/gateway"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

// A process spills a write, which becomes an orphan, and leads again before the merge.
func TestSpilledOrphanIsNotTakenForCommitted(t *testing.T) {
	s := newScenario(t, threeByThree, func(options *engine.Options) { options.SpillBytes = 1 })
	s.confineLog("a1")
	for range 50 { // The later epochs must not reach the index of the last write.
		s.commitWrite("async", newPut("bookings", "other", "1"))
	}
	write := s.startCall("a1", newWrite("async", newPut("bookings", "k", "1")))
	s.requireSuccess(write)
	s.requireCondition(func() bool { return s.eventCounts["overlay_spilled"] > 0 })
	s.isolateNodes("a1")
	second := s.waitForLeader(2)
	s.network.removeAllFaults()
	s.findNode("a1").setStalled(true, host.QueueBulk) // The orphan log cannot be read, so the fence stands.
	s.runFor(time.Second)
	s.requireSuccess(s.startCall(second, api.Request{Kind: api.KindSwitchover, Key: []byte("a1")}))
	require.Equal(t, "a1", s.waitForLeader(3))
	outcome := s.requireSuccess(s.startCall("a1", api.Request{Kind: api.KindOutcome, ID: write.Request.ID}))
	require.Equal(t, api.OutcomeInDoubt, outcome.Outcome)
}

// A connection's second put is acknowledged and orphaned. Its first put must not be resent after it.
func TestResendDoesNotFollowOrphanedLaterWrite(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.confineLog("a1")
	session := new(gateway.Session)
	first := s.submit(s.findNode("c3"), session, newWrite("majority", newPut("events", "k", "1")), nil)
	s.requireSuccess(s.submit(s.findNode("c3"), session, newWrite("async", newPut("events", "k", "2")), nil))
	s.killNodes("a1")
	s.requireError(api.CodeUnknown, first)
	s.restartUntilLifted("a1")
	s.requireValue("events", "k", "2")
}

// The controller is removed while another member is down, so the rest have no majority that counts it.
func TestRemovedControllerLeavesWorkingMajority(t *testing.T) {
	s := newScenario(t, topology{1, 3, true})
	s.killNodes("a3")
	s.runFor(time.Second)
	s.findNode("w1").isRemovalRequested = true
	s.proposeOn(s.findNode("a1"), metadata.Command{RemoveMember: "w1"}, nil)
	witness := s.findNode("w1").process
	s.requireCondition(func() bool { return witness.isStopped })
	witness.hasLostSendBuffers = true
	s.runFor(2 * time.Second)
	require.Len(t, s.state.Members, 3)
	s.commitWrite("majority", newPut("bookings", "k", "1"))
}

// The other members apply a deletion, and restart before it is on their disks. They need the deleted member's vote.
func TestDeletedMemberStaysUntilDeletionIsDurable(t *testing.T) {
	s := newScenario(t, topology{1, 3, true})
	s.killNodes("a3")
	s.runFor(time.Second)
	witness := s.findNode("w1")
	witness.isRemovalRequested = true
	s.proposeOn(s.findNode("a1"), metadata.Command{RemoveMember: "w1"}, nil)
	s.requireCondition(func() bool { return witness.getMember().Leaving })
	witness.setStalled(true, host.QueueControl) // The deletion reaches a1's and a2's logs, but does not commit.
	s.runFor(20 * time.Millisecond)
	s.stallControlDisks(true)
	s.proposeOn(witness, metadata.Command{DropTable: "events"}, nil) // The witness's log becomes the longest.
	s.runFor(20 * time.Millisecond)
	witness.setStalled(false, host.QueueControl)
	s.requireCondition(func() bool { return witness.getMember() == nil })
	s.runFor(2 * time.Second)
	s.killNodes("a1,a2")
	s.stallControlDisks(false)
	s.startNodes("a1,a2")
	s.declareAwaitedLost("a3")
	s.waitForLeader(2)
	s.commitWrite("majority", newPut("bookings", "k", "1"))
	s.requireCondition(func() bool { return !witness.isRunning() })
}

// The controller deletes a stopped member, and stops before the others learn of the commit. They are two of
// the four members that they know, so they need the deleted member to restart.
func TestRestartedDepartingMemberRestoresMajority(t *testing.T) {
	s := newScenario(t, topology{1, 4, false})
	controller := s.nodes[s.findNode("a1").process.control.GetController()]
	removed := s.drawMember(func(n *node) bool { return n != controller && n.name != "a1" })
	removed.kill()
	removed.isRemovalRequested = true
	s.proposeOn(controller, metadata.Command{RemoveMember: removed.name}, nil)
	s.requireCondition(func() bool { return removed.getMember() == nil })
	s.isolateNodes(controller.name)
	process := controller.process
	controller.kill()
	process.hasLostSendBuffers = true
	s.runFor(5 * time.Second)
	require.Equal(t, removed.name, s.state.Departing)
	removed.start()
	require.True(t, removed.isRunning())
	s.requireCondition(func() bool { return !removed.isRunning() })
	s.runFor(2 * time.Second)
	s.commitWrite("majority", newPut("bookings", "k", "1"))
}

// A leader resigns because its disk stalls. The disk recovers, and the operator asks for that node again.
func TestSwitchoverElectsRecentlyStalledNode(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.findNode("a1").setStalled(true, host.QueueLog)
	s.commitWrite("majority", newPut("bookings", "k", "1"))
	second := s.waitForLeader(2)
	s.findNode("a1").heal()
	s.runFor(2 * time.Second)
	s.requireSuccess(s.startCall(second, api.Request{Kind: api.KindSwitchover, Key: []byte("a1")}))
	require.Equal(t, "a1", s.waitForLeader(3))
}

// A receipt or a compiled rule may still name a removed member's slot when the next member is added.
func TestAddedMemberDoesNotTakeRemovedSlot(t *testing.T) {
	s := newScenario(t, threeByThree)
	removed := s.findNode("b1")
	removed.isRemovalRequested = true
	s.proposeOn(s.findLeader(), metadata.Command{RemoveMember: removed.name}, nil)
	s.proposeOn(s.findLeader(), metadata.Command{AddMember: &metadata.Member{Name: "c4", Group: "c"}}, nil)
	s.requireCondition(func() bool { return s.state.FindMember("c4") != nil })
	require.NotEqual(t, removed.slot, s.findNode("c4").slot)
}

// A replica has applied a table's drop, but its control state still has the table.
func TestLocalReadDoesNotFindADroppedTableEmpty(t *testing.T) {
	s := newScenario(t, threeByThree)
	read := newGet("events", "k")
	read.Consistency, read.Position = api.After, s.commitWrite("majority", newPut("events", "k", "1")).Position
	s.findNode("c3").setStalled(true, host.QueueControl)
	s.proposeOn(s.findLeader(), metadata.Command{DropTable: "events"}, nil)
	s.runFor(time.Second)
	s.requireError(api.CodeErr, s.startCall("c3", read))
}

// Shutdowns that began before the heal leave no data node running when the final requests start.
func TestFinalRequestsWaitForGateway(t *testing.T) {
	s := newScenario(t, topology{2, 1, true})
	s.killNodes("a1,b1")
	s.schedule(200*time.Millisecond, s.findNode("a1").start)
	s.schedule(200*time.Millisecond, s.findNode("b1").start)
	s.requireAnswers(s.structureVersion, []api.Request{newWrite("majority", newPut("bookings", "k", "1"))})
	require.NotEmpty(t, s.oracle.calls)
}

// A node outside the log grants restarts with a frame that the rollback of its sole holder has destroyed. It must set its
// files aside if a later epoch drops that frame, as in TestReadReplicaThatRestartsWithADestroyedFrameDiverges.
func TestSeedsInWhichANodeRestartsWithADestroyedFrame(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{1010022082, 1010058271, 1010064116, 1010065051, 1010070063} {
		result := RunSeed(seed, nil)
		require.Nil(t, result.Failure)
		require.Zero(t, result.EventCounts["history_diverged"], "seed %d", seed)
	}
}

// See journal/bugs/f860-read-replica-restores-a-destroyed-frame.md.
func TestOracleKeepsAReturnedFrameWhoseApplierHasLeftTheLogGrants(t *testing.T) {
	s := newScenario(t, threeNodes)
	s.commitWrite("all", newPut("bookings", "k", "1"))
	s.runFor(time.Second)
	frame := s.oracle.appliedFrames[slices.Max(slices.Collect(maps.Keys(s.oracle.appliedFrames)))]
	s.oracle.revertedFrames = append(s.oracle.revertedFrames, frame)

	current, faulty := s.state, *s.state
	faulty.Grants, faulty.History = nil, nil
	s.state = &faulty
	s.oracle.revertAbandonedFrames()
	s.state = current
	require.Same(t, frame, s.oracle.appliedFrames[frame.first.Index])
}

// F881: the leader has restarted before the heal, and its failover begins 3 s after it.
func TestGroupFloorCheckAwaitsTheFailoverOfARestartedLeader(t *testing.T) {
	t.Parallel()
	result := RunSeed(1010186488, nil)
	require.Nil(t, result.Failure)
	require.Equal(t, 1, result.EventCounts["served_without_group_majority"])
}
