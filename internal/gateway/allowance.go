package gateway

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/host"
)

// The size of a read's reply is unknown when the read is sent. So each read reserves an allowance in the
// windows, and is deferred, not answered, if its reply is larger. See journal/large-inputs.md.

func (c *Call) isRead() bool { return c.Request.Kind.IsRead() }

func (c *Call) getReplyEstimate() *int {
	if c.Request.Kind == api.KindGet {
		return &c.Session.getReplyBytes
	}
	return &c.Session.rangeReplyBytes
}

// updateAllowance sets the allowance of the next attempt.
func (c *Call) updateAllowance() {
	if !c.isRead() {
		return
	}
	allowance := c.minAllowance
	if c.Session != nil {
		allowance = max(allowance, *c.getReplyEstimate()*3/2)
	}
	c.Request.ReplyAllowance = min(allowance, forward.GetMaxAllowance(c.Request.Kind))
}

// observeReply lets the session's next reads of that kind avoid a deferral.
func (c *Call) observeReply(size int) {
	if c.Session != nil {
		estimate := c.getReplyEstimate()
		*estimate = max(size, *estimate*3/4)
	}
}

// raiseAllowance follows a deferral. The allowance at least doubles, which bounds the number of attempts.
func (c *Call) raiseAllowance(response *api.Response) {
	c.minAllowance = max(response.RequiredAllowance, 2*c.Request.ReplyAllowance)
	c.observeReply(response.RequiredAllowance)
}

// requeueDeferred queues a call that the leader deferred, followed by the later calls of its session,
// which the leader discards.
func (g *Gateway) requeueDeferred(deferred *Call, response *api.Response, now host.Time) {
	if response.NeedsRenewal {
		g.host.CountEvent("gateway_write_renewed")
	} else {
		g.host.CountEvent("gateway_read_deferred")
		deferred.raiseAllowance(response)
	}
	deferred.queuedAt = now
	if deferred.session != nil {
		g.stream.deferralCount++
	}
	calls, hasQueuedCalls := []*Call{deferred}, false
	for later := deferred.nextInSession; later != nil; later = later.nextInSession {
		if g.stream.inFlight[later.Request.Tag] == later {
			g.host.CountEvent("gateway_resend_after_deferral")
			g.stream.removeCall(later)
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
