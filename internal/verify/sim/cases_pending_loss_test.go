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

var threeNodesAndWitness = topology{3, 1, true}

// rollBackMajorityWrite commits bookings/k on a1 and b1 while c1 is down. It then stops both, and gives b1 an image from
// before that write which no stamp refutes. It returns the write's position.
func (s *scenario) rollBackMajorityWrite() api.Position {
	s.commitAndRollBack("b1", "majority", "bookings", true)
	s.killNodes("a1")
	return s.oracle.writeList[len(s.oracle.writeList)-1].version
}

// requireReportedLoss allows the loss of both copies, and checks that the records name exactly the missing writes.
func (s *scenario) requireReportedLoss(position api.Position) {
	s.t.Helper()
	s.requireCondition(func() bool { return s.state.Epoch > 1 && s.isRecovered() })
	s.requireValue("bookings", "k", "")
	require.True(s.t, s.state.IsLost(position))
	for _, write := range s.oracle.writeList {
		isLost := !write.isEffective()
		if !isLost || len(write.receipts) > 0 {
			require.Equal(s.t, isLost, s.oracle.isNamedByLossRecord(write), write.version)
		}
	}
	require.Empty(s.t, s.state.PendingLosses)
	// Two faulty disks exceed what three data nodes tolerate.
	s.expectedChecker = CheckerDurability
}

func newScenarioWithoutThirdNode(t *testing.T) *scenario {
	s := newScenario(t, threeNodesAndWitness)
	s.commitWrite("all", newPut("bookings", "earlier", "1"))
	s.killNodes("c1")
	s.runFor(2 * time.Second)
	return s
}

func TestImageAndWipeLeaveALossRecord(t *testing.T) {
	s := newScenarioWithoutThirdNode(t)
	position := s.rollBackMajorityWrite()
	s.findNode("a1").wipeDisk()
	s.startNodes("a1,b1,c1")
	s.requireReportedLoss(position)
	require.Len(t, s.state.Losses, 1)
	require.True(t, s.state.Losses[0].IsPossible)
}

func TestImageAndDeclareLostLeaveALossRecord(t *testing.T) {
	s := newScenarioWithoutThirdNode(t)
	position := s.rollBackMajorityWrite()
	s.findNode("a1").wipeDisk()
	s.startNodes("b1,c1")
	s.declareAwaitedLost("a1")
	s.requireCondition(func() bool { return len(s.state.Losses) > 0 })
	s.startNodes("a1")
	s.requireReportedLoss(position)
}

func TestPendingLossOutlastsAnEpochThatNeverStarts(t *testing.T) {
	s := newScenarioWithoutThirdNode(t)
	earlier := s.commitWrite("majority", newPut("bookings", "earlier", "2")).Position
	s.rollBackMajorityWrite()
	s.findNode("a1").wipeDisk()
	heal := s.confineLog("b1")
	s.startNodes("a1,b1,c1")
	require.Equal(t, "b1", s.waitForElection(2))
	require.Equal(t, []metadata.PendingLoss{{Epoch: 1, AfterIndex: earlier.Index}}, s.state.PendingLosses)
	require.Empty(t, s.state.Losses)
	s.killNodes("b1")
	heal()
	s.startNodes("b1")
	s.requireReportedLoss(api.Position{Epoch: 1, Index: earlier.Index + 1})
	require.Len(t, s.state.Losses, 1)
}

// a1 starts once without its disk, which then returns with a weak write that the merge keeps.
func TestPendingLossOmitsAMergedWrite(t *testing.T) {
	s := newScenario(t, threeNodesAndWitness)
	s.confineLog("a1")
	position := s.commitWrite("async", newPut("events", "k", "1")).Position
	s.killNodes("a1,b1")
	s.network.removeAllFaults()
	holder := s.findNode("a1")
	holder.unmountDisk()
	s.startNodes("a1,b1")
	s.waitForLeader(2)
	require.Len(t, s.state.Losses, 1)
	require.True(t, s.state.Fences[0].HasPendingLoss)
	deletion := &metadata.OperatorCommand{Command: metadata.Command{DeleteLostWrites: 1}}
	applied := metadata.ReplicatedState{State: s.state}.ApplyProposal(&metadata.Proposal{Operator: deletion})
	require.Contains(t, applied.Results[0].Error, "still has a fence")
	require.NotNil(t, applied.State.FindLostWriteTable(1))
	holder.mountDisk()
	s.restartUntilLifted("a1")
	s.requireValue("events", "k", "1")
	require.Len(t, s.state.Losses, 2)
	require.Equal(t, position.Index, s.state.Losses[1].AfterIndex)
}

