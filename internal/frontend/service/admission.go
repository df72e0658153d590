package service

import (
	"sync/atomic"
	"time"

	"github.com/tervola/quorate/internal/api"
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
	// share belongs to user, whose last admitted call arrived at admittedAt. It is nil before the first.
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

func (a *Admission) getShare(controller *overload.Controller, user string) *overload.Share {
	if a.share == nil || a.user != user {
		a.share, a.user = controller.GetShare(user), user
	}
	return a.share
}

// MustRefuse reports whether the connection's next request must get overload.ErrOverloaded instead of PrepareCall. The
// request has waited in its socket for inputDelay. If so, the caller calls CountRefusal.
func (a *Access) MustRefuse(admission *Admission, inputDelay time.Duration) bool {
	return admission.getShare(&a.service.overload, a.identity.Name).MustRefuse(inputDelay, admission.classifier.IsOpenLoop)
}

// CountRefusal follows MustRefuse, once call has been parsed.
func (a *Access) CountRefusal(admission *Admission, call *gateway.Call) {
	admission.share.CountRefusal(&call.Request, call.BufferBytes)
	a.service.Writes.CountRefusal(&call.Request)
	code := api.CodeRefused
	if HasClientID(call) {
		code = api.CodeUnknown
	}
	a.service.refusalCounts[code].Add(1)
	a.service.config.Host.CountEvent("gateway_overload_refusal")
}

// admitCall gives call its ticket.
func (a *Admission) admitCall(controller *overload.Controller, call *gateway.Call, arrivedAt host.Time) {
	isFirstRequest := a.admittedAt == 0 && a.accepted != nil && !a.accepted.HasSentRequest.Swap(true)
	share := a.getShare(controller, call.Request.User)
	a.admittedAt = arrivedAt
	call.Ticket = share.Admit(arrivedAt, &call.Request, call.BufferBytes, a.classifier.IsOpenLoop)
	if isFirstRequest {
		call.Ticket.MarkFirstRequest()
	}
	a.classifier.ObserveRequest(a.pendingCount.Add(1))
}

// TrafficClass identifies the connections that wait for each other when the server has no time to read them all.
type TrafficClass struct {
	share      *overload.Share
	isOpenLoop bool
}

// GetTrafficClass separates the users, and each user's open loops from its other connections.
func (a *Admission) GetTrafficClass() TrafficClass {
	return TrafficClass{a.share, a.classifier.IsOpenLoop}
}

// ReleaseCall runs on the loop when call completes.
func (a *Admission) ReleaseCall(call *gateway.Call) {
	if call.Ticket.IsCounted() {
		a.pendingCount.Add(-1)
		call.Ticket.Release(call.Response.Error)
	}
}

// ObserveArrival calls overload.Classifier.ObserveArrival.
func (a *Admission) ObserveArrival(delay time.Duration) { a.classifier.ObserveArrival(delay) }

// ObserveRead follows the calls of one read, with the arguments of overload.Classifier.ObserveRead.
func (a *Admission) ObserveRead(wasDelayed, isDrained bool) {
	a.classifier.ObserveRead(wasDelayed, isDrained)
}

// MustPause reports whether the connection is a closed loop that must not be read, because the backlog is long.
func (a *Admission) MustPause() bool {
	isClosedLoop, pendingCount := a.share != nil && !a.classifier.IsOpenLoop, a.pendingCount.Load()
	return isClosedLoop && a.share.MustPause(pendingCount) && !a.classifier.MayBecomeOpenLoop(pendingCount)
}

// CountPending returns the number of admitted calls that have not been released.
func (a *Admission) CountPending() int32 { return a.pendingCount.Load() }

// GetLastCallTime returns the time at which the last admitted call arrived.
func (a *Admission) GetLastCallTime() host.Time { return a.admittedAt }

// IsShedding reports whether requests are being refused for overload.
func (s *Service) IsShedding() bool { return s.overload.IsShedding() }

// MustPaceConnections calls overload.Controller.MustPaceConnections.
func (s *Service) MustPaceConnections() bool { return s.overload.MustPaceConnections() }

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
