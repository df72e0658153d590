package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

var twoDataNodes = topology{2, 1, true}

// requireSurvival restarts a1, and checks that write has put "2" under key k of table.
func (s *scenario) requireSurvival(write *call, table string) {
	s.t.Helper()
	s.network.removeAllFaults()
	if leader := s.findNode("a1"); !leader.isRunning() {
		leader.start()
	}
	s.waitForLeader(2)
	s.requireCondition(func() bool { return len(s.state.Fences) == 0 })
	s.runFor(time.Second)
	s.requireValue(table, "k", "2")
	s.requireSuccess(s.startCall("b1", api.Request{Kind: api.KindAwait, Position: write.Response.Receipt.Position}))
}

func (s *scenario) blockCatchUp(names string) {
	side := newNodeSet(s.getNodes(names)...)
	s.dropMessages(matchChannels(matchOneWay(^side, side), host.ChannelRebuild, host.ChannelReplication))
}

// commitUnderHalfGrant returns an acknowledged write that both data nodes hold. Only a1 holds its decision.
func (s *scenario) commitUnderHalfGrant(scope string) *call {
	leader, replica := s.findNode("a1"), s.findNode("b1")
	replica.setStalled(true, host.QueueLog)
	s.requireCondition(func() bool { return len(s.state.Grants) == 2 })
	s.runFor(20 * time.Millisecond)
	leader.setStalled(true, host.QueueLog)
	write := s.startCall("a1", newWrite(scope, newPut("bookings", "k", "2")))
	s.runFor(5 * time.Millisecond)
	s.confineLog("a1")
	leader.setStalled(false, host.QueueLog)
	replica.setStalled(false, host.QueueLog)
	s.requireSuccess(write)
	return write
}

// Half of two data nodes is one node, so the decision is safe on a1 alone, without a table grant.
func TestWriteOutlivesARollbackOfItsDecisionUnderAHalfGrant(t *testing.T) {
	rollbacks := map[string]func(*node, int){"dropped": (*node).dropLastFrames, "torn": (*node).tearLastFrames}
	for name, rollBack := range rollbacks {
		for _, scope := range []string{"group_strict", "strict"} {
			t.Run(name+"/"+scope, func(t *testing.T) {
				s := newScenario(t, twoDataNodes)
				leader, write := s.findNode("a1"), s.commitUnderHalfGrant(scope)
				rollBack(leader, 1)
				require.Equal(t, write.Response.Receipt.Position, leader.disk.log.getLast())
				s.requireSurvival(write, "bookings")
			})
		}
	}
}

func TestHalfGrantCommitsNoInheritedWriteBelowItsFloor(t *testing.T) {
	for _, scope := range []string{"strict", "ALL (b)"} {
		t.Run(scope, func(t *testing.T) {
			s := newScenario(t, twoDataNodes)
			s.confineLog("a1")
			s.startCall("a1", newWrite(scope, newPut("bookings", "k", "2")))
			s.runFor(5 * time.Millisecond)
			s.killNodes("a1,b1")
			s.startNodes("a1,b1")
			s.waitForElection(2)
			s.runFor(1100 * time.Millisecond)
			s.network.removeAllFaults()
			s.waitForLeader(2)
			s.requireValue("bookings", "k", "")
		})
	}
}

// The copy of a suspended write is its decision. It is safe on a1 alone, which is less than the receipt would state.
func TestReceiptAwaitsASecondCopyOfAResumedWrite(t *testing.T) {
	s := newScenario(t, twoDataNodes)
	replica := s.findNode("b1")
	replica.setStalled(true, host.QueueLog)
	write := s.startCall("a1", newWrite("MAJORITY CLUSTER ABORT ON (timeout=5s)", newPut("bookings", "k", "2")))
	s.runFor(5 * time.Millisecond)
	heal := s.confineLog("a1")
	s.runFor(2 * time.Second)
	replica.setStalled(false, host.QueueLog)
	s.runFor(time.Second)
	require.Positive(t, s.eventCounts["write_resumed"])
	require.False(t, write.isCompleted())
	heal()
	s.requireSuccess(write)
}

// commitWithOneDecision returns an acknowledged write that every node holds. Only a1 holds its decision.
func (s *scenario) commitWithOneDecision() *call {
	holder := s.findNode("a1")
	s.commitWrite("group_strict", newPut("events", "k", "1"))
	s.runFor(150 * time.Millisecond)
	holder.setStalled(true, host.QueueLog)
	write := s.startCall("a1", newWrite("group_strict", newPut("events", "k", "2")))
	s.runFor(5 * time.Millisecond)
	s.confineLog("a1")
	holder.setStalled(false, host.QueueLog)
	s.requireSuccess(write)
	return write
}

