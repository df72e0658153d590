package api

import (
	"cmp"
	"strings"
)

// A Redis library or a proxy resends a write without telling its caller, to any node or router, and may deliver the first
// attempt after the resend. The caller takes the last reply for that of the only attempt, and REFUSED or ABORTED tells
// it that the write has no effect. Only the write leader can ensure that for an ID that the client chose: it looks the ID
// up, and cancels it. So it marks those refusals, and the process that answers the client turns every other refusal into
// UNKNOWN. A caller that knows all of its attempts recovers the cause from that reply. See journal/final-errors.md.

const (
	// AllAttemptsSuffix ends the message of a refusal that the leader has marked.
	AllAttemptsSuffix    = "; no attempt with this ID has taken effect"
	refusedAttemptPrefix = "this attempt had no effect, but an earlier one may have: "
)

// MarkAllAttempts returns a copy of the refusal e that speaks for every attempt. Before ClusterVersion5, that
// excludes the attempts that have yet to reach a leader.
func (e *Error) MarkAllAttempts() *Error {
	return &Error{Code: e.Code, Message: e.Message + AllAttemptsSuffix, Reason: e.Reason, IsForAllAttempts: true}
}

// CoversAllAttempts reports whether e is true of the earlier attempts of a write too.
func (e *Error) CoversAllAttempts() bool {
	if e.Code == CodeRefused {
		return e.IsForAllAttempts
	}
	return e.Code == CodeConflict || e.Code == CodeAborted
}

// NewProvisionalAbortError returns the form of abort that the leader sends for a write whose ID is not cancelled yet. It
// is a refusal of one attempt, so no process can pass it to a client as a final error.
func NewProvisionalAbortError(abort *Error) *Error {
	return &Error{Code: CodeRefused, Message: abort.Message, Reason: ErrorProvisionalAbort, Dependent: abort.Dependent}
}

// ExplainToResender returns e for a client that may have sent the request before: e itself, unless it is a refusal of
// one attempt. idText is empty if the ID has not been read.
func (e *Error) ExplainToResender(idText []byte) *Error {
	if e.Code != CodeRefused || e.CoversAllAttempts() {
		return e
	}
	return NewRefusedAttemptError(idText, e)
}

// NewRefusedAttemptError returns the UNKNOWN for an attempt that has failed with cause, which is not final for its ID.
func NewRefusedAttemptError(idText []byte, cause *Error) *Error {
	err := FormatUnknown(idText, refusedAttemptPrefix+cause.Error())
	err.Reason = cause.Reason
	err.Attempt = cause
	return err
}

// getQuotedMessage returns the part of message that NewRefusedAttemptError has quoted from a cause with code, or all
// of message if another release has worded it.
func getQuotedMessage(message string, code Code) string {
	if _, quoted, isFound := strings.Cut(message, refusedAttemptPrefix+code.String()+" "); isFound {
		return quoted
	}
	return message
}

// ParseAttemptError is ParseError for a caller that keeps track of its own attempts.
func ParseAttemptError(text string) *Error {
	err := ParseError(text)
	return cmp.Or(err.Attempt, err)
}

// FormatUnknown returns an UNKNOWN whose message starts with the request ID, unless idText is empty.
func FormatUnknown(idText []byte, message string) *Error {
	if len(idText) == 0 {
		return &Error{Code: CodeUnknown, Message: message}
	}
	return Errorf(CodeUnknown, "id=%s %s", idText, message)
}
