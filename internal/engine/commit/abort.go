package commit

import (
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

// recordTimeout is how long a request waits beyond its abort timeout for the record of its outcome to be durable: its
// decision before it is aborted, or its abort record before it gets UNKNOWN.
const recordTimeout = time.Second

type abortRecord struct {
	Transaction
	deadline host.Time
	// aborted holds the expiredCount writes that cause applies to, then everything that depended on them.
	aborted      []*Transaction
	expiredCount int
	// directCount is expiredCount plus the number of direct dependents, which include those writes' resends.
	directCount int
	cause       abortCause
}

// abortCause ends the sentence "the write did not commit under RULE".
type abortCause string

const (
	causeTimeout      abortCause = "within the scope's timeout"
	causeCancellation abortCause = "before it was cancelled with CANCEL"
	causeHandover     abortCause = "before the leader handed over"
	causeSingleNode   abortCause = "because it waited for an earlier write, and now only one data node confirms"
	causeRemoval      abortCause = "before a node that it needs was removed"
	causeDependency   abortCause = "before a write that it had read was aborted"
)

// AbortRevocable aborts the writes that a successor would abort, so that their clients get a definite reply.
func (t *Tracker) AbortRevocable(now host.Time) {
	t.now = now
	for _, l := range t.waitQueues {
		for i := l.metCount; i < l.waiting.Len() && l.scope.IsRevocable; i++ {
			if write := l.waiting.At(i); write.State == Pending {
				t.expired = append(t.expired, write)
			}
		}
	}
	t.abortExpired(causeHandover)
}

// abortUnsatisfiable aborts the writes that only their timeout could end. A retry gets the scope of the current members.
func (t *Tracker) abortUnsatisfiable() {
	for _, l := range t.waitQueues {
		for i := 0; l.scope.isUnsatisfiable && i < l.waiting.Len(); i++ {
			if write := l.waiting.At(i); write.State == Pending {
				t.expired = append(t.expired, write)
			}
		}
	}
	t.abortExpired(causeRemoval)
}

// HasRevocableWrite reports whether a write under a revocable scope is unanswered.
func (t *Tracker) HasRevocableWrite() bool {
	return slices.ContainsFunc(t.waitQueues, func(l *waitQueue) bool {
		return l.scope.IsRevocable && l.waiting.Len()+l.blocked.Len() > 0
	})
}

// abortExpired logs one abort record for the expired writes and their dependents.
func (t *Tracker) abortExpired(cause abortCause) {
	if len(t.expired) == 0 {
		return
	}
	record := &abortRecord{deadline: t.now + recordTimeout, expiredCount: len(t.expired), cause: cause}
	record.add(t.expired)
	t.expired = nil
	var indexes []uint64
	for i := 0; i < len(record.aborted); i++ {
		transaction := record.aborted[i]
		record.add(transaction.dependents)
		transaction.dependents = nil
		t.bypassAborted(transaction)
		t.queueIfSuspended(transaction)
		if i < record.expiredCount {
			record.directCount = len(record.aborted)
		}
		if transaction.isWrite {
			indexes = append(indexes, transaction.Index)
		}
		if resumeIndex := transaction.GetResumeIndex(); resumeIndex != 0 {
			indexes = append(indexes, resumeIndex)
		}
	}
	slices.Sort(indexes)
	record.Index = t.logAbort(indexes)
	t.aborts = append(t.aborts, record)
	t.host.CountEvent("abort_logged")
}

func (r *abortRecord) add(transactions []*Transaction) {
	for _, transaction := range transactions {
		if transaction.State == Pending {
			transaction.AbortRecord = &r.Transaction
			transaction.State = Aborted
			r.aborted = append(r.aborted, transaction)
		}
	}
}

// resolveAborts commits the abort records that are traced, and answers the requests that wait for them.
func (t *Tracker) resolveAborts() {
	t.aborts = slices.DeleteFunc(t.aborts, func(record *abortRecord) bool {
		isTraced := record.Index <= t.grants.GetTracedIndex()
		if !isTraced && t.now < record.deadline {
			return false
		}
		for i, transaction := range record.aborted {
			if !transaction.isAnswered {
				err := record.describeAbort(i, isTraced)
				if err.Code == api.CodeAborted && transaction.Caller.NeedsFinalError {
					err = api.NewProvisionalAbortError(err)
				}
				t.startResponse(transaction).Error = err
			}
		}
		record.aborted = nil
		if isTraced {
			t.setMet(&record.Transaction)
		} else {
			t.refuseBlockedReads(record)
		}
		return isTraced
	})
}

// refuseBlockedReads answers the reads that depend on an overdue abort record. Writes have their own timers.
func (t *Tracker) refuseBlockedReads(record *abortRecord) {
	record.dependents = slices.DeleteFunc(record.dependents, func(dependent *Transaction) bool {
		if dependent.response != nil && !dependent.isAnswered {
			t.startResponse(dependent).Error = errUnresolvedRead
		}
		return dependent.isAnswered
	})
}

var errUnresolvedRead = api.Errorf(api.CodeRefused,
	"a write to this key is unresolved, because a majority of the data nodes is not confirming")

// describeAbort returns the reply to r.aborted[offset].
func (r *abortRecord) describeAbort(offset int, isTraced bool) *api.Error {
	transaction, isDependent := r.aborted[offset], offset >= r.expiredCount
	isRead, cause := transaction.response != nil, r.cause
	if offset >= r.directCount || (isDependent && transaction.isWrite) {
		cause = causeDependency
	}
	switch {
	case !isTraced && isRead:
		return errUnresolvedRead
	case !isTraced:
		return api.Errorf(api.CodeUnknown,
			"the write did not commit %s, and its abort record has not reached a majority of the data nodes", cause)
	case isRead || (cause == causeDependency && transaction.Caller.Kind == api.KindWrite):
		return &api.Error{Code: api.CodeAborted, Message: "the request read a write that was then aborted", Dependent: true}
	default:
		return api.Errorf(api.CodeAborted, "the write did not commit under %s %s", transaction.waitQueue.scope.GetFloor(),
			cause)
	}
}
