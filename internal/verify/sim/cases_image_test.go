package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/engine/merge"
	"github.com/tervola/quorate/internal/host"
)

func (s *scenario) takeImage(n *node) *disk {
	s.t.Helper()
	image, err := n.disk.clone()
	require.NoError(s.t, err)
	return image
}

// The only disk with the ASYNC write is gone for good, whichever images follow it. So the fence must await the
// operator, and the simulated operator must declare a1 lost when the scenario ends.
func TestRepeatedImagesLeaveTheFenceToTheOperator(t *testing.T) {
	s := newScenario(t, topology{2, 1, true})
	holder := s.findNode("a1")
	firstImage, firstImageCopy := s.takeImage(holder), s.takeImage(holder)
	s.commitWrite("", newPut("bookings", "k", "1"))
	s.runFor(500 * time.Millisecond)
	s.createOrphan(newPut("events", "k", "1"))
	require.True(t, s.restoreImage(holder, firstImageCopy))
	s.requireFenceAfterRejoin()
	secondImage := s.takeImage(holder)
	require.True(t, s.restoreImage(holder, firstImage))
	require.True(t, s.restoreImage(holder, secondImage))
	s.requireFenceAfterRejoin()
	require.EqualValues(t, 2, holder.getMember().Incarnation)
	awaited := s.getLeaderStatus().Awaited[1]
	require.Equal(t, "a1", s.state.FormatNodes(awaited))
}

// createOrphanAfterImage has a1 alone acknowledge two ASYNC writes, of which the image lacks the second. No stamp
// tells the image from the disk. a1 is then stopped.
func (s *scenario) createOrphanAfterImage() (image *disk, kept api.Position) {
	s.t.Helper()
	holder := s.findNode("a1")
	s.confineLog("a1")
	kept = s.commitWrite("async", newPut("events", "k", "1")).Position
	holder.setStalled(true, host.QueueControl)
	s.runFor(5 * time.Millisecond)
	image = s.takeImage(holder)
	s.commitWrite("async", newPut("events", "k", "2"))
	holder.kill()
	holder.setStalled(false, host.QueueControl)
	s.network.removeAllFaults()
	return image, kept
}

// requireLossAfter starts a1, and checks that its writes are merged up to kept, and reported as lost beyond it.
func (s *scenario) requireLossAfter(kept api.Position) {
	s.t.Helper()
	s.restartUntilLifted("a1")
	s.requireValue("events", "k", "1")
	require.Len(s.t, s.state.Losses, 1)
	require.Equal(s.t, kept, api.Position{Epoch: s.state.Losses[0].Epoch, Index: s.state.Losses[0].AfterIndex})
}

// rejoinWithoutReport starts a1 as a new incarnation whose reports the leader does not get.
func (s *scenario) rejoinWithoutReport() {
	s.t.Helper()
	s.blockChannel("a1", host.ChannelMerge)
	s.requireFenceAfterRejoin()
}

func TestRecentImageOfADeclaredNodeGetsALossRecord(t *testing.T) {
	preparations := map[string]func(*scenario, *node){
		"stopped": func(*scenario, *node) {},
		"replaced by an empty node": func(s *scenario, holder *node) {
			holder.wipeDisk()
			s.rejoinWithoutReport()
		},
		"replaced by a node with its log": func(s *scenario, holder *node) {
			holder.damageControlRecord()
			s.rejoinWithoutReport()
		},
	}
	for name, prepare := range preparations {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, threeByThree)
			holder := s.findNode("a1")
			image, kept := s.createOrphanAfterImage()
			s.waitForLeader(2)
			prepare(s, holder)
			holder.rollBackDisk(image)
			s.declareLost(holder)
			s.runFor(200 * time.Millisecond)
			s.requireLossAfter(kept)
		})
	}
}

// The leader has begun to merge the image's orphans, and expects no loss.
func TestDeclarationDuringAMergeGetsALossRecord(t *testing.T) {
	s := newScenario(t, threeByThree)
	holder := s.findNode("a1")
	image, kept := s.createOrphanAfterImage()
	holder.wipeDisk()
	s.requireFenceAfterRejoin()
	s.dropMessages(func(m *message) bool {
		return m.channel == host.ChannelMerge && merge.Kind(m.payload[0]) == merge.KindFetch
	})
	holder.rollBackDisk(image)
	s.requireFenceAfterRejoin()
	s.declareLost(holder)
	s.runFor(100 * time.Millisecond)
	s.requireLossAfter(kept)
}

