package gateway

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

// After a failover, every gateway has the calls of the whole write gap to send. In order of arrival none of them waits
// longer than the first, at any capacity above the load. But a client that reads a row and then writes it would wait twice:
// for the gap with its read, and behind the whole backlog with its write. So the backlog stays here, behind a small window,
// and that write passes it. The backlog leaves session by session, so the write finds no call of its own session in it.
// See journal/failover-backlog.md.

const (
	// A new stream has a backlog if minBacklogCount small calls are waiting.
	minBacklogCount = 256
	// The backlog's window starts at 1/backlogWindowDivisor of its weight, which is what arrives in that part of the gap, and
	// at least at minBacklogWindowBytes.
	backlogWindowDivisor  = 8
	minBacklogWindowBytes = 128 << 10
	// It grows by 1/fastGrowthDivisor of a batch that has met no queue, so it reaches any path's bandwidth-delay product. Any
	// other batch adds 1/slowGrowthDivisor, so the backlog also ends beside a queue that other gateways keep up.
	fastGrowthDivisor, slowGrowthDivisor = 2, 32
)

// startBacklog runs once for each stream, before its first call is sent.
func (g *Gateway) startBacklog() {
	q := &g.queues
	g.stream.backlogWindowBytes = minBacklogWindowBytes
	if g.stream.id.Number == 1 || q.small.Len() < minBacklogCount {
		return
	}
	weight := 0
	for call := range q.small.Iter() {
		weight += call.getWeight()
	}
	g.stream.backlogWindowBytes = max(weight/backlogWindowDivisor, minBacklogWindowBytes)
	for _, call := range q.drainTo(nil) {
		q.insertCall(call, !call.mayPassBacklog)
	}
}

// growBacklogWindow follows the sequencing of batch. A queue at the leader would delay the calls that pass the backlog, and
// lower the credits.
func (g *Gateway) growBacklogWindow(batch *sentBatch, now host.Time) {
	switch s := &g.stream; {
	case g.queues.backlog.Len() == 0:
	case now-batch.sentAt <= s.pipeline.roundTrip+roundTripTolerance:
		s.backlogWindowBytes += batch.size / fastGrowthDivisor
	default:
		s.backlogWindowBytes += batch.size / slowGrowthDivisor
	}
}

// popBacklog removes the next call of the backlog, or returns nil if its window is full.
func (g *Gateway) popBacklog() *Call {
	if g.getWindowBytes() >= g.stream.backlogWindowBytes {
		return nil
	}
	return g.queues.popBacklog()
}

// popBacklog moves a session to the other bulk queues at its first call that needs one. It returns nil if that empties the
// backlog.
func (q *sendQueues) popBacklog() (call *Call) {
	for call == nil && q.backlog.Len() > 0 {
		calls := &q.backlog.Front().calls
		if !calls.Front().needsBulkQueue() {
			call = q.popFrom(calls)
		}
		if calls.Len() == 0 || calls.Front().needsBulkQueue() {
			q.scheduleQueue(q.backlog.PopFront())
		}
	}
	return call
}

// MayPassQueue implements overload.Request, because a backlog beyond the credits waits there. It belongs to the loop.
func (c *Call) MayPassQueue() bool {
	return c.isPreferred() && (c.Session == nil || c.Session.HeldCount == 0)
}

// isPreferred precedes Submit. It is true of a write that directly follows the answer to a read of its session, and of a
// client's probe. That would otherwise find the gateway faster whose backlog ends first, and move all its connections there.
func (c *Call) isPreferred() bool {
	return c.Request.Kind == api.KindPosition || (c.isWrite() && c.Session != nil && c.Session.isAfterRead)
}

// observeRead follows the completion of a read.
func (c *Call) observeRead(response *api.Response) {
	if c.Session != nil {
		c.Session.isAfterRead = response.Error == nil
	}
}

// rankForBacklog runs at Submit.
func (c *Call) rankForBacklog() {
	c.mayPassBacklog = c.isPreferred()
	if c.Session != nil {
		c.Session.isAfterRead = false
	}
}
