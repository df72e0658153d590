package scope

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

const (
	groupA, groupB, groupC api.NodeSet = 0o007, 0o070, 0o700
	allNodes                           = groupA | groupB | groupC
)

// testTopology has its leader in group b.
var testTopology = Topology{Groups: []Group{{"a", groupA}, {"b", groupB}, {"c", groupC}}, Leader: 4}

var validRules = []struct {
	text, canonicalText string
	terms               []Term
}{
	{"all cluster", "ALL CLUSTER", []Term{{allNodes, 9, false}}},
	{" Majority\r\n\tCluster on DURABLE ", "MAJORITY CLUSTER", []Term{{allNodes, 5, false}}},
	{"\ufeffANY 02(A,c,a)", "ANY 2 (a, c)", []Term{{groupA | groupC, 2, false}}},
	{"MAJORITY (a, b)", "MAJORITY (a, b)", []Term{{groupA | groupB, 4, false}}},
	{"all origin_group on Visible", "ALL ORIGIN_GROUP ON visible", []Term{{groupB, 3, true}}},
	{
		"majority origin_group and any 1 not origin_group", "MAJORITY ORIGIN_GROUP AND ANY 1 NOT ORIGIN_GROUP", []Term{
			{groupB, 2, false}, {groupA | groupC, 1, false},
		},
	},
	{"any 1 for each group (c, a)", "ANY 1 FOR EACH GROUP (c, a)", []Term{{groupC, 1, false}, {groupA, 1, false}}},
	{
		"majority for each group in cluster", "MAJORITY FOR EACH GROUP IN CLUSTER", []Term{
			{groupA, 2, false}, {groupB, 2, false}, {groupC, 2, false},
		},
	},
	{
		"any 1 not for each group (a, b)", "ANY 1 NOT FOR EACH GROUP (a, b)", []Term{
			{groupB | groupC, 1, false}, {groupA | groupC, 1, false},
		},
	},
	{"async", "ASYNC", []Term{{1 << 4, 1, false}}},
}

var invalidScopes = []struct{ text, expectedError string }{
	{"", "column 1: "},
	{"SOME CLUSTER", `column 1: unexpected token "SOME" (expected ALL, MAJORITY, ANY or ASYNC)`},
	{"ALL", "column 4: "},
	{"ALL CLUSTER;", "column 12: "},
	{"ALL CLUSTER ALL", "column 13: "},
	{"ALL ()", "column 6: "},
	{"ALL CLUSTER ON received", "column 16: "},
	{"ASYNC AND ALL CLUSTER", "column 1: ASYNC cannot be joined"},
	{"ALL (a, x)", `column 9: unknown group "x"`},
	{"ANY 0 CLUSTER", "column 5: invalid count"},
	{"ANY -1 CLUSTER", "column 5: invalid count"},
	{"ANY 99999999999999999999 CLUSTER", "column 5: invalid count"},
	{"ALL (a) AND ANY 4 (b)", "column 13: ANY 4 (b) can never be met"},
	{"ALL NOT CLUSTER", "column 1: ALL NOT CLUSTER can never be met"},
	{"ALL CLUSTER ABORT ON (timeout=20)", "column 31: invalid duration"},
	{"ALL CLUSTER ABORT ON (timeout=0s)", "column 31: invalid duration"},
	{"ALL CLUSTER ABORT ON (timeout=2m)", "column 31: invalid duration"},
	{
		"ANY 2 (a) DEGRADE ON (timeout=1s) TO ANY 8 CLUSTER",
		"column 38: step ANY 8 CLUSTER implies the earlier step ANY 2 (a)",
	},
	{"ASYNC DEGRADE ON (timeout=1s) TO ASYNC", "implies the earlier step"},
	{
		"ALL (a) DEGRADE ON (timeout=1s) TO ALL (b) DEGRADE ON (timeout=1s) TO ALL (a, c)",
		"implies the earlier step ALL (a)",
	},
	{"ASYNC" + strings.Repeat(" DEGRADE ON (timeout=1s) TO ASYNC", MaxSteps), "at most 16 steps"},
	{"ASYNC" + strings.Repeat(" ", MaxTextBytes), "exceeds the limit of 2048"},
}

func TestCompileRule(t *testing.T) {
	for _, test := range validRules {
		rule, err := CompileRule(test.text, testTopology)
		require.NoError(t, err, test.text)
		assert.Equal(t, Rule{test.canonicalText, test.canonicalText == "ASYNC", test.terms}, rule)
	}
	_, err := CompileRule("ALL CLUSTER ABORT ON (timeout=1s)", testTopology)
	require.ErrorContains(t, err, "column 13")
}

