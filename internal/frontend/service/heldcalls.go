package service

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/flow/overload"
	"github.com/tervola/quorate/internal/gateway"
)

// GetTicket implements overload.Request.
func (s Submission) GetTicket() *overload.Ticket { return &s.Call.Ticket }

// IsAbandoned implements overload.Request.
func (s Submission) IsAbandoned() bool { return s.Context.Err() != nil || s.Call.IsAbandoned() }

// MayPassQueue implements overload.Request.
func (s Submission) MayPassQueue() bool { return s.Call.MayPassQueue() }

// startCalls starts the held calls and then calls, each user's in order, as far as the credits allow.
func (s *Service) startCalls(calls []Submission) {
	now, contact := s.ReadClock(), s.backend.GetContact()
	s.heldCalls.ReleaseRequests(now, s.releaseHeldCall)
	for _, next := range calls {
		next.Call.SetArrivalContact(contact)
		// A STALE or AFTER read is ordered with no other call, and need not wait for a leader.
		// It passes no call of its own connection, which a forwarder would still hold after a flush has recycled it.
		call := next.Call
		isIndependent := s.stats.IsStalled && call.Request.Consistency != api.Linearizable
		isIndependent = isIndependent && (call.Session == nil || call.Session.HeldCount == 0)
		if isIndependent || !s.heldCalls.HoldRequest(now, next) {
			s.startCall(next)
		} else {
			call.Session.CountHeldCall(1)
		}
	}
}

func (s *Service) releaseHeldCall(next Submission, refusal *api.Error) {
	next.Call.Session.CountHeldCall(-1)
	if refusal == nil {
		s.startCall(next)
		return
	}
	if refusal.IsOverload() {
		s.config.Host.CountEvent("gateway_overload_refusal")
	}
	refuseCall(next.Call, refusal)
}

// startCall runs on the loop, as OnContactGap does. So no call passes it after that has ended the call's context.
func (s *Service) startCall(next Submission) {
	switch call := next.Call; {
	case next.Context.Err() != nil:
		refuseCall(call, explainCancellation(next.Context))
	case call.IsAbandoned():
		refuseCall(call, gateway.ErrAbandoned)
	default:
		s.backend.Submit(call)
	}
}

func refuseCall(call *gateway.Call, err *api.Error) {
	call.Response = api.Response{Kind: call.Request.Kind, Error: err}
	call.Done(call)
}
