package txn

import (
	"slices"

	"github.com/tervola/quorate/internal/engine/commit"
)

// A write under a table grant can commit, or be merged, without any majority. A deposed leader whose clocks have
// stopped would evaluate it on outdated rows, and order it before writes that its successor has already acknowledged.
// Delaying the receipt is not enough, because the merge takes every logged write that may have had one.
//
// So such a write is logged only once a majority has confirmed the epoch after its arrival. It then precedes the
// successor's work in real time, as it does in the log. The later requests of its session wait with it.
//
// While no table grant for the write is open or proposed, it is logged at once. The control plane accepts a later
// proposal only in this epoch, which is the same proof. See journal/bugs/f19-deposed-leader.md.

// needsConfirmation reports whether r, a new write to writtenTables, must wait for a round.
func (s *Sequencer) needsConfirmation(r *prefetchedRequest, writeScope *commit.Scope) bool {
	if r.Tag <= r.batch.queue.confirmedTag || len(writeScope.WeakRules) == 0 || len(s.writtenTables) == 0 {
		return false
	}
	// A grant must list every written table.
	return s.tracker.MayHaveTableGrant(writeScope, s.writtenTables[0].ID)
}

// HasUnconfirmed reports whether a write waits for a round.
func (q *Queue) HasUnconfirmed() bool { return len(q.unconfirmed) > 0 }

// SetConfirmedTag says that a round has followed the arrival of every request up to tag.
func (q *Queue) SetConfirmedTag(tag uint64) { q.confirmedTag = tag }

// releaseConfirmed makes the unconfirmed writes ready that have had their round, or have been abandoned.
func (q *Queue) releaseConfirmed() {
	q.unconfirmed = slices.DeleteFunc(q.unconfirmed, func(r *prefetchedRequest) bool {
		isReady := r.state.isFinal() || r.Tag <= q.confirmedTag
		if isReady {
			q.ready.PushBack(r)
		}
		return isReady
	})
}
