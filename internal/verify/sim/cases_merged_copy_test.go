package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

// mergeOnOneOfTwoNodes has b1 merge a1's orphan, a put of "2" to events/k. a1 cannot catch up, so only b1 has the copy.
func (s *scenario) mergeOnOneOfTwoNodes() *loggedWrite {
	s.t.Helper()
	s.commitWrite("async", newPut("events", "k", "1"))
	s.runFor(50 * time.Millisecond)
	orphan, _ := s.createOrphan(newPut("events", "k", "2"))
	write := s.oracle.writes[orphan.Response.Receipt.Position]
	s.blockCatchUp("a1")
	// If a1 confirmed first, b1 would stop relying on its own disk, and apply the merged write only much later.
	heal := s.confineLog("a1")
	s.startNodes("a1")
	s.requireCondition(func() bool { return write.appliers != 0 })
	heal()
	return write
}

func TestOrphanOutlivesARollbackOfItsOnlyMergedCopy(t *testing.T) {
	s := newScenario(t, twoDataNodes)
	leader := s.findNode("b1")
	leader.disk.skipsRandomFlushes = true
	write := s.mergeOnOneOfTwoNodes()
	s.runFor(20 * time.Millisecond)
	require.Equal(t, newNodeSet(leader), write.appliers)
	for mergedIndex := write.appliedIndex; leader.disk.log.getLast().Index >= mergedIndex; {
		leader.dropLastFrames(1)
	}
	require.False(t, write.isEffective())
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

// The fence expires after a1 has offered its orphan, and before a1 has stored the merged copy.
func TestExpiredFenceAwaitsASecondMergedCopy(t *testing.T) {
	config := newScenarioConfig(twoDataNodes)
	config.tables = []metadata.Table{{Name: "events", DeclareLostAfter: 2 * time.Second}}
	s := startScenario(t, config)
	write := s.mergeOnOneOfTwoNodes()
	s.requireCondition(func() bool { return len(s.state.Fences) == 0 || s.state.Fences[0].IsExpired })
	s.runFor(blockedCatchUpDuration)
	require.Equal(t, "a1", s.state.FormatNodes(s.getLeaderStatus().Awaited[1]))
	require.True(t, s.findNode("a1").disk.holdsWrite(write.version))
	s.restartUntilLifted("a1")
	s.requireValue("events", "k", "2")
}

// a1 merges its own orphan while b1, which no grant of the fence names, is down.
func TestFenceAwaitsAMergedCopyOnANodeOutsideItsGrants(t *testing.T) {
	for name, isDeclared := range map[string]bool{"returned": false, "declared": true} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, twoDataNodes)
			s.createOrphan(newPut("events", "k", "2"))
			allowMerge := s.blockChannel("a1", host.ChannelMerge)
			s.startNodes("a1")
			s.requireCondition(func() bool { return len(s.state.Grants) == 1 })
			s.killNodes("b1")
			allowMerge()
			require.Equal(t, "a1", s.waitForLeader(3))
			s.runFor(blockedCatchUpDuration)
			require.Positive(t, s.eventCounts["orphan_merged"])
			require.Equal(t, "b1", s.state.FormatNodes(s.getLeaderStatus().Awaited[1]))
			if isDeclared {
				s.declareLost(s.findNode("b1"))
			} else {
				s.startNodes("b1")
			}
			s.requireCondition(func() bool { return len(s.state.Fences) == 0 })
			s.runFor(20 * time.Millisecond)
			s.requireValue("events", "k", "2")
			require.Empty(t, s.state.Losses)
		})
	}
}
