package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

func TestLossRecordNamesTheWritesThatCommitWithoutADecision(t *testing.T) {
	s := newScenario(t, threeByThree)
	heal := s.confineLog("a1,a2,a3")
	s.commitWrite("ALL (a)", newPut("events", "decided", "1"))
	heal()
	s.runFor(200 * time.Millisecond)
	s.killNodes("a3")
	s.startCall("a1", newWrite("ALL (a)", newPut("events", "undecided", "1")))
	s.runFor(5 * time.Millisecond)
	s.killNodes("a1,a2")
	s.waitForLeader(2)
	for _, n := range s.getNodes("a1,a2,a3") {
		s.declareLost(n)
		s.runFor(100 * time.Millisecond)
	}
	s.requireLift()
	s.requireValue("events", "undecided", "1")
	expected := metadata.UndecidedWrites{Indexes: []uint64{s.oracle.writeList[1].version.Index}, Count: 1}
	require.Equal(t, expected, s.state.Losses[0].Undecided)
}

// mergeWriteOfTornSoleHolder has b1 store a write of which a1, a group by itself, tears its append. Both restart, and
// the next leader merges the write. a1 receives no frames until heal.
func (s *scenario) mergeWriteOfTornSoleHolder() (heal func()) {
	leader := s.findNode("a1")
	s.confineLog("a1,b1")
	s.commitWrite("group_strict", newPut("events", "k", "1"))
	s.runFor(5 * time.Millisecond)
	leader.setStalled(true, host.QueueLog)
	s.startCall("a1", newWrite("group_strict", newPut("events", "k", "2")))
	s.runFor(5 * time.Millisecond)
	s.killNodes("a1,b1")
	leader.disk.log.markTorn()
	leader.setStalled(false, host.QueueLog)
	s.network.removeAllFaults()
	s.waitForLeader(2)
	heal = s.dropMessages(matchChannels(matchOneWay(^newNodeSet(leader), newNodeSet(leader)), host.ChannelReplication))
	s.startNodes("b1,a1")
	s.requireFenceAwaits("a1")
	return heal
}

func TestFenceStandsUntilATornSoleHolderHasStoredTheMergedWrite(t *testing.T) {
	s := newScenario(t, topology{7, 1, true})
	heal := s.mergeWriteOfTornSoleHolder()
	s.requireError(api.CodeRefused, s.startCall(s.findLeader().name, newGet("events", "k")))
	heal()
	s.requireLift()
	s.requireValue("events", "k", "2")
	require.True(t, s.oracle.writeList[1].holders.Contains(s.findNode("a1").index))
}