func TestCompileAssignsTimeouts(t *testing.T) {
	compiled, err := Compile(
		"all cluster degrade on (timeout=20MS) to any 2 cluster degrade on (TIMEOUT = 0.5s) to async "+
			"abort on (timeout=3s) lag control (max_lag_time=1s, max_commit_delay=500us)", testTopology)
	require.NoError(t, err)
	require.Len(t, compiled.Steps, 3)
	for i, expected := range []time.Duration{20 * time.Millisecond, 500 * time.Millisecond, 3 * time.Second} {
		assert.Equal(t, expected, compiled.Steps[i].Timeout)
	}
	assert.Equal(t, &LagControl{time.Second, 500 * time.Microsecond}, compiled.Lag)
	assert.Equal(t, "ALL CLUSTER DEGRADE ON (timeout=20ms) TO ANY 2 CLUSTER DEGRADE ON (timeout=500ms) TO ASYNC "+
		"ABORT ON (timeout=3s) LAG CONTROL (max_lag_time=1s, max_commit_delay=500µs)", compiled.Text)
}

func TestBuiltinsAreValidAndCanonical(t *testing.T) {
	for _, builtin := range Builtins {
		require.NoError(t, Validate(builtin.Text, testTopology))
		compiled, err := Compile(builtin.Text, testTopology)
		require.NoError(t, err)
		assert.Equal(t, builtin.Text, compiled.Text)
		assert.Equal(t, DefaultAbortTimeout, compiled.Steps[len(compiled.Steps)-1].Timeout)
		assert.True(t, IsName(builtin.Name))
	}
}

func TestValidateNamesColumnAndCause(t *testing.T) {
	for _, test := range invalidScopes {
		require.ErrorContains(t, Validate(test.text, testTopology), test.expectedError, test.text)
	}
}

func TestValidateAcceptsFallbacks(t *testing.T) {
	for _, text := range []string{
		"ALL (a) DEGRADE ON (timeout=1s) TO ALL (c)",
		"ALL CLUSTER ON visible DEGRADE ON (timeout=1s) TO ALL CLUSTER",
		"MAJORITY CLUSTER DEGRADE ON (timeout=1s) TO ALL ORIGIN_GROUP",
	} {
		require.NoError(t, Validate(text, testTopology), text)
	}
}

// With two data nodes a majority is all of them, and the built-in default scope must still work.
func TestCompileAcceptsImpliedStep(t *testing.T) {
	pair := Topology{Groups: []Group{{"a", 0b11}}}
	_, err := Compile(Builtins[0].Text, pair)
	require.NoError(t, err)
	require.ErrorContains(t, Validate(Builtins[0].Text, pair), "implies")
}

func TestGroupNamesMayResembleKeywordsAndNumbers(t *testing.T) {
	rule, err := CompileRule("ALL (all, 1st, eu-north.1)", Topology{
		Groups: []Group{{"all", 1}, {"1st", 2}, {"eu-north.1", 4}},
	})
	require.NoError(t, err)
	assert.Equal(t, []Term{{7, 3, false}}, rule.Terms)
}

func FuzzCompile(f *testing.F) {
	for _, test := range validRules {
		f.Add(test.text + " DEGRADE ON (timeout=1.5ms) TO ASYNC LAG CONTROL (max_lag_time=1m, max_commit_delay=5us)")
	}
	for _, test := range slices.Concat(invalidScopes, invalidPGDScopes) {
		f.Add(test.text)
	}
	for _, test := range validPGDScopes {
		f.Add(test.text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		compiled, err := Compile(text, testTopology)
		if err != nil {
			require.Regexp(t, `^(column [1-9]\d*: |text of )`, err.Error())
			if !strings.Contains(text, "expected") {
				require.NotRegexp(t, `\(expected (\)|.*(Syntax|List|Option)\b)`, err.Error())
			}
			return
		}
		recompiled, err := Compile(compiled.Text, testTopology)
		require.NoError(t, err)
		require.Equal(t, compiled, recompiled)
		for _, step := range compiled.Steps {
			require.True(t, step.Rule.IsMetBy(allNodes))
			require.False(t, step.Rule.IsMetBy(^allNodes))
		}
	})
}

func TestGroupsThatDifferOnlyInLetterCase(t *testing.T) {
	topology := Topology{Groups: []Group{{"eu", groupA}, {"EU", groupB}}}
	for _, group := range topology.Groups {
		rule, err := CompileRule("ALL ("+group.Name+")", topology)
		require.NoError(t, err)
		assert.Equal(t, group.Nodes, rule.GetNodes())
	}
	_, err := CompileRule("ALL (Eu)", topology)
	require.ErrorContains(t, err, `group "Eu" is ambiguous: write "eu" or "EU"`)
}

func TestCanonicalTextStaysWithinLimit(t *testing.T) {
	text := "ALL(a,b,c)" + strings.Repeat("AND ALL(a,b,c)", 140)
	require.Less(t, len(text), MaxTextBytes)
	_, err := Compile(text, testTopology)
	require.ErrorContains(t, err, "exceeds the limit")
	_, err = CompileRule(text, testTopology)
	require.ErrorContains(t, err, "exceeds the limit")
}
