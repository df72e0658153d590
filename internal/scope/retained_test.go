package scope

import (
	"strings"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

func TestRetainedRuleIsCompiledOnceForEachTopology(t *testing.T) {
	text := strings.Repeat("MAJORITY ORIGIN_GROUP AND ", 60) + "ANY 2 CLUSTER"
	groups := []Group{{Name: "a", Nodes: 0b0011}, {Name: "b", Nodes: 0b1100}}
	topologies := []Topology{{Groups: groups}, {Groups: groups, Leader: 2}, {Groups: groups[:1], Leader: 2}}
	var expected []Rule
	for _, topology := range topologies {
		rule, err := CompileRule(text, topology)
		require.NoError(t, err)
		expected = append(expected, rule)
	}
	RetainTexts([]string{text})
	defer RetainTexts(nil)
	for i, topology := range topologies {
		rule, err := CompileRule(text, topology)
		require.NoError(t, err)
		require.Equal(t, expected[i], rule)
		rule.Terms[0].Count = 0
		RetainTexts([]string{"ASYNC", text})
		again, err := CompileRule(text, topology)
		require.NoError(t, err)
		require.Equal(t, expected[i], again)
		require.Same(t, unsafe.StringData(rule.Text), unsafe.StringData(again.Text), "the rule was compiled again")
	}
	RetainTexts(nil)
	require.Nil(t, findRetainedText(text))
}
