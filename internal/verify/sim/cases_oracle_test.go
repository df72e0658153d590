package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

// Each test here produces a correct history that the oracle once rejected. The scenario's cleanup runs the oracle.

// The leader sends a receipt that never reaches the gateway, and then rolls back. a2 keeps a copy of the write (F293).
func TestWriteWithAnUndeliveredReceiptNeedsNoLossRecord(t *testing.T) {
	s := newScenario(t, threeByThree)
	leader := s.findNode("a1")
	s.confineLog("a1,a2")
	s.commitUnsafeWrite("b1", "k", "1")
	leader.setStalled(true, host.QueueControl)
	s.runFor(5 * time.Millisecond)
	image := s.takeImage(leader)
	s.blockChannel("a1", host.ChannelReply)
	write := s.startCall("b1", newWrite("async", newPut("events", "k", "2")))
	s.runFor(5 * time.Millisecond)
	logged := s.oracle.writeList[len(s.oracle.writeList)-1]
	require.NotEmpty(t, logged.receipts)
	s.killNodes("a1,a2")
	leader.rollBackDisk(image)
	leader.setStalled(false, host.QueueControl)
	s.network.removeAllFaults()
	s.waitForLeader(2)
	s.requireCondition(write.isCompleted)
	require.NotEqual(t, logged.version, write.Response.GetAcknowledged())
	s.restartUntilLifted("a1")
	s.startNodes("a2")
	s.runFor(time.Second)
	require.False(t, logged.isEffective())
	require.Empty(t, s.state.Losses)
}

// The query precedes its write, which is lost and listed. The lists are checked as in a run that needs
// `recover`, which never waits for the end of the reports (F295).
func TestOutcomeBeforeALostWriteMayBeNotFound(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.confineLog("a1")
	s.requireOutcome(api.OutcomeNotFound, api.KindOutcome, newIDWrite("alice", "k", "async"))
	s.commitUnsafeWrite("b1", "k", "1")
	s.destroyLeader()
	s.declareLost(s.findNode("a1"))
	s.requireLift()
	s.runFor(time.Second)
	require.Len(t, s.readLostWrites(1).Writes, 1)
	s.oracle.checkLostWriteLists()
	require.Zero(t, s.oracle.reportsEndedAt)
	require.Nil(t, s.failure)
}
