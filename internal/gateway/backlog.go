package gateway

import (
	"cmp"
	"slices"
)

// After a failover, every gateway has the calls of the whole write gap to send. In order of arrival, a client that reads
// a row and then writes it would wait twice: for the gap with its read, and behind the whole backlog with its write.
// So the backlog has its own queue and a small window, and the new calls of other sessions pass it. The leader's queue
// stays short, and the backlog drains with the capacity that the new calls leave. See journal/failover-backlog.md.

const (
	// A new stream has a backlog if minBacklogCount small calls are waiting.
	minBacklogCount = 256
	// The backlog's window starts at firstBacklogWindowBytes, and grows by 1/backlogGrowthDivisor of each sequenced batch.
	// So it reaches any path's bandwidth-delay product, and new calls cannot keep it closed.
	firstBacklogWindowBytes = 128 << 10
	backlogGrowthDivisor    = 4
)

// startBacklog runs once for each stream, before its first call is sent.
func (g *Gateway) startBacklog() {
	q := &g.queues
	g.stream.backlogWindowBytes = firstBacklogWindowBytes
	if g.stream.id.Number == 1 || q.small.Len() < minBacklogCount {
		return
	}
	// A session's calls leave together. Its next call, which must follow them all, can then pass the backlog.
	calls := q.drainQueueTo(nil, &q.small)
	slices.SortStableFunc(calls, func(a, b *Call) int { return cmp.Compare(a.getOldestNumber(), b.getOldestNumber()) })
	for _, call := range calls {
		q.countCall(call, 1)
		q.pushBacklog(call)
	}
}

// getOldestNumber returns the number of the oldest incomplete call of c's session.
func (c *Call) getOldestNumber() uint64 {
	if c.Session == nil || c.Session.first == nil {
		return c.number
	}
	return c.Session.first.number
}

func (q *sendQueues) pushBacklog(call *Call) {
	q.backlog.PushBack(call)
	if call.Session != nil {
		call.Session.backlogCount++
	}
}

// popBacklog removes the oldest call of the backlog, or returns nil if its window is full.
func (g *Gateway) popBacklog() *Call {
	if g.getWindowBytes() >= g.stream.backlogWindowBytes {
		return nil
	}
	return g.queues.popFrom(&g.queues.backlog)
}
