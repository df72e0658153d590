package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/engine"
	"github.com/tervola/quorate/internal/host"
)

// This file scripts the executions for safeguards that random seeds seldom exercise.

// A node was unreachable when a grant opened. It then confirms a write, but the grant cannot be widened.
func TestIneligibleNodeDoesNotMeetGrant(t *testing.T) {
	s := newScenario(t, threeByThree)
	heal := s.isolateNodes("c3")
	s.runFor(time.Second)
	s.commitWrite("any_two", newPut("events", "k", "1"))
	s.runFor(50 * time.Millisecond)
	s.stallControlDisks(true)
	heal()
	s.runFor(200 * time.Millisecond) // c3 catches up from a peer.
	s.confineLog("a1,c3")
	write := s.startCall("a1", newWrite("any_two", newPut("events", "k", "2")))
	s.runFor(250 * time.Millisecond)
	require.Equal(t, newNodeSet(s.getNodes("a1,c3")...), s.oracle.writeList[1].holders)
	require.False(t, write.isCompleted())
}

// The members renew the old leader's lease without knowing that an epoch has begun, and then restart.
func TestRestartedMemberKeepsItsPromise(t *testing.T) {
	const replicas = "a2,a3,b1,b2,b3,c1,c2,c3"
	s := newScenario(t, threeByThree)
	heal := s.isolateNodes("a1")
	s.requireCondition(func() bool { return s.state.Epoch == 2 })
	controller, oldLeader := s.findNode("w1").process, s.findNode("a1").process
	controller.hasLostSendBuffers = true
	heal()
	s.requireCondition(oldLeader.holdsLease)
	s.isolateNodes("a1")
	s.killNodes(replicas)
	s.startNodes(replicas)
	controller.hasLostSendBuffers = false
	s.waitForElection(2)
	require.False(t, oldLeader.holdsLease())
}

// An orphan log holds a write that has a grant, and that write's abort record.
func TestAbortedOrphanIsNotMerged(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.confineLog("a1,a2")
	s.commitWrite("any_two", newPut("events", "k", "1"))
	s.confineLog("a1")
	s.requireError(api.CodeUnknown,
		s.startCall("a1", newWrite("ANY 2 CLUSTER ABORT ON (timeout=20ms)", newPut("events", "k", "2"))))
	s.killNodes("a1,a2")
	s.waitForLeader(2)
	s.restartUntilLifted("a1,a2")
	s.requireValue("events", "k", "1")
}

// One of a write's two holders is wiped and rejoins without receiving the log. Then the other crashes.
func TestEmptyIncarnationDoesNotCoverTheLog(t *testing.T) {
	s := newScenario(t, threeNodes)
	s.confineLog("a1,a2")
	s.commitWrite("majority", newPut("bookings", "k", "1"))
	s.confineLog("a1")
	s.findNode("a2").wipeDisk()
	s.findNode("a2").start()
	s.runFor(2 * time.Second)
	require.False(t, s.findNode("a2").getMember().Learner)
	s.killNodes("a1")
	s.runFor(3 * time.Second)
	require.Equal(t, api.NoNode, s.state.Leader)
}

// A node learns that it must truncate its log, and crashes before it can write its next disk stamp.
func TestTruncationWaitsForTheDiskStamp(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.isolateNodes("a1")
	second := s.waitForLeader(2)
	s.network.removeAllFaults()
	s.confineLog(second)
	old := s.findNode("a1")
	s.requireCondition(func() bool { return len(old.process.engineView.State.History) == 2 })
	old.setStalled(true, host.QueueControl)
	s.runFor(100 * time.Millisecond)
	old.kill()
	old.heal()
	s.requireCondition(func() bool { return s.eventCounts["log_truncated"] > 0 })
}

// A resend arrives just within the retention of request IDs, after the log was trimmed and all nodes restarted.
func TestRequestIDOutlivesTrimmingAndRestart(t *testing.T) {
	s := newScenario(t, twoNodes, func(options *engine.Options) { options.Replication.RetainBytes = 128 })
	first := s.startCall("a1", newWrite("", newIncrement("bookings", "k")))
	position := s.requireSuccess(first).Receipt.Position
	s.runFor(api.RequestIDRetention - 5*time.Second)
	require.Greater(t, s.findNode("b1").disk.log.base.Index, position.Index)
	for _, n := range s.nodes {
		n.kill()
		n.start()
	}
	require.Equal(t, position, s.requireSuccess(s.startCall(s.waitForLeader(2), first.Request)).Receipt.Position)
}
