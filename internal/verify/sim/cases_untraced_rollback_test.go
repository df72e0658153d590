package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

// rollBackAcknowledgedWrite has the named gateway acknowledge an ASYNC put of "2" to events/k that only holders store.
// It then stops them, and gives a1 an image from before that write which no stamp refutes.
func (s *scenario) rollBackAcknowledgedWrite(gateway, holders string) (api.Request, api.Position) {
	leader := s.findNode("a1")
	s.confineLog(holders)
	s.commitUnsafeWrite(gateway, "k", "1")
	leader.setStalled(true, host.QueueControl)
	s.runFor(5 * time.Millisecond)
	image := s.takeImage(leader)
	write := newIDWrite("alice", "lost", "async", newPut("events", "k", "2"))
	position := s.requireSuccess(s.startCall(gateway, write)).Receipt.Position
	s.runFor(5 * time.Millisecond)
	s.killNodes(holders)
	leader.rollBackDisk(image)
	leader.setStalled(false, host.QueueControl)
	s.network.removeAllFaults()
	return write, position
}

func (s *scenario) requireLossBefore(position api.Position, isPossible bool) {
	s.t.Helper()
	s.requireCondition(func() bool { return len(s.state.Losses) > 0 })
	s.runFor(200 * time.Millisecond)
	require.Len(s.t, s.state.Losses, 1)
	require.Equal(s.t, position.Index-1, s.state.Losses[0].AfterIndex)
	require.Equal(s.t, isPossible, s.state.Losses[0].IsPossible)
	require.Empty(s.t, s.state.LossChecks)
	require.Zero(s.t, s.eventCounts["disk_rejected"])
}

func TestGatewayRevealsARollbackOfTheOnlyHolder(t *testing.T) {
	for _, hasRouters := range []bool{false, true} {
		for _, missesFailover := range []bool{false, true} {
			t.Run(fmt.Sprint("routers=", hasRouters, ",missesFailover=", missesFailover), func(t *testing.T) {
				config := newScenarioConfig(threeByThree)
				config.hasRouters = hasRouters
				s := startScenario(t, config)
				write, position := s.rollBackAcknowledgedWrite("b1", "a1")
				if missesFailover {
					s.waitForLeader(2)
				}
				s.startNodes("a1")
				s.waitForElection(2)
				s.requireLift()
				require.Len(t, s.state.Losses, 1, "no moment may have neither the fence nor the loss record")
				s.requireLossBefore(position, false)
				list := s.readLostWrites(1)
				require.True(t, list.Complete, list.Gaps)
				require.Len(t, list.Writes, 1)
				s.requireOutcome(api.OutcomeLost, api.KindOutcome, write)
			})
		}
	}
}

func TestGatewayRevealsARollbackAfterTheLift(t *testing.T) {
	s := newScenario(t, threeByThree)
	write, position := s.rollBackAcknowledgedWrite("b3", "a1")
	heal := s.isolateNodes("b3")
	s.waitForLeader(2)
	s.startNodes("a1")
	s.requireLift()
	require.Empty(t, s.state.Losses)
	heal()
	s.requireLossBefore(position, false)
	s.requireOutcome(api.OutcomeLost, api.KindOutcome, write)
}

func TestGatewayRevealsARollbackOfTheOnlyCurrentLog(t *testing.T) {
	config := newScenarioConfig(twoDataNodes)
	config.hasRouters = true
	s := startScenario(t, config)
	s.confineLog("a1")
	s.startCall("a1", newWrite("strict", newPut("bookings", "k", "1")))
	s.runFor(2 * time.Second)
	require.True(t, s.meetsLogGrant(api.NodeSet(0).With(s.findNode("a1").slot)))
	_, position := s.rollBackAcknowledgedWrite("b1", "a1")
	s.startNodes("a1")
	s.requireLossBefore(position, false)
}

