package service

import (
	"context"
	"errors"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/audit"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/frontend/clientlistener"
	"github.com/tervola/quorate/internal/gateway"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// Submission is a call on its way to the backend, which gets it only if Context has not ended by then.
type Submission struct {
	Context context.Context
	Call    *gateway.Call
}

// SubmitCalls passes calls to the backend, in order. The caller holds no lock.
func (s *Service) SubmitCalls(calls ...Submission) {
	if s.QueueCalls(calls) {
		s.config.PostAndRun(func() {})
	}
}

// QueueCalls is SubmitCalls for a caller that wakes the loop itself, after further calls.
func (s *Service) QueueCalls(calls []Submission) (needsWakeup bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.inbox = append(s.inbox, calls...)
	return len(s.inbox) == len(calls)
}

// FinishCall makes a completed call's response final. It runs on the loop.
func (s *Service) FinishCall(call *gateway.Call, isFromClient bool, login *LoginReview) {
	response := &call.Response
	s.Writes.CountAnswer(&call.Ticket, response.Error)
	if response.Error == nil {
		if err := CheckRead(s.GetState(), &call.Request); err != nil {
			if isFromClient && err.Code == api.CodeNoPerm {
				err = ErrAccessChanged // RevokeReads has not seen the call, and nothing has confirmed the state.
			}
			*response = api.Response{Kind: response.Kind, Error: err}
		}
	}
	response.Error = login.ReviewError(response.Error)
	switch {
	case !isFromClient:
	case response.Error == nil:
		s.stats.SuccessCount++
		if IsExport(&call.Request) {
			s.AuditRequest(audit.Record{User: call.Request.User, Address: call.Address}, &call.Request, nil)
		}
	default:
		s.stats.ErrorCounts[response.Error.Code]++
		if isDenial(response.Error) {
			s.AuditRequest(audit.Record{User: call.Request.User, Address: call.Address}, &call.Request, response.Error)
		}
	}
	if response.Error != nil && HasClientID(call) {
		response.Error = response.Error.ExplainToResender(call.IDText)
	}
}

// Execute checks and runs a data request. idText is its request ID, if any. It replaces each Operation.Value with
// its stored form, but overwrites no byte of the original, which the caller may send again.
func (a Access) Execute(ctx context.Context, request *api.Request, idText []byte) (api.Response, error) {
	call := &gateway.Call{
		Request: *request, IDText: idText, BufferBytes: forward.EstimateRequestSize(request),
		Session: &gateway.Session{Output: a.Output},
	}
	// The client sends one request at a time, so it is a closed loop, which is never shed. SubmitSingleCall releases
	// the ticket, because nothing reads the admission again.
	admission := Admission{accepted: clientlistener.FindConn(ctx)}
	if err := a.PrepareCall(ctx, call, &admission, Input{ReadAt: a.service.ReadClock()}); err != nil {
		return api.Response{}, err
	}
	*request = call.Request // The backend writes to call.Request, so the checks below read this copy.
	if HasEffect(request) {
		return a.service.ExecuteCall(ctx, call)
	}
	callContext, stop := a.service.watchAccess(ctx, request, func(state *metadata.State) error {
		if err := auth.CheckRequest(state, request); err != nil {
			return err
		}
		return nil
	})
	defer stop()
	response, err := splitError(a.service.submitSingleCall(callContext, call, a.Reply)())
	if errors.Is(context.Cause(callContext), ErrAccessChanged) { // The reply may have arrived at the same time.
		return api.Response{Kind: request.Kind, Error: ErrAccessChanged}, ErrAccessChanged
	}
	if err != nil && HasCode(context.Cause(callContext), api.CodeNoPerm) {
		response.Error = ConvertError(a.reviewRevocation(ctx, request, context.Cause(callContext)))
		return response, response.Error
	}
	return response, err
}

// ExecuteCall is SubmitSingleCall and the wait for its response. The error is a *api.Error, also in Response.Error.
func (s *Service) ExecuteCall(ctx context.Context, call *gateway.Call) (api.Response, error) {
	return splitError(s.SubmitSingleCall(ctx, call)())
}

func splitError(response api.Response) (api.Response, error) {
	if response.Error != nil {
		return response, response.Error
	}
	return response, nil
}

// SubmitSingleCall sets call.Done and submits the call, without any check. If ctx ends before the response, a write's
// outcome is unknown and the request's byte slices may still be read.
func (s *Service) SubmitSingleCall(ctx context.Context, call *gateway.Call) (waitForResponse func() api.Response) {
	return s.submitSingleCall(ctx, call, nil)
}

// submitSingleCall charges the response to reply, unless that is nil.
func (s *Service) submitSingleCall(ctx context.Context, call *gateway.Call, reply *OutputHold) func() api.Response {
	request, idText := &api.Request{Kind: call.Request.Kind, Fields: call.Request.Fields}, call.IDText // The backend writes to call.Request.
	result, isFromClient := make(chan api.Response, 1), call.Session != nil && !call.IsResubmission
	call.Done = func(call *gateway.Call) {
		if call.Ticket.IsCounted() {
			call.Ticket.Release(call.Response.Error)
		}
		s.FinishCall(call, isFromClient, nil)
		now := s.ReadClock()
		s.RecordStages(call, now, now)
		result <- call.Response
	}
	s.SubmitCalls(Submission{ctx, call})
	return func() api.Response {
		response := api.Response{Kind: request.Kind}
		select {
		case response = <-result:
			if reply != nil && reply.Resize(EstimateDecodedBytes(request.Fields, &response)) != nil {
				return api.Response{Kind: request.Kind, Error: ErrOutputOverload}
			}
			s.DecodeResponse(nil, request.Fields, &response)
		case <-ctx.Done():
			s.abandonCall(call)
			response.Error = newUnansweredError(request, idText, ctx.Err().Error())
			if revocation, ok := errors.AsType[*api.Error](context.Cause(ctx)); ok {
				response.Error = revocation
			}
		case <-s.lifetime.abortContext.Done():
			response.Error = newUnansweredError(request, idText, "this node is stopping").WithReason(api.ErrorClosing)
		}
		return response
	}
}

// abandonCall drops a client's call unless it has been sent, and reports its age to the overload controller.
func (s *Service) abandonCall(call *gateway.Call) {
	if call.Ticket.IsCounted() {
		call.Session.IsAbandoned.Store(true)
		endedAt := s.ReadClock()
		s.config.Post(func() { call.Ticket.ObserveInputEnd(endedAt, 1) })
	}
}
