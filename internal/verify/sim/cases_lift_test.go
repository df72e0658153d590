package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/host"
)

// mergeImageWithoutLift has the leader merge a recent image of a1 and propose a lift without a loss. No LiftFence
// reaches the controller until heal. lastDisk is a copy of a1's disk, with the write that the image lacks.
func (s *scenario) mergeImageWithoutLift() (lastDisk *disk, heal func()) {
	s.t.Helper()
	holder := s.findNode("a1")
	image, _ := s.createOrphanAfterImage()
	lastDisk = s.takeImage(holder)
	holder.wipeDisk()
	s.requireFenceAfterRejoin()
	isLift, isProposed := matchPayload(host.ChannelControl, "LiftFence"), false
	heal = s.dropMessages(func(m *message) bool {
		isProposed = isProposed || isLift(m)
		return isLift(m)
	})
	holder.rollBackDisk(image)
	holder.start()
	s.requireCondition(func() bool { return isProposed })
	return lastDisk, heal
}

func TestDeclarationAfterAProposedLiftGetsALossRecord(t *testing.T) {
	for name, isLeaderInformed := range map[string]bool{"leader informed": true, "leader uninformed": false} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, threeByThree)
			_, heal := s.mergeImageWithoutLift()
			leader := s.findLeader()
			// The engine sees only states that are on its own disk.
			leader.setStalled(!isLeaderInformed, host.QueueControl)
			s.declareLostOn(s.findNode("w1"), s.findNode("a1"))
			s.requireCondition(func() bool { return s.state.Fences[0].Lost != 0 })
			s.runFor(10 * time.Millisecond)
			heal()
			s.runFor(100 * time.Millisecond)
			leader.setStalled(false, host.QueueControl)
			s.requireCondition(func() bool { return len(s.state.Fences) == 0 })
			require.Len(t, s.state.Losses, 1)
			require.Equal(t, s.oracle.writeList[0].version.Index, s.state.Losses[0].AfterIndex)
		})
	}
}

// The join of a successor shows that the merged files were an image.
func TestLongerLogAfterAProposedLiftIsMerged(t *testing.T) {
	s := newScenario(t, threeByThree)
	holder := s.findNode("a1")
	lastDisk, _ := s.mergeImageWithoutLift()
	holder.replaceDisk(lastDisk)
	holder.hasOldDisk = true
	s.requireFenceAfterRejoin()
	s.restartUntilLifted("a1")
	s.requireValue("events", "k", "2")
	require.Empty(t, s.state.Losses)
}
