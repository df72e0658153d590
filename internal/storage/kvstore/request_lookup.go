package kvstore

import (
	"slices"

	"github.com/tervola/quorate/internal/storage"
)

// Nodes forget records at different times. A leader that has forgotten an ID accepts it again, and a node that still
// has the older records must answer as that leader did. The log shows where this happened: a record follows one that
// would have decided its request. See journal/request-age.md.

// Ranks of the records that a lookup finds. The highest decides the request.
const (
	rankAbsent = iota
	rankAborted
	rankOtherConflict
	rankCancelled
	rankOtherWrite
	rankSameRequest
)

// requestLookup collects the records of one request ID.
type requestLookup struct {
	// avoidsDisk ends the lookup with storage.ErrNotInMemory at the first candidate.
	avoidsDisk bool
	records    []storage.RequestRecord
}

// selectRecord returns the newest record of the highest rank that no other record supersedes.
func (l *requestLookup) selectRecord(fingerprint uint64) (selected storage.RequestRecord) {
	for _, record := range l.records {
		rank, selectedRank := rankRecord(&record, fingerprint), rankRecord(&selected, fingerprint)
		isBetter := rank > selectedRank || (rank == selectedRank && selected.Version.Less(record.Version))
		if isBetter && !l.isSuperseded(&record) {
			selected = record
		}
	}
	return selected
}

func rankRecord(record *storage.RequestRecord, fingerprint uint64) int {
	switch {
	case !record.Found:
		return rankAbsent
	case record.Aborted:
		return rankAborted
	case record.Cancelled:
		return rankCancelled
	case record.Fingerprint == fingerprint || record.Fingerprint == 0:
		return rankSameRequest
	case record.Conflict != nil:
		return rankOtherConflict
	default:
		return rankOtherWrite
	}
}

// isSuperseded reports whether a leader that had forgotten earlier has logged another of the records.
func (l *requestLookup) isSuperseded(earlier *storage.RequestRecord) bool {
	if earlier.Aborted {
		return false // It decides no request, and has the lowest rank.
	}
	return slices.ContainsFunc(l.records, func(later storage.RequestRecord) bool {
		// The copy of a suspended conflict has no version, and may follow a write or a cancellation that it preceded.
		mayBeCopy := later.Conflict != nil && !later.Conflict.IsOriginal
		wouldDecide := (earlier.Conflict == nil && !mayBeCopy) || earlier.Fingerprint == later.Fingerprint
		return wouldDecide && wasInLogBefore(earlier, &later)
	})
}

// wasInLogBefore reports whether earlier is known to have been in the log of the leader that sequenced later. A copy,
// such as a merged write, was missing from the log between its version and its index.
func wasInLogBefore(earlier, later *storage.RequestRecord) bool {
	areCopies := earlier.Index != earlier.Version.Index && later.Index != later.Version.Index
	return !areCopies && earlier.Index < later.Index && earlier.Version.Less(later.Version)
}
