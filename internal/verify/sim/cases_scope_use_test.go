package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

// Under b1, which is alone in its group, MAJORITY ORIGIN_GROUP is one node.
func TestLeaderKeepsAScopeInUseAboveItsMinimumRule(t *testing.T) {
	const localMajority = "MAJORITY ORIGIN_GROUP"
	for name, test := range map[string]struct{ defaultScope, scope string }{
		"default scope": {localMajority, ""},
		"named scope":   {"majority", "group_strict"},
		"inline scope":  {"majority", localMajority},
	} {
		t.Run(name, func(t *testing.T) {
			table := metadata.Table{Name: "orders", DefaultScope: test.defaultScope, MinimumRule: "ANY 2 CLUSTER"}
			s := startPlacementScenario(t, topology{1, 3, true}, "b", table)
			write := newWrite(test.scope, newPut("orders", "k", "1"))
			s.requireSuccess(s.startCall("a1", write))
			s.proposeOn(s.findLeader(), metadata.Command{AddMember: &metadata.Member{Name: "b1", Group: "b"}}, nil)
			s.runFor(15 * time.Second)
			require.Contains(t, s.state.ListNodeNames(s.state.GetTopology().GetNodes()), "b1")
			s.requireLeader(1, "a")
			s.killNodes("a1")
			s.waitForLeader(2)
			s.requireLeader(2, "a")
			s.requireSuccess(s.startCall("a2", write))
		})
	}
}

func TestLeaderRecordsTheScopeUsesThatAChangeCouldEnd(t *testing.T) {
	table := metadata.Table{Name: "orders", DefaultScope: "majority", MinimumRule: "MAJORITY CLUSTER"}
	s := startPlacementScenario(t, threeByThree, "", table)
	s.requireError(api.CodeRefused, s.startCall("a1", newWrite("any_two", newPut("orders", "k", "1"))))
	s.commitWrite("all", newPut("orders", "k", "1"))
	s.commitWrite("majority", newPut("bookings", "k", "1"))
	s.commitWrite("ANY 6 CLUSTER", newPut("bookings", "k", "1"))
	s.runFor(time.Second)
	expected := []metadata.ScopeUse{
		{Scope: "ANY 6 CLUSTER"}, {Scope: "all", MinimumHash: metadata.HashMinimumRule(table.MinimumRule)},
	}
	require.Equal(t, expected, s.state.ScopeUses)
}

// Of three nodes, ANY 2 is a majority.
func TestScopeStaysValidWhenARemovalMakesAStepRedundant(t *testing.T) {
	const text = "MAJORITY CLUSTER DEGRADE ON (timeout=20ms) TO ANY 2 CLUSTER"
	s := startPlacementScenario(t, twoByTwo, "", metadata.Table{Name: "orders", DefaultScope: text})
	s.removeNode("b2")
	s.commitWrite("", newPut("orders", "k", "1"))
	s.commitWrite(text, newPut("bookings", "k", "1"))
}
