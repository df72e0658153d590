package txn

import (
	"github.com/gammazero/deque"

	"github.com/tervola/quorate/internal/engine/commit"
	"github.com/tervola/quorate/internal/host"
)

// A read can take long: a range over many tombstones, or a row on a busy disk. Only the requests of one session have
// an order, so the other sessions of its stream overtake it, as those of other streams always do. A request that is not
// ready starts a list of its session, which the session's later requests join. Each request is visited at most three times,
// however long it waits.

// Queue orders the requests of one gateway stream.
type Queue struct {
	Deferrals Deferrals
	// ObserveLate, unless nil, gets the Tag of each request that is sequenced after a wait.
	ObserveLate func(tag uint64)

	client commit.Client
	// lastWaiting holds the end of each session's list.
	lastWaiting map[uint64]*prefetchedRequest
	// ready holds the first requests of lists, once they are prefetched or abandoned.
	ready deque.Deque[*prefetchedRequest]
	// unconfirmed holds the first requests of lists that wait until confirmedTag reaches their Tag.
	unconfirmed  []*prefetchedRequest
	confirmedTag uint64
	// releasedCount counts the batches that SequenceReady has released since TakeReleasedCount.
	releasedCount int
}

// NewQueue returns a Queue whose responses go to client, at once or later.
func NewQueue(client commit.Client) *Queue {
	return &Queue{client: client, lastWaiting: map[uint64]*prefetchedRequest{}}
}

// Admit continues with the requests of an open batch, whose predecessors in the stream are admitted.
// It sequences those that are ready, until they have used up operationBudget, and reports whether it has
// reached the end of the batch. The batch is released once all its requests are sequenced.
func (s *Sequencer) Admit(now host.Time, q *Queue, batch *Batch, operationBudget *int) (isAdmitted bool) {
	s.prepareSequencing(now)
	batch.queue = q
	for ; batch.admittedCount < len(batch.requests); batch.admittedCount++ {
		if *operationBudget <= 0 {
			return false
		}
		if batch.admittedCount%warmGroupSize == 0 {
			s.warmRequests(batch.requests[batch.admittedCount:])
		}
		r := &batch.requests[batch.admittedCount]
		switch last := q.lastWaiting[r.Session]; {
		case last != nil:
			last.nextInSession = r
		case !r.state.isReading():
			s.sequenceOnce(q, r)
		default:
			r.isFirstInSession = true
		}
		if !r.state.isFinal() && r.Session != 0 {
			q.lastWaiting[r.Session] = r
		}
		*operationBudget -= s.takeCost(r)
	}
	batch.releaseIfSequenced()
	return true
}

// takeCost returns r's part of an operation budget. A byte of new scope text takes about as long as an operation.
func (s *Sequencer) takeCost(r *prefetchedRequest) int {
	cost := max(len(r.keys), 1) + s.Scopes.compiledBytes + s.editWork/workPerOperation
	s.Scopes.compiledBytes, s.editWork = 0, 0
	return cost
}

// SequenceReady sequences the admitted requests that no longer wait, until they have used up operationBudget.
func (s *Sequencer) SequenceReady(now host.Time, q *Queue, operationBudget *int) {
	q.releaseConfirmed()
	if q.ready.Len() > 0 {
		s.prepareSequencing(now)
	}
	for q.ready.Len() > 0 && *operationBudget > 0 {
		r := q.ready.PopFront()
		if !r.state.isFinal() {
			s.sequenceOnce(q, r)
			*operationBudget -= s.takeCost(r)
			if !r.state.isFinal() {
				continue
			}
			if r.state == stateSequenced && q.ObserveLate != nil {
				q.ObserveLate(r.Tag)
			}
			if r.batch.releaseIfSequenced() {
				q.releasedCount++
			}
		}
		next := r.nextInSession
		r.nextInSession = nil
		if next == nil {
			delete(q.lastWaiting, r.Session)
		} else if !next.state.isReading() {
			q.ready.PushBack(next)
		} else {
			next.isFirstInSession = true
		}
	}
}

// TakeReleasedCount returns the number of batches that SequenceReady has released since the last call.
func (q *Queue) TakeReleasedCount() (count int) {
	count, q.releasedCount = q.releasedCount, 0
	return count
}

func (b *Batch) releaseIfSequenced() (isReleased bool) {
	if b.sequencedCount == len(b.requests) {
		b.Release()
	}
	return b.isReleased
}

// Abandon releases the batch and its memory, and lets the later requests of its sessions continue without its unsequenced
// ones. b may be nil, or not yet open.
func (b *Batch) Abandon() {
	if b == nil {
		return
	}
	for i := range b.requests {
		r := &b.requests[i]
		if r.isInJob {
			r.setMemory(nil) // leaveJob frees the rest.
		} else {
			r.releaseMemory()
		}
		r.state = stateDiscarded
		r.releaseReservation()
		r.endWait()
	}
	b.Release()
}

// finishReading records that r needs no further read. Its batch may have been abandoned meanwhile.
func (r *prefetchedRequest) finishReading() {
	if r.state.isReading() {
		r.state = stateReady
	}
	r.endWait()
}

func (r *prefetchedRequest) endWait() {
	if r.isFirstInSession {
		r.isFirstInSession = false
		r.batch.queue.ready.PushBack(r)
	}
}
