package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

// The leader acknowledges writes that its own disk lacks, and restarts within its lease.
func TestCase04RestartedLeaderNeverResumesItsEpoch(t *testing.T) {
	s := newScenario(t, threeByThree)
	leader := s.findLeader()
	leader.setStalled(true, host.QueueLog)
	s.commitWrite("majority", newPut("bookings", "k", "1"))
	receipt := s.commitWrite("majority", newPut("bookings", "k", "2"))
	leader.kill()
	require.Less(t, leader.disk.log.getLast().Index, receipt.Position.Index)
	leader.heal()
	s.waitForLeader(2)
	s.requireValue("bookings", "k", "2")
}

// dropFork has only a1 and b1 confirm a write. b1 succeeds a1, and fails before it has replicated anything.
func (s *scenario) dropFork() api.Position {
	s.confineLog("a1,b1")
	position := s.commitWrite("any_two", newPut("bookings", "k", "1")).Position
	s.killNodes("a1")
	require.Equal(s.t, "b1", s.waitForElection(2))
	require.True(s.t, s.state.History.Contains(position))
	s.killNodes("b1")
	s.network.removeAllFaults()
	s.waitForLeader(3)
	return position
}

// The second failover forks below the first, so the write leaves the history and must be merged.
func TestCase06LowerForkCutsHistoryAndFences(t *testing.T) {
	s := newScenario(t, threeByThree)
	position := s.dropFork()
	require.False(t, s.state.History.Contains(position))
	require.Len(t, s.state.Fences, 1)
	require.Less(t, s.state.Fences[0].AfterIndex, position.Index)
	s.restartUntilLifted("a1,b1")
	s.requireValue("bookings", "k", "1")
}

// A new leader's first entry is safe, but the close of the earlier grants has not committed.
func TestCase10NothingIsServedBeforeEarlierGrantsClose(t *testing.T) {
	s := newScenario(t, threeByThree)
	allowClose := s.dropMessages(matchPayload(host.ChannelControl, `"CloseEarlier":true`))
	s.killNodes("a1")
	read := s.startCall(s.waitForElection(2), newGet("bookings", "k"))
	s.runFor(time.Second)
	require.Positive(t, s.getLeaderStatus().SafeIndex)
	require.False(t, read.isCompleted())
	allowClose()
	s.requireSuccess(read)
}

// Of two data nodes with a witness, the leader crashes.
func TestCase14SecondOfTwoDataNodesServes(t *testing.T) {
	s := newScenario(t, twoNodes)
	s.commitWrite("", newPut("bookings", "k", "1"))
	s.killNodes("a1")
	require.Equal(t, "b1", s.waitForLeader(2))
	require.Equal(t, []int64{2}, s.commitWrite("group_strict", newIncrement("bookings", "k")).Results)
}

// Power fails on every node in the middle of an append.
func TestCase19TornTailsPassTheDiskCheck(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.commitWrite("", newPut("bookings", "k", "1"))
	for _, n := range s.nodes {
		n.setStalled(true, host.QueueLog)
	}
	s.startCall("a1", newWrite("", newPut("bookings", "other", "1")))
	s.runFor(300 * time.Millisecond)
	for _, n := range s.nodes {
		n.kill()
		n.heal()
	}
	require.Equal(t, 9, s.eventCounts["log_operation_interrupted"])
	s.waitForLeader(2)
	require.Zero(t, s.eventCounts["disk_rejected"])
	s.requireValue("bookings", "k", "1")
}

// The witness crashes while it is the controller.
func TestCase21WitnessCrashKeepsTheLeader(t *testing.T) {
	s := newScenario(t, threeByThree)
	require.Equal(t, s.findNode("w1").slot, s.findLeader().process.control.GetController())
	s.killNodes("w1")
	s.runFor(3 * time.Second)
	require.EqualValues(t, 1, s.commitWrite("", newPut("bookings", "k", "1")).Position.Epoch)
}