// a1 holds the only current log. The gateway of b1 ends with b1, and that of a1 with a1.
func TestFailoverExemptsOnlyTheGatewayOfTheRestartedLeader(t *testing.T) {
	for _, fault := range []string{"rollback", "clean stops", "leader crash"} {
		t.Run(fault, func(t *testing.T) {
			s := newScenario(t, twoDataNodes)
			s.confineLog("a1")
			s.startCall("a1", newWrite("strict", newPut("bookings", "k", "1")))
			s.runFor(2 * time.Second)
			require.True(t, s.meetsLogGrant(api.NodeSet(0).With(s.findNode("a1").slot)))
			commitPut := func(gateway, value string) api.Position {
				write := newWrite("ALL ORIGIN_GROUP", newPut("bookings", "other", value))
				return s.requireSuccess(s.startCall(gateway, write)).Receipt.Position
			}
			commitPut("a1", "1")
			commitPut("b1", "2")
			var position api.Position
			switch fault {
			case "rollback":
				leader := s.findNode("a1")
				s.runFor(50 * time.Millisecond)
				leader.setStalled(true, host.QueueControl)
				s.runFor(5 * time.Millisecond)
				image := s.takeImage(leader)
				position = commitPut("b1", "3")
				s.killNodes("a1,b1")
				leader.rollBackDisk(image)
				leader.setStalled(false, host.QueueControl)
			case "clean stops":
				for _, n := range s.getNodes("b1,a1") {
					n.stopCleanly()
				}
			default:
				s.killNodes("a1")
			}
			s.network.removeAllFaults()
			s.startNodes("a1,b1")
			s.waitForElection(2)
			require.Zero(t, s.eventCounts["fence_created"])
			s.runFor(10*time.Minute + 5*time.Second)
			if fault == "rollback" {
				s.requireLossBefore(position, true)
			} else {
				require.Empty(t, s.state.Losses)
				require.Empty(t, s.state.LossChecks)
			}
		})
	}
}

func TestGatewayRevealsSimultaneousImagesOfBothHolders(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.openTableGrant("any_two")
	s.runFor(50 * time.Millisecond)
	s.confineLog("a1,a2")
	s.requireSuccess(s.startCall("b1", newWrite("any_two", newPut("events", "k", "1"))))
	s.stallControlDisks(true)
	s.runFor(5 * time.Millisecond)
	holders := s.getNodes("a1,a2")
	images := []*disk{s.takeImage(holders[0]), s.takeImage(holders[1])}
	position := s.requireSuccess(s.startCall("b1", newWrite("any_two", newPut("events", "k", "2")))).Receipt.Position
	for offset, holder := range holders {
		holder.rollBackDisk(images[offset])
	}
	s.stallControlDisks(false)
	s.network.removeAllFaults()
	s.startNodes("a1,a2")
	s.requireLossBefore(position, false)
	require.Empty(t, s.state.Fences)
}

// rollBackDecision has the named gateway acknowledge an ALL ORIGIN_GROUP put of "2" to events/k. It then stops group a.
// The images of a1 and a2 have the write, that of a3 precedes it, and none has its decision.
func (s *scenario) rollBackDecision(gateway string) {
	s.rollBackDecisions(gateway, func() []*call {
		return []*call{s.startCall(gateway, newWrite("ALL ORIGIN_GROUP", newPut("events", "k", "2")))}
	})
}

// rollBackDecisions is rollBackDecision for the writes that startWrites sends to the named gateways.
func (s *scenario) rollBackDecisions(gateways string, startWrites func() []*call) {
	s.confineLog(originNodes)
	s.runFor(time.Second)
	for _, gateway := range s.getNodes(gateways) {
		s.requireSuccess(s.startCall(gateway.name, newWrite("ALL ORIGIN_GROUP", newPut("events", "k", "1"))))
	}
	s.runFor(5 * time.Millisecond)
	s.stallControlDisks(true)
	s.runFor(5 * time.Millisecond)
	holders := s.getNodes(originNodes)
	holders[2].setStalled(true, host.QueueLog)
	writes := startWrites()
	s.runFor(5 * time.Millisecond)
	images := []*disk{s.takeImage(holders[0]), s.takeImage(holders[1]), s.takeImage(holders[2])}
	holders[2].setStalled(false, host.QueueLog)
	for _, write := range writes {
		s.requireSuccess(write)
	}
	require.True(s.t, s.restoreImages(holders, images), "three rollbacks are tolerated")
	s.stallControlDisks(false)
	s.network.removeAllFaults()
}

