package respserver

import (
	"slices"

	"github.com/gammazero/deque"

	"github.com/tervola/quorate/internal/frontend/service"
	"github.com/tervola/quorate/internal/host"
)

// readQueue holds the readable connections that the poller has yet to read. Each service.TrafficClass has its own FIFO
// queue and an equal part of each round, so the overload of one user delays the others by at most a round. The zero
// value is ready to use.
type readQueue struct {
	// active holds the queues that are not empty.
	active  []*deque.Deque[*connection]
	byClass map[service.TrafficClass]*deque.Deque[*connection]
}

func (q *readQueue) isEmpty() bool { return len(q.active) == 0 }

// pushConnection follows each arrival of input. A connection that is in the queue already keeps its position.
func (q *readQueue) pushConnection(c *connection, now host.Time) {
	if c.readableAt != 0 {
		c.admission.ObserveArrival(now - c.readableAt)
		return
	}
	c.readableAt = now
	class := c.admission.GetTrafficClass()
	queue := q.byClass[class]
	if queue == nil {
		if q.byClass == nil {
			q.byClass = map[service.TrafficClass]*deque.Deque[*connection]{}
		}
		queue = new(deque.Deque[*connection])
		q.byClass[class] = queue
	}
	if queue.Len() == 0 {
		q.active = append(q.active, queue)
	}
	queue.PushBack(c)
}

// popRound appends up to maxClassCount connections of each class to round, and sets their inputDelay.
func (q *readQueue) popRound(round []*connection, maxClassCount int, now host.Time) []*connection {
	q.active = slices.DeleteFunc(q.active, func(queue *deque.Deque[*connection]) bool {
		for range min(queue.Len(), maxClassCount) {
			c := queue.PopFront()
			c.inputDelay, c.readableAt = now-c.readableAt, 0
			round = append(round, c)
		}
		return queue.Len() == 0
	})
	return round
}