// rollBackDecisionOfAllNodes commits bookings/k under ALL CLUSTER, after it has waited for c1 for waitDuration. Only a1
// and b1 store its decision, or its copy. It then wipes a1, and gives b1 an image without that, which no stamp refutes.
func (s *scenario) rollBackDecisionOfAllNodes(waitDuration time.Duration) api.Position {
	restored, lagging := s.findNode("b1"), s.findNode("c1")
	s.commitWrite("all", newPut("bookings", "earlier", "1"))
	lagging.setStalled(true, host.QueueLog)
	request := newWrite(longAllScope, newPut("bookings", "k", "1"))
	request.ID = api.RequestID{1}
	write := s.startCall("a1", request)
	s.runFor(waitDuration)
	restored.setStalled(true, host.QueueControl)
	s.runFor(5 * time.Millisecond)
	image := s.takeImage(restored)
	s.blockCatchUp("c1")
	lagging.setStalled(false, host.QueueLog)
	position := s.requireSuccess(write).Receipt.Position
	restored.rollBackDisk(image)
	restored.setStalled(false, host.QueueControl)
	s.findNode("a1").wipeDisk()
	s.network.removeAllFaults()
	return position
}

func TestPendingLossNamesADroppedWriteBelowTheFork(t *testing.T) {
	for name, waitDuration := range map[string]time.Duration{
		"undecided": 10 * time.Millisecond, "suspended": 400 * time.Millisecond,
	} {
		for _, failsOverAgain := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ",failsOverAgain=", failsOverAgain), func(t *testing.T) {
				s := newScenario(t, threeNodesAndWitness)
				position := s.rollBackDecisionOfAllNodes(waitDuration)
				require.Equal(t, name == "suspended", s.eventCounts["write_suspended"] > 0)
				s.startNodes("a1,b1")
				if failsOverAgain {
					// The next leader inherits the frame that has dropped the write.
					leader := s.findNode(s.waitForElection(2))
					s.requireCondition(func() bool { return leader.disk.log.getLast().Epoch == 2 })
					leader.kill()
					require.Empty(t, s.state.Losses)
					leader.start()
				}
				s.requireReportedLoss(position)
				require.True(t, s.state.History.Contains(position))
				s.requireError(api.CodeLost, s.startCall("b1", api.Request{Kind: api.KindAwait, Position: position}))
				outcome := s.startCall("b1", api.Request{Kind: api.KindOutcome, ID: api.RequestID{1}})
				require.Equal(t, api.OutcomeNotFound, s.requireSuccess(outcome).Outcome)
				require.Len(t, s.state.Losses, 2)
				require.Equal(t, position.Index-1, s.state.Losses[1].AfterIndex)
				require.Equal(t, position.Index, s.state.Losses[1].LastIndex)
			})
		}
	}
}

// a1 starts once without its disk, which then returns with a majority write and a later weak one.
func TestPendingLossNamesAMajorityWriteBeforeAMergedOne(t *testing.T) {
	s := newScenarioWithoutThirdNode(t)
	holder, restored := s.findNode("a1"), s.findNode("b1")
	restored.setStalled(true, host.QueueLog)
	s.commitWrite("async", newPut("bookings", "weak", "1"))
	restored.setStalled(false, host.QueueLog)
	s.runFor(20 * time.Millisecond)
	restored.setStalled(true, host.QueueControl)
	s.runFor(5 * time.Millisecond)
	image := s.takeImage(restored)
	writes := s.startPipeline("a1", newWrite("majority", newPut("bookings", "k", "1")),
		newWrite("async", newPut("bookings", "weak", "2")))
	position := s.requireSuccess(writes[0]).Receipt.Position
	require.Less(t, position.Index, s.requireSuccess(writes[1]).Receipt.Position.Index)
	restored.rollBackDisk(image)
	restored.setStalled(false, host.QueueControl)
	holder.kill()
	holder.unmountDisk()
	s.startNodes("a1,b1,c1")
	s.waitForLeader(2)
	holder.mountDisk()
	s.restartUntilLifted("a1")
	s.requireValue("bookings", "weak", "2")
	s.requireReportedLoss(position)
}

