package client

import (
	"errors"
	"strings"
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
	// ErrConflict reports a failed condition.
	ErrConflict Code = "CONFLICT"
	// ErrRefused reports a command that the cluster did not admit, or that reached no node.
	ErrRefused Code = "REFUSED"
	// ErrAborted reports a write whose scope's floor was not met in time.
	ErrAborted Code = "ABORTED"
	// ErrUnknown reports a write that may have taken effect, or still may. Repeat it with Error.RequestID.
	// An error of the repetition speaks only for that call.
	ErrUnknown Code = "UNKNOWN"
	// ErrLost reports, from Await, an acknowledged write that was later lost.
	ErrLost Code = "LOST"
)

func (c Code) Error() string { return string(c) }

// Error is the failure of a call. It speaks for all of the call's attempts.
type Error struct {
	Code    Code   `json:"code"`
	Message string `json:"message"`
	// RequestID is set for a write that was sent, except to a fenced table with write_while_fenced.
	RequestID string `json:"id,omitempty"`
	cause     error
}

func (e *Error) Error() string { return string(e.Code) + " " + e.Message }

// Is reports whether target is the error's Code.
func (e *Error) Is(target error) bool { return target == e.Code }

// Unwrap returns the network or context error that ended the call, or nil.
func (e *Error) Unwrap() error { return e.cause }

func parseErrorReply(text string) *Error {
	code, message, _ := strings.Cut(text, " ")
	return &Error{Code: Code(code), Message: message}
}

// convertError returns a copy of an error reply. Any other error becomes an ErrRefused.
func convertError(err error) *Error {
	if reply, ok := errors.AsType[*Error](err); ok {
		return new(*reply)
	}
	return &Error{Code: ErrRefused, Message: err.Error(), cause: err}
}
