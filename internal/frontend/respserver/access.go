package respserver

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strconv"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/codec/stages"
	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/frontend/clientlistener"
	"github.com/tervola/quorate/internal/gateway"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/metadata/auth"
)

var (
	errNotJoined         = api.NewNoLeaderError("this node has not joined the cluster yet")
	errConnectionClosing = api.Errorf(api.CodeRefused,
		"the connection is closing: repeat the command on another one").WithReason(api.ErrorClosing)
	// A silent resend without an ID would add twice, or conflict with its own first attempt.
	errMissingID = errors.New("a write with a condition or ADD needs an ID, because client libraries resend silently: " +
		"add ID <unique request ID>, such as a new UUID, at the end of the command or directly after TXN")
)

// Access runs one command as an authenticated user. RESP and HTTP both go through it, so rights and
// argument rules are enforced in one implementation.
type Access struct {
	// Output, if set, can hold back the large reads of Execute.
	Output gateway.Output
	// Address is the client's, which shares the user's part of each budget with its other addresses.
	Address  netip.Addr
	server   *Server
	state    *metadata.State
	identity auth.Identity
}

// ConvertError returns the *api.Error in err's chain. Any other error becomes a CodeErr.
func ConvertError(err error) *api.Error {
	if apiErr, ok := errors.AsType[*api.Error](err); ok {
		return apiErr
	}
	return &api.Error{Code: api.CodeErr, Message: err.Error()}
}

// Authenticate verifies a password. It may block for a few seconds. If ctx belongs to a connection, the login takes
// turns with those of other addresses, and with those of the connections that have or have not failed before.
func (s *Server) Authenticate(ctx context.Context, name, password string) (auth.Identity, error) {
	state := s.GetAdminState()
	if state == nil {
		return auth.Identity{}, errNotJoined
	}
	accepted := clientlistener.FindConn(ctx)
	if accepted == nil {
		return s.verifyPassword(ctx, state, name, password)
	}
	knownUser := ""
	if state.FindUser(name) != nil {
		knownUser = name
	}
	if !accepted.HasFailedLogin.Load() {
		accepted.MarkQueued("login " + knownUser)
		defer accepted.MarkSilent()
	}
	class := strconv.FormatBool(accepted.HasFailedLogin.Load())
	ctx = fairshare.WithOwner(ctx, fairshare.Owner{User: class, Address: accepted.GetOwner().Address})
	identity, err := s.verifyPassword(ctx, state, name, password)
	accepted.HasFailedLogin.Store(err != nil)
	if hasCode(err, api.CodeNoAuth) {
		s.failedLoginCount.Add(1)
	}
	return identity, err
}

func (s *Server) verifyPassword(
	ctx context.Context, state *metadata.State, name, password string,
) (auth.Identity, error) {
	if s.config.Upstream != nil {
		return s.config.Upstream.Authenticate(ctx, name, password)
	}
	identity, err := s.authenticator.Authenticate(ctx, state, name, password)
	if err == nil || hasCode(err, api.CodeRefused) {
		return identity, err
	}
	if refusal := s.confirmDenial(ctx, s.readClock(), err); refusal != nil {
		s.failedLoginCount.Add(1)
		return identity, refusal
	}
	if confirmed := s.GetState(); !auth.HasSamePasswords(state, confirmed, name) {
		return s.authenticator.Authenticate(ctx, confirmed, name, password)
	}
	return identity, err
}

// GetAccess checks that identity is valid in the current control state.
func (s *Server) GetAccess(identity auth.Identity) (Access, error) {
	return s.checkAccess(s.GetState(), identity)
}

func (s *Server) checkAccess(state *metadata.State, identity auth.Identity) (Access, error) {
	if state == nil {
		return Access{}, s.getStartupRefusal()
	}
	if err := s.authenticator.CheckIdentity(state, identity); err != nil {
		return Access{}, err
	}
	return Access{server: s, state: state, identity: identity}, nil
}

// Execute runs request, which needs only the access of ctx's api.Author, if there is one. Its error is a *api.Error, also
// in Response.Error. If ctx ends first, a write's outcome is unknown and request's byte slices may still be read.
func (s *Server) Execute(ctx context.Context, request *api.Request) (api.Response, error) {
	author, err := s.getAuthor(ctx, request.Kind)
	if err != nil {
		return api.Response{Kind: request.Kind, Error: ConvertError(err)}, err
	}
	call := &gateway.Call{Request: *request}
	call.Request.Author = author
	return s.executeCall(ctx, call)
}

// Resubmit implements lostwrites.Cluster.
func (s *Server) Resubmit(ctx context.Context, requests []api.Request) []api.Response {
	author, err := s.getAuthor(ctx, api.KindWrite)
	if err != nil {
		return slices.Repeat([]api.Response{{Error: ConvertError(err)}}, len(requests))
	}
	session := new(gateway.Session)
	var waiters []func() api.Response
	for i := range requests {
		requests[i].Author = author
		s.codec.EncodeRequest(&requests[i])
		waiters = append(waiters, s.submitCall(ctx, &gateway.Call{
			Request: requests[i], IsResubmission: true, Session: session,
		}))
	}
	responses := make([]api.Response, len(requests))
	for i, waitForResponse := range waiters {
		responses[i] = waitForResponse()
	}
	return responses
}

func (s *Server) executeCall(ctx context.Context, call *gateway.Call) (api.Response, error) {
	response := s.submitCall(ctx, call)()
	if response.Error != nil {
		return response, response.Error
	}
	return response, nil
}