func TestWriteSurvivesImagesThatLackItsDecision(t *testing.T) {
	for _, gateway := range []string{"b1", "a1"} {
		t.Run(gateway, func(t *testing.T) {
			s := newScenario(t, threeByThree)
			s.rollBackDecision(gateway)
			s.startNodes(originNodes)
			s.waitForLeader(2)
			s.requireLift()
			s.requireValue("events", "k", "2")
			require.Empty(t, s.state.Losses)
			require.Zero(t, s.eventCounts["disk_rejected"])
			require.Positive(t, s.eventCounts["inherited_write_resumed"])
		})
	}
}

// Group a misses the failover, so the write is an orphan whose copies do not meet its rule. No gateway reports it.
func TestOrphanSurvivesImagesThatLackItsDecision(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.rollBackDecision("a1")
	s.waitForLeader(2)
	s.startNodes(originNodes)
	s.requireLift()
	s.requireValue("events", "k", "2")
	require.Empty(t, s.state.Losses)
	require.Positive(t, s.eventCounts["orphans_copied"])
}

func TestRunningReplicaRestoresAWriteThatItsLeaderHasRolledBack(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.rollBackAcknowledgedWrite("a1", "a1,a2")
	s.startNodes("a1")
	s.waitForElection(2)
	s.startNodes("a2")
	s.requireLift()
	s.requireValue("events", "k", "2")
	require.Empty(t, s.state.Losses)
}

// The gateway's report proves that an acknowledged write is missing.
func TestFenceAwaitsAbsentReplicasOnceARollbackIsProven(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.rollBackAcknowledgedWrite("b1", "a1,a2")
	s.startNodes("a1")
	s.requireFenceAwaits("a2")
	s.restartUntilLifted("a2")
	s.requireValue("events", "k", "2")
	require.Empty(t, s.state.Losses)
}

func TestLateReplicaKeepsAndReportsAWriteThatItsLeaderHasRolledBack(t *testing.T) {
	s := newScenarioWithoutMirrors(t, threeByThree)
	_, position := s.rollBackAcknowledgedWrite("a1", "a1,a2")
	s.startNodes("a1")
	s.waitForLeader(2)
	s.requireLift()
	require.Empty(t, s.state.Losses)
	require.Nil(t, s.state.FindLostWriteTable(1))
	s.startNodes("a2")
	s.requireLossBefore(position, true)
	require.True(t, containsPosition(s.findNode("a2").disk.log.setAside, position))
}

// a2 holds a write that a1 never stored, and so never acknowledged.
func TestCompleteReportsOfGatewaysRuleOutALoss(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.confineLog("a1,a2")
	s.commitUnsafeWrite("b1", "k", "1")
	leader := s.findNode("a1")
	leader.setStalled(true, host.QueueLog)
	s.startCall("b1", newWrite("async", newPut("events", "k", "2")))
	s.runFor(5 * time.Millisecond)
	s.killNodes("a1,a2")
	leader.setStalled(false, host.QueueLog)
	s.network.removeAllFaults()
	s.waitForLeader(2)
	s.restartUntilLifted("a1")
	require.Empty(t, s.state.LossChecks)
	s.startNodes("a2")
	s.runFor(time.Second)
	require.Empty(t, s.state.Losses)
	require.False(t, s.findNode("a2").disk.holdsWrite(s.oracle.writeList[1].version))
}

func TestLossCheckEndsWithoutEvidence(t *testing.T) {
	s := newScenarioWithoutMirrors(t, threeByThree)
	s.killNodes("c3")
	s.createOrphan(newPut("events", "k", "1"))
	s.restartUntilLifted("a1")
	require.Len(t, s.state.LossChecks, 1)
	s.startNodes("c3")
	s.requireCondition(func() bool { return len(s.state.LossChecks) == 0 })
	require.Empty(t, s.state.Losses)
}

