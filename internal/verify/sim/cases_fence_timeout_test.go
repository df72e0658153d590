package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/metadata"
)

const fenceTimeout = 5 * time.Second

func (s *scenario) setDeclareLostAfter(table string, timeout time.Duration) {
	s.propose(metadata.Command{AlterTable: &metadata.AlterTable{Name: table, DeclareLostAfter: &timeout}}, nil)
	s.requireCondition(func() bool { return s.state.FindTable(table).DeclareLostAfter == timeout })
}

func TestFenceExpiresAfterItsTimeoutAndTheLeaderKeepsItsWrites(t *testing.T) {
	for name, injectFault := range map[string]func(*node){
		"no fault":             func(*node) {},
		"second failover":      (*node).kill,
		"leader's clock ahead": func(leader *node) { leader.setWallError(time.Hour) },
		"leader's clock back":  func(leader *node) { leader.setWallError(-time.Hour) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, threeByThree)
			s.setDeclareLostAfter("events", fenceTimeout)
			orphan, leader := s.createOrphan(newPut("events", "k", "1"))
			position := orphan.Response.Receipt.Position
			s.runFor(3 * time.Second)
			injectFault(s.findNode(leader))
			s.runFor(1800 * time.Millisecond)
			require.False(t, s.state.Fences[0].IsExpired)
			s.runFor(2 * time.Second)
			require.Empty(t, s.state.Fences)
			require.True(t, s.state.IsLost(position))
			s.requireValue("events", "k", "")

			holder := s.findNode("a1")
			s.restartUntilLifted("a1")
			s.runFor(2 * time.Second)
			require.EqualValues(t, 1, holder.getMember().Incarnation)
			require.True(t, containsPosition(holder.disk.log.setAside, position))
		})
	}
}

func TestLeaderThatReturnsBeforeTheTimeoutLosesNothing(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.setDeclareLostAfter("events", fenceTimeout)
	s.createOrphan(newPut("events", "k", "1"))
	s.runFor(fenceTimeout - time.Second)
	s.requireMergeWithoutLoss()
}

func TestFenceExpiresOnlyIfEveryTableHasATimeout(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.setDeclareLostAfter("events", time.Second)
	s.confineLog("a1")
	s.commitWrite("async", newPut("bookings", "k", "1"))
	s.createOrphan(newPut("events", "k", "1"))
	s.runFor(fenceTimeout)
	require.False(t, s.state.Fences[0].IsExpired)
	s.setDeclareLostAfter("bookings", time.Second)
	s.requireCondition(func() bool { return len(s.state.Losses) == 1 })
}

func TestExpiredFenceStillAwaitsSynchronousWrites(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.setDeclareLostAfter("events", time.Second)
	s.confineLog("a1,a2")
	s.commitWrite("any_two", newPut("events", "k", "1"))
	s.confineLog("a1")
	s.commitWrite("async", newPut("events", "other", "1"))
	s.killNodes("a1,a2")
	s.runFor(fenceTimeout)
	require.True(t, s.state.Fences[0].IsExpired)
	s.startNodes("a2")
	s.requireMergeWithoutLoss()
	s.requireValue("events", "other", "1")
}

func TestFenceOfADroppedTableExpiresAfterItsTimeout(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.setDeclareLostAfter("events", fenceTimeout)
	s.setDeclareLostAfter("sailings", time.Second)
	heal := s.confineLog("a1")
	position := s.commitWrite("async", newPut("events", "k", "1")).Position
	for _, table := range []string{"events", "sailings"} {
		s.propose(metadata.Command{DropTable: table}, nil)
		s.requireCondition(func() bool { return s.state.FindTable(table) == nil })
	}
	s.killNodes("a1")
	heal()
	s.waitForLeader(2)
	s.runFor(fenceTimeout - time.Second)
	require.False(t, s.state.Fences[0].IsExpired)
	s.requireLift()
	require.True(t, s.state.IsLost(position))
}
