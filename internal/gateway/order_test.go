package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

// findOvertakenRead checks a GET that precedes a PUT of another key without a condition. outcomes has at most the PUT's.
func findOvertakenRead(outcomes ...api.Outcome) (isOvertaken bool) {
	put := &Call{Request: api.Request{
		Kind: api.KindWrite, Operations: []api.Operation{{Kind: api.OpPut, Table: []byte("t"), Key: []byte("b")}},
	}}
	get := &Call{Request: api.Request{Kind: api.KindGet, Table: []byte("t"), Key: []byte("a")}}
	get.firstSentAt, put.firstSentAt, get.nextInSession = 1, 1, put
	check := orderCheck{outcomes: map[*Call]api.Outcome{}}
	for _, outcome := range outcomes {
		check.outcomes[put] = outcome
	}
	return len(check.findOvertaken(&Session{first: get})) > 0
}

// F647: a duplicate in a unique index shows the state, although its write has no condition.
func TestLoggedConflictOfAnUnconditionalWriteOvertakesAnEarlierRead(t *testing.T) {
	require.True(t, findOvertakenRead(api.OutcomeConflict))
	require.False(t, findOvertakenRead(api.OutcomeCommitted))
}

// This expected failure asserts the remainder in journal/bugs/f647-duplicate-overtakes-a-read.md.
// Correct: if the table has a unique index, the read counts as overtaken until the write's outcome is known.
func TestKnownBugF647OutcomeOfAnUnconditionalWriteIsNotQueried(t *testing.T) {
	require.False(t, findOvertakenRead())
}
