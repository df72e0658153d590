package service

import (
	"context"
	"errors"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/gateway"
)

var (
	errNotJoined = api.NewNoLeaderError("this node has not joined the cluster yet")
	// ErrConnectionClosing answers a command that a shutdown or the end of its connection has stopped.
	ErrConnectionClosing = api.Errorf(api.CodeRefused,
		"the connection is closing: repeat the command on another one").WithReason(api.ErrorClosing)
	// ErrTooManyClients starts with the text that stock clients recognize.
	ErrTooManyClients = errors.New(api.ConnectionLimitText + ": this user or address holds its share of connections")
)

// ConvertError returns the *api.Error in err's chain. Any other error becomes a CodeErr.
func ConvertError(err error) *api.Error {
	if apiErr, ok := errors.AsType[*api.Error](err); ok {
		return apiErr
	}
	return &api.Error{Code: api.CodeErr, Message: err.Error()}
}

// explainCancellation returns the error of a read whose ctx has ended.
func explainCancellation(ctx context.Context) *api.Error {
	if revocation, ok := errors.AsType[*api.Error](context.Cause(ctx)); ok {
		return revocation
	}
	return ErrConnectionClosing
}

func newUnansweredError(request *api.Request, idText []byte, cause string) *api.Error {
	err := api.Errorf(api.CodeRefused, "no reply from the write leader: %s", cause)
	if HasEffect(request) {
		return gateway.NewUnknownError(idText, err.Message)
	}
	return err
}

// HasCode reports whether the chain of err has a *api.Error with code.
func HasCode(err error, code api.Code) bool {
	failure, isReply := errors.AsType[*api.Error](err)
	return isReply && failure.Code == code
}

// HasClientID reports whether call has an effect under an ID that its client chose.
func HasClientID(call *gateway.Call) bool {
	return HasEffect(&call.Request) && len(call.IDText) > 0
}

// explainToResender returns the reply to a parsed request that cause has stopped before it was submitted.
func explainToResender(request *api.Request, idText []byte, cause error) error {
	if !HasEffect(request) || len(idText) == 0 || !HasCode(cause, api.CodeRefused) {
		return cause
	}
	return ConvertError(cause).ExplainToResender(idText)
}