// rollBackOnlyDecision has the named gateway acknowledge a put of "2" to events/k. a1 is a group by itself, so it alone
// stores the decision, and rolls back. b1 stores the write, and misses the failover. It returns after the lift.
func (s *scenario) rollBackOnlyDecision(gateway string) api.Position {
	leader, replica := s.findNode("a1"), s.findNode("b1")
	s.confineLog("a1,b1")
	s.requireSuccess(s.startCall(gateway, newWrite("group_strict", newPut("events", "k", "1"))))
	leader.setStalled(true, host.QueueControl)
	s.runFor(5 * time.Millisecond)
	image, frameCount := s.takeImage(leader), len(replica.disk.log.frames)
	leader.setStalled(true, host.QueueLog)
	write := s.startCall(gateway, newWrite("group_strict", newPut("events", "k", "2")))
	s.requireCondition(func() bool { return len(replica.disk.log.frames) > frameCount })
	replica.kill()
	leader.setStalled(false, host.QueueLog)
	position := s.requireSuccess(write).Receipt.Position
	leader.rollBackDisk(image)
	leader.setStalled(false, host.QueueControl)
	s.network.removeAllFaults()
	s.waitForLeader(2)
	s.restartUntilLifted("a1,b1")
	return position
}

func TestWriteWhoseOnlyDecisionIsRolledBackIsMerged(t *testing.T) {
	for _, gateway := range []string{"c1", "a1"} {
		t.Run(gateway, func(t *testing.T) {
			config := newScenarioConfig(topology{7, 1, true})
			if gateway == "a1" {
				config.earlierVersion = api.ClusterVersion4 // No mirror then knows the receipt.
			}
			s := startScenario(t, config)
			s.rollBackOnlyDecision(gateway)
			s.requireValue("events", "k", "2")
			require.Empty(t, s.state.Losses)
		})
	}
}

func TestGatewayThatNeverReportsLeavesAPossibleLoss(t *testing.T) {
	for name, hasEnded := range map[string]bool{"cut off": false, "ended": true} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, topology{5, 1, false})
			write, position := s.rollBackAcknowledgedWrite("e1", "a1")
			heal := s.isolateNodes("e1")
			if hasEnded {
				s.killNodes("e1")
			}
			s.waitForLeader(2)
			s.startNodes("a1")
			s.requireLift()
			require.Empty(t, s.state.Losses)
			s.runFor(10*time.Minute + 5*time.Second)
			s.requireLossBefore(position, true)
			heal()
			s.startNodes("e1")
			s.runFor(5 * time.Second)
			s.requireValue("events", "k", "1")
			require.Equal(t, !hasEnded, s.readLostWrites(1).Complete)
			require.Equal(t, hasEnded, s.state.Losses[0].IsPossible)
			if !hasEnded {
				s.requireOutcome(api.OutcomeLost, api.KindOutcome, write)
			}
		})
	}
}

func TestGatewayOfASingleDataNodeIsRecorded(t *testing.T) {
	config := newScenarioConfig(topology{1, 1, true})
	config.hasRouters = true
	s := startScenario(t, config)
	s.commitWrite("majority", newPut("bookings", "k", "1"))
	s.runFor(time.Second)
	require.Len(t, s.state.Gateways, 1, "the gateway retains a write until the witness has its stamp")
	require.False(t, s.findNode("a1").process.gateway.MayHavePendingReport())
}

// The gateway has ended with a1, whose disk is visibly lost.
func TestWipedLeaderAndRecentImageLeaveAPossibleLoss(t *testing.T) {
	s := newScenario(t, topology{5, 1, false})
	s.confineLog("a1,b1")
	s.runFor(time.Second)
	s.commitWrite("any_two", newPut("events", "earlier", "1"))
	s.runFor(5 * time.Millisecond)
	s.commitAndRollBack("b1", "any_two", "events", true)
	position := s.oracle.writeList[1].version
	s.findNode("a1").wipeDisk()
	s.network.removeAllFaults()
	s.startNodes("a1,b1")
	s.waitForLeader(2)
	s.requireLift()
	s.runFor(10*time.Minute + 5*time.Second)
	s.requireValue("events", "k", "")
	s.requireLossBefore(position, true)
}

