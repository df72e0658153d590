package client

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/tervola/quorate/internal/api"
)

// Code is the class of an [Error]. Test for one with errors.Is(err, client.ErrConflict).
type Code string

// Error classes. Only ErrUnknown leaves a write's outcome open.
const (
	// ErrInvalid reports bad syntax, an unknown table or scope, or an exceeded limit.
	ErrInvalid Code = "ERR"
	// ErrNoAuth reports missing or invalid credentials.
	ErrNoAuth Code = "NOAUTH"
	// ErrNoPermission reports a missing right.
	ErrNoPermission Code = "NOPERM"
	// ErrConflict reports a failed condition. It is final: those operations never take effect under that request ID.
	ErrConflict Code = "CONFLICT"
	// ErrRefused reports a command that the cluster did not admit, or that reached no node. Under the caller's
	// own RequestID it is final, like ErrAborted: a retry needs a new RequestID.
	ErrRefused Code = "REFUSED"
	// ErrAborted reports a write whose scope's floor was not met in time, or whose RequestID is cancelled. It is
	// final: no write under that RequestID takes effect.
	ErrAborted Code = "ABORTED"
	// ErrUnknown reports a write that may have taken effect, or still may. Repeat it with Error.RequestID and
	// Error.Since, or pass them to CancelSince. A write under the caller's own RequestID also gets it instead of
	// ErrRefused or ErrAborted if no leader has cancelled the ID, because an earlier call may have used it.
	ErrUnknown Code = "UNKNOWN"
	// ErrLost reports, from Await or a read with the option After, an acknowledged write that was later lost, and from
	// a read of a Snapshot, that it has expired or is lost.
	ErrLost Code = "LOST"
)

func (c Code) Error() string { return string(c) }

// Error is the failure of a call. It speaks for all of the call's attempts.
type Error struct {
	Code    Code   `json:"code"`
	Message string `json:"message"`
	// RequestID and Since are the WriteOptions with which a write was sent.
	RequestID string   `json:"id,omitempty"`
	Since     Position `json:"since,omitzero"`
	// Operation, which counts from 1, and Reason describe an ErrConflict. Reason is exists, absent, version,
	// below_min, above_max, not_integer, overflow, field, path, not_json, invalid_result or duplicate. With another Code,
	// Reason is empty or a reason code of docs/reference/commands.md, such as overload. Unlike Message, it is the same in every release.
	Operation int    `json:"operation,omitempty"`
	Reason    string `json:"reason,omitempty"`

	cause error
	// reply is the parsed reply, if the error has one.
	reply *api.Error
	// needsNewerSince says that no attempt had an effect, and that one with a newer SINCE may be admitted.
	needsNewerSince bool
	// isAttemptOnly says that the error says nothing about the other attempts under the request ID.
	isAttemptOnly bool
	// lastReply is the definite error of the last attempt, if the call is ErrUnknown only because of an earlier one.
	lastReply *Error
}

func (e *Error) Error() string { return string(e.Code) + " " + e.Message }

// Is reports whether target is the error's Code.
func (e *Error) Is(target error) bool { return target == e.Code }

// Unwrap returns the network or context error that ended the call, or nil.
func (e *Error) Unwrap() error { return e.cause }

func (e *Error) hasReason(reason api.ErrorReason) bool { return e.Reason == string(reason) }

// unwrapReply returns the *api.Error from which err was made, or else err.
func unwrapReply(err error) error {
	if failure, isFailure := errors.AsType[*Error](err); isFailure && failure.reply != nil {
		return failure.reply
	}
	return err
}

// parseErrorReply returns the error of the attempt that text answers.
func parseErrorReply(text string) *Error {
	parsed := api.ParseError(text)
	reply := cmp.Or(parsed.Attempt, parsed).ConvertConnectionLimit()
	err := &Error{
		Code: Code(reply.Code.String()), Message: reply.Message, Reason: string(reply.Reason),
		reply: reply, isAttemptOnly: parsed.Attempt != nil,
	}
	if code, message, _ := strings.Cut(text, " "); parsed.Code.String() != code { // A code of another server or release.
		err.Code = Code(code)
		err.Message = message
	}
	if err.Code == ErrConflict {
		_, _ = fmt.Sscanf(err.Message, "operation=%d reason=%s", &err.Operation, &err.Reason) // Message has the details.
	}
	return err
}

// convertError returns a copy of an error reply. Any other error becomes an ErrRefused.
func convertError(err error) *Error {
	if reply, ok := errors.AsType[*Error](err); ok {
		return new(*reply)
	}
	return &Error{Code: ErrRefused, Message: err.Error(), cause: err, isAttemptOnly: true}
}
