package sim

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/flow/overload"
	"github.com/tervola/quorate/internal/gateway"
	"github.com/tervola/quorate/internal/host"
)

// admission is a gateway behind the admission control, connected as in the front end. Its clients are open loops.
type admission struct {
	*gateway.Gateway
	host          host.Host
	controller    overload.Controller
	held          overload.Queue[*call]
	sessionShares map[*gateway.Session]*overload.Share
}

// GetTicket implements overload.Request.
func (c *call) GetTicket() *overload.Ticket { return &c.Ticket }

// getShare keeps a session in one queue, and so in order. The front end instead drains a connection whose user changes.
func (a *admission) getShare(c *call) *overload.Share {
	if a.sessionShares == nil {
		a.sessionShares = map[*gateway.Session]*overload.Share{}
	}
	if c.Session == nil || a.sessionShares[c.Session] == nil {
		a.sessionShares[c.Session] = a.controller.GetShare(c.Request.User)
	}
	return a.sessionShares[c.Session]
}

func (a *admission) admitCall(c *call) {
	now, share := a.host.Now(), a.getShare(c)
	if size := forward.EstimateRequestSize(&c.Request); share.MustRefuse(0, true) {
		share.CountRefusal(&c.Request, size)
		c.Ticket = overload.Ticket{Share: share, StartedAt: now}
	} else {
		c.Ticket = share.Admit(now, &c.Request, size, true)
	}
	c.SetArrivalContact(a.GetContact())
	if a.held.HoldRequest(now, c) {
		a.host.CountEvent("call_waits_for_credit")
	} else {
		a.startCall(c, nil)
	}
}

func (a *admission) startCall(c *call, refusal *api.Error) {
	if !c.Ticket.IsCounted() {
		refusal = overload.ErrOverloaded
	}
	if c.isDiscarded {
		c.Ticket.Release(gateway.ErrAbandoned)
		return
	}
	c.isSubmitted = true
	if refusal == nil {
		a.Submit(&c.Call)
		return
	}
	c.Response = api.Response{Kind: c.Request.Kind, Error: refusal}
	c.Done(&c.Call)
}

// Advance implements host.Machine.
func (a *admission) Advance() host.Time {
	deadline := a.controller.Advance(a.host.Now(), a.GetStats().Upstream)
	a.held.ReleaseRequests(a.host.Now(), a.startCall)
	return min(deadline, a.Gateway.Advance())
}
