package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The second write has read the first after its commit, and so names no dependency. Only the leader meets the first
// one's rule, and its disk rolls back, while a2 keeps both.
func TestMergeKeepsTheCommittedWriteThatAnOrphanHasRead(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.openTableGrant("async")
	s.openTableGrant("any_two")
	s.runFor(50 * time.Millisecond)
	s.stallControlDisks(true) // No disk stamp refutes the rollback.
	s.confineLog("a1,a2")
	first := s.commitWrite("async", newIncrement("events", "k"))
	require.Equal(t, []int64{2}, s.commitWrite("any_two", newIncrement("events", "k")).Results)
	s.killNodes("a1,a2")
	holder := s.findNode("a1")
	for holder.disk.log.getLast().Index >= first.Position.Index {
		holder.dropLastFrames(1)
	}
	s.stallControlDisks(false)
	s.network.removeAllFaults()
	holder.start()
	s.waitForLeader(2)
	s.restartUntilLifted("a2")
	require.True(t, s.oracle.writes[first.Position].isEffective())
	s.requireValue("events", "k", "2")
}
