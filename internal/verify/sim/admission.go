package sim

import (
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/flow/overload"
	"github.com/tervola/quorate/internal/gateway"
	"github.com/tervola/quorate/internal/host"
)

// admission is a gateway behind the admission control, connected as in the front end. A client is an open loop whose
// requests are read at once, unless it has called openConnection.
type admission struct {
	*gateway.Gateway
	host          host.Host
	controller    overload.Controller
	held          overload.Queue[*call]
	sessionShares map[*gateway.Session]*overload.Share
	connections   map[*gateway.Session]*clientConnection
}

// clientConnection is what the front end knows of one connection.
type clientConnection struct {
	classifier overload.Classifier
	// calls holds the admitted calls, of which some may have completed.
	calls          []*call
	hasSentRequest bool
}

func (c *clientConnection) countPending() int32 {
	c.calls = slices.DeleteFunc(c.calls, (*call).isCompleted)
	return int32(len(c.calls))
}

// openConnection returns the session of a client that the controller classifies, and whose timeouts it observes.
func (a *admission) openConnection() *gateway.Session {
	if a.connections == nil {
		a.connections = map[*gateway.Session]*clientConnection{}
	}
	session := new(gateway.Session)
	a.connections[session] = &clientConnection{classifier: a.controller.NewClassifier()}
	return session
}

// endInput runs on the gateway's host when the client of openConnection has closed it.
func (a *admission) endInput(session *gateway.Session) {
	session.HasInputEnded.Store(true)
	if connection := a.connections[session]; connection.countPending() > 0 {
		a.host.CountEvent("client_abandons_calls")
		connection.calls[0].Ticket.ObserveInputEnd(a.host.Now(), connection.countPending())
	}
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

// issueTicket leaves the ticket of a refused call uncounted. inputDelay is the call's wait in its socket.
func (a *admission) issueTicket(c *call, inputDelay time.Duration) {
	now, share, connection := a.host.Now(), a.getShare(c), a.connections[c.Session]
	if connection == nil {
		inputDelay = 0
	}
	size, isOpenLoop := forward.EstimateRequestSize(&c.Request), connection == nil || connection.classifier.IsOpenLoop
	if share.MustRefuse(inputDelay, isOpenLoop) {
		share.CountRefusal(&c.Request, size)
		c.Ticket = overload.Ticket{Share: share, StartedAt: now}
		return
	}
	c.Ticket = share.Admit(now-inputDelay, &c.Request, size, isOpenLoop)
	if connection == nil {
		return
	}
	if !connection.hasSentRequest {
		c.Ticket.MarkFirstRequest()
	}
	connection.hasSentRequest = true
	connection.calls = append(connection.calls, c)
	connection.classifier.ObserveRequest(connection.countPending())
	connection.classifier.ObserveRead(false, true)
}

func (a *admission) admitCall(c *call) {
	a.issueTicket(c, c.process.simulation.now-c.invokedAt)
	c.SetArrivalContact(a.GetContact())
	if a.held.HoldRequest(a.host.Now(), c) {
		a.host.CountEvent("call_waits_for_credit")
		c.Session.CountHeldCall(1)
	} else {
		a.startCall(c, nil)
	}
}

func (a *admission) startCall(c *call, refusal *api.Error) {
	switch {
	case c.isDiscarded:
		c.Ticket.Release(gateway.ErrAbandoned)
		return
	case !c.Ticket.IsCounted():
		refusal = overload.ErrOverloaded
	case c.IsAbandoned():
		refusal = gateway.ErrAbandoned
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
	a.held.ReleaseRequests(a.host.Now(), func(c *call, refusal *api.Error) {
		c.Session.CountHeldCall(-1)
		a.startCall(c, refusal)
	})
	return min(deadline, a.Gateway.Advance())
}
