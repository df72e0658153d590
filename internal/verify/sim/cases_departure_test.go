package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

// forgetDeletion removes one of three members. The other two restart without the deletion's commit, but with a
// membership that shows it. Their disk checks then need the removed member, which is stopped.
func (s *scenario) forgetDeletion() (removed *node) {
	leader := s.findLeader()
	controller := s.nodes[leader.process.control.GetController()]
	removed = s.drawMember(func(n *node) bool { return n != controller && n != leader })
	follower := s.drawMember(func(n *node) bool { return n != controller && n != removed })
	removed.isRemovalRequested = true
	s.proposeOn(controller, metadata.Command{RemoveMember: removed.name}, nil)
	s.requireCondition(func() bool {
		return !s.hasGrant(func(grant metadata.Grant) bool { return grant.Eligible.Contains(removed.slot) })
	})
	follower.setStalled(true, host.QueueControl)
	s.requireCondition(func() bool { return removed.getMember() == nil })
	controller.setStalled(true, host.QueueControl)
	removed.kill()
	for _, n := range []*node{follower, controller} {
		n.kill()
		n.setStalled(false, host.QueueControl)
		n.start()
		s.runFor(200 * time.Millisecond)
	}
	for _, n := range []*node{follower, controller} {
		require.Equal(s.t, removed.name, n.process.control.GetMembership().Departing)
		require.NotNil(s.t, n.process.control.GetLatestState().FindMember(removed.name))
	}
	return removed
}

func TestDepartingMemberAnswersNodesThatForgotItsDeletion(t *testing.T) {
	s := newScenario(t, topology{1, 3, false})
	removed := s.forgetDeletion()
	removed.start()
	s.waitForLeader(2)
	s.commitWrite("majority", newPut("bookings", "k", "1"))
	s.requireCondition(func() bool { return !removed.isRunning() })
}

func TestDepartingMemberIsAwaitedUntilDeclaredLost(t *testing.T) {
	s := newScenario(t, topology{1, 3, false})
	removed := s.forgetDeletion()
	s.declareAwaitedLost(removed.name)
	s.waitForLeader(2)
	s.commitWrite("majority", newPut("bookings", "k", "1"))
}

// crashAllDuringDeletion removes a stopped one of five members, which lowers the rollback limit from 2 to 1. The other
// four crash before any has stored the deletion's commit, so their disk checks use 2, and await the removed member.
func (s *scenario) crashAllDuringDeletion() (removed *node) {
	leader := s.findLeader()
	controller := s.nodes[leader.process.control.GetController()]
	removed = s.drawMember(func(n *node) bool { return n != controller && n != leader })
	removed.kill()
	removed.isRemovalRequested = true
	s.proposeOn(controller, metadata.Command{RemoveMember: removed.name}, nil)
	s.requireCondition(func() bool { return removed.getMember() == nil })
	require.Equal(s.t, 1, s.getKnownRollbackLimit(nil))
	s.stallControlDisks(true)
	members := s.listMembers(matchAnyNode)
	for _, n := range members {
		n.kill()
	}
	for _, n := range members {
		n.heal()
	}
	s.runFor(5 * time.Second)
	for _, n := range members {
		require.NotNil(s.t, n.process.control.GetLatestState().FindMember(removed.name))
		require.True(s.t, n.process.control.GetAwaited().Contains(removed.slot))
	}
	return removed
}

func TestOperatorRestartsDepartingMemberUnderEarlierRollbackLimit(t *testing.T) {
	s := newScenario(t, topology{1, 5, false})
	s.crashAllDuringDeletion()
	s.healAndCheck()
	require.Equal(t, 1, s.eventCounts["wait_ended_by_departing_member"])
	require.Zero(t, s.eventCounts["wait_ended_by_departing_member_declaration"])
}

func TestOperatorDeclaresWipedDepartingMemberLost(t *testing.T) {
	s := newScenario(t, topology{1, 5, false})
	s.crashAllDuringDeletion().wipeDisk()
	s.healAndCheck()
	require.Equal(t, 1, s.eventCounts["wait_ended_by_departing_member_declaration"])
}

func TestSeedInWhichADepartingMemberHasNoControlRecords(t *testing.T) {
	t.Parallel()
	result := RunSeed(92176799, nil)
	require.Nil(t, result.Failure)
	require.True(t, result.IsFullyChecked)
}

// The waiver ends the wait. The deletion then commits before the BarMember, which finds no such member (F290).
func TestDeclarationOfDepartingMemberSucceeds(t *testing.T) {
	s := newScenario(t, topology{1, 5, false})
	removed := s.crashAllDuringDeletion()
	var results []error
	s.proposeOn(s.findWaiter(removed), metadata.Command{DeclareLost: removed.name}, func(err error) {
		results = append(results, err)
	})
	s.requireCondition(func() bool { return len(results) > 0 })
	require.NoError(t, results[0])
	s.waitForLeader(2)
	s.commitWrite("majority", newPut("bookings", "k", "1"))
}
