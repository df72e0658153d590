package historycheck

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestOnlyAFrozenLeaderMayAcknowledgeLateAndOnlyUnderAsync(t *testing.T) {
	f := newFixture()
	late, last := f.records["other item"], f.records["last"]
	freeze := Interval{Nodes: 0b001, Start: late.Start, End: f.Duration}
	late.Start = last.End + 2*minBucketWidth
	late.End = last.End + 4*minBucketWidth
	listViolations := func() []string { return f.checkHistory(t, t.TempDir()).ListViolations() }
	f.Freezes = []Interval{freeze}
	assert.Regexp(t, "had already ended", listViolations())
	late.Scope = AsyncScope
	late.Rule = Async
	late.Flags = AtRisk
	late.ConfirmedBy = 0b001
	assert.Empty(t, listViolations())
	f.Freezes[0].Nodes = 0b010
	assert.Regexp(t, "had already ended", listViolations())
}
