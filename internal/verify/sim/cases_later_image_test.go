package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/host"
)

// One of two data nodes serves alone, and rolls back. It then gets a later image, whose log has the lost frames as
// committed ones, and starts while no leader can be elected. F1054.
func TestRejectedImageAppliesNoFrameOutsideTheHistory(t *testing.T) {
	s := newScenario(t, twoDataNodes)
	holder := s.findNode("a1")
	s.confineLog("a1")
	s.requireCondition(func() bool { return len(s.state.Grants) == 2 })
	s.commitWrite("async", newPut("events", "k", "1"))
	s.runFor(time.Second)
	holder.setStalled(true, host.QueueControl)
	s.runFor(5 * time.Millisecond)
	earlier := s.takeImage(holder)
	for range 3 {
		s.commitWrite("async", newPut("events", "lost", "1"))
		s.runFor(5 * time.Millisecond)
	}
	later := s.takeImage(holder)
	holder.rollBackDisk(earlier)
	holder.setStalled(false, host.QueueControl)
	s.network.removeAllFaults()
	s.startNodes("a1")
	s.waitForLeader(2)
	s.requireCondition(func() bool { return len(s.state.Fences) == 0 })
	s.commitWrite("all", newPut("bookings", "k", "2"))
	s.runFor(2 * time.Second)
	require.Zero(t, s.eventCounts["disk_rejected"])

	holder.rollBackDisk(later)
	s.startNodes("a1")
	s.requireCondition(func() bool { return s.eventCounts["history_diverged"] > 0 })
	require.Equal(t, 1, s.eventCounts["disk_rejected"])
	s.waitForLeader(3)
	s.commitWrite("all", newPut("bookings", "other", "3"))
	s.requireValue("bookings", "k", "2")
}
