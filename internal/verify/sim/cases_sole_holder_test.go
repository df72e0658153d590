package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

// serveAlone stops b1's log, and waits until a1 meets a log grant by itself.
func (s *scenario) serveAlone() (leader, replica *node) {
	leader, replica = s.findNode("a1"), s.findNode("b1")
	replica.setStalled(true, host.QueueLog)
	s.requireCondition(func() bool { return len(s.state.Grants) == 2 })
	s.runFor(300 * time.Millisecond)
	return leader, replica
}

// The write is safe on a1 alone, so it has no table grant, and no fence can report it.
func TestDamagedLastRecordOfASoleHolderGetsALossRecord(t *testing.T) {
	s := newScenario(t, twoDataNodes)
	leader, replica := s.serveAlone()
	s.confineLog("a1")
	position := s.commitWrite("async", newPut("bookings", "k", "1")).Position
	leader.tearLastFrames(1)
	require.Less(t, leader.disk.log.getLast().Index, position.Index)
	replica.setStalled(false, host.QueueLog)
	s.restartUntilLifted("a1")
	s.waitForLeader(2)
	s.requireError(api.CodeLost, s.startCall("b1", api.Request{Kind: api.KindAwait, Position: position}))
}

// mergeAfterTornSoleHolder returns the index of a write of bookings, and the AfterIndex of each table's loss records.
// The table's only grant does not rest on a1's torn append, but its fence merges that write from b1's disk.
// a1 stops cleanly, so the failover leaves no metadata.PendingLoss.
func (s *scenario) mergeAfterTornSoleHolder() (index uint64, afterIndexes map[string][]uint64) {
	leader, replica := s.findNode("a1"), s.findNode("b1")
	leader.setStalled(true, host.QueueLog)
	position := s.commitWrite("ANY 1 (b) DEGRADE ON (timeout=10s) TO ASYNC", newPut("bookings", "k", "1")).Position
	replica.kill()
	replica.unmountDisk()
	s.confineLog("a1")
	replica.start()
	s.requireCondition(func() bool {
		return slices.ContainsFunc(s.state.Grants, func(grant metadata.Grant) bool {
			return grant.IsLogGrant() && grant.FindSoleHolders().Contains(leader.slot)
		})
	})
	leader.stopCleanly()
	leader.disk.log.markTorn()
	require.Less(s.t, leader.disk.log.getLast().Index, position.Index)
	leader.setStalled(false, host.QueueLog)
	s.network.removeAllFaults()
	leader.start()
	s.waitForLeader(2)
	replica.mountDisk()
	s.restartUntilLifted("b1")
	s.requireValue("bookings", "k", "1")

	afterIndexes = map[string][]uint64{}
	for _, loss := range s.state.Losses {
		for _, table := range loss.Tables {
			name := s.state.GetTable(table).Name
			afterIndexes[name] = append(afterIndexes[name], loss.AfterIndex)
		}
	}
	return position.Index, afterIndexes
}

func TestLossRecordOfATornSoleHolderOmitsAMergedWrite(t *testing.T) {
	index, afterIndexes := newScenario(t, twoDataNodes).mergeAfterTornSoleHolder()
	fork := index - 1
	require.Equal(t, map[string][]uint64{"bookings": {index}, "sailings": {fork}, "events": {fork}}, afterIndexes)
}

func TestSeedInWhichATornSoleHolderPrecedesAMerge(t *testing.T) {
	t.Parallel()
	require.Nil(t, RunSeed(90016220, nil).Failure)
}

func TestCrashOfASoleHolderGetsNoLossRecord(t *testing.T) {
	s := newScenario(t, twoDataNodes)
	leader, replica := s.serveAlone()
	s.commitWrite("async", newPut("bookings", "k", "1"))
	leader.kill()
	replica.setStalled(false, host.QueueLog)
	leader.start()
	s.waitForLeader(2)
	require.Empty(t, s.state.Losses)
}

// A store that skips the write could outlast the record that suspends it, while b1 commits the write by its proof.
func TestStoreSkipsNoEntryWhoseRecordCanVanishUnnoticed(t *testing.T) {
	s := newScenario(t, twoDataNodes)
	leader, _ := s.serveAlone()
	leader.setStalled(true, host.QueueControl)
	s.startCall("a1", newWrite("ALL CLUSTER ABORT ON (timeout=20s)", newPut("bookings", "k", "1")))
	s.runFor(250 * time.Millisecond)
	write := s.oracle.writeList[0]
	require.Positive(t, s.eventCounts["write_suspended"])
	require.False(t, write.isSkipped)
	leader.setStalled(false, host.QueueControl)
	s.runFor(250 * time.Millisecond)
	require.True(t, write.isSkipped)
}

