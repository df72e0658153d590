package commit

import "github.com/tervola/quorate/internal/api"

// While one of two data nodes serves alone, a rollback of its disk can destroy an abort record or a cancellation that
// is safe, and the write may then commit. So no reply may promise that a write has had no effect because of one.

var errAbortOnOneNode = api.Errorf(api.CodeUnknown,
	"the request was aborted or cancelled, but that is not final while only one of two data nodes confirms")

// GetRedundantIndex returns the part of SafeIndex that outlasts one rollback.
func (g *Grants) GetRedundantIndex() uint64 { return g.redundantIndex }

// GetTracedIndex returns the part of SafeIndex that no rollback can destroy unnoticed. Neither a reader nor a store
// may rely on an abort or a suspension above it: a successor without that record may commit the write.
func (g *Grants) GetTracedIndex() uint64 {
	return max(g.redundantIndex, min(g.SafeIndex, g.StampedIndex))
}

// IsSafeIndexOnOneNode reports whether some safe entries rest on the grant for one of two data nodes.
func (t *Tracker) IsSafeIndexOnOneNode() bool { return t.grants.redundantIndex < t.grants.SafeIndex }

// CheckAbortIsFinal returns UNKNOWN if a reply that implies a write's abort may rest on a record with one copy.
// isRecordPending says that the record is not safe yet, so a grant for one node may still make it safe.
func (t *Tracker) CheckAbortIsFinal(isRecordPending bool) *api.Error {
	if t.IsSafeIndexOnOneNode() || isRecordPending && isSafeOnOneNode(t.grants.base.Eligible) {
		t.host.CountEvent("abort_withheld")
		return errAbortOnOneNode
	}
	return nil
}

// WithholdAborts makes those of responses UNKNOWN that may rest on a record with one copy.
func (t *Tracker) WithholdAborts(responses []api.Response) {
	if !t.IsSafeIndexOnOneNode() {
		return
	}
	for i := range responses {
		if response := &responses[i]; reportsAbort(response) {
			t.host.CountEvent("abort_withheld")
			response.Error = errAbortOnOneNode
		}
	}
}

func reportsAbort(response *api.Response) bool {
	switch response.Kind {
	case api.KindWrite, api.KindAwait:
		return response.Error != nil && response.Error.Code == api.CodeAborted
	case api.KindOutcome, api.KindCancel:
		return response.Error == nil && (response.Outcome == api.OutcomeAborted || response.Outcome == api.OutcomeCancelled)
	default:
		return false
	}
}
