package metadata

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/scope"
)

// Node sets of nineNodes.
const (
	setA1  api.NodeSet = 1 << 0
	setA2  api.NodeSet = 1 << 1
	setA3  api.NodeSet = 1 << 2
	setB1  api.NodeSet = 1 << 3
	groupA             = setA1 | setA2 | setA3
)

func newGroupGrant() Grant {
	return Grant{Rule: scope.NewRule("MAJORITY (a)", groupA, 2), Eligible: groupA, Tables: []api.TableID{1}}
}

func newAsyncGrant() Grant {
	rule := scope.NewRule("ASYNC", setA1, 1)
	rule.Async = true
	return Grant{Rule: rule, Eligible: setA1, Tables: []api.TableID{2}}
}

// newGrantsCommand closes every grant except the base grant and tableGrants.
func newGrantsCommand(s *State, tableGrants ...Grant) LeaderCommand {
	nodes := s.GetTopology().GetNodes()
	grants := append([]Grant{{Rule: scope.NewBaseRule(nodes), Eligible: nodes}}, tableGrants...)
	return LeaderCommand{
		Epoch: s.Epoch, SetGrants: &SetGrants{Sequence: s.GrantSequence + 1, Grants: grants, CloseEarlier: true},
	}
}

// newServingState returns epoch 1 of nineNodes, led by a1.
func newServingState(t *testing.T, tableGrants ...Grant) *State {
	s := newTestState(t, nineNodes)
	require.NoError(t, s.setLeader(&SetLeader{Epoch: 1, Reports: newReports(s, AllNodes, 0)}))
	require.NoError(t, s.applyLeaderCommand(new(newGrantsCommand(s, tableGrants...))))
	return s
}

// newReports returns reports from nodes whose logs end at index of epoch 1.
func newReports(s *State, nodes api.NodeSet, index uint64) (reports []SealReport) {
	for _, member := range s.Members {
		if nodes.Contains(member.ID) {
			position := api.Position{Epoch: min(index, 1), Index: index}
			reports = append(reports, SealReport{Node: member.ID, Incarnation: member.Incarnation, Run: 7, Position: position})
		}
	}
	return reports
}

func runFailover(t *testing.T, s *State, reports []SealReport) {
	require.NoError(t, s.beginEpoch(&BeginEpoch{Epoch: s.Epoch + 1, Successor: api.NoNode}))
	require.NoError(t, s.setLeader(&SetLeader{Epoch: s.Epoch, Reports: reports}))
}

func TestHistoryQueries(t *testing.T) {
	history := History{{Epoch: 1, FirstIndex: 1}, {Epoch: 3, FirstIndex: 11}}
	for text, expected := range map[string]bool{
		"0:0": true, "1:10": true, "1:11": false, "2:11": false, "3:10": false, "3:99": true,
	} {
		position, err := api.ParsePosition(text)
		require.NoError(t, err)
		require.Equal(t, expected, history.Contains(position), text)
	}
	for epoch, expected := range map[uint64]uint64{1: 10, 2: 0, 3: math.MaxUint64} {
		end, ok := history.FindEnd(epoch)
		require.Equal(t, expected, end)
		require.Equal(t, epoch != 2, ok)
	}
}

func TestCase6ForkDropLowersHistoryAndFence(t *testing.T) {
	s := newServingState(t, newAsyncGrant())
	runFailover(t, s, append(newReports(s, setB1, 1000), newReports(s, ^(setA1|setB1), 990)...))
	require.EqualValues(t, 3, s.Leader)
	require.EqualValues(t, 1000, s.Fences[0].AfterIndex)
	// Case 24: the fence cannot lift before the earlier grants close.
	require.ErrorIs(t, s.liftFence(&LiftFence{FenceEpoch: 1}), errIgnored)

	runFailover(t, s, newReports(s, ^(setA1|setB1), 990))
	require.Equal(t, History{{1, 1, 0}, {3, 991, 1}}, s.History)
	require.Len(t, s.Fences, 1)
	require.Len(t, s.Fences[0].Grants, 1)
	require.EqualValues(t, 990, s.Fences[0].AfterIndex)
	require.ErrorContains(t, s.dropTable("events"), "fenced")
	require.NoError(t, s.dropTable("bookings"))
}