// The first attempt is aborted on a1 alone, so a successor could still commit it until the record is under a stamp.
func TestConflictAfterAnAbortOnOneOfTwoNodesAwaitsAStoredStamp(t *testing.T) {
	s := newScenario(t, twoDataNodes)
	s.serveAlone()
	s.commitWrite("async", newPut("bookings", "other", "1"))
	s.setPeerStampsStalled(true)
	insert := newPut("bookings", "k", "1")
	insert.Condition = api.IfAbsent
	write := newWrite("ALL CLUSTER ABORT ON (timeout=5ms)", insert)
	write.ID = api.RequestID{1}
	first := s.startCall("a1", write)
	s.runFor(20 * time.Millisecond)
	s.startCall("a1", newWrite("async", newPut("bookings", "k", "2")))
	s.runFor(20 * time.Millisecond)
	write.Scope = []byte("async")
	resend := s.startCall("a1", write)
	s.runFor(300 * time.Millisecond)
	require.False(t, first.isCompleted() || resend.isCompleted())
	s.setPeerStampsStalled(false)
	s.requireError(api.CodeConflict, first) // The resend has given the request its outcome before the cancellation.
	s.requireError(api.CodeConflict, resend)
}

// A successor without the abort record would commit the write by its proof, so no read may show that it is absent.
func TestReadAwaitsAnAbortRecordThatCanVanishUnnoticed(t *testing.T) {
	s := newScenario(t, twoDataNodes)
	leader, _ := s.serveAlone()
	leader.setStalled(true, host.QueueControl)
	s.startCall("a1", newWrite("ALL CLUSTER ABORT ON (timeout=5ms)", newPut("bookings", "k", "1")))
	s.runFor(20 * time.Millisecond)
	require.Positive(t, s.eventCounts["abort_logged"])
	read := s.startCall("a1", newGet("bookings", "k"))
	s.runFor(200 * time.Millisecond)
	require.False(t, read.isCompleted())
	leader.setStalled(false, host.QueueControl)
	require.False(t, s.requireSuccess(read).Found)
}

// startUnstampedConflict logs a conflict on a1 alone, while no other member can store a1's stamp.
func (s *scenario) startUnstampedConflict() (write api.Request, first *call) {
	s.serveAlone()
	s.commitWrite("async", newPut("bookings", "k", "1"))
	s.setPeerStampsStalled(true)
	insert := newPut("bookings", "k", "2")
	insert.Condition = api.IfAbsent
	write = newWrite("async", insert)
	write.ID = api.RequestID{1}
	first = s.startCall("a1", write)
	s.runFor(400 * time.Millisecond)
	return write, first
}

func (s *scenario) setPeerStampsStalled(isStalled bool) {
	s.findNode("b1").setStalled(isStalled, host.QueueControl)
	s.findNode("w1").setStalled(isStalled, host.QueueControl)
}

// Until a member has stored the stamp, an image from before the conflict would pass the disk check.
func TestConflictOnOneOfTwoNodesAwaitsAStoredStamp(t *testing.T) {
	s := newScenario(t, twoDataNodes)
	write, first := s.startUnstampedConflict()
	require.Positive(t, s.eventCounts["conflict_logged"])
	require.False(t, first.isCompleted())
	s.requireError(api.CodeUnknown, s.startCall("a1", write))
	outcome := api.Request{Kind: api.KindOutcome, ID: write.ID}
	require.Equal(t, api.OutcomePending, s.requireSuccess(s.startCall("a1", outcome)).Outcome)
	s.setPeerStampsStalled(false)
	s.requireError(api.CodeConflict, first)
	s.requireError(api.CodeConflict, s.startCall("a1", write))
	require.Equal(t, api.OutcomeConflict, s.requireSuccess(s.startCall("a1", outcome)).Outcome)
}

// F392: the successor cannot tell that its predecessor has answered the cancellation, and said "pending".
func TestOutcomeOfACancelledIDIsNotPendingAfterAFailoverToOneOfTwoNodes(t *testing.T) {
	s := newScenario(t, twoDataNodes)
	id := api.RequestID{1}
	cancellation := s.requireSuccess(s.startCall("b1", api.Request{Kind: api.KindCancel, ID: id}))
	require.Equal(t, api.OutcomeCancelled, cancellation.Outcome)
	s.runFor(100 * time.Millisecond)
	s.killNodes("a1")
	s.waitForElection(2)
	outcome := api.Request{Kind: api.KindOutcome, ID: id}
	s.requireErrorText(api.CodeUnknown, "ask again", s.startCall("b1", outcome))
	s.runFor(500 * time.Millisecond)
	require.Equal(t, api.OutcomeCancelled, s.requireSuccess(s.startCall("b1", outcome)).Outcome)
}

