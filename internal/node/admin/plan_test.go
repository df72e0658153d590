package admin

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/scope"
)

// newPlanner has three groups of three and a witness, and a1 as the leader.
func newPlanner(t *testing.T) *planner {
	members := []metadata.Member{{Name: "w1", Role: metadata.RoleWitness}}
	for _, name := range strings.Fields("a1 a2 a3 b1 b2 b3 c1 c2 c3") {
		members = append(members, metadata.Member{Name: name, Group: name[:1]})
	}
	tables := []metadata.Table{
		{Name: "bookings", MinimumRule: "MAJORITY CLUSTER"}, {Name: "events"}, {Name: "pairs", DefaultScope: "any_two"},
	}
	state, err := metadata.NewState("test", members, tables, nil)
	require.NoError(t, err)
	state.Epoch, state.Leader = 1, state.FindMember("a1").ID
	state.History = metadata.History{{Epoch: 1, FirstIndex: 1, Leader: state.Leader}}
	state.Grants = []metadata.Grant{
		{Epoch: 1, Rule: scope.NewBaseRule(state.GetVotingReplicas()), Eligible: state.GetVotingReplicas()},
	}
	return &planner{state: state, leader: &api.LeaderStatus{}}
}

func (p *planner) selectNames(t *testing.T, names string) api.NodeSet {
	if names == "" {
		return 0
	}
	nodes, err := selectNodes(p.state, strings.Fields(names))
	require.NoError(t, err)
	return nodes
}

func TestPlanFollowsTheLiveState(t *testing.T) {
	useGroupStrict := func(p *planner) { p.state.SentScopes = []string{"group_strict"} }
	for name, test := range map[string]struct {
		down, failed string
		prepare      func(*planner)
		expected     []string
	}{
		"one replica": {
			down: "c3", expected: []string{
				"leaders [a1]", "strict degraded MAJORITY CLUSTER", "all refused ALL CLUSTER", "group_strict none", "fences []",
			},
		},
		"the witness": {down: "w1", expected: []string{"strict none ALL CLUSTER", "all none"}},
		"an earlier failure": {
			down: "b", failed: "c1 w1", expected: []string{"leaders []", "async refused ASYNC", "majority of the members"},
		},
		"a leaving member counts toward the majority": {
			down: "w1", failed: "b1 c1 c2 c3", prepare: func(p *planner) { p.state.FindMember("c3").Leaving = true },
			expected: []string{"leaders []", "majority of the members"},
		},
		"the minimum rule ASYNC admits every rule": {
			down: "a1 b1", prepare: func(p *planner) { p.state.FindTable("pairs").MinimumRule = "ASYNC" },
			expected: []string{"fences [{pairs ANY 2 CLUSTER rule_in_use}]"},
		},
		"an unused floor": {
			down: "a2 a3", expected: []string{"leaders [a1]", "group_strict refused MAJORITY ORIGIN_GROUP"},
		},
		"a floor in use": {
			down: "a2 a3", prepare: useGroupStrict, expected: []string{
				"leaders [b1 b2 b3 c1 c2 c3]", "group_strict none", "fences []",
			},
		},
		"the leader": {down: "a1", expected: []string{"leaders [a2 a3]", "group_strict degraded", "fences []"}},
		"unequal successors": {
			down: "a b1", expected: []string{
				"group_strict degraded MAJORITY ORIGIN_GROUP true", "fences [{pairs ANY 2 CLUSTER rule_in_use}]",
			},
		},
		"a preferred group": {
			down: "a1", prepare: func(p *planner) { p.preferred = p.state.SelectGroup("c") },
			expected: []string{"leaders [c1 c2 c3]"},
		},
		"an operator's step": {
			down: "w1", prepare: func(p *planner) { p.state.FindScope("strict").OperatorStep = 1 },
			expected: []string{"{strict degraded"},
		},
		"an open grant and use": {down: "a1", expected: []string{"fences [{pairs ASYNC open_grant} {events ASYNC rule_in_use}]"}, prepare: func(p *planner) {
			compiled, _ := p.compileScope("async", p.state.Leader)
			rule := compiled.GetFloor()
			p.state.Grants = append(p.state.Grants, metadata.Grant{
				Rule: rule, Eligible: rule.GetNodes(), Tables: []api.TableID{p.state.FindTable("pairs").ID},
			})
			p.leader.Scopes = []api.ScopeStatus{{Name: "async", Commits: []api.CommitCount{{Rule: "ASYNC", Count: 1}}}}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPlanner(t)
			if test.prepare != nil {
				test.prepare(p)
			}
			reachable := ^p.selectNames(t, test.failed)
			plan := p.computePlan(availability{reachable, reachable & p.state.GetVotingReplicas(), 0}, p.selectNames(t, test.down))
			require.ElementsMatch(t, strings.Fields(test.failed), plan.Unavailable)
			for _, expected := range test.expected {
				require.Contains(t, fmt.Sprintf("leaders %v %s %v fences %v", plan.Leaders, plan.Cause, plan.Scopes, plan.Fences),
					expected)
			}
		})
	}
}

func TestPlanRejectsInvalidNames(t *testing.T) {
	state := newPlanner(t).state
	_, err := selectNodes(state, nil)
	require.ErrorContains(t, err, "down is required")
	for _, name := range []string{"", "d", "a4"} {
		_, err = selectNodes(state, []string{"a1", name})
		require.ErrorContains(t, err, "expected one of a, b, c, ")
	}
}

func TestPlanAcceptsAGroupOfReadReplicas(t *testing.T) {
	state, err := metadata.NewState("test", []metadata.Member{
		{Name: "a1", Group: "a"}, {Name: "dr1", Group: "dr", Role: metadata.RoleReadReplica},
	}, nil, nil)
	require.NoError(t, err)
	nodes, err := selectNodes(state, []string{"dr"})
	require.NoError(t, err)
	require.Equal(t, []string{"dr1"}, state.ListNodeNames(nodes))
	_, err = selectNodes(state, []string{"rd"})
	require.ErrorContains(t, err, "expected one of a, dr, a1, dr1")
}
