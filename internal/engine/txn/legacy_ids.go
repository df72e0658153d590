package txn

import (
	"github.com/tervola/quorate/internal/api"
)

// Release 0.1 recorded a write under its ID alone, without a user or a fingerprint. Such a record may be of any request
// with that ID, so it justifies neither a receipt nor a second execution.

func newLegacyIDError(version api.Position) *api.Error {
	return api.Errorf(api.CodeUnknown, "this attempt had no effect: release 0.1 committed the write at %v under this "+
		"request ID without its user and operations, so that may or may not be this request", version).WithReason(
		api.ErrorStaleSince)
}

// checkLegacyRecord returns an error if r may be the write of a prefetched record of release 0.1. It discards a record
// that precedes the request.
func (s *Sequencer) checkLegacyRecord(r *prefetchedRequest) *api.Error {
	// Without users, OUTCOME and CANCEL ask only about the ID.
	isOwnID := r.Kind != api.KindWrite && r.key == r.ID
	lacksFingerprint := r.record.Fingerprint == 0 && (r.Kind != api.KindWrite || r.Fingerprint != 0)
	if !r.record.IsCommitted() || !lacksFingerprint || isOwnID {
		return nil
	}
	if s.findAttempt(r) == nil && s.state.History.FindSharedIndex(r.Since) < r.record.Index {
		return newLegacyIDError(r.record.Version)
	}
	r.record = absentRecord
	return nil
}
