package gateway

// After a failover, every gateway has the calls of the whole write gap to send. In order of arrival, a client that reads
// a row and then writes it would wait twice: for the gap with its read, and behind the whole backlog with its write.
// So the backlog has its own queue and a small window, and the new calls of other sessions pass it. The leader's queue
// stays short, and the backlog drains with the capacity that the new calls leave. See journal/failover-backlog.md.

const (
	// A new stream has a backlog if minBacklogCount small calls are waiting.
	minBacklogCount = 256
	// The backlog's window starts at firstBacklogWindowBytes, and grows by 1/backlogGrowthDivisor of each sequenced batch.
	// So it reaches any path's bandwidth-delay product, and new calls cannot keep it closed.
	firstBacklogWindowBytes = 64 << 10
	backlogGrowthDivisor    = 4
)

// startBacklog runs once for each stream, before its first call is sent.
func (g *Gateway) startBacklog() {
	q := &g.queues
	g.stream.backlogWindowBytes = firstBacklogWindowBytes
	if g.stream.id.Number == 1 || q.small.Len() < minBacklogCount {
		return
	}
	for q.small.Len() > 0 {
		q.backlog.PushBack(q.small.PopFront())
	}
}

// mustFollowBacklog reports whether the backlog may hold an earlier call of the same session.
func (q *sendQueues) mustFollowBacklog(call *Call) bool {
	return q.backlog.Len() > 0 && call.Session != nil && call.Session.first != call
}

// popBacklog removes the oldest call of the backlog, or returns nil if its window is full.
func (g *Gateway) popBacklog() *Call {
	if g.getWindowBytes() >= g.stream.backlogWindowBytes {
		return nil
	}
	return g.queues.popFrom(&g.queues.backlog)
}
