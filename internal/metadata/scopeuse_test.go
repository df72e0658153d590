package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// With b1 down, group_strict cannot commit under b2. Under a1 it can, except on the table with the minimum rule.
func TestUnreachableScopeRanksBelowOneThatOnlyAMinimumRuleRefuses(t *testing.T) {
	state := newTestState(t, "a1 b1 b2")
	state.Tables[0].MinimumRule = "MAJORITY CLUSTER"
	state.SentScopes = []string{"group_strict"}
	state.ScopeUses = []ScopeUse{{"group_strict", HashMinimumRule(state.Tables[0].MinimumRule)}}
	available := state.GetVotingReplicas().Without(state.FindMember("b1").ID)
	var ranker Ranker
	countUnmet := func(name string) UnmetFloors {
		return ranker.RankLeader(state, state.FindMember(name).ID, available, 0).Unmet
	}
	require.Negative(t, countUnmet("a1").CompareInUse(countUnmet("b2")))
}