// a1 returns as a new incarnation, and cannot catch up before the merge.
func TestWriteOutlivesARollbackOfItsDecisionBeforeARepair(t *testing.T) {
	s := newScenario(t, topology{3, 1, true}, trimEagerly)
	holder := s.findNode("a1")
	require.NoError(t, holder.process.store.Flush())
	s.requireCondition(func() bool { return holder.disk.log.base.Index > 0 })
	write := s.commitWithOneDecision()
	holder.dropLastFrames(1)
	require.Equal(t, write.Response.Receipt.Position, holder.disk.log.getLast())
	holder.damageStore()
	s.waitForLeader(2)
	s.network.removeAllFaults()
	s.blockCatchUp("a1")
	holder.start()
	s.requireCondition(func() bool { return len(s.state.Fences) == 0 })
	s.requireSurvival(write, "events")
}

// a1 loses its copy of the write too, and gets it again from the successor.
func TestWriteOutlivesARollbackOfItsSoleHolder(t *testing.T) {
	for name, missesFailover := range map[string]bool{"inherited": false, "intent": true} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, topology{3, 1, true})
			holder, write := s.findNode("a1"), s.commitWithOneDecision()
			holder.dropLastFrames(2)
			require.Less(t, holder.disk.log.getLast().Index, write.Response.Receipt.Position.Index)
			if missesFailover {
				s.waitForLeader(2)
			}
			s.requireSurvival(write, "events")
		})
	}
}

// Group a acknowledges a write. a1 loses its decision and catches up, and then a2 loses its disk, as in seed 20005402
// at af2674b.
func TestOrphanOutlivesARollbackAndAWipeOfItsDecision(t *testing.T) {
	s := newScenario(t, twoByTwo)
	s.confineLog("a1,a2")
	write := s.startCall("a1", newWrite("group_strict", newPut("events", "k", "2")))
	position := s.requireSuccess(write).Receipt.Position
	s.killNodes("a2")
	holder := s.findNode("a1")
	for holder.disk.log.getLast() != position {
		holder.dropLastFrames(1)
	}
	s.network.removeAllFaults()
	s.waitForLeader(2)
	holder.start()
	s.requireCondition(func() bool { return !holder.isRolledBack })
	s.findNode("a2").wipeDisk()
	s.startNodes("a2")
	s.runFor(3 * time.Second)
	require.Len(t, s.state.Fences, 1)
	s.declareLost(s.findNode("a2"))
	s.restartUntilLifted("a2")
	s.requireValue("events", "k", "2")
}

// Only a1 stores the write, and a2 loses its disk, so the write is merged without a decision. The fence must already
// know, because the leader fails before the lift, and its successor may get no orphan, as in seed 31504776 at 9fcfe96.
func TestUndecidedMergeGetsItsLossRecordFromTheNextLeader(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.confineLog("a1,a2,a3")
	s.commitWrite("MAJORITY ORIGIN_GROUP", newPut("events", "k", "1"))
	s.confineLog("a1")
	s.startCall("a1", newWrite("MAJORITY ORIGIN_GROUP", newPut("events", "k", "2")))
	s.runFor(5 * time.Millisecond)
	undecided := s.oracle.writeList[1]
	s.killNodes("a1,a2")
	s.network.removeAllFaults()
	reconnect := s.isolateNodes("a3") // After a restart it would store the write, which would then meet its rule.
	leader := s.findNode(s.waitForLeader(2))
	s.findNode("a2").wipeDisk()
	reconnect()
	s.startNodes("a1,a2")
	s.runFor(3 * time.Second)
	s.declareLost(s.findNode("a2"))
	s.requireCondition(undecided.isEffective)
	leader.kill()
	require.Len(t, s.state.Fences, 1)
	require.Equal(t, []string{"MAJORITY ORIGIN_GROUP"}, s.state.Fences[0].AbandonedRules)
	s.waitForLeader(3)
	s.requireCondition(func() bool { return len(s.state.Fences) == 0 })
	require.Len(t, s.state.Losses, 1)
}

// The successor awaits a1 and logs nothing, so a1 has no lag. The entry that a1 needs is trimmed from the successor's
// log but still in its tail cache, as in seed 33605059 at 80ed72b.
func TestAwaitedProverGetsACheckpointWithoutLag(t *testing.T) {
	s := newScenario(t, twoDataNodes, trimEagerly)
	holder, successor := s.findNode("a1"), s.findNode("b1")
	s.commitWrite("", newPut("bookings", "k", "1"))
	s.runFor(50 * time.Millisecond)
	require.NoError(t, successor.process.store.Flush())
	s.requireCondition(func() bool { return successor.disk.log.base.Index > 0 })
	write := s.commitUnderHalfGrant("strict")
	holder.dropLastFrames(2)
	require.Less(t, holder.disk.log.getLast().Index, write.Response.Receipt.Position.Index)
	s.blockCatchUp("a1")
	holder.start()
	s.waitForElection(2)
	s.runFor(blockedCatchUpDuration)
	require.Equal(t, successor.slot, s.state.Leader)
	require.Equal(t, write.Response.Receipt.Position, successor.disk.log.getLast())
	holder.wipeDisk()
	s.requireSurvival(write, "bookings")
	require.Positive(t, s.eventCounts["rebuild_finished"])
}
