package gateway

import (
	"github.com/gammazero/deque"

	"github.com/tervola/quorate/internal/host"
)

// sendQueues holds the calls that wait to be sent. Small calls pass other sessions' large and pipelined ones, and
// the sessions that have those are served round-robin.
//
// Each session's order is kept by two rules: a call follows its session's calls into their bulk queue, and bulk queues
// are served only while small is empty.
type sendQueues struct {
	small deque.Deque[*Call]
	// backlog holds the queues that precede all other bulk queues after a failover, as backlog.go explains. None is empty.
	backlog deque.Deque[*bulkQueue]
	// bulk, congested and pipelined hold no empty queue. The queues in congested return to bulk once per tickInterval.
	// pipelined holds those whose first call needs the pipeline window, so neither window blocks the other's calls.
	bulk, pipelined roundRobin
	congested       deque.Deque[*bulkQueue]
	// blocked holds the queues whose first call waits for its session's calls at the leader, as waiting.go explains.
	blocked deque.Deque[*bulkQueue]
	// bySession lacks the queues of calls without a Session, which have one each.
	bySession map[*Session]*bulkQueue
	count     int
	// unpipelinedBytes is the size of the calls without isPipelined.
	unpipelinedBytes int
	// lastCutoff is the cutoff with which removeExpired last scanned the queues.
	lastCutoff host.Time
}

type bulkQueue struct {
	session *Session
	calls   deque.Deque[*Call]
	// servedAt restarts the timeout of calls, so a long pipeline does not expire while it progresses.
	servedAt host.Time
	// isRetired says that the ticket of every call is.
	isRetired bool
}

func (q *sendQueues) getCount() int { return q.count }

// needsBulkQueue reports whether the call needs more than the byte window.
func (c *Call) needsBulkQueue() bool { return c.isLarge() || c.isPipelined || c.isBlocked() }

func (q *sendQueues) push(call *Call) {
	q.insertCall(call, q.backlog.Len() > 0 && !call.mayPassBacklog)
}

// insertCall puts a small call in the backlog if joinsBacklog is set.
func (q *sendQueues) insertCall(call *Call, joinsBacklog bool) {
	q.countCall(call, 1)
	call.updateByteLimit()
	queue := q.bySession[call.Session]
	if queue == nil && !joinsBacklog && !call.needsBulkQueue() {
		q.small.PushBack(call)
		return
	}
	if queue == nil {
		queue = &bulkQueue{session: call.Session}
		if call.Session != nil {
			q.bySession[call.Session] = queue
		}
		queue.calls.PushBack(call)
		if call.needsBulkQueue() {
			q.scheduleQueue(queue)
		} else {
			q.backlog.PushBack(queue)
		}
		return
	}
	// Replies leave in order of submission, so a deferred STALE or AFTER read returns to its position.
	offset := queue.calls.Len()
	for call.session == nil && offset > 0 && queue.calls.At(offset-1).number > call.number {
		offset--
	}
	queue.calls.Insert(offset, call)
	queue.isRetired = false
}

// popNext removes the next call that needs neither the pipeline's nor the backlog's window, or returns nil.
// It skips the sessions whose large call isHeldBack.
func (q *sendQueues) popNext(fitsLargeWindow, isHeldBack func(*Call) bool, now host.Time) *Call {
	if q.small.Len() > 0 {
		return q.popFrom(&q.small)
	}
	for q.backlog.Len() == 0 && q.bulk.Len() > 0 {
		queue := q.bulk.Front()
		call := queue.calls.Front()
		if call.isBlocked() {
			q.blocked.PushBack(q.bulk.PopFront())
			continue
		}
		call.updateByteLimit()
		if call.isLarge() && !fitsLargeWindow(call) {
			break
		}
		queue.servedAt = now
		if call.isLarge() && isHeldBack(call) {
			queue.retireIfCongested()
			q.congested.PushBack(q.bulk.PopFront())
			continue
		}
		if call.needsPipelineWindow() {
			q.scheduleQueue(q.bulk.PopFront())
			continue
		}
		q.popFrom(&queue.calls)
		if call.isLarge() || queue.calls.Len() == 0 {
			q.scheduleQueue(q.bulk.PopFront())
		}
		return call
	}
	return nil
}

// retireIfCongested removes the calls that wait for their own client from the caller's backlog.
func (q *bulkQueue) retireIfCongested() {
	if q.calls.Front().isCongested() {
		q.retireCalls()
	}
}

func (q *bulkQueue) retireCalls() {
	if !q.isRetired {
		q.isRetired = true
		for call := range q.calls.Iter() {
			call.Ticket.Retire()
		}
	}
}

