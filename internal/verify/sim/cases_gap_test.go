package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/host"
)

// The other nodes hold the damaged frame, but a1 never learned that.
func TestWritesAfterADamagedReplicatedFrameAreMerged(t *testing.T) {
	s := newScenario(t, threeByThree)
	holder := s.findNode("a1")
	s.commitWrite("async", newPut("events", "k0", "1"))
	s.runFor(50 * time.Millisecond)
	s.blockDelivery("a1", host.ChannelReplication)
	replicated := s.commitWrite("async", newPut("events", "k1", "1")).Position
	s.runFor(5 * time.Millisecond)
	s.createOrphan(newPut("events", "k2", "1"))
	s.network.removeAllFaults()
	require.Equal(t, replicated.Index, s.state.Fences[0].AfterIndex)
	offset, _ := findFrameOffset(holder.disk.log.frames, replicated.Index)
	holder.destroyFrames(offset, offset+1)
	s.requireFenceAfterRejoin()
	s.declareLost(holder)
	s.requireLift()
	s.requireValue("events", "k2", "1")
}

// createGapBesideADestroyedDisk leaves a fence under any_two. The orphan log of a1 has a gap, and c3 has lost its disk.
func (s *scenario) createGapBesideADestroyedDisk() {
	s.confineLog("a1,a2")
	s.commitWrite("any_two", newPut("events", "k0", "1"))
	s.runFor(5 * time.Millisecond)
	s.confineLog("a1")
	for _, key := range []string{"k1", "k2", "k3"} {
		s.startCall("a1", newWrite("any_two", newPut("events", key, "1")))
		s.runFor(5 * time.Millisecond)
	}
	s.killNodes("a1,c3")
	s.findNode("c3").wipeDisk()
	s.network.removeAllFaults()
	s.waitForLeader(2)
	heal := s.blockChannel("a1", host.ChannelMerge)
	s.startNodes("a1,c3")
	log := s.findNode("a1").disk.log
	s.requireCondition(func() bool { return len(log.orphans[1]) > 2 })
	log.orphans[1] = slices.Delete(slices.Clone(log.orphans[1]), 1, 2)
	heal()
	s.requireCondition(func() bool { return s.eventCounts["orphan_gap_found"] > 0 })
	s.requireFenceAwaits("c3")
}

// F883: only the leader knows of the gap, so the operator follows its status.
func TestOperatorDeclaresTheDestroyedDiskThatAGapAwaits(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.createGapBesideADestroyedDisk()
	s.declareDestroyedDisksLost()
	s.requireLift()
	require.Len(t, s.state.Losses, 1)
}
