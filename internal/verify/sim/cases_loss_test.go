package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

// createOrphanGap leaves a1 with the orphans k1 and k3 of epoch 1, but without k2. Only a2 has k1 and k2, and it is
// down. The caller starts a1.
func (s *scenario) createOrphanGap() (first api.Position) {
	s.confineLog("a1,a2")
	first = s.commitWrite("async", newPut("events", "k1", "1")).Position
	s.commitWrite("async", newPut("events", "k2", "1"))
	s.runFor(20 * time.Millisecond)
	s.confineLog("a1")
	s.commitWrite("async", newPut("events", "k3", "1"))
	holder := s.findNode("a1")
	holder.kill()
	s.confineLog("a2")
	require.Equal(s.t, "a2", s.waitForElection(2))
	holder.start()
	s.requireCondition(func() bool { return len(holder.disk.log.orphans) > 0 })
	s.killNodes("a1,a2")
	holder.dropLastFrames(1)
	s.network.removeAllFaults()
	s.waitForLeader(3)
	require.Less(s.t, s.state.Fences[0].AfterIndex, first.Index)
	return first
}

func TestGapInOrphanLogIsFilledFromAnotherHolder(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.createOrphanGap()
	s.startNodes("a1,a2")
	s.runFor(2 * time.Second)
	s.declareLost(s.findNode("a1"))
	s.restartUntilLifted("a1")
	require.Positive(t, s.eventCounts["orphan_gap_found"])
	for _, key := range []string{"k1", "k2", "k3"} {
		s.requireValue("events", key, "1")
	}
}

func TestGapInEveryOrphanLogEndsTheMerge(t *testing.T) {
	s := newScenario(t, threeByThree)
	first := s.createOrphanGap()
	s.findNode("a2").wipeDisk()
	for _, write := range s.oracle.writeList {
		if first.Less(write.version) {
			write.blockedHolders = newNodeSet(s.findNode("a1"))
		}
	}
	s.startNodes("a1,a2")
	s.runFor(2 * time.Second)
	s.declareLost(s.findNode("a1"))
	s.restartUntilLifted("a1")
	s.requireValue("events", "k1", "1")
	s.requireValue("events", "k3", "")
	require.Len(t, s.state.Losses, 1)
	require.Equal(t, first.Index, s.state.Losses[0].AfterIndex)
}

// The disk returns after a start without it, as it was before an ASYNC write. It is rejected because its incarnation
// was replaced. Every disk then equals that of the execution without the write, in which nothing may be reported.
func TestReplacementDoesNotRevealARollback(t *testing.T) {
	for name, hasWrite := range map[string]bool{"lost write": true, "no write": false} {
		t.Run(name, func(t *testing.T) {
			s := newScenarioWithoutMirrors(t, threeByThree)
			s.confineLog("a1")
			s.commitWrite("async", newPut("events", "k", "1"))
			holder := s.findNode("a1")
			holder.setStalled(true, host.QueueControl)
			s.runFor(5 * time.Millisecond)
			image, err := holder.disk.clone()
			require.NoError(t, err)
			if hasWrite {
				s.commitWrite("async", newPut("events", "k", "2"))
			}
			holder.rollBackDisk(image)
			holder.setStalled(false, host.QueueControl)
			s.network.removeAllFaults()
			s.waitForLeader(2)
			holder.unmountDisk()
			s.requireFenceAfterRejoin()
			holder.mountDisk()
			s.requireMergeWithoutLoss()
			require.EqualValues(t, 1, s.eventCounts["disk_rejected"])
		})
	}
}

// An image that the members' stamps refute gets no such excuse from the oracle.
func TestRefutedImageOfReplacedIncarnationNeedsALossRecord(t *testing.T) {
	s := newScenario(t, threeByThree)
	holder := s.findNode("a1")
	image, err := holder.disk.clone()
	require.NoError(t, err)
	s.commitWrite("", newPut("bookings", "k", "1"))
	s.runFor(500 * time.Millisecond)
	orphan, _ := s.createOrphan(newPut("events", "k", "1"))
	holder.unmountDisk()
	s.requireFenceAfterRejoin()
	holder.rollBackDisk(image)
	holder.unmountedDisk = nil
	s.requireFenceAfterRejoin()
	require.False(t, s.oracle.isLossExplained(s.oracle.writes[orphan.Response.Receipt.Position]))
}

// commitAndTear has a1 alone acknowledge two ASYNC writes, and damages the second before a stamp covers it.
func (s *scenario) commitAndTear() (kept api.Position) {
	s.confineLog("a1")
	kept = s.commitWrite("async", newPut("events", "k", "1")).Position
	holder := s.findNode("a1")
	holder.setStalled(true, host.QueueControl)
	s.runFor(5 * time.Millisecond)
	s.commitWrite("async", newPut("events", "k", "2"))
	holder.tearLastFrames(1)
	holder.setStalled(false, host.QueueControl)
	s.network.removeAllFaults()
	return kept
}

func TestDamagedLastRecordGetsALossRecord(t *testing.T) {
	for name, missesFailover := range map[string]bool{"before the failover": false, "after the failover": true} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, threeByThree)
			kept := s.commitAndTear()
			if missesFailover {
				s.waitForLeader(2)
			}
			s.startNodes("a1")
			s.requireCondition(func() bool { return len(s.state.Losses) > 0 })
			s.runFor(20 * time.Millisecond)
			s.requireValue("events", "k", "1")
			require.Equal(t, kept, api.Position{Epoch: s.state.Losses[0].Epoch, Index: s.state.Losses[0].AfterIndex})
			require.Zero(t, s.eventCounts["disk_rejected"])
			require.Zero(t, s.findNode("a1").disk.log.tornEpoch)
		})
	}
}

func TestTornEpochOutlivesACrashBeforeTheLift(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.commitAndTear()
	s.waitForLeader(2)
	s.blockChannel("a1", host.ChannelMerge)
	s.startNodes("a1")
	s.runFor(time.Second)
	s.killNodes("a1")
	s.restartUntilLifted("a1")
	require.Len(t, s.state.Losses, 1)
}

// No acknowledgement can rest on one torn append alone, although every node has one.
