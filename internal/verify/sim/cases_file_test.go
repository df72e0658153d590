package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/engine"
	"github.com/tervola/quorate/internal/engine/merge"
	"github.com/tervola/quorate/internal/host"
)

func trimEagerly(options *engine.Options) { options.Replication.RetainBytes = 1 }

// createOrphanAfterTrim is createOrphan for a1 with a log that its store cannot be rebuilt from.
func (s *scenario) createOrphanAfterTrim() *node {
	holder := s.findNode("a1")
	s.commitWrite("", newPut("bookings", "k", "1"))
	s.requireCondition(func() bool { return holder.disk.log.base.Index > 0 })
	s.createOrphan(newPut("events", "k", "1"))
	return holder
}

func (s *scenario) requireMergeWithoutLoss() {
	s.t.Helper()
	s.restartUntilLifted("a1")
	s.requireValue("events", "k", "1")
	require.Empty(s.t, s.state.Losses)
}

// requireFenceAfterRejoin starts a1, whose new incarnation must not lift the fence.
func (s *scenario) requireFenceAfterRejoin() {
	s.t.Helper()
	s.findNode("a1").start()
	s.runFor(3 * time.Second)
	require.Greater(s.t, s.state.FindMember("a1").Incarnation, uint64(1))
	require.Len(s.t, s.state.Fences, 1)
}

// a1 has lost the write without a trace, and a2 has it in the log of a replaced incarnation.
func TestFenceAwaitsTheSuccessorOfAHolder(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.confineLog("a1,a2")
	s.commitWrite("any_two", newPut("events", "other", "1"))
	first, second := s.findNode("a1"), s.findNode("a2")
	first.setStalled(true, host.QueueControl)
	s.runFor(5 * time.Millisecond)
	image, err := first.disk.clone()
	require.NoError(t, err)
	s.commitWrite("any_two", newPut("events", "k", "1"))
	second.kill()
	first.rollBackDisk(image)
	first.setStalled(false, host.QueueControl)
	s.network.removeAllFaults()
	s.waitForLeader(2)
	first.start()
	s.runFor(time.Second)

	allowReports := s.blockChannel("a2", host.ChannelMerge)
	second.damageControlRecord()
	second.start()
	s.runFor(3 * time.Second)
	require.EqualValues(t, 1, s.state.FindMember("a1").Incarnation)
	require.EqualValues(t, 2, s.state.FindMember("a2").Incarnation)
	require.Len(t, s.state.Fences, 1)
	allowReports()
	s.requireCondition(func() bool { return len(s.state.Fences) == 0 })
	s.runFor(20 * time.Millisecond)
	s.requireValue("events", "k", "1")
}

func TestOrphansOutliveDamageToOtherFiles(t *testing.T) {
	damages := map[string]func(*node){"store": (*node).damageStore, "control": (*node).damageControlRecord}
	for name, damage := range damages {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, threeByThree, trimEagerly)
			damage(s.createOrphanAfterTrim())
			s.requireMergeWithoutLoss()
		})
	}
}

func TestDamageBelowTheStoreOnlyShortensTheLog(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.commitWrite("", newPut("bookings", "k", "1"))
	holder := s.findNode("a1")
	require.NoError(t, holder.process.store.Flush())
	s.createOrphan(newPut("events", "k", "1"))
	holder.destroyFrames(0, 1)
	s.requireMergeWithoutLoss()
	require.EqualValues(t, 1, s.state.FindMember("a1").Incarnation)
}

func TestDiskThatReturnsLateLiftsTheFence(t *testing.T) {
	s := newScenario(t, threeByThree, trimEagerly)
	holder := s.createOrphanAfterTrim()
	holder.unmountDisk()
	s.requireFenceAfterRejoin()
	holder.mountDisk()
	s.requireMergeWithoutLoss()
}

func TestOldImageThatReturnsLateLiftsNoFence(t *testing.T) {
	s := newScenario(t, threeByThree)
	holder := s.findNode("a1")
	image, err := holder.disk.clone()
	require.NoError(t, err)
	s.commitWrite("", newPut("bookings", "k", "1"))
	s.runFor(500 * time.Millisecond)
	s.createOrphan(newPut("events", "k", "1"))
	holder.wipeDisk()
	s.requireFenceAfterRejoin()
	holder.replaceDisk(image)
	holder.hasOldDisk = true
	s.requireFenceAfterRejoin()
}

