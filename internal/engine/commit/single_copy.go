package commit

import "github.com/tervola/quorate/internal/api"

// While one of two data nodes serves alone, a rollback of its disk can destroy an abort record, a cancellation or a
// conflict that is safe, and the request may then commit. So a reply that rests on one waits for the traced index.

var errOutcomeOnOneNode = api.Errorf(api.CodeUnknown,
	"the request's outcome is not final yet, because only one of two data nodes confirms; ask again")

// GetRedundantIndex returns the part of SafeIndex that outlasts one rollback.
func (g *Grants) GetRedundantIndex() uint64 { return g.redundantIndex }

// GetReleasedIndex returns the index up to which no gateway needs to retain a write. The log of a single data node is
// never redundant, so there it is what the witness would notice missing.
func (g *Grants) GetReleasedIndex() uint64 {
	if g.hasWitness && g.base.Eligible.Count() == 1 {
		return min(g.SafeIndex, g.StampedIndex)
	}
	return g.redundantIndex
}

// GetTracedIndex returns the part of SafeIndex that no rollback can destroy unnoticed. Neither a reader nor a store
// may rely on an abort or a suspension above it: a successor without that record may commit the write.
func (g *Grants) GetTracedIndex() uint64 {
	return max(g.redundantIndex, min(g.SafeIndex, g.StampedIndex))
}

// GetTracedIndex returns Grants.GetTracedIndex.
func (t *Tracker) GetTracedIndex() uint64 { return t.grants.GetTracedIndex() }

// IsSafeIndexOnOneNode reports whether some safe entries rest on the grant for one of two data nodes.
func (t *Tracker) IsSafeIndexOnOneNode() bool { return t.grants.redundantIndex < t.grants.SafeIndex }

// CheckOutcomeIsFinal returns UNKNOWN if the applied conflict or cancellation at index can still vanish unnoticed.
func (t *Tracker) CheckOutcomeIsFinal(index uint64) *api.Error {
	if t.IsSafeIndexOnOneNode() && index > t.grants.GetTracedIndex() {
		t.host.CountEvent("outcome_withheld")
		return errOutcomeOnOneNode
	}
	return nil
}
