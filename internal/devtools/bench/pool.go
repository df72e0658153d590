package bench

import (
	"time"

	"github.com/gammazero/deque"
)

// These are the defaults of go-redis, whose pool this file imitates.
const (
	maxPooledSendCount = 4
	// poolTimeoutMargin is how much longer than FailoverTimeout an operation waits for a connection.
	poolTimeoutMargin = time.Second

	errorPoolTimeout = "UNSENT no connection of the pool became idle in time"
	errorSendLimit   = "UNANSWERED the request and each of its resends timed out"
)

// pool gives each of its connections one operation at a time. generator.mutex guards it.
type pool struct {
	// At most one of idle and waiting is not empty.
	idle    []*connection
	waiting deque.Deque[request]
}

// createPools divides the connections into pools of Settings.PoolSize. The last may be smaller.
func (g *generator) createPools() {
	var current *pool
	for i := range g.connections {
		if i%g.settings.PoolSize == 0 {
			current = new(pool)
		}
		g.connections[i].pool = current
		current.idle = append(current.idle, &g.connections[i])
	}
}

// acquireConnection returns the connection for first, or nil if first now waits for one.
func (p *pool) acquireConnection(first request) *connection {
	if len(p.idle) == 0 {
		p.waiting.PushBack(first)
		return nil
	}
	c := p.idle[len(p.idle)-1]
	p.idle = p.idle[:len(p.idle)-1]
	return c
}

// releaseConnection returns the next operation for c, or makes c idle. It requires mutex.
func (g *generator) releaseConnection(c *connection, now time.Duration) (next request, ok bool) {
	for c.pool.waiting.Len() > 0 {
		next = c.pool.waiting.PopFront()
		if now-next.intendedTime <= g.settings.FailoverTimeout+poolTimeoutMargin {
			return next, true
		}
		g.recorder.recordFailure(&next, now, errorPoolTimeout)
		g.outstandingCount--
	}
	c.pool.idle = append(c.pool.idle, c)
	return request{}, false
}

// enforceSendLimit abandons the request of a pooled connection whose stream has closed, if it may not be resent.
func (c *connection) enforceSendLimit() {
	c.mutex.Lock()
	if c.pending.Len() == 0 || c.pending.Front().sendCount < maxPooledSendCount {
		c.mutex.Unlock()
		return
	}
	abandoned := c.pending.PopFront()
	c.sentCount = 0
	c.mutex.Unlock()

	g := c.generator
	g.mutex.Lock()
	now := time.Since(g.timeZero)
	g.recorder.recordFailure(&abandoned, now, errorSendLimit)
	g.outstandingCount--
	next, ok := g.releaseConnection(c, now)
	g.mutex.Unlock()
	if ok {
		c.enqueueRequest(next)
	}
}
