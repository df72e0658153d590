package scope

import (
	"math"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
	"pgregory.net/rapid"

	"github.com/tervola/quorate/internal/api"
)

var ruleGenerator = rapid.Custom(func(t *rapid.T) (rule Rule) {
	for range rapid.IntRange(1, 5).Draw(t, "termCount") {
		nodes := api.NodeSet(rapid.Uint64Range(1, uint64(allNodes)).Draw(t, "nodes"))
		rule.Terms = append(rule.Terms, Term{Nodes: nodes, Count: rapid.IntRange(1, nodes.Count()).Draw(t, "count")})
	}
	return rule
})

func TestImpliesMatchesEnumeration(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rules := rapid.SliceOfN(ruleGenerator, 12, 12).Draw(t, "rules")
		for _, rule := range rules {
			for _, other := range rules {
				expected := true
				for nodes := range allNodes + 1 {
					expected = expected && (!rule.IsMetBy(nodes) || other.IsMetBy(nodes))
				}
				require.Equal(t, expected, rule.Implies(other), "%v implies %v", rule, other)
			}
		}
	})
}

func TestImpliesIsExactForManyGroups(t *testing.T) {
	var topology Topology
	for i := range 21 {
		topology.Groups = append(topology.Groups, Group{Nodes: groupA << (3 * i)})
	}
	rule, err := CompileRule("MAJORITY FOR EACH GROUP IN CLUSTER", topology)
	require.NoError(t, err)
	assert.True(t, rule.Implies(NewRule("", topology.GetNodes(), 42)))
	assert.False(t, rule.Implies(NewRule("", topology.GetNodes(), 43)))
}

func TestFindIndexMatchesDefinition(t *testing.T) {
	const maxIndex = 6
	rapid.Check(t, func(t *rapid.T) {
		rule := ruleGenerator.Draw(t, "rule")
		eligible := allNodes.Without(api.NodeID(rapid.IntRange(0, 12).Draw(t, "ineligible")))
		var durable api.NodeIndexes
		copy(durable[:], rapid.SliceOfN(rapid.Uint64Range(0, maxIndex), 9, 9).Draw(t, "durable"))
		var expected uint64
		for index := range uint64(maxIndex + 1) {
			holders := eligible
			for node := range eligible.All() {
				if durable[node] < index {
					holders = holders.Without(node)
				}
			}
			if rule.IsMetBy(holders) {
				expected = index
			}
		}
		require.Equal(t, expected, rule.FindIndex(&durable, eligible))
	})
}

func TestFindIndexDoesNotAllocate(t *testing.T) {
	rule, durable := NewBaseRule(math.MaxUint64), &api.NodeIndexes{3, 1, 2}
	assert.Zero(t, testing.AllocsPerRun(10, func() { rule.FindIndex(durable, math.MaxUint64) }))
}

func TestFindVisibleIndexUsesOnlyVisibleTerms(t *testing.T) {
	applied := &api.NodeIndexes{7, 9, 8}
	assert.Equal(t, uint64(8), Rule{Terms: []Term{{groupA, 2, true}, {groupB, 1, false}}}.FindVisibleIndex(applied))
	assert.Equal(t, uint64(math.MaxUint64), NewBaseRule(allNodes).FindVisibleIndex(applied))
}

func TestFingerprintEncoding(t *testing.T) {
	assert.Equal(t, xxh3.Hash([]byte{0, 0xff, 1, 0, 0, 0, 0, 0, 0, 5}),
		Rule{Text: "ignored", Terms: []Term{{allNodes, 5, true}}}.Fingerprint())
	assert.Equal(t, xxh3.Hash([]byte{1, 2, 0, 0, 0, 0, 0, 0, 0, 1}),
		Rule{Async: true, Terms: []Term{{2, 1, false}}}.Fingerprint())
}
