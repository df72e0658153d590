package txn

import (
	"github.com/gammazero/deque"

	"github.com/tervola/quorate/internal/api"
)

// An absent key has no version, so api.IfAbsent also holds after a later put and delete. A write with
// api.Request.RequiresNoDelete excludes that. See journal/bugs/f771-killed-import-creates-deleted-row.md.

// maxRecentDeleteCount bounds recentDeletes at 2 MiB, and one check at about a millisecond.
const maxRecentDeleteCount = 1 << 17

var errDeletedSince = api.Errorf(api.CodeRefused, "a key with IFABSENT may have been deleted after the SINCE position").
	WithReason(api.ErrorDeletedSince)

// recentDeletes holds the last deletes of rows that this epoch has logged, whether or not they commit.
type recentDeletes struct {
	deletes deque.Deque[loggedDelete]
	// forgottenIndex is the highest index of a delete that is no longer in deletes.
	forgottenIndex uint64
}

type loggedDelete struct{ keyHash, index uint64 }

// addEntry takes each logged write, in order.
func (d *recentDeletes) addEntry(pending *pendingWrite) {
	for i := range pending.entry.Writes {
		if write := &pending.entry.Writes[i]; write.Delete && !write.IsIndexEntry {
			if d.deletes.Len() == maxRecentDeleteCount {
				d.forgottenIndex = d.deletes.PopFront().index
			}
			d.deletes.PushBack(loggedDelete{pending.hashes[i], pending.Index})
		}
	}
}

// mayHaveDelete reports whether an entry after sinceIndex may have deleted a key that r requires to be absent.
func (d *recentDeletes) mayHaveDelete(r *prefetchedRequest, sinceIndex uint64) bool {
	if d.forgottenIndex > sinceIndex {
		return true
	}
	if d.deletes.Len() == 0 || d.deletes.Back().index <= sinceIndex {
		return false
	}
	keyHashes := make(map[uint64]bool, len(r.Operations))
	for i := range r.Operations {
		if r.Operations[i].Condition == api.IfAbsent {
			keyHashes[r.keys[i].Hash] = true
		}
	}
	for i := d.deletes.Len() - 1; i >= 0 && d.deletes.At(i).index > sinceIndex; i-- {
		if keyHashes[d.deletes.At(i).keyHash] {
			return true
		}
	}
	return false
}

// checkRecentDeletes takes a write whose tables exist.
func (s *Sequencer) checkRecentDeletes(r *prefetchedRequest) *api.Error {
	if !r.checks.requiresNoDelete {
		return nil
	}
	mayBeDeleted := r.Since.Epoch != s.state.Epoch || s.recentDeletes.mayHaveDelete(r, r.Since.Index)
	for i := 0; i < len(r.keys) && !mayBeDeleted; i++ {
		mayBeDeleted = !s.catalog.byID[r.keys[i].Table].ReplacesAfter.Less(r.Since) // A drop deletes every key.
	}
	if mayBeDeleted {
		s.host.CountEvent("deleted_since_refused")
		return errDeletedSince
	}
	return nil
}