// b1 alone stores a write of a1's own client. Only a crash of b1 makes a1's gateway count.
func TestLeadersGatewayCountsIfAnotherHolderHasCrashed(t *testing.T) {
	for _, holderFault := range []string{"rollback", "clean stop", "none"} {
		t.Run(holderFault, func(t *testing.T) {
			const scope = "ALL (b)"
			s := newScenarioWithoutMirrors(t, topology{5, 1, false})
			leader, holder := s.findNode("a1"), s.findNode("b1")
			s.confineLog("a1,b1")
			s.commitWrite("async", newPut("events", "weak", "1"))
			s.commitWrite(scope, newPut("events", "k", "1"))
			s.runFor(5 * time.Millisecond)
			holder.setStalled(true, host.QueueControl)
			s.runFor(5 * time.Millisecond)
			image := s.takeImage(holder)
			leader.setStalled(true, host.QueueLog)
			position := s.commitWrite(scope, newPut("events", "k", "2")).Position
			leader.isDiskFull = true // The interrupted append stores nothing, and is not torn.
			leader.kill()
			leader.isDiskFull = false
			expected := "2"
			switch holderFault {
			case "rollback":
				holder.rollBackDisk(image)
				expected = "1"
			case "clean stop":
				holder.stopCleanly()
			}
			holder.setStalled(false, host.QueueControl)
			leader.setStalled(false, host.QueueLog)
			s.network.removeAllFaults()
			s.startNodes("a1,b1")
			s.waitForLeader(2)
			s.requireLift()
			s.runFor(10*time.Minute + 5*time.Second)
			s.requireValue("events", "k", expected)
			if holderFault == "rollback" {
				s.requireLossBefore(position, true)
			} else {
				require.Empty(t, s.state.Losses)
			}
		})
	}
}

// restartCleanlyUntilLifted starts a1, and restarts it cleanly restartCount times before it can report to the merge.
func (s *scenario) restartCleanlyUntilLifted(restartCount int) {
	allowReports := s.blockChannel("a1", host.ChannelMerge)
	for range restartCount {
		s.startNodes("a1")
		s.runFor(2 * time.Second)
		require.NotEmpty(s.t, s.state.Fences)
		s.findNode("a1").stopCleanly()
	}
	allowReports()
	s.restartUntilLifted("a1")
}

// The leader cannot hand over, so its ASYNC grant is fenced. The gateway of b1 ends in the same shutdown.
func TestSimultaneousCleanStopsLeaveNoLossRecord(t *testing.T) {
	for restartCount := range 3 {
		t.Run(fmt.Sprint("restartCount=", restartCount), func(t *testing.T) {
			s := newScenario(t, threeNodesAndWitness)
			s.confineLog("a1")
			s.commitUnsafeWrite("b1", "k", "1")
			for _, n := range s.nodes {
				n.stopCleanly()
			}
			s.network.removeAllFaults()
			s.startNodes("b1,c1,w1")
			s.waitForLeader(2)
			s.restartCleanlyUntilLifted(restartCount)
			require.Len(t, s.state.LossChecks, 1)
			s.runFor(10*time.Minute + 5*time.Second)
			s.requireValue("events", "k", "1")
			require.Empty(t, s.state.Losses)
			require.Empty(t, s.state.LossChecks)
		})
	}
}

// The gateway of e1 never reports.
func TestCleanRestartsBehindAFenceDoNotHideARollback(t *testing.T) {
	for restartCount := range 3 {
		t.Run(fmt.Sprint("restartCount=", restartCount), func(t *testing.T) {
			s := newScenario(t, topology{5, 1, false})
			_, position := s.rollBackAcknowledgedWrite("e1", "a1")
			s.killNodes("e1")
			s.waitForLeader(2)
			s.startNodes("e1")
			s.restartCleanlyUntilLifted(restartCount)
			s.runFor(10*time.Minute + 5*time.Second)
			s.requireValue("events", "k", "1")
			s.requireLossBefore(position, true)
		})
	}
}
