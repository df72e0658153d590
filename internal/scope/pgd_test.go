package scope

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const lagClause = "LAG CONTROL (max_lag_time=30s, max_commit_delay=10s)"

var validPGDScopes = []struct{ text, canonicalText string }{
	{"ASYNCHRONOUS COMMIT", "ASYNC"},
	{"MAJORITY ORIGIN GROUP SYNCHRONOUS COMMIT", "MAJORITY ORIGIN_GROUP ON visible"},
	{"any 2 (a) on durable synchronous_commit", "ANY 2 (a)"},
	{`ANY 2 ("a") SYNCHRONOUS COMMIT ON durable`, "ANY 2 (a)"},
	{
		"ALL ORIGIN GROUP GROUP COMMIT (commit_decision = raft, conflict_resolution='eager', transaction_tracking=on)",
		"ALL ORIGIN_GROUP ON visible",
	},
	{"MAJORITY CLUSTER QUORUM COMMIT ABORT ON (timeout = '1 min')", "MAJORITY CLUSTER ON visible ABORT ON (timeout=1m0s)"},
	{"ANY 1 NOT (a) GROUP COMMIT ABORT ON (timeout = 1500)", "ANY 1 NOT (a) ON visible ABORT ON (timeout=1.5s)"},
	{
		"MAJORITY ORIGIN GROUP SYNCHRONOUS COMMIT DEGRADE ON (require_write_lead = true, timeout = 10 s) TO ASYNCHRONOUS COMMIT",
		"MAJORITY ORIGIN_GROUP ON visible DEGRADE ON (timeout=10s) TO ASYNC",
	},
	{
		"ALL (a) ON durable GROUP COMMIT ABORT ON (timeout=5s) DEGRADE ON (timeout='20ms') TO MAJORITY (a) GROUP COMMIT",
		"ALL (a) DEGRADE ON (timeout=20ms) TO MAJORITY (a) ON visible ABORT ON (timeout=5s)",
	},
	{
		"ALL (a) SYNCHRONOUS COMMIT DEGRADE ON (timeout=1s) TO ANY 2 (a) SYNCHRONOUS COMMIT AND ANY 1 (b) SYNCHRONOUS COMMIT DEGRADE ON (timeout=4s) TO ASYNC",
		"ALL (a) ON visible AND ANY 1 (b) ON visible DEGRADE ON (timeout=1s) TO ANY 2 (a) ON visible AND ANY 1 (b) ON visible " +
			"DEGRADE ON (timeout=3s) TO ANY 2 (a) ON visible",
	},
	{
		"ALL (a) SYNCHRONOUS COMMIT AND ALL (b) GROUP COMMIT ABORT ON (timeout=9s)",
		"ALL (a) ON visible AND ALL (b) ON visible ABORT ON (timeout=9s)",
	},
	{"ALL (a, b, c) " + lagClause + " AND ANY 2 (a) SYNCHRONOUS COMMIT", "ANY 2 (a) ON visible " + lagClause},
	{"ANY 2 (a) SYNCHRONOUS COMMIT " + lagClause, "ANY 2 (a) ON visible " + lagClause},
	{"ASYNC LAG CONTROL (max_commit_delay = '10s', max_lag_time = 30 s)", "ASYNC " + lagClause},

	// Without a kind, the level is durable and AND joins the terms of one step.
	{"MAJORITY ORIGIN GROUP", "MAJORITY ORIGIN_GROUP"},
	{"MAJORITY ORIGIN_GROUP " + lagClause, "MAJORITY ORIGIN_GROUP " + lagClause},
	{"ALL (a) AND ALL (b) DEGRADE ON (timeout=1s) TO ASYNC", "ALL (a) AND ALL (b) DEGRADE ON (timeout=1s) TO ASYNC"},
	{
		"ALL (a) " + lagClause + " ABORT ON (timeout=3s) DEGRADE ON (timeout=1s) TO ALL (b) AND ALL (c)",
		"ALL (a) DEGRADE ON (timeout=1s) TO ALL (b) AND ALL (c) ABORT ON (timeout=3s) " + lagClause,
	},
}