func TestDiskThatReturnsAfterTheLossKeepsItsOrphans(t *testing.T) {
	s := newScenario(t, threeByThree)
	orphan, _ := s.createOrphan(newPut("events", "k", "1"))
	holder := s.findNode("a1")
	s.declareLost(holder)
	s.requireCondition(func() bool { return len(s.state.Losses) == 1 })
	holder.start()
	s.requireCondition(func() bool { return s.eventCounts["orphan_log_set_aside"] == 1 })
	require.True(t, holder.disk.holdsWrite(orphan.Response.Receipt.Position))
}

func TestDiskThatReturnsJustAfterDeclareLostIsMerged(t *testing.T) {
	s := newScenario(t, threeByThree)
	orphan, _ := s.createOrphan(newPut("events", "k", "1"))
	s.declareLost(s.findNode("a1"))
	s.runFor(100 * time.Millisecond)
	// The disk cannot be told from an image that lacks a later write, so the record begins after its last one.
	s.requireLossAfter(orphan.Response.Receipt.Position)
}

// The second holder of an ASYNC write reports while the leader is already merging the first one's shorter log.
func TestReportDuringALossyMergeIsUsed(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.commitWrite("async", newPut("events", "other", "1"))
	s.confineLog("a1,a2,a3")
	s.commitWrite("async", newPut("events", "other", "2"))
	s.runFor(20 * time.Millisecond)
	s.killNodes("a3")
	s.commitWrite("async", newPut("events", "k", "1"))
	s.runFor(20 * time.Millisecond)
	s.killNodes("a1,a2")
	s.network.removeAllFaults()
	s.waitForLeader(2)
	allowFetches := s.dropMessages(func(m *message) bool {
		return m.channel == host.ChannelMerge && merge.Kind(m.payload[0]) == merge.KindFetch
	})
	// The command goes to a random running node, and a3 would refuse it until it has joined.
	s.declareLost(s.findNode("a1"))
	s.findNode("a3").start()
	s.runFor(2 * time.Second)
	s.findNode("a2").start()
	s.runFor(time.Second)
	allowFetches()
	s.requireCondition(func() bool { return len(s.state.Fences) == 0 })
	s.runFor(20 * time.Millisecond)
	s.requireValue("events", "k", "1")
}

func TestDeletedOrphanLogIsNoticed(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.createOrphan(newPut("events", "k", "1"))
	holder := s.findNode("a1")
	allowMerge := s.blockChannel("a1", host.ChannelMerge)
	holder.start()
	s.requireCondition(func() bool { return len(holder.disk.log.orphans) > 0 })
	holder.kill()
	holder.deleteOrphanLog(1)
	allowMerge()
	s.requireFenceAfterRejoin()
}

func TestWholeLogOfAnInterimIncarnationLiftsNoFence(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.createOrphan(newPut("events", "k", "1"))
	holder := s.findNode("a1")
	holder.wipeDisk()
	s.requireFenceAfterRejoin()
	holder.kill()
	holder.damageControlRecord()
	s.requireFenceAfterRejoin()
}

func TestWritesAfterAGapAreKeptBeyondTheLossRecord(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.commitWrite("async", newPut("events", "k", "1"))
	s.runFor(20 * time.Millisecond)
	s.confineLog("a1")
	destroyed := s.commitWrite("async", newPut("events", "k", "2")).Position
	orphan, _ := s.createOrphan(newPut("events", "k", "3"))
	holder := s.findNode("a1")
	offset, _ := findFrameOffset(holder.disk.log.frames, destroyed.Index)
	holder.destroyFrames(offset, offset+1)
	s.network.removeAllFaults()
	s.requireFenceAfterRejoin()
	s.declareLost(holder)
	s.restartUntilLifted("a1")
	s.requireValue("events", "k", "1")
	require.True(t, holder.disk.holdsWrite(orphan.Response.Receipt.Position))
}
