package commit

import (
	"slices"

	"github.com/gammazero/deque"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/scope"
)

// An outcome record is a logged conflict or cancellation. It promises that a request never takes effect, and its
// reply has no field that could say "at risk". So it commits only at Grants.GetTracedIndex, whatever the request's
// scope, and never times out: only the requests that wait for it do. It aborts with a write that it read. It need not
// hold back the commit index, because that write does, and one abort record names both.

// outcomeTimeout is how long requests wait for an outcome record.
const outcomeTimeout = scope.DefaultAbortTimeout

// ErrOutcomeOverdue answers a request that needs an outcome record while those are not becoming safe.
var ErrOutcomeOverdue = api.Errorf(api.CodeRefused,
	"the outcome cannot be recorded, because a majority of the data nodes is not confirming")

// outcomeQueue holds the outcome records above the traced index, in index order.
type outcomeQueue struct {
	records deque.Deque[*Transaction]
	// The first overdueCount records have no waiting request any more.
	overdueCount int
}

// AddOutcome tracks a logged outcome record. Its dependencies are Pending. Requests wait for it through AddRead.
func (t *Tracker) AddOutcome(now host.Time, record *Transaction, dependencies []*Transaction) {
	record.isWrite = true
	record.isAnswered = true
	record.admittedAt = now
	// An abort record precedes the outcome record in the log, so it is safe no later.
	isAbortRecord := func(other *Transaction) bool { return !other.isWrite }
	record.dependOn(slices.DeleteFunc(slices.Clone(dependencies), isAbortRecord))
	t.outcomes.records.PushBack(record)
}

// HasOverdueOutcome reports whether no request may start to wait for an outcome record. That also bounds the
// records that accumulate while only weak rules can be met.
func (t *Tracker) HasOverdueOutcome() bool { return t.outcomes.overdueCount > 0 }

// resolveOutcomes commits the outcome records that are traced, and refuses the requests that wait for overdue ones.
func (t *Tracker) resolveOutcomes() {
	tracedIndex := t.grants.GetTracedIndex()
	t.RefusalWindow.update(t.now, tracedIndex)
	q := &t.outcomes
	for q.records.Len() > 0 && q.records.Front().Index <= tracedIndex {
		t.setMet(q.records.PopFront())
		q.overdueCount = max(q.overdueCount-1, 0)
	}
	for ; q.overdueCount < q.records.Len(); q.overdueCount++ {
		record := q.records.At(q.overdueCount)
		if t.now < record.admittedAt+outcomeTimeout {
			return
		}
		t.host.CountEvent("outcome_overdue")
		for _, waiter := range record.dependents {
			if !waiter.isAnswered {
				t.startResponse(waiter).Error = ErrOutcomeOverdue
			}
		}
	}
}

// CancelWrite logs an abort record for a Pending write and its dependents.
func (t *Tracker) CancelWrite(now host.Time, write *Transaction) {
	t.now = now
	t.expired = append(t.expired, write)
	t.abortExpired(causeCancellation)
}