// All members restart at the moment of the reply, so the image is refuted by what their disks hold.
func TestImageFromBeforeAnAnsweredOutcomeIsRejected(t *testing.T) {
	insert := newPut("bookings", "k", "2")
	insert.Condition = api.IfAbsent
	for code, write := range map[api.Code]api.Request{
		api.CodeConflict: newWrite("async", insert),
		api.CodeAborted:  newWrite("ALL CLUSTER ABORT ON (timeout=5ms)", newPut("bookings", "k", "2")),
	} {
		t.Run(code.String(), func(t *testing.T) {
			s := newScenario(t, twoDataNodes)
			leader, _ := s.serveAlone()
			s.commitWrite("async", newPut("bookings", "k", "1"))
			s.runFor(time.Second)
			image, err := leader.disk.clone()
			require.NoError(t, err)
			write.ID = api.RequestID{1}
			s.requireError(code, s.startCall("a1", write))
			for _, n := range s.nodes {
				n.kill()
			}
			require.True(t, s.restoreImage(leader, image))
			s.expectsRecover = true
			for _, n := range s.nodes {
				n.start()
			}
			s.requireCondition(func() bool { return s.eventCounts["disk_rejected"] > 0 })
		})
	}
}

// The replicas answer the lease but store nothing, for longer than any timeout. A read that waited for a second copy
// would never be answered. journal/rollbacks.md rests on this execution.
func TestAsyncWriteIsReadableWhileItHasOneCopy(t *testing.T) {
	s := newScenario(t, threeByThree)
	leader := s.findLeader()
	for _, n := range s.listMembers(func(n *node) bool { return n != leader && n.isDataNode() }) {
		n.setStalled(true, host.QueueLog)
	}
	position := s.commitWrite("async", newPut("bookings", "k", "1")).Position
	for range 3 {
		require.Equal(t, position, s.requireSuccess(s.startCall(leader.name, newGet("bookings", "k"))).Version)
		s.runFor(2 * time.Second)
	}
	require.Equal(t, 1, s.oracle.writes[position].holders.Count())
}

// The empty directory must not replace the only incarnation from which a leader can be elected.
func TestSoleHolderLeadsAgainAfterAFailedMount(t *testing.T) {
	s := newScenario(t, twoDataNodes)
	leader, replica := s.serveAlone()
	replica.kill()
	s.commitWrite("async", newPut("bookings", "k", "1"))
	incarnation := leader.getMember().Incarnation
	leader.kill()
	replica.setStalled(false, host.QueueLog)
	replica.start()
	leader.unmountDisk()
	leader.start()
	s.runFor(5 * time.Second)
	require.Equal(t, api.NoNode, s.state.Leader)
	require.Equal(t, incarnation, leader.getMember().Incarnation)

	leader.mountDisk()
	leader.lostIncarnation = 0
	leader.hasOldDisk = false // The oracle must excuse nothing.
	leader.start()
	s.waitForLeader(2)
	s.requireValue("bookings", "k", "1")
	require.Empty(t, s.state.Losses)
}

// serveOnReplica stalls the log of the leader a1, and commits bookings/k once b1 meets a log grant by itself.
func (s *scenario) serveOnReplica() (leader, replica *node) {
	leader, replica = s.findNode("a1"), s.findNode("b1")
	leader.setStalled(true, host.QueueLog)
	write := s.startCall("a1", newWrite("ANY 1 (b)", newPut("bookings", "k", "1")))
	s.requireSuccess(write)
	s.requireCondition(func() bool {
		return slices.ContainsFunc(s.state.Grants, func(grant metadata.Grant) bool {
			return grant.IsLogGrant() && grant.FindSoleHolders().Contains(replica.slot)
		})
	})
	return leader, replica
}

// The empty b1 joins while a1 still leads, which then crashes before it has stored its log or rebuilt b1.
func TestKnownBugF287FailedMountOfASoleReplicaNeedsRecover(t *testing.T) {
	s := newScenario(t, twoDataNodes)
	leader, replica := s.serveOnReplica()
	incarnation := replica.getMember().Incarnation
	replica.kill()
	replica.unmountDisk()
	healLog := s.confineLog("a1")
	replica.start()
	s.runFor(500 * time.Millisecond)
	require.Equal(t, uint64(1), s.state.Epoch)
	leader.kill()
	healLog()
	leader.setStalled(false, host.QueueLog)
	leader.start()
	s.runFor(5 * time.Second)
	require.NotEqual(t, incarnation, replica.getMember().Incarnation)

	replica.mountDisk()
	replica.start()
	s.runFor(5 * time.Second)
	require.Equal(t, api.NoNode, s.state.Leader)
	s.expectsRecover = true
}

func TestWipedReplicaThatWasASoleHolderJoinsARunningLeader(t *testing.T) {
	s := newScenario(t, twoDataNodes)
	leader, replica := s.serveOnReplica()
	replica.kill()
	replica.wipeDisk()
	replica.start()
	s.runFor(200 * time.Millisecond)
	leader.setStalled(false, host.QueueLog)
	s.runFor(5 * time.Second)
	s.commitWrite("all", newPut("bookings", "later", "1"))
	s.requireValue("bookings", "k", "1")
	require.Empty(t, s.state.Losses)
}
