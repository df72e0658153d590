package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/control"
	"github.com/tervola/quorate/internal/host"
)

// One execution wipes the only disk with a write, and later restores an image from just before it. In the other the
// write is never sent, and the disk returns after a failed mount, which must lift the fence without an operator or a
// loss record. Every disk then holds the same, so the first execution cannot be required to end differently.
func TestWipeBeforeARecentImageEqualsAFailedMount(t *testing.T) {
	for name, restoreImage := range map[string]func(*node, *disk){
		"wipe and image":                (*node).rollBackDisk,
		"wipe and image as a disk loss": (*node).replaceDiskWithImage,
		"failed mount":                  nil,
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenarioWithoutMirrors(t, threeByThree)
			holder := s.findNode("a1")
			s.confineLog("a1")
			s.commitWrite("async", newPut("events", "k", "1"))
			holder.setStalled(true, host.QueueControl)
			s.runFor(5 * time.Millisecond)
			image := s.takeImage(holder)
			returnDisk := holder.mountDisk
			if restoreImage != nil {
				s.commitWrite("async", newPut("events", "k", "2"))
				holder.wipeDisk()
				returnDisk = func() { restoreImage(holder, image) }
			} else {
				holder.kill()
				holder.unmountDisk()
			}
			holder.setStalled(false, host.QueueControl)
			s.network.removeAllFaults()
			s.requireFenceAfterRejoin()
			returnDisk()
			s.requireMergeWithoutLoss()
		})
	}
}

// An old image has overwritten a1's disk, so the recent files that follow it may be an image too.
func TestRecentImageAfterARefutedOneLiftsNoFence(t *testing.T) {
	for name, startsEmpty := range map[string]bool{"refuted by the disk check": false, "refuted by the fence": true} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, threeByThree)
			holder := s.findNode("a1")
			oldImage := s.takeImage(holder)
			s.commitWrite("", newPut("bookings", "k", "1"))
			s.runFor(2 * time.Second)
			recentImage, kept := s.createOrphanAfterImage()
			if startsEmpty {
				holder.wipeDisk()
				s.requireFenceAfterRejoin()
			}
			holder.rollBackDisk(oldImage)
			s.requireFenceAfterRejoin()
			holder.rollBackDisk(recentImage)
			s.requireFenceAfterRejoin()
			s.declareLost(holder)
			s.requireLossAfter(kept)
		})
	}
}

// In one execution an old image overwrites the only disk with a write, and a recent image follows, so the fence must
// await the operator. In the other the write is never sent, and the old image is mounted while the disk is absent.
// Every disk then holds the same, so the second execution cannot be required to end differently.
func TestOldImageDuringAFailedMountEqualsTwoImages(t *testing.T) {
	for name, isOverwritten := range map[string]bool{"two images": true, "failed mount": false} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, threeByThree)
			holder := s.findNode("a1")
			oldImage := s.takeImage(holder)
			s.runFor(2 * time.Second)
			s.confineLog("a1")
			kept := s.commitWrite("async", newPut("events", "k", "1")).Position
			holder.setStalled(true, host.QueueControl)
			s.runFor(5 * time.Millisecond)
			recentImage := s.takeImage(holder)
			returnDisk := holder.mountDisk
			if isOverwritten {
				s.commitWrite("async", newPut("events", "k", "2"))
				returnDisk = func() { holder.rollBackDisk(recentImage) }
			} else {
				holder.kill()
				holder.unmountDisk()
			}
			holder.rollBackDisk(oldImage)
			holder.setStalled(false, host.QueueControl)
			s.network.removeAllFaults()
			s.requireFenceAfterRejoin()
			returnDisk()
			s.requireFenceAfterRejoin()
			s.declareDestroyedDisksLost()
			s.requireLossAfter(kept)
		})
	}
}

// The oracle must still require a loss record wherever the cluster can tell the image from a disk after a failed mount.
func TestOracleAcceptsOnlyAnImageThatIsIndistinguishableFromTheVanishedDisk(t *testing.T) {
	t.Run("declared lost", func(t *testing.T) {
		s := newScenario(t, threeByThree)
		holder := s.findNode("a1")
		image, kept := s.createOrphanAfterImage()
		lost := s.oracle.writeList[len(s.oracle.writeList)-1]
		holder.wipeDisk()
		s.rejoinWithoutReport()
		holder.rollBackDisk(image)
		s.declareLost(holder)
		s.requireLossAfter(kept)
		require.False(t, lost.wasRolledBack)
	})
	t.Run("declared lost during the merge", func(t *testing.T) {
		s := newScenario(t, threeByThree)
		_, heal := s.mergeImageWithoutLift()
		lost := s.oracle.writeList[1]
		require.True(t, s.oracle.isLossExplained(lost))
		s.declareLost(s.findNode("a1"))
		s.requireCondition(func() bool { return s.state.Fences[0].Lost != 0 })
		require.False(t, s.oracle.isLossExplained(lost))
		heal()
	})
	t.Run("later stamp that no join has recorded", func(t *testing.T) {
		s := newScenario(t, threeByThree)
		holder := s.findNode("b1")
		image := s.takeImage(holder)
		s.runFor(time.Second)
		holder.wipeDisk()
		holder.rollBackDisk(image)
		require.Zero(t, holder.findRemountedIncarnation(control.ErrReplaced))
	})
	t.Run("write of a later incarnation", func(t *testing.T) {
		s := newScenario(t, threeByThree)
		holder := s.findNode("b1")
		holder.kill()
		image := s.takeImage(holder)
		holder.wipeDisk()
		holder.start()
		s.requireCondition(s.isRecovered)
		later := s.oracle.writes[s.commitWrite("all", newPut("bookings", "k", "1")).Position]
		holder.rollBackDisk(image)
		require.True(t, later.wasRolledBack)
		holder.start()
		s.runFor(time.Second)
		require.False(t, later.wasRolledBack)
	})
}
