package gateway

import "github.com/gammazero/deque"

// sendQueues holds the calls that wait to be sent. Small requests pass other sessions' large ones.
//
// Each session's order is kept by two rules: a call follows its session's calls into the bulk queue,
// and the bulk queue is served only while the small queue is empty.
type sendQueues struct {
	small, bulk deque.Deque[*Call]
	totalBytes  int
}

func (q *sendQueues) getCount() int { return q.small.Len() + q.bulk.Len() }

func (q *sendQueues) push(call *Call) {
	q.totalBytes += call.size
	if !call.isLarge() && (call.session == nil || call.session.bulkCount == 0) {
		q.small.PushBack(call)
		return
	}
	if call.session != nil {
		call.session.bulkCount++
	}
	q.bulk.PushBack(call)
}

// popNext removes the next call to send, or returns nil.
func (q *sendQueues) popNext(allowLarge bool) *Call {
	switch {
	case q.small.Len() > 0:
		return q.popFrom(&q.small)
	case q.bulk.Len() > 0 && (allowLarge || !q.bulk.Front().isLarge()):
		return q.popFrom(&q.bulk)
	default:
		return nil
	}
}

// popIf removes the front call of either queue if it matches, or returns nil.
func (q *sendQueues) popIf(matches func(*Call) bool) *Call {
	for _, queue := range [...]*deque.Deque[*Call]{&q.small, &q.bulk} {
		if queue.Len() > 0 && matches(queue.Front()) {
			return q.popFrom(queue)
		}
	}
	return nil
}

// drainTo removes every call and appends it to calls, keeping each session's order.
func (q *sendQueues) drainTo(calls []*Call) []*Call {
	for q.getCount() > 0 {
		calls = append(calls, q.popNext(true))
	}
	return calls
}

func (q *sendQueues) popFrom(queue *deque.Deque[*Call]) *Call {
	call := queue.PopFront()
	q.totalBytes -= call.size
	if queue == &q.bulk && call.session != nil {
		call.session.bulkCount--
	}
	return call
}