// The failover itself awaits a1, so the declaration precedes the fence.
func TestRecentImageOfANodeDeclaredBeforeTheFenceGetsALossRecord(t *testing.T) {
	s := newScenario(t, topology{1, 3, false})
	image, kept := s.createOrphanAfterImage()
	s.findNode("a1").rollBackDisk(image)
	s.killNodes("a2")
	s.startNodes("a2")
	s.declareAwaitedLost("a1")
	s.waitForLeader(2)
	// a1 and the restarted a2 also met the log grant, which gives the first and the last record.
	require.Len(t, s.state.Losses, 1)
	s.restartUntilLifted("a1")
	s.requireValue("events", "k", "1")
	require.Len(t, s.state.Losses, 3)
	require.Equal(t, []string{"bookings", "sailings"}, s.state.GetTableNames(s.state.Losses[0].Tables))
	require.True(t, s.state.Losses[1].IsListed)
	for _, loss := range s.state.Losses[1:] {
		require.Equal(t, kept, api.Position{Epoch: loss.Epoch, Index: loss.AfterIndex})
		require.Equal(t, []string{"events"}, s.state.GetTableNames(loss.Tables))
	}
}

// A successor has started from the disk, and what it has found there refutes the image.
func TestImageThatReplacesASuccessorLiftsNoFence(t *testing.T) {
	damages := map[string]func(*node){
		"control": (*node).damageControlRecord,
		"last frame": func(n *node) {
			n.destroyFrames(len(n.disk.log.frames)-1, len(n.disk.log.frames))
		},
	}
	for name, damage := range damages {
		for _, precedesFence := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, precedesFence=%v", name, precedesFence), func(t *testing.T) {
				s := newScenario(t, threeByThree)
				holder := s.findNode("a1")
				image, kept := s.createOrphanAfterImage()
				if !precedesFence {
					s.waitForLeader(2)
				}
				damage(holder)
				s.rejoinWithoutReport()
				holder.rollBackDisk(image)
				s.network.removeAllFaults()
				s.requireFenceAfterRejoin()
				s.declareLost(holder)
				s.requireLossAfter(kept)
			})
		}
	}
}

// Each successor starts from the files of the one before.
func TestSecondSuccessorLiftsTheFenceWithoutALoss(t *testing.T) {
	s := newScenario(t, threeByThree)
	holder := s.findNode("a1")
	s.createOrphan(newPut("events", "k", "1"))
	holder.damageControlRecord()
	s.rejoinWithoutReport()
	holder.kill()
	holder.damageControlRecord()
	s.requireMergeWithoutLoss()
	require.EqualValues(t, 3, holder.getMember().Incarnation)
}

// The image is as recent as the disk, so it passes the disk check, and the recovery must not await its replacement.
func TestImageBeforeTheFirstStateIsNotTakenForRefuted(t *testing.T) {
	t.Parallel()
	s := &scenario{simulation: newSimulation(newScenarioConfig(topology{2, 2, true}), newRandomSource(1), nil), t: t}
	s.findNode("b1").wipeDisk()
	witness := s.findNode("w1")
	require.True(t, s.restoreImage(witness, s.takeImage(witness)))
	s.healAndCheck()
	require.Nil(t, s.failure)
	require.EqualValues(t, 1, witness.getMember().Incarnation)
}

// a1 meets the rule alone, and loses only the frame with the decision of an acknowledged write.
func TestWriteOutlivesARollbackOfItsOnlyDecision(t *testing.T) {
	for name, test := range map[string]struct{ isReplicated, missesFailover, failsAgain bool }{
		"inherited":       {},
		"inherited twice": {failsAgain: true},
		"orphan":          {missesFailover: true},
		"intent":          {missesFailover: true, isReplicated: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, topology{3, 1, true})
			holder := s.findNode("a1")
			heal := s.confineLog("a1")
			s.commitWrite("group_strict", newPut("events", "k", "1"))
			holder.setStalled(true, host.QueueControl)
			if test.isReplicated {
				heal()
				s.runFor(150 * time.Millisecond)
			}
			s.runFor(5 * time.Millisecond)
			write := s.startCall("a1", newWrite("group_strict", newPut("events", "k", "2")))
			isLogged := func() bool { return s.oracle.writeList[len(s.oracle.writeList)-1].loggedAt >= write.invokedAt }
			s.requireCondition(isLogged)
			s.confineLog("a1")
			position := s.requireSuccess(write).Receipt.Position
			holder.dropLastFrames(1)
			require.Equal(t, position, holder.disk.log.getLast())
			holder.setStalled(false, host.QueueControl)
			if test.missesFailover {
				s.waitForLeader(2)
				require.Equal(t, test.isReplicated, s.state.Fences[0].AfterIndex == position.Index)
			}
			if test.failsAgain {
				holder.start()
				require.Equal(t, "a1", s.waitForElection(2))
				s.requireCondition(func() bool { return holder.disk.log.getLast().Epoch == 2 })
				holder.kill()
			}
			s.restartUntilLifted("a1")
			s.runFor(time.Second)
			s.requireValue("events", "k", "2")
		})
	}
}