var invalidPGDScopes = []struct{ text, expectedError string }{
	{"ALL (a) CAMO DEGRADE ON (timeout=20ms) TO ASYNC", "column 9: CAMO is not supported: write SYNCHRONOUS COMMIT"},
	{"ALL (a) ON replicated SYNCHRONOUS COMMIT", "ON replicated is not supported"},
	{
		"ANY 2 (a) GROUP COMMIT (commit_decision=partner)",
		`commit_decision = "partner" is not supported: write group or raft`,
	},
	{"ANY 2 (a) GROUP COMMIT (transaction_tracking=maybe)", "expected true or false"},
	{"MAJORITY CLUSTER WITH LEADER QUORUM COMMIT", "WITH LEADER is not supported"},
	{
		"ALL (a) SYNCHRONOUS COMMIT DEGRADE ON (timeout=1s, require_write_lead=off) TO ASYNC",
		"require_write_lead = false is not supported",
	},
	{"ALL (a) SYNCHRONOUS COMMIT DEGRADE ON (require_write_lead=true) TO ASYNC", "parameter timeout is missing"},
	{"ALL (a) SYNCHRONOUS COMMIT DEGRADE ON (timeout=0) TO ASYNC", "invalid duration"},
	{"ALL (a) GROUP COMMIT ABORT ON (timeout='1 0s')", "invalid duration"},
	{"ALL (a) GROUP COMMIT ABORT ON (timeout=1m s)", "invalid duration"},
	{"ALL (a) GROUP COMMIT ABORT ON (timeout=1s, timeout=2s)", "parameter timeout is repeated"},
	{"ALL (a) GROUP COMMIT ABORT ON (delay=1s)", `unknown parameter "delay"`},
	{"ALL (a) GROUP COMMIT SYNCHRONOUS COMMIT", "at most one level and one commit kind"},
	{"ALL (a) ABORT ON (timeout=1s) ABORT ON (timeout=2s)", "ABORT ON is repeated"},
	{"ALL (a) AND ALL (b) SYNCHRONOUS COMMIT DEGRADE ON (timeout=1s) TO ASYNC", "column 1: this term needs a commit kind"},
	{
		"ALL (a) GROUP COMMIT ABORT ON (timeout=1s) AND ALL (b) SYNCHRONOUS COMMIT DEGRADE ON (timeout=2s) TO ASYNC",
		"has no effect",
	},
	{"MAJORITY ORIGIN GROUP " + lagClause, "write ASYNC LAG CONTROL"},
	{"ALL (a) LAG CONTROL (max_commit_delay=1s, max_lag_time=1s)", "write ASYNC LAG CONTROL"},
	{"ALL (a) LAG CONTROL (max_lag_time='1s', max_commit_delay=1s)", "write ASYNC LAG CONTROL"},
	{"ALL (a) LAG CONTROL (max_lag_size='50MB', max_commit_delay=1s)", "max_lag_size is not supported"},
	{"ALL (a) SYNCHRONOUS COMMIT AND ANY 1 (b) " + lagClause, "write ALL CLUSTER LAG CONTROL"},
}

func TestCompileTranslatesPGDRules(t *testing.T) {
	for _, test := range validPGDScopes {
		compiled, err := CompileNew(test.text, testTopology)
		require.NoError(t, err, test.text)
		assert.Equal(t, test.canonicalText, compiled.Text)
		assert.Equal(t, strings.Contains(compiled.Text, "ORIGIN_GROUP"), UsesOriginGroup(test.text))
	}
	rule, err := CompileRule("ALL (a) SYNCHRONOUS COMMIT AND ANY 1 (b) ON durable GROUP COMMIT", testTopology)
	require.NoError(t, err)
	assert.Equal(t, "ALL (a) ON visible AND ANY 1 (b)", rule.Text)
}

func TestValidateNamesWhatPGDMeansDifferently(t *testing.T) {
	for _, test := range invalidPGDScopes {
		assert.ErrorContains(t, Validate(test.text, testTopology), test.expectedError, test.text)
	}
}

func TestEachChainDegradesByItself(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		var chains []string
		// expectedCounts holds the nodes that a group needs in each second, until it needs none.
		expectedCounts := map[Group][]int{}
		for _, group := range testTopology.Groups {
			var chain string
			for count := 1 + random.IntN(3); count > 0; count-- {
				seconds := 1 + random.IntN(3)
				chain += fmt.Sprintf("ANY %d (%s) SYNCHRONOUS COMMIT DEGRADE ON (timeout=%ds) TO ", count, group.Name, seconds)
				for range seconds {
					expectedCounts[group] = append(expectedCounts[group], count)
				}
			}
			chains = append(chains, chain+"ASYNC")
		}
		compiled, err := CompileNew(strings.Join(chains, " AND "), testTopology)
		require.NoError(t, err)
		require.True(t, compiled.GetFloor().Async)
		second := 0
		for _, step := range compiled.Steps {
			for range step.Timeout / time.Second {
				var expected []Term
				for _, group := range testTopology.Groups {
					if counts := expectedCounts[group]; second < len(counts) {
						expected = append(expected, Term{group.Nodes, counts[second], true})
					}
				}
				require.Equal(t, expected == nil, step.Rule.Async, compiled.Text)
				if expected != nil {
					require.Equal(t, expected, step.Rule.Terms, compiled.Text)
				}
				second++
			}
		}
	}
}