// The merged copy of a weak write reaches only the leader, which is wiped, and a1, which returns as a recent image.
func TestLossOfAMergedCopyLeavesALossRecord(t *testing.T) {
	s := newScenario(t, threeNodesAndWitness)
	orphan, leader := s.createOrphan(newPut("events", "k", "1"))
	restored := s.findNode("a1")
	allowReports := s.blockChannel("a1", host.ChannelMerge)
	restored.start()
	s.runFor(time.Second)
	s.blockCatchUp(map[string]string{"b1": "c1", "c1": "b1"}[leader])
	s.runFor(time.Second)
	restored.setStalled(true, host.QueueControl)
	s.runFor(5 * time.Millisecond)
	image := s.takeImage(restored)
	allowReports()
	s.requireLift()
	s.requireValue("events", "k", "1")
	restored.rollBackDisk(image)
	restored.setStalled(false, host.QueueControl)
	s.findNode(leader).wipeDisk()
	s.network.removeAllFaults()
	s.startNodes("a1," + leader)
	s.waitForElection(3)
	position := orphan.Response.Receipt.Position
	require.True(t, s.state.IsLost(position), "%+v", s.state.Losses)
	require.False(t, s.state.IsLost(api.Position{Epoch: 1, Index: position.Index - 1}))
	s.expectedChecker = CheckerOrder // The wiped leader had applied the copy.
}

func TestSingleFaultsLeaveNoLossRecord(t *testing.T) {
	for name, injectFault := range map[string]func(*scenario, *node){
		"crash":      func(_ *scenario, n *node) { n.kill() },
		"clean stop": func(_ *scenario, n *node) { n.stopCleanly() },
		"wipe":       func(_ *scenario, n *node) { n.wipeDisk() },
		"power loss": func(s *scenario, _ *node) { s.killNodes("a1,b1,c1,w1") },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, threeNodesAndWitness)
			for _, n := range s.getNodes("a1,b1,c1,a1,b1,c1") {
				s.commitWrite("majority", newPut("bookings", "k", n.name))
				injectFault(s, n)
				s.startNodes("a1,b1,c1,w1")
				s.runFor(time.Second)
				s.requireCondition(s.isRecovered)
				s.requireValue("bookings", "k", n.name)
			}
			require.Empty(t, s.state.Losses)
		})
	}
}

// Every epoch's first grant names c1, whose disk was replaced in epoch 1.
func TestCrashDuringARebuildLeavesNoLossRecord(t *testing.T) {
	s := newScenario(t, threeNodesAndWitness)
	s.commitWrite("all", newPut("bookings", "k", "1"))
	rebuilt := s.findNode("c1")
	rebuilt.wipeDisk()
	s.confineLog("c1")
	rebuilt.start()
	s.runFor(3 * time.Second)
	leader := "a1"
	for epoch := uint64(2); epoch <= 4; epoch++ {
		s.killNodes(leader)
		s.startNodes(leader)
		leader = s.waitForLeader(epoch)
	}
	require.False(t, rebuilt.getMember().CaughtUp)
	require.Empty(t, s.state.Losses)
}

func TestDiskReplacedInAStoppedClusterLeavesNoLossRecord(t *testing.T) {
	for _, members := range []topology{threeNodes, threeNodesAndWitness, {5, 1, true}} {
		for index := range 3 {
			t.Run(fmt.Sprint(members, index), func(t *testing.T) {
				s := newScenario(t, members)
				s.commitWrite("all", newPut("bookings", "k", "1"))
				for _, n := range s.nodes {
					n.stopCleanly()
				}
				s.nodes[index].wipeDisk()
				for _, n := range s.nodes {
					n.start()
				}
				s.requireCondition(func() bool { return s.state.Epoch > 1 && s.isRecovered() })
				s.requireValue("bookings", "k", "1")
				require.Empty(t, s.state.Losses)
			})
		}
	}
}
