package metadata

import "github.com/tervola/quorate/internal/host"

// MaxListedRefusals bounds the refusals that a member remembers by their requests.
const MaxListedRefusals = 64

// EarlierRefusals holds upper bounds, which may be negative, on the times of the refusals that earlier leaders have
// passed to Link.RecordRefusals. It is immutable.
type EarlierRefusals struct {
	// ListedAt is keyed by a request's hash. UnlistedAt follows every other refusal.
	ListedAt   map[uint64]host.Time
	UnlistedAt host.Time
}

// HasRefusalSince reports whether the request may have been refused at or after since. That is so if r is nil.
func (r *EarlierRefusals) HasRefusalSince(requestHash uint64, since host.Time) bool {
	if r == nil || r.UnlistedAt >= since {
		return true
	}
	listedAt, isListed := r.ListedAt[requestHash]
	return isListed && listedAt >= since
}
