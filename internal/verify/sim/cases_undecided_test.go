package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

// loseGroupAfterUndecidedWrite sends a write whose floor needs the stopped node a3, kills the rest of group a, and
// declares that group lost.
func (s *scenario) loseGroupAfterUndecidedWrite(key, value string) {
	s.killNodes("a3")
	s.startCall("a1", newWrite("ALL (a)", newPut("events", key, value)))
	s.runFor(5 * time.Millisecond)
	s.killNodes("a1,a2")
	s.waitForLeader(2)
	for _, n := range s.getNodes("a1,a2,a3") {
		s.declareLost(n)
		s.runFor(100 * time.Millisecond)
	}
	s.requireLift()
}

func TestLossRecordNamesTheWritesThatCommitWithoutADecision(t *testing.T) {
	s := newScenario(t, threeByThree)
	heal := s.confineLog("a1,a2,a3")
	s.commitWrite("ALL (a)", newPut("events", "decided", "1"))
	heal()
	s.runFor(200 * time.Millisecond)
	s.loseGroupAfterUndecidedWrite("undecided", "1")
	s.requireValue("events", "undecided", "1")
	expected := metadata.UndecidedWrites{Indexes: []uint64{s.oracle.writeList[1].version.Index}, Count: 1}
	require.Equal(t, expected, s.state.Losses[0].Undecided)
}

// b1 stores a write of which a1, a group by itself, tears its append.
func TestOrphanCommitsOnceItsTornSoleHolderHasStoredIt(t *testing.T) {
	s := newScenario(t, topology{7, 1, true})
	leader := s.findNode("a1")
	s.confineLog("a1,b1")
	s.commitWrite("group_strict", newPut("events", "k", "1"))
	s.runFor(5 * time.Millisecond)
	leader.setStalled(true, host.QueueLog)
	s.startCall("a1", newWrite("group_strict", newPut("events", "k", "2")))
	s.runFor(5 * time.Millisecond)
	leader.isDiskFull = true // The interrupted append stores nothing.
	s.killNodes("a1,b1")
	leader.isDiskFull = false
	leader.disk.log.markTorn()
	leader.setStalled(false, host.QueueLog)
	s.network.removeAllFaults()
	s.waitForLeader(2)
	heal := s.dropMessages(matchChannels(matchOneWay(^newNodeSet(leader), newNodeSet(leader)), host.ChannelMerge))
	s.startNodes("b1,a1")
	s.requireFenceAwaits("a1")
	write := s.oracle.writeList[1]
	require.False(t, write.isEffective())
	heal()
	s.requireLift()
	s.requireValue("events", "k", "2")
	require.True(t, write.floorHolders.Contains(leader.index))
	require.Zero(t, s.state.Losses[0].Undecided.Count)
}

// F907: the leader that merges the write fails before the control plane has its name.
func TestUndecidedWriteIsNamedAlthoughTheMergingLeaderFails(t *testing.T) {
	s := newScenario(t, topology{4, 3, false})
	heal := s.confineLog("a1,a2,a3")
	s.commitWrite("ALL (a)", newPut("events", "decided", "1"))
	heal()
	s.runFor(200 * time.Millisecond)
	s.killNodes("a3")
	s.startCall("a1", newWrite("ALL (a)", newPut("events", "undecided", "1")))
	s.runFor(5 * time.Millisecond)
	s.killNodes("a1,a2")
	leader := s.waitForLeader(2)
	isProposal, hasProposed := matchPayload(host.ChannelControl, "AddUndecided"), false
	heal = s.dropMessages(func(m *message) bool {
		hasProposed = hasProposed || isProposal(m)
		return isProposal(m)
	})
	for _, n := range s.getNodes("a1,a2,a3") {
		s.declareLost(n)
		s.runFor(100 * time.Millisecond)
	}
	s.requireCondition(func() bool { return hasProposed })
	s.runFor(50 * time.Millisecond)
	s.killNodes(leader)
	s.waitForLeader(3)
	heal()
	s.requireLift()
	s.requireValue("events", "undecided", "1")
	expected := metadata.UndecidedWrites{Indexes: []uint64{s.oracle.writeList[1].version.Index}, Count: 1}
	require.Equal(t, expected, s.state.Losses[0].Undecided)
}
