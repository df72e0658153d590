package overload

import "time"

// A read with at least minBatchCount requests is a pipeline that was sent at once. Fewer also accumulate from an
// open loop while the server is busy.
const minBatchCount = 32

// Unread input that grows minLateArrivalCount times after maxBatchDuration is no batch, whatever its size. One late
// arrival may be the end of a batch, which a stalled server has noticed late.
const maxBatchDuration, minLateArrivalCount = 100 * time.Millisecond, 2

// Classifier tells whether one connection is an open loop. The zero value is a closed loop.
//
// A closed loop shows its depth at once: in its first requests, in a batch, or in input that has waited to be read.
// An open loop exceeds that depth one request at a time, whenever a reply is late. A client that waits for each reply
// never does. Many closed loops that share a connection can pass for an open one, but their backlog does not keep
// growing.
type Classifier struct {
	IsOpenLoop bool
	// isSuspect makes any pipeline an open loop.
	isSuspect bool
	depth     int32
	// These describe the requests since the socket was last empty.
	requestCount, maxPendingCount int32
	wasDelayed                    bool
	lateArrivalCount              int32
}

// NewClassifier returns the Classifier of a new connection.
//
// While requests wait for long, a new connection may be a client that has timed out, and resends its backlog at once.
// That looks like a deep closed loop, but if it were paused it would time out again, and so would every other client.
func (c *Controller) NewClassifier() Classifier {
	return Classifier{isSuspect: c.IsCongested()}
}

// ObserveArrival follows the arrival of more input on a connection that has been readable for delay.
func (c *Classifier) ObserveArrival(delay time.Duration) {
	if delay > maxBatchDuration {
		c.lateArrivalCount++
	}
}

func (c *Classifier) exceedsDepth(pendingCount int32) bool {
	return pendingCount > max(c.depth+c.depth/4, 1)
}

// MayBecomeOpenLoop reports whether one more request beside pendingCount unanswered ones can show an open loop. A pause
// before that request would hide it.
func (c *Classifier) MayBecomeOpenLoop(pendingCount int32) bool {
	isFirstOfRead := c.requestCount == 0 && !c.wasDelayed
	return c.isSuspect || (isFirstOfRead && c.depth > 0 && c.exceedsDepth(pendingCount+1))
}

// ObserveRequest follows a request, with which pendingCount are unanswered.
func (c *Classifier) ObserveRequest(pendingCount int32) {
	c.requestCount = min(c.requestCount+1, minBatchCount)
	c.IsOpenLoop = c.IsOpenLoop || (c.isSuspect && pendingCount > 1) ||
		(c.lateArrivalCount >= minLateArrivalCount && c.exceedsDepth(pendingCount))
	c.maxPendingCount = max(c.maxPendingCount, pendingCount)
}

// ObserveRead follows the requests of one read. wasDelayed says that the reader has waited since the socket was last
// empty, and isDrained that it is empty now.
func (c *Classifier) ObserveRead(wasDelayed, isDrained bool) {
	c.wasDelayed = c.wasDelayed || wasDelayed
	if isDrained {
		c.lateArrivalCount = 0
	}
	if !isDrained || c.requestCount == 0 {
		return
	}
	switch {
	case c.depth == 0 || c.wasDelayed || c.requestCount >= minBatchCount:
		c.depth = max(c.depth, c.maxPendingCount, c.requestCount)
	case c.exceedsDepth(c.maxPendingCount):
		c.IsOpenLoop = true
	}
	c.requestCount = 0
	c.maxPendingCount = 0
	c.wasDelayed = wasDelayed
}