// popPipelined removes the next call that needs the pipeline window, or returns nil.
// popNext must just have returned nil.
func (q *sendQueues) popPipelined(now host.Time) (call *Call) {
	for call == nil && q.pipelined.Len() > 0 {
		queue := q.pipelined.PopFront()
		queue.servedAt = now
		queue.calls.Front().updateByteLimit()
		if first := queue.calls.Front(); first.needsPipelineWindow() && !first.isBlocked() {
			call = q.popFrom(&queue.calls)
		}
		q.scheduleQueue(queue)
	}
	return call
}

func (q *sendQueues) resumeCongested() {
	for q.congested.Len() > 0 {
		q.bulk.PushBack(q.congested.PopFront())
	}
}

// resumeUnblocked follows each reply.
func (q *sendQueues) resumeUnblocked() {
	for range q.blocked.Len() {
		q.scheduleQueue(q.blocked.PopFront())
	}
}

// scheduleQueue appends queue to the list that serves its first call, or removes it if it is empty.
func (q *sendQueues) scheduleQueue(queue *bulkQueue) {
	if queue.calls.Len() == 0 {
		delete(q.bySession, queue.session)
		return
	}
	// A read that was queued after a large reply may be small by now, and must not wait for the large calls' turns.
	first := queue.calls.Front()
	first.updateByteLimit()
	switch {
	case first.isBlocked():
		q.blocked.PushBack(queue)
	case first.needsPipelineWindow():
		q.pipelined.PushBack(queue)
	default:
		q.bulk.PushBack(queue)
	}
}

// visitQueues lets visit remove calls from each bulk queue, and keeps the order of the queues.
func (q *sendQueues) visitQueues(visit func(queue *bulkQueue)) {
	q.resumeCongested()
	queues := q.blocked.AppendToSlice(nil)
	q.blocked.Clear()
	for _, list := range []*roundRobin{&q.bulk, &q.pipelined} {
		for list.Len() > 0 {
			queues = append(queues, list.PopFront())
		}
	}
	for _, queue := range queues {
		visit(queue)
		q.scheduleQueue(queue)
	}
	for range q.backlog.Len() {
		queue := q.backlog.PopFront()
		if visit(queue); queue.calls.Len() > 0 {
			q.backlog.PushBack(queue)
		} else {
			delete(q.bySession, queue.session)
		}
	}
}

// removeExpired removes, once per tickInterval, the calls that have waited since cutoff, and the abandoned small calls,
// each of which keeps a closed connection in memory. small is not in order of queuedAt, which includes the wait for credit.
func (q *sendQueues) removeExpired(cutoff host.Time) (calls []*Call) {
	if cutoff-q.lastCutoff < tickInterval {
		return nil
	}
	q.lastCutoff = cutoff
	calls = q.drainSmallTo(calls, func(call *Call) bool { return call.queuedAt <= cutoff || call.IsAbandoned() })
	q.visitQueues(func(queue *bulkQueue) {
		for queue.calls.Len() > 0 && max(queue.servedAt, queue.calls.Front().queuedAt) <= cutoff {
			calls = append(calls, q.popFrom(&queue.calls))
		}
	})
	return calls
}

// drainTo removes every call and appends it to calls, keeping each session's order.
func (q *sendQueues) drainTo(calls []*Call) []*Call {
	calls = q.drainQueueTo(calls, &q.small)
	q.visitQueues(func(queue *bulkQueue) { calls = q.drainQueueTo(calls, &queue.calls) })
	return calls
}

func (q *sendQueues) drainQueueTo(calls []*Call, queue *deque.Deque[*Call]) []*Call {
	for queue.Len() > 0 {
		calls = append(calls, q.popFrom(queue))
	}
	return calls
}

// drainSmallTo is drainTo for the calls in small of which isSelected is true.
func (q *sendQueues) drainSmallTo(calls []*Call, isSelected func(*Call) bool) []*Call {
	for range q.small.Len() {
		if isSelected(q.small.Front()) {
			calls = append(calls, q.popFrom(&q.small))
		} else {
			q.small.Rotate(1)
		}
	}
	return calls
}

// drainSessionTo is drainTo for the calls of one session.
func (q *sendQueues) drainSessionTo(calls []*Call, session *Session) []*Call {
	calls = q.drainSmallTo(calls, func(call *Call) bool { return call.Session == session })
	if drained := q.bySession[session]; drained != nil {
		q.resumeCongested() // That needs the first call of each queue.
		calls = q.drainQueueTo(calls, &drained.calls)
		q.visitQueues(func(*bulkQueue) {}) // It removes the empty queue.
	}
	return calls
}

func (q *sendQueues) popFrom(queue *deque.Deque[*Call]) *Call {
	call := queue.PopFront()
	q.countCall(call, -1)
	return call
}

// countCall counts call as queued if sign is 1, and as removed if it is -1.
func (q *sendQueues) countCall(call *Call, sign int) {
	q.count += sign
	if !call.isPipelined {
		q.unpipelinedBytes += sign * call.size
	}
}
