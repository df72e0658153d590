package gateway

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/host"
)

// The size of a read's reply is unknown when the read is sent. So each read reserves a byte limit in the
// windows, and is deferred, not answered, if its reply is larger. See journal/large-inputs.md.

// A deferred query has read its rows in vain, and an HTTP request has no session to learn from. So its first attempt
// expects queryRowBytes for each row, up to maxQueryFactor times the usual byte limit.
const queryRowBytes, maxQueryFactor = 2 << 10, 4

func (g *Gateway) getFirstByteLimit(request *api.Request) int {
	byteLimit := g.options.MinReplyByteLimit
	if request.Kind == api.KindQuery {
		return min(max(request.Limit*queryRowBytes, byteLimit), maxQueryFactor*byteLimit)
	}
	return byteLimit
}

func (c *Call) isRead() bool { return c.Request.Kind.IsRead() }

func (c *Call) getReplyEstimate() *int {
	if c.Request.Kind == api.KindGet {
		return &c.Session.getReplyBytes
	}
	return &c.Session.rangeReplyBytes
}

// updateByteLimit sets the byte limit of the next attempt.
func (c *Call) updateByteLimit() {
	if !c.isRead() {
		return
	}
	byteLimit := c.minByteLimit
	if c.Session != nil {
		byteLimit = max(byteLimit, *c.getReplyEstimate()*3/2)
	}
	c.Request.ReplyByteLimit = min(byteLimit, forward.GetMaxByteLimit(c.Request.Kind))
}

// observeReply lets the session's next reads of that kind avoid a deferral.
func (c *Call) observeReply(size int) {
	if c.Session != nil {
		estimate := c.getReplyEstimate()
		*estimate = max(size, *estimate*3/4)
	}
}

// raiseByteLimit follows a deferral. The byte limit at least doubles, which bounds the number of attempts.
func (c *Call) raiseByteLimit(response *api.Response) {
	c.minByteLimit = max(response.RequiredByteLimit, 2*c.Request.ReplyByteLimit)
	c.observeReply(response.RequiredByteLimit)
}

// requeueDeferred queues a read that the leader deferred, followed by the later calls of its session, which the leader
// discards.
func (g *Gateway) requeueDeferred(deferred *Call, response *api.Response, now host.Time) {
	g.host.CountEvent("gateway_read_deferred")
	deferred.raiseByteLimit(response)
	deferred.queuedAt = now
	if deferred.session != nil {
		g.stream.deferralCount++
	}
	calls := []*Call{deferred}
	hasQueuedCalls := false
	for later := deferred.nextInSession; later != nil; later = later.nextInSession {
		if g.stream.inFlight[later.Request.Tag] == later {
			g.host.CountEvent("gateway_resend_after_deferral")
			g.removeCall(later)
			later.queuedAt = now
			calls = append(calls, later)
		} else if !later.completed {
			hasQueuedCalls = true
		}
	}
	if hasQueuedCalls {
		calls = g.queues.drainSessionTo(calls, deferred.session)
	}
	for _, call := range calls {
		g.queues.push(call)
	}
}