func TestCase7And11FenceWaitsForEveryGrant(t *testing.T) {
	s := newServingState(t, newGroupGrant(), newAsyncGrant())
	runFailover(t, s, newReports(s, ^(setA1|setA2), 10))
	require.NoError(t, s.declareLost("a1", true))
	require.EqualValues(t, 2, s.FindMember("a1").Incarnation)
	// The successor of a1 reports, but does not account for its predecessor.
	require.False(t, s.Fences[0].IsAccountedBy(0, nil))
	_, awaited := s.Fences[0].Resolve(Coverage{Accounted: ^(setA1 | setA2)})
	require.Equal(t, setA2, awaited)

	abandoned, awaited := s.Fences[0].Resolve(Coverage{Accounted: ^setA1})
	require.Zero(t, awaited)
	require.NoError(t, s.applyLeaderCommand(new(newGrantsCommand(s))))
	lift := &LiftFence{FenceEpoch: 1, SurvivingIndex: 12, LostTables: ListGrantTables(abandoned)}
	require.NoError(t, s.liftFence(lift))
	require.ErrorIs(t, s.liftFence(lift), errIgnored)
	require.Equal(t, []Loss{{Epoch: 1, AfterIndex: 12, Tables: []api.TableID{2}}}, s.Losses)
}

func TestLiftFromBeforeADeclareLostIsIgnored(t *testing.T) {
	s := newServingState(t, newAsyncGrant())
	runFailover(t, s, newReports(s, ^setA1, 10))
	require.NoError(t, s.applyLeaderCommand(new(newGrantsCommand(s))))
	require.NoError(t, s.declareLost("a1", true))
	require.ErrorIs(t, s.liftFence(&LiftFence{FenceEpoch: 1, Basis: &LiftBasis{}}), errIgnored)
	require.NoError(t, s.liftFence(&LiftFence{FenceEpoch: 1, Basis: &LiftBasis{Lost: setA1}}))
}

// Every node reports, so the grant is covered. But a1 may have lost a commit decision that only it had stored.
func TestUncertainReportOfASoleHolderFencesItsTables(t *testing.T) {
	grant := Grant{Rule: scope.NewRule("ANY 1 (a)", groupA, 1), Eligible: groupA, Tables: []api.TableID{1}}
	for isUncertain, expectedFenceCount := range map[bool]int{false: 0, true: 1} {
		s := newServingState(t, grant)
		reports := newReports(s, AllNodes, 10)
		reports[0].Uncertain = isUncertain
		runFailover(t, s, reports)
		require.Len(t, s.Fences, expectedFenceCount)
	}
}

func TestWipedNodeIsAwaitedUntilDeclaredLost(t *testing.T) {
	for _, grant := range []Grant{newAsyncGrant(), newGroupGrant()} {
		s := newServingState(t, grant)
		runFailover(t, s, newReports(s, ^(setA1|setA2), 10))
		require.NoError(t, s.joinMember(&JoinRequest{Name: "a1", Previous: 1, Token: 5}))
		require.NoError(t, s.joinMember(&JoinRequest{Name: "a2", Previous: 1, Token: 5}))
		require.ErrorIs(t, s.joinMember(&JoinRequest{Name: "a2", Previous: 1, Token: 5}), errIgnored)
		_, awaited := s.Fences[0].Resolve(Coverage{Accounted: ^s.Fences[0].Replaced})
		require.Equal(t, grant.Eligible&(setA1|setA2), awaited)

		require.NoError(t, s.declareLost("a1", true))
		require.NoError(t, s.declareLost("a2", true))
		require.EqualValues(t, 3, s.MembershipVersion, "DeclareLost barred a successor")
		abandoned, _ := s.Fences[0].Resolve(Coverage{Accounted: ^s.Fences[0].Replaced})
		require.Equal(t, grant.Tables, ListGrantTables(abandoned))
	}
}

