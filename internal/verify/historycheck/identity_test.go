package historycheck

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// newIdentityFixture extends the valid history by conditions that can change back, CANCEL, a reuse, a TTL and a
// minimum rule.
func newIdentityFixture() *fixture {
	f, item := newFixture(), Item{Number: 2}
	addWrite := func(name string, record Record) {
		record.Item = item
		record.Leader = 1
		f.addRecord(name, record)
	}
	addWrite("claim", Record{Kind: Claim, ID: 30, Position: newPosition(2, 30)})
	addWrite("failed claim", Record{Kind: Claim, ID: 31, Result: Conflict})
	addWrite("release", Record{Kind: Delete, ID: 32, Position: newPosition(2, 32)})
	addWrite("second claim", Record{Kind: Claim, ID: 33, Position: newPosition(2, 33)})
	addWrite("delayed", Record{Kind: Put, ID: 34, Result: Disconnected})
	addWrite("cancel", Record{Kind: Cancel, ID: 34, Result: Cancelled})
	addWrite("held", Record{Kind: Put, ID: 39, Result: Disconnected})
	addWrite("refused resend", Record{Kind: Put, ID: 39, Attempt: 1, Result: Refused, Flags: FinalError})
	addWrite("late cancel", Record{
		Kind: Cancel, ID: 33, Position: newPosition(2, 33), Rule: MajorityCluster, ConfirmedBy: 0b110,
	})
	addWrite("third holder", Record{
		Kind: Outcome, ID: 33, Position: newPosition(2, 33), Rule: AnyCountCluster, Counter: 3, ConfirmedBy: 0b111,
	})
	addWrite("reuse", Record{Kind: Reuse, ID: 33, Result: Reused})
	addWrite("too old", Record{Kind: Put, ID: 35, Result: StaleSince})
	addWrite("live row", Record{Kind: ExpiringGet, ID: 36, HeadID: 36, IssuedAt: f.Duration, TTL: time.Second})
	addWrite("expired row", Record{Kind: ExpiringGet, ID: 37, TTL: time.Second})
	addWrite("protected", Record{Kind: Put, ID: 38, Scope: AllScope, Position: newPosition(2, 38)})
	addWrite("weak resend", Record{
		Kind: Put, ID: 38, Attempt: 1, Scope: AsyncScope, Position: newPosition(2, 38), Rule: AllCluster,
		ConfirmedBy: 0b111,
	})
	f.records["protected"].Item.Table, f.records["weak resend"].Item.Table = MinimumTable, MinimumTable
	for _, name := range []string{"claim", "release", "second claim", "protected"} {
		f.addMarker(name, f.records[name].Position)
	}
	f.addFinal("second claim", newPosition(2, 33))
	f.addFinal("protected", newPosition(2, 38))
	return f
}

func TestValidIdentitiesPassEveryCheck(t *testing.T) {
	report := newIdentityFixture().checkHistory(t, t.TempDir())
	assert.Empty(t, report.ListViolations())
	for _, promise := range []Promise{
		ReplaysMarked, FinalOutcomes, HonestOutcomes, DistinctRequests, TimelyExpiry, MinimumRespected,
	} {
		assert.Contains(t, report.PromiseResults, promise)
	}
}

func TestEachIdentityViolationIsDetected(t *testing.T) {
	applyWrite := func(name string) func(*fixture, *Record) {
		return func(f *fixture, _ *Record) { f.addMarker(name, newPosition(2, 99)) }
	}
	checkMutations(t, newIdentityFixture, []mutation{
		{ReplaysMarked, "first attempt is marked", "claim", func(_ *fixture, r *Record) { r.Flags = Replayed }},
		{ReplaysMarked, "second receipt is not marked", "resend", func(_ *fixture, r *Record) { r.Flags = 0 }},
		{FinalOutcomes, "despite the outcome.*CONFLICT", "", applyWrite("failed claim")},
		{FinalOutcomes, "despite the outcome.*cancelled", "", applyWrite("delayed")},
		{FinalOutcomes, "despite the outcome.*REFUSED", "", applyWrite("held")},
		{FinalOutcomes, "despite the outcome", "late cancel", func(_ *fixture, r *Record) {
			r.Kind = Outcome
			r.Result = Conflict
		}},
		{FinalOutcomes, "not final", "cancel", func(_ *fixture, r *Record) { r.Result = NotFound }},
		{FailuresInert, "every attempt failed", "", applyWrite("too old")},
		{HonestOutcomes, "does not meet the rule", "late cancel", func(_ *fixture, r *Record) {
			r.ConfirmedBy = 0b010
		}},
		{HonestOutcomes, "does not meet the rule", "third holder", func(_ *fixture, r *Record) { r.Counter++ }},
		{HonestOutcomes, "at_risk contradicts", "late cancel", func(_ *fixture, r *Record) { r.Rule = Async }},
		{HonestOutcomes, "the rule is unknown", "outcome", func(_ *fixture, r *Record) { r.Rule = UnknownRule }},
		{ExactLosses, "its rule needs survived", "outcome", func(_ *fixture, r *Record) {
			r.ID = 10
			r.Position = newPosition(1, 30)
		}},
		{DistinctRequests, "under a used ID", "reuse", func(_ *fixture, r *Record) { r.Result = OK }},
		{DistinctRequests, "refused as a reuse", "delayed", func(_ *fixture, r *Record) { r.Result = Reused }},
		{TimelyExpiry, "a row was absent", "live row", func(_ *fixture, r *Record) { r.HeadID = 0 }},
		{MinimumRespected, "below the minimum", "weak resend", func(_ *fixture, r *Record) {
			r.Rule = Async
			r.Flags = AtRisk | Replayed
		}},
		{HonestReceipts, "does not meet the rule", "weak resend", func(_ *fixture, r *Record) {
			r.ConfirmedBy = 0b011
		}},
		{Serializable, "the shadow existed", "release", func(_ *fixture, r *Record) { r.Kind = Put }},
		{Serializable, "a condition failed that always held", "failed claim", func(_ *fixture, r *Record) {
			r.Item.Number = 3
		}},
	})
}

func TestPipelinedReadsMustNotGoBack(t *testing.T) {
	f := newFixture()
	first, second := f.records["range"], f.records["stale"]
	second.Kind = Get
	second.Start = first.Start
	second.End = first.End
	assert.Regexp(t, "and read 1:20", f.checkHistory(t, t.TempDir()).PromiseResults[PipelineOrder].Examples)
}

func TestAMajorityMeetsTheMinimumRuleOnlyOfTwoMembers(t *testing.T) {
	f := newIdentityFixture()
	r := f.records["weak resend"]
	r.Scope = MajorityScope
	r.Rule = MajorityCluster
	r.ConfirmedBy = 0b011
	assert.Regexp(t, "below the minimum", f.checkHistory(t, t.TempDir()).ListViolations())
	f.Absences = []Interval{{0b100, r.Start, r.End}}
	assert.Empty(t, f.checkHistory(t, t.TempDir()).ListViolations())
}
