package service

import (
	"sync/atomic"

	"github.com/tervola/quorate/internal/flow/overload"
	"github.com/tervola/quorate/internal/frontend/clientlistener"
	"github.com/tervola/quorate/internal/gateway"
	"github.com/tervola/quorate/internal/host"
)

// Admission connects one client connection to package overload. A router does so for its own clients. It belongs to
// the goroutine that prepares the connection's calls, except for CountPending and ReleaseCall.
type Admission struct {
	// accepted is nil for a caller without a connection.
	accepted   *clientlistener.Conn
	classifier overload.Classifier
	// share belongs to user, whose last call was admitted at admittedAt. It is nil before the first.
	share      *overload.Share
	user       string
	admittedAt host.Time
	// pendingCount counts the admitted calls that the backend has not completed.
	pendingCount atomic.Int32
}

// NewAdmission returns the Admission of a new connection that may pipeline its requests.
func (s *Service) NewAdmission(accepted *clientlistener.Conn) Admission {
	return Admission{accepted: accepted, classifier: s.overload.NewClassifier()}
}

// admitCall gives call its ticket, or marks it for refusal.
func (a *Admission) admitCall(controller *overload.Controller, call *gateway.Call, now host.Time) {
	isFirstRequest := a.share == nil && a.accepted != nil && !a.accepted.HasSentRequest.Swap(true)
	if a.share == nil || a.user != call.Request.User {
		a.share = controller.GetShare(call.Request.User)
		a.user = call.Request.User
	}
	a.admittedAt = now
	ticket, isAdmitted := a.share.Admit(now, &call.Request, call.BufferBytes, a.classifier.IsOpenLoop)
	call.Ticket = ticket
	call.IsShed = !isAdmitted
	if isFirstRequest {
		call.Ticket.MarkFirstRequest()
	}
	if isAdmitted {
		a.classifier.ObserveRequest(a.pendingCount.Add(1))
	}
}

// ReleaseCall runs on the loop when call completes.
func (a *Admission) ReleaseCall(call *gateway.Call) {
	if call.Ticket.IsCounted() {
		a.pendingCount.Add(-1)
		call.Ticket.Release(call.Response.Error)
	}
}

// ObserveRead follows the calls of one read, with the arguments of overload.Classifier.ObserveRead.
func (a *Admission) ObserveRead(wasDelayed, isDrained bool) {
	a.classifier.ObserveRead(wasDelayed, isDrained)
}

// MustPause reports whether the connection is a closed loop that must not be read, because the backlog is long.
func (a *Admission) MustPause() bool {
	isClosedLoop := a.share != nil && !a.classifier.IsOpenLoop
	return isClosedLoop && a.share.MustPause(a.pendingCount.Load())
}

// CountPending returns the number of admitted calls that have not been released.
func (a *Admission) CountPending() int32 { return a.pendingCount.Load() }

// GetLastCallTime returns the time at which the last call was admitted.
func (a *Admission) GetLastCallTime() host.Time { return a.admittedAt }

// IsShedding reports whether the calls of open loops are being refused.
func (s *Service) IsShedding() bool { return s.overload.IsShedding() }

func (s *Service) advanceOverload() (deadline host.Time) {
	wasShedding := s.overload.IsShedding()
	s.stats.Stats = s.backend.GetStats()
	deadline = s.overload.Advance(s.ReadClock(), s.stats.Upstream)
	if isShedding := s.overload.IsShedding(); isShedding && !wasShedding {
		s.logger.Warn("refusing requests that arrive faster than the cluster answers them")
	} else if wasShedding && !isShedding {
		s.logger.Info("no longer refusing requests for overload")
	}
	return deadline
}