func TestSuccessorAccountsOnlyWithThePredecessorsLastStamp(t *testing.T) {
	s := newServingState(t, newAsyncGrant())
	runFailover(t, s, newReports(s, ^setA1, 10))
	last, interim := Stamp{1<<RunTimeBits + 7, 40}, Stamp{2<<RunTimeBits + 9, 3}
	require.NoError(t, s.joinMember(&JoinRequest{Name: "a1", Previous: 1, Token: 5, LastStamp: last}))
	s.FindMember("a1").CaughtUp = true
	require.NoError(t, s.joinMember(&JoinRequest{Name: "a1", Previous: 2, Token: 6, LastStamp: interim}))
	fence := &s.Fences[0]
	require.True(t, fence.IsAccountedBy(0, []Stamp{last}))
	require.True(t, fence.IsAccountedBy(0, []Stamp{interim, {last.Run, last.Counter + 1}}))
	require.False(t, fence.IsAccountedBy(0, []Stamp{{last.Run, last.Counter - 1}}), "an old image")
	require.False(t, fence.IsAccountedBy(0, []Stamp{interim}), "the interim incarnation never held the orphans")
}

func TestCase22NoGrantMeansNoFence(t *testing.T) {
	s := newServingState(t)
	runFailover(t, s, newReports(s, ^groupA, 10))
	require.Empty(t, s.Fences)
}

func TestCase12And28GrantCommands(t *testing.T) {
	s := newServingState(t, newAsyncGrant())
	closing := newGrantsCommand(s)
	require.NoError(t, s.applyLeaderCommand(&closing))
	require.NoError(t, s.applyLeaderCommand(new(newGrantsCommand(s, newAsyncGrant()))))
	require.ErrorIs(t, s.applyLeaderCommand(&closing), errIgnored)
	// Case 13: a table grant does not replace the last log grant.
	require.ErrorIs(t, s.setGrants(&SetGrants{Sequence: 9, Grants: []Grant{newGroupGrant()}}), errIgnored)

	late := newGrantsCommand(s)
	runFailover(t, s, newReports(s, ^setA1, 10))
	require.ErrorIs(t, s.applyLeaderCommand(&late), errIgnored)
	partial := newGrantsCommand(s)
	partial.SetGrants.CloseEarlier = false
	require.NoError(t, s.applyLeaderCommand(&partial))
	require.Len(t, s.Grants, 3)
}

func TestFailoverNeedsSealedMajorityAndLogCoverage(t *testing.T) {
	s := newServingState(t)
	require.Nil(t, s.ChooseLeader(newReports(s, 0b00_0001_1111, 10), 0), "5 of 10 members")
	reports := newReports(s, 0b10_0011_1110, 10)
	require.NotNil(t, s.ChooseLeader(reports, 0))
	require.NoError(t, s.joinMember(&JoinRequest{Name: "a2", Previous: 1, Token: 5}))
	require.Nil(t, s.ChooseLeader(reports, 0), "a barred incarnation")
	require.Nil(t, s.ChooseLeader(newReports(s, 0b10_0011_1110, 10), 0), "an incarnation that has not caught up")
}

func TestUnfitHolderLeadsOnlyIfCoverageNeedsIt(t *testing.T) {
	for _, holder := range []SealReport{{Unfit: true}, {Backlog: largeBacklog}} {
		holder.Node = 1
		holder.Incarnation = 1
		holder.Position = api.Position{Epoch: 1, Index: 20}
		s := newServingState(t)
		reports := append(newReports(s, ^(setA1|setA2), 10), holder)
		require.EqualValues(t, 2, s.ChooseLeader(reports, 0).Node)
		require.EqualValues(t, 1, newServingState(t, newGroupGrant()).ChooseLeader(reports, 0).Node)
	}
}

