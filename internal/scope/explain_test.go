package scope

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestExplainDescribesRules(t *testing.T) {
	every, none := []string{"a", "b", "c"}, []string{}
	for _, expected := range []StepExplanation{
		{Rule: "ALL CLUSTER", Survives: Tolerance{8, every}, Available: Tolerance{0, none}},
		{Rule: "MAJORITY CLUSTER", Survives: Tolerance{4, every}, Available: Tolerance{4, every}},
		{Rule: "MAJORITY FOR EACH GROUP IN CLUSTER", Survives: Tolerance{5, every}, Available: Tolerance{1, none}},
		{
			Rule: "MAJORITY ORIGIN_GROUP", Survives: Tolerance{1, []string{"a", "c"}},
			Available: Tolerance{1, []string{"a", "c"}}, MayFence: true,
		},
		{
			Rule: "MAJORITY ORIGIN_GROUP AND ANY 1 NOT ORIGIN_GROUP", Survives: Tolerance{2, every},
			Available: Tolerance{1, []string{"a", "c"}}, MayFence: true,
		},
		{Rule: "ANY 2 CLUSTER", Survives: Tolerance{1, none}, Available: Tolerance{7, every}, MayFence: true},
		{
			Rule: "ASYNC", Survives: Tolerance{0, []string{"a", "c"}}, Available: Tolerance{8, every}, MayFence: true,
			AtRisk: true,
		},
	} {
		compiled, err := Compile(expected.Rule, testTopology)
		require.NoError(t, err)
		expected.Timeout = "2s"
		assert.Equal(t, Explanation{expected.Rule, "b", every, []StepExplanation{expected}}, Explain(compiled, testTopology))
	}
}

func TestExplainMatchesEnumeration(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rule := ruleGenerator.Draw(t, "rule")
		survivedCount, toleratedCount := 9, 9
		for failed := range allNodes + 1 {
			if rule.IsMetBy(failed) {
				survivedCount = min(survivedCount, failed.Count()-1)
			}
			if !rule.IsMetBy(^failed) {
				toleratedCount = min(toleratedCount, failed.Count()-1)
			}
		}
		step := Explain(&Scope{Steps: []Step{{Rule: rule}}}, testTopology).Steps[0]
		require.Equal(t, survivedCount, step.Survives.NodeCount)
		require.Equal(t, toleratedCount, step.Available.NodeCount)
	})
}

func TestExplanationText(t *testing.T) {
	compiled, err := Compile(Builtins[0].Text, testTopology)
	require.NoError(t, err)
	text := Explain(compiled, testTopology).FormatText()
	assert.Contains(t, text, "If it is not met within 20ms, step 2 comes into force.")
	assert.Contains(t, text,
		"Step 2: MAJORITY CLUSTER\n  A write survives the loss of:  any 4 data nodes; any one whole group\n")
	assert.Contains(t, text, "If it is not met within 2s, the write is aborted.")
}
