package respserver

import (
	"github.com/gammazero/deque"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/flow/overload"
	"github.com/tervola/quorate/internal/gateway"
	"github.com/tervola/quorate/internal/host"
)

var errHeldWithoutLeader = api.Errorf(api.CodeRefused, "no leader: none took the request within %v", overload.MaxAge)

// heldCalls holds the calls that have left the inbox and wait for the overload.Controller, in one queue for each user.
// No queue is empty. It belongs to the loop.
type heldCalls map[*overload.Share]*deque.Deque[submission]

// startCalls starts the held calls and then calls, each user's in order, as far as the controller allows.
func (s *Server) startCalls(calls []submission) {
	now := s.readClock()
	for share, queue := range s.heldCalls {
		for queue.Len() > 0 {
			session := queue.Front().call.Session // A refused call may be recycled at once.
			if !s.resolveHeldCall(queue.Front(), now) {
				break
			}
			countHeldCall(session, -1)
			queue.PopFront()
		}
		if queue.Len() == 0 {
			delete(s.heldCalls, share)
		}
	}
	for _, next := range calls {
		ticket := &next.call.Ticket
		queue := s.heldCalls[ticket.Share]
		// A STALE or AFTER read is ordered with no other call, and need not wait for a leader. It passes no call of its
		// own connection: a router's forwarder would still hold that call after a flush has recycled it.
		isIndependent := s.stats.IsStalled && next.call.Request.Consistency != api.Linearizable &&
			(next.call.Session == nil || next.call.Session.HeldCount == 0)
		if isIndependent || (queue == nil && ticket.TrySubmit(now)) {
			s.startCall(next)
			continue
		}
		if queue == nil {
			queue = new(deque.Deque[submission])
			s.heldCalls[ticket.Share] = queue
		}
		countHeldCall(next.call.Session, 1)
		queue.PushBack(next)
	}
}

// countHeldCall ignores the nil session of a router's own command.
func countHeldCall(session *gateway.Session, sign int) {
	if session != nil {
		session.HeldCount += sign
	}
}

// resolveHeldCall starts or refuses a user's first held call, unless it must wait longer. Below overload.MaxAge, a call
// is refused only when its turn comes, so a short failover refuses none that its client would still resend.
func (s *Server) resolveHeldCall(next submission, now host.Time) bool {
	call := next.call
	isExpired := now-call.Ticket.StartedAt > overload.MaxAge
	switch {
	case next.ctx.Err() != nil || call.IsAbandoned():
		s.startCall(next)
	case isExpired && s.stats.IsStalled:
		refuseCall(call, errHeldWithoutLeader)
	case !isExpired && !call.Ticket.TrySubmit(now):
		return false
	default:
		call.IsShed = call.IsShed || isExpired || call.Ticket.IsTooOld(now)
		s.startCall(next)
	}
	return true
}

// startCall runs on the loop, as OnContactGap does. So no call passes it after that has ended the call's context.
func (s *Server) startCall(next submission) {
	switch call := next.call; {
	case next.ctx.Err() != nil:
		refuseCall(call, explainCancellation(next.ctx))
	case call.IsAbandoned():
		refuseCall(call, gateway.ErrAbandoned)
	case call.IsShed:
		s.config.Host.CountEvent("gateway_overload_refusal")
		refuseCall(call, errOverloaded)
	default:
		s.forwarder.Submit(call)
	}
}

func refuseCall(call *gateway.Call, err *api.Error) {
	call.Response = api.Response{Kind: call.Request.Kind, Error: err}
	call.Done(call)
}