func (s *Server) submitCall(ctx context.Context, call *gateway.Call) (waitForResponse func() api.Response) {
	request, idText := &api.Request{Kind: call.Request.Kind}, call.IDText // The gateway writes to call.Request.
	result, isFromClient := make(chan api.Response, 1), call.Session != nil && !call.IsResubmission
	deliver := func(call *gateway.Call) {
		if call.Ticket.IsCounted() {
			call.Ticket.Release(call.Response.Error)
		}
		s.finishCall(call, isFromClient)
		now := s.readClock()
		s.recordStages(call, now, now)
		result <- call.Response
	}
	call.Done = func(call *gateway.Call) { s.deliverResponse(call, deliver) }
	s.submitCalls(submission{ctx, call})
	return func() api.Response {
		response := api.Response{Kind: request.Kind}
		select {
		case response = <-result:
			s.codec.DecodeResponse(&response)
		case <-ctx.Done():
			s.abandonCall(call)
			response.Error = newUnansweredError(request, idText, ctx.Err().Error())
			if revocation, ok := errors.AsType[*api.Error](context.Cause(ctx)); ok {
				response.Error = revocation
			}
		case <-s.registry.abortContext.Done():
			response.Error = newUnansweredError(request, idText, "this node is stopping").WithReason(api.ErrorClosing)
		}
		return response
	}
}

// explainCancellation returns the error of a read whose ctx has ended.
func explainCancellation(ctx context.Context) *api.Error {
	if revocation, ok := errors.AsType[*api.Error](context.Cause(ctx)); ok {
		return revocation
	}
	return errConnectionClosing
}

func newUnansweredError(request *api.Request, idText []byte, cause string) *api.Error {
	err := api.Errorf(api.CodeRefused, "no reply from the write leader: %s", cause)
	if hasEffect(request) {
		return gateway.NewUnknownError(idText, err.Message)
	}
	return err
}

// GetState returns the control state in which the user was checked.
func (a Access) GetState() *metadata.State { return a.state }

// GetOwner returns the client to whom the command's resources are charged.
func (a Access) GetOwner() fairshare.Owner {
	return fairshare.Owner{User: a.identity.Name, Address: a.Address}
}

// GetHighestRight returns the user's highest right on any table.
func (a Access) GetHighestRight() auth.Right { return auth.GetHighestRight(a.state, a.identity.Name) }

// Execute checks and runs a data request. idText is its request ID, if any.
func (a Access) Execute(ctx context.Context, request *api.Request, idText []byte) (api.Response, error) {
	trace := stages.Trace{ReadAt: a.server.readClock()}
	err := a.prepareRequest(request, idText)
	if hasCode(err, api.CodeNoPerm) {
		err = a.reviewDenial(ctx, trace.ReadAt, err, func() error { return a.prepareRequest(request, idText) })
	}
	if err != nil {
		return api.Response{}, explainToResender(request, idText, err)
	}
	bufferBytes := forward.EstimateRequestSize(request)
	trace.ParsedAt = a.server.readClock()
	a.server.codec.EncodeRequest(request)
	trace.CompressedAt = a.server.readClock()
	if !isTimed(request.Kind) {
		trace = stages.Trace{}
	}
	callContext := ctx
	if !hasEffect(request) {
		var stop func()
		callContext, stop = a.server.watchAccess(ctx, func(state *metadata.State) error {
			if err := auth.CheckRequest(state, request); err != nil {
				return err
			}
			return nil
		})
		defer stop()
	}
	call := &gateway.Call{
		Request: *request, IDText: idText, BufferBytes: bufferBytes, Trace: trace,
		Address: a.Address, Session: &gateway.Session{Output: a.Output},
	}
	a.server.admitSingleCall(callContext, call)
	response, err := a.server.executeCall(callContext, call)
	if err != nil && hasCode(context.Cause(callContext), api.CodeNoPerm) && !hasEffect(request) {
		response.Error = ConvertError(a.reviewRevocation(ctx, request, context.Cause(callContext)))
		return response, response.Error
	}
	return response, err
}

// prepareRequest validates and authorizes a client's request, and completes its identity. The values must not be
// compressed yet.
func (a Access) prepareRequest(request *api.Request, idText []byte) error {
	namesRequest := request.Kind == api.KindOutcome || request.Kind == api.KindCancel
	if len(idText) > api.MaxRequestIDBytes || (len(idText) == 0 && namesRequest) {
		return fmt.Errorf("request ID has %d bytes; the limit is 1 to %d", len(idText), api.MaxRequestIDBytes)
	}
	if err := checkOperations(request.Operations, len(idText) > 0); err != nil {
		return err
	}
	if err := auth.AuthorizeRequest(a.state, a.identity.Name, request); err != nil {
		return err
	}
	if err := request.Validate(); err != nil {
		return err
	}
	request.User = a.identity.Name
	request.Credential = a.identity.GetCredential()
	if request.Kind == api.KindWrite {
		request.Fingerprint = api.ComputeFingerprint(request.Operations)
	}
	a.server.markHeldSnapshot(request)
	return nil
}

func checkOperations(operations []api.Operation, hasID bool) error {
	for i := range operations {
		switch operation := &operations[i]; {
		case operation.Kind == api.OpAdd && operation.Min > operation.Max:
			return fmt.Errorf("MIN %d exceeds MAX %d", operation.Min, operation.Max)
		case operation.Kind == api.OpCheck && operation.Condition == api.Unconditional:
			return errors.New("CHECK needs IFABSENT, IFEXISTS or IFVERSION")
		case operation.ReadsKey() && !hasID:
			return errMissingID
		}
	}
	return nil
}
