package respserver

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/flow/overload"
	"github.com/tervola/quorate/internal/gateway"
)

// GetTicket implements overload.Request.
func (s submission) GetTicket() *overload.Ticket { return &s.call.Ticket }

// IsAbandoned implements overload.Request.
func (s submission) IsAbandoned() bool { return s.ctx.Err() != nil || s.call.IsAbandoned() }

// startCalls starts the held calls and then calls, each user's in order, as far as the credits allow.
func (s *Server) startCalls(calls []submission) {
	now, contact := s.readClock(), s.forwarder.GetContact()
	s.heldCalls.ReleaseRequests(now, s.releaseHeldCall)
	for _, next := range calls {
		next.call.SetArrivalContact(contact)
		// A refusal needs no credit. A STALE or AFTER read is ordered with no other call, and need not wait for a leader.
		// Neither passes a call of its own connection, which a forwarder would still hold after a flush has recycled it.
		call := next.call
		isIndependent := call.IsShed || (s.stats.IsStalled && call.Request.Consistency != api.Linearizable)
		isIndependent = isIndependent && (call.Session == nil || call.Session.HeldCount == 0)
		if isIndependent || !s.heldCalls.HoldRequest(now, next) {
			s.startCall(next)
		} else {
			countHeldCall(call.Session, 1)
		}
	}
}

// countHeldCall ignores the nil session of a call from Server.Execute.
func countHeldCall(session *gateway.Session, sign int) {
	if session != nil {
		session.HeldCount += sign
	}
}

func (s *Server) releaseHeldCall(next submission, refusal *api.Error) {
	countHeldCall(next.call.Session, -1)
	if refusal == nil {
		s.startCall(next)
	} else {
		s.refuseUnadmittedCall(next.call, refusal)
	}
}

func (s *Server) refuseUnadmittedCall(call *gateway.Call, refusal *api.Error) {
	if refusal.IsOverload() {
		s.config.Host.CountEvent("gateway_overload_refusal")
	}
	refuseCall(call, refusal)
}

// startCall runs on the loop, as OnContactGap does. So no call passes it after that has ended the call's context.
func (s *Server) startCall(next submission) {
	switch call := next.call; {
	case next.ctx.Err() != nil:
		refuseCall(call, explainCancellation(next.ctx))
	case call.IsAbandoned():
		refuseCall(call, gateway.ErrAbandoned)
	case call.IsShed:
		s.refuseUnadmittedCall(call, overload.ErrOverloaded)
	default:
		s.forwarder.Submit(call)
	}
}

func refuseCall(call *gateway.Call, err *api.Error) {
	call.Response = api.Response{Kind: call.Request.Kind, Error: err}
	call.Done(call)
}
