package historycheck

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func newDocumentFixture() *fixture {
	f := &fixture{records: map[string]*Record{}}
	f.Nodes = []Node{{Name: "a1", Group: "a"}, {Name: "a2", Group: "a"}, {Name: "b1", Group: "b"}}
	f.addRecord("absent", Record{Kind: Patch, ID: 1, Result: Conflict, Flags: AbsentRow})
	f.addRecord("put", Record{Kind: Put, ID: 2, Position: newPosition(1, 10)})
	f.addRecord("false", Record{Kind: PutIf, ID: 3, Result: Conflict, Flags: FalseCondition})
	f.addRecord("first patch", Record{Kind: Patch, ID: 4, Position: newPosition(1, 11)})
	f.addRecord("second patch", Record{Kind: Patch, ID: 5, Position: newPosition(1, 12)})
	f.addRecord("range", Record{
		Kind: Range, ID: 6, Position: newPosition(1, 12), HeadID: 5, ShadowID: 5, ShadowPatches: ShadowPatches{4, 2},
	})
	f.addRecord("query", Record{
		Kind: Range, IsQuery: true, ID: 9, Position: newPosition(1, 12), HeadID: 5, ShadowID: 5, ShadowPatches: ShadowPatches{4, 2},
	})
	f.addRecord("duplicate", Record{Kind: Claim, ID: 10, Result: Conflict})
	f.addRecord("aborted", Record{Kind: Patch, ID: 7, Result: Aborted})
	f.addRecord("put if", Record{Kind: PutIf, ID: 8, Position: newPosition(1, 13)})
	for _, name := range []string{"put", "first patch", "second patch", "put if"} {
		f.addMarker(name, f.records[name].Position)
	}
	f.addFinal("put if", newPosition(1, 13))
	f.Duration = time.Second
	return f
}

func TestViolationsOfPatchesAndConditionsAreDetected(t *testing.T) {
	assert.Empty(t, newDocumentFixture().checkHistory(t, t.TempDir()).ListViolations())
	checkMutations(t, newDocumentFixture, []mutation{
		{Serializable, "expected the patches", "range", func(_ *fixture, r *Record) { r.ShadowPatches = ShadowPatches{2, 1} }},
		{Serializable, "expected the patches", "range", func(_ *fixture, r *Record) { r.ShadowPatches.Count++ }},
		{Serializable, "partial transaction", "query", func(_ *fixture, r *Record) { r.ShadowID = 0 }},
		{Linearizable, "no linearization", "query", func(_ *fixture, r *Record) {
			r.Position, r.HeadID, r.ShadowID, r.ShadowPatches = newPosition(0, 0), 0, 0, ShadowPatches{}
		}},
		{Serializable, "always held during the request", "second patch", func(_ *fixture, r *Record) { r.Kind = Delete }},
		{FinalState, "should end with", "put if final", func(_ *fixture, r *Record) { r.ShadowPatches.Count++ }},
		{Serializable, "its IF was false", "second patch", func(_ *fixture, r *Record) { r.Kind = Put }},
		{Serializable, "document was absent", "put", func(_ *fixture, r *Record) { r.Kind = Delete }},
		{Serializable, "explains the conflict", "false", func(_ *fixture, r *Record) { r.Flags = AbsentRow }},
		{Serializable, "explains the conflict", "absent", func(_ *fixture, r *Record) { r.Flags = 0 }},
		{Serializable, "explains the conflict", "aborted", func(_ *fixture, r *Record) {
			r.Kind, r.Result, r.Flags = PutIf, Conflict, FalseCondition
		}},
	})
}
