package historycheck

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestDeposedLeaderMayNotAcknowledgeEvenUnderAsync(t *testing.T) {
	f := newFixture()
	late, last := f.records["other item"], f.records["last"]
	late.Start = last.End + 2*minBucketWidth
	late.End = last.End + 4*minBucketWidth
	listViolations := func() []string { return f.checkHistory(t, t.TempDir()).ListViolations() }
	assert.Regexp(t, "had already ended", listViolations())
	late.Scope = AsyncScope
	late.Rule = Async
	late.Flags = AtRisk
	late.ConfirmedBy = 0b001
	assert.Regexp(t, "had already ended", listViolations())
}