func TestIsolatedHolderIsOmittedEvenIfThatFencesTables(t *testing.T) {
	s := newServingState(t, newGroupGrant())
	holder := SealReport{Node: 1, Incarnation: 1, Position: api.Position{Epoch: 1, Index: 20}, Isolated: true}
	runFailover(t, s, append(newReports(s, ^(setA1|setA2), 10), holder))
	require.EqualValues(t, 2, s.Leader)
	require.Len(t, s.Fences, 1)
}

func TestRecoveredClusterSurvivesRestartOfItsOnlyHolder(t *testing.T) {
	previous := newServingState(t, newAsyncGrant())
	s, err := NewRecoveredState("recovered", previous.Members[:3], "a3", previous, api.Position{Epoch: 1, Index: 50})
	require.NoError(t, err)
	require.Equal(t, previous.Tables, s.Tables)
	require.ErrorIs(t, s.setLeader(&SetLeader{Epoch: 2, Reports: newReports(s, setA1|setA2, 0)}), errIgnored)
	require.NoError(t, s.setLeader(&SetLeader{Epoch: 2, Reports: newReports(s, setA3, 50)}))
	runFailover(t, s, newReports(s, setA3, 50))
	require.Equal(t, History{{1, 1, 0}, {3, 51, 2}}, s.History)
	require.Empty(t, s.Fences)
}

func TestLeavingMemberStaysWhileNeeded(t *testing.T) {
	s := newServingState(t, newAsyncGrant())
	require.NoError(t, s.removeMember("a1"))
	require.False(t, s.GetTopology().GetNodes().Contains(0))
	runFailover(t, s, newReports(s, ^setA1, 10))
	require.NoError(t, s.applyLeaderCommand(new(newGrantsCommand(s))))
	require.ErrorIs(t, s.deleteMember(&MemberIncarnation{0, 1}), errIgnored)
	require.NoError(t, s.liftFence(&LiftFence{FenceEpoch: 1}))
	require.NoError(t, s.deleteMember(&MemberIncarnation{0, 1}))

	require.ErrorContains(t, s.removeMember("w1"), `"a1" is still being removed`)
	require.NoError(t, s.confirmQuorum(&ConfirmQuorum{s.Epoch, s.MembershipVersion}))
	require.NoError(t, s.removeMember("w1"))
	require.NoError(t, s.deleteMember(&MemberIncarnation{9, 1}))
}

const nineNodes = "a1 a2 a3 b1 b2 b3 c1 c2 c3 w1"

// newTestState creates one member per name. The first letter is the group, and group w is the witness.
func newTestState(t testing.TB, names string) *State {
	var members []Member
	for name := range strings.FieldsSeq(names) {
		members = append(members, Member{Name: name, Group: name[:1], Role: NewRole(name[0] == 'w', false)})
	}
	state, err := NewState("test", members, []Table{{Name: "bookings"}, {Name: "events"}}, nil)
	require.NoError(t, err)
	return state
}

func TestDelayedGrantNamesNoDeletedMember(t *testing.T) {
	s := newServingState(t)
	delayed := newGrantsCommand(s, newGroupGrant())
	s.Members = slices.DeleteFunc(s.Members, func(member Member) bool { return setA3.Contains(member.ID) })
	require.NoError(t, s.applyLeaderCommand(&delayed))
	require.Len(t, s.Grants, 2)
	require.Zero(t, (s.Grants[0].Eligible|s.Grants[1].Eligible)&setA3)
}

func TestOldImageKeepsALaterImageFromAccounting(t *testing.T) {
	last := Stamp{Run: 1 << RunTimeBits, Counter: 7}
	for _, found := range []Stamp{last, {Run: last.Run, Counter: last.Counter - 1}} {
		predecessor := Predecessor{Incarnation: 1, Stamp: last}
		predecessor.observeSuccessor(&JoinRequest{InheritedStamp: found}, 1)
		fence := Fence{Replaced: 1, Predecessors: map[api.NodeID]Predecessor{0: predecessor}}
		require.Equal(t, found == last, fence.IsAccountedBy(0, []Stamp{last}))
	}
}
