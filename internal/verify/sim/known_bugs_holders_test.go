package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

// These tests assert what the README lists as known issues, so each fails once its issue is fixed.
// See journal/bugs/f91-every-holder-fails.md and journal/bugs/f94-limits-of-weak-rules-and-quorums.md.

// Only a1 has recorded that a2 ran again after its clean stop.
func TestKnownBugF91ImageOfACleanStopAndWipeLeaveNoRecord(t *testing.T) {
	s := newScenario(t, threeNodes)
	s.killNodes("a3")
	s.runFor(2 * time.Second)
	restored := s.findNode("a2")
	restored.stopCleanly()
	image := s.takeImage(restored)
	restored.start()
	s.runFor(2 * time.Second)
	position := s.commitWrite("majority", newPut("bookings", "k", "1")).Position
	restored.rollBackDisk(image)
	s.findNode("a1").wipeDisk()
	s.startNodes("a1,a2,a3")
	s.runFor(5 * time.Second)
	require.False(t, s.state.History.Contains(position))
	require.Empty(t, s.state.PendingLosses)
	require.Empty(t, s.state.Losses)
	s.expectedChecker = CheckerOrder
}

func TestKnownBugF94WeakWriteIsReadBeforeItIsLost(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.confineLog("a1")
	s.commitUnsafeWrite("a1", "k", "1")
	s.requireValue("events", "k", "1")
	s.destroyLeader()
	s.declareLeaderLost()
	s.requireValue("events", "k", "")
}

func TestKnownBugF94RollbackOfOneOfTwoDataNodesNeedsRecover(t *testing.T) {
	s := newScenario(t, twoDataNodes)
	leader, replica := s.serveAlone()
	image := s.takeImage(leader)
	s.commitWrite("async", newPut("bookings", "k", "1"))
	s.runFor(time.Second)
	require.True(t, s.restoreImage(leader, image))
	replica.setStalled(false, host.QueueLog)
	leader.start()
	s.runFor(5 * time.Second)
	require.Equal(t, api.NoNode, s.state.Leader)
	s.expectsRecover = true
}

func TestKnownBugF94BareMajorityWaitsAfterACrash(t *testing.T) {
	s := newScenario(t, threeNodes)
	s.commitWrite("all", newPut("bookings", "k", "1"))
	s.killNodes("a1,a2,a3")
	s.startNodes("a1,a2")
	s.requireAwaited("a1", "a3")
	require.False(t, s.findNode("a1").process.holdsLease() || s.findNode("a2").process.holdsLease())
}
