package sim

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// mergeOnOneOfTwoNodes has b1 merge a1's orphan, a put of "2" to events/k. a1 cannot catch up, so only b1 has the copy.
func (s *scenario) mergeOnOneOfTwoNodes() *loggedWrite {
	s.t.Helper()
	s.commitWrite("async", newPut("events", "k", "1"))
	s.runFor(50 * time.Millisecond)
	orphan, _ := s.createOrphan(newPut("events", "k", "2"))
	write := s.oracle.writes[orphan.Response.Receipt.Position]
	s.blockCatchUp("a1")
	s.startNodes("a1")
	s.requireCondition(func() bool { return write.holders.Count() == 2 })
	return write
}

func TestOrphanOutlivesARollbackOfItsOnlyMergedCopy(t *testing.T) {
	s := newScenario(t, twoDataNodes)
	write, leader := s.mergeOnOneOfTwoNodes(), s.findNode("b1")
	s.runFor(20 * time.Millisecond)
	require.Equal(t, newNodeSet(leader), write.appliers)
	for leader.disk.log.getLast().Index >= write.appliedIndex {
		leader.dropLastFrames(1)
	}
	// Only b1 has applied the dropped frames, and its store has not flushed them, so their indexes are reused.
	maps.DeleteFunc(s.oracle.appliedFrames, func(index uint64, _ *loggedFrame) bool { return index >= write.appliedIndex })
	write.appliedIndex, write.appliers = 0, 0
	s.network.removeAllFaults()
	leader.start()
	s.waitForLeader(3)
	s.requireCondition(func() bool { return len(s.state.Fences) == 0 })
	s.runFor(20 * time.Millisecond)
	s.requireValue("events", "k", "2")
}

func TestFenceAwaitsASecondMergedCopyUntilDeclareLost(t *testing.T) {
	s := newScenario(t, twoDataNodes)
	s.mergeOnOneOfTwoNodes()
	s.killNodes("a1")
	s.runFor(blockedCatchUpDuration)
	require.Equal(t, "a1", s.state.FormatNodes(s.getLeaderStatus().Awaited[1]))
	s.declareLost(s.findNode("a1"))
	s.requireCondition(func() bool { return len(s.state.Fences) == 0 })
	s.runFor(20 * time.Millisecond)
	s.requireValue("events", "k", "2")
}
