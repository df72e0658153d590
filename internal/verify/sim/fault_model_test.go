package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

// These tests assert limits of the fault model in docs/guide/guarantees.md, which no implementation can remove.

// a3, which the write's floor needs, was dead before it was sent. But the survivors have the same files as after an
// acknowledged write. See journal/bugs/f92-undecided-writes-unnamed.md.
func TestFaultModelDeclareLostCommitsAWriteBelowItsFloor(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.commitWrite("ALL (a)", newPut("events", "k", "1"))
	s.loseGroupAfterUndecidedWrite("k", "2")
	s.requireValue("events", "k", "2")
}

// Only an unreachable node knows the ID, so its reuse looks like a new ID. See journal/bugs/f93-late-attempt.md.
func TestFaultModelIDOfAFencedWriteIsReused(t *testing.T) {
	s := newScenario(t, threeByThree)
	heal := s.confineLog("a1")
	s.requireSuccess(s.startCall("a1", newIDWrite("", "x", "async", newIncrement("events", "k"))))
	s.killNodes("a1")
	heal()
	s.waitForLeader(2)
	s.requireSuccess(s.startCall("b1", newIDWrite("", "x", "majority", newIncrement("bookings", "k"))))
	s.restartUntilLifted("a1")
	s.requireValue("events", "k", "1")
	s.requireValue("bookings", "k", "1")
}

// Only a1 has recorded that a2 ran again after its clean stop. See journal/bugs/f91-every-holder-fails.md.
func TestFaultModelImageOfACleanStopAndWipeLeaveNoRecord(t *testing.T) {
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

// The next three are in journal/bugs/f94-limits-of-weak-rules-and-quorums.md.

func TestFaultModelWeakWriteIsReadBeforeItIsLost(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.confineLog("a1")
	s.commitUnsafeWrite("a1", "k", "1")
	s.requireValue("events", "k", "1")
	s.destroyLeader()
	s.declareLeaderLost()
	s.requireValue("events", "k", "")
}

func TestFaultModelRollbackOfOneOfTwoDataNodesNeedsRecover(t *testing.T) {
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

func TestFaultModelBareMajorityWaitsAfterACrash(t *testing.T) {
	s := newScenario(t, threeNodes)
	s.commitWrite("all", newPut("bookings", "k", "1"))
	s.killNodes("a1,a2,a3")
	s.startNodes("a1,a2")
	s.requireAwaited("a1", "a3")
	require.False(t, s.findNode("a1").process.holdsLease() || s.findNode("a2").process.holdsLease())
}
