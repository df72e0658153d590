package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

// Each command is valid, and leaves every floor reachable, but the leader would refuse writes that it admits now.
func TestCommandThatRefusesAScopeInUseIsAnOutage(t *testing.T) {
	addNode := metadata.Command{AddMember: &metadata.Member{Name: "c1", Group: "c"}}
	removeNode := metadata.Command{RemoveMember: "b3"}
	for name, test := range map[string]struct {
		defaultScope, minimumRule, sentScope string
		command                              metadata.Command
		leader, expected                     string
	}{
		"scope alter": {
			defaultScope: "all", minimumRule: "MAJORITY CLUSTER", sentScope: "booking",
			command:  metadata.Command{AlterScope: &metadata.NamedScope{Name: "booking", Text: "ANY 2 CLUSTER"}},
			expected: `"booking" on tables such as "t" would be below the minimum rule MAJORITY CLUSTER`,
		},
		"removal": {
			defaultScope: "all", minimumRule: "ANY 4 CLUSTER", sentScope: "majority", command: removeNode,
			expected: "below the minimum rule ANY 4 CLUSTER",
		},
		"removal and an inline scope": {
			defaultScope: "all", sentScope: "ANY 6 CLUSTER", command: removeNode, expected: "would be invalid",
		},
		"addition": {
			defaultScope: "ANY 6 CLUSTER", minimumRule: "ALL CLUSTER", command: addNode,
			expected: `the default scope of table "t" would be below the minimum rule ALL CLUSTER`,
		},
		"addition of a group that does not lead": {
			defaultScope: "ALL ORIGIN_GROUP", minimumRule: "ANY 2 CLUSTER", command: addNode,
		},
		"switchover to that group": {
			defaultScope: "ALL ORIGIN_GROUP", minimumRule: "ANY 2 CLUSTER", command: addNode, leader: "c1",
			expected: "below the minimum rule ANY 2 CLUSTER",
		},
	} {
		t.Run(name, func(t *testing.T) {
			state := newTwoGroupState(t, metadata.Table{DefaultScope: test.defaultScope, MinimumRule: test.minimumRule})
			state.Scopes = append(state.Scopes, metadata.NamedScope{Name: "booking", Text: "MAJORITY CLUSTER"})
			if test.sentScope != "" {
				state.ScopeUses = []metadata.ScopeUse{{Scope: test.sentScope}}
				if test.minimumRule != "" {
					state.ScopeUses[0].MinimumHash = metadata.HashMinimumRule(test.minimumRule)
				}
			}
			after, err := state.PreviewCommand(test.command)
			require.NoError(t, err)
			nodes := []availability{{reachable: state.GetVotingReplicas(), confirming: state.GetVotingReplicas()}}
			if test.command.AddMember != nil {
				assumeCaughtUp(after.FindMember("c1"), nodes)
			}
			if test.leader != "" {
				after.Leader = after.FindMember(test.leader).ID
			}
			leader := api.LeaderStatus{Epoch: after.Epoch}
			for _, member := range after.Members {
				leader.Replicas = append(leader.Replicas, api.ReplicaStatus{Name: member.Name, State: "streaming"})
			}
			err, warnings := checkOutage(state, after, nodes...), listFloorWarnings(after, &leader)
			_, scopeErr := after.PreviewCommand(metadata.Command{CreateScope: &metadata.NamedScope{Name: "s", Text: "ALL (a)"}})
			require.NoError(t, scopeErr)
			if test.expected == "" {
				require.NoError(t, err)
				require.Empty(t, warnings)
				return
			}
			require.ErrorContains(t, err, test.expected)
			require.Len(t, warnings, 1)
		})
	}
}

func TestPlanCountsADefaultScopeBelowItsMinimumRuleAsRefused(t *testing.T) {
	state := newTwoGroupState(t, metadata.Table{DefaultScope: "any_two"})
	state.Tables[0].MinimumRule = "MAJORITY CLUSTER"
	p := planner{state: state, leader: &api.LeaderStatus{}}
	plan := p.computePlan(availability{reachable: state.GetVotingReplicas(), confirming: state.GetVotingReplicas()}, 0)
	require.Equal(t, api.EffectRefused, plan.Tables[0].Effect)
}
