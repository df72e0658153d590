package api

import "strings"

// A Redis library or a proxy resends a write without telling its caller, to any node or router. The caller takes the
// last reply for that of the only attempt, and REFUSED tells it that the write had no effect. Only the write leader can
// know that of an ID that the client chose, after it has looked the ID up. So it marks those refusals, and the process
// that answers the client turns every other refusal into UNKNOWN. A caller that knows all of its attempts recovers the
// refusal from that reply. Both forms are text, because they pass through RESP. See journal/silent-resends.md.

// CancelledMessage is the message of the only ABORTED that is final.
const CancelledMessage = "the request ID was cancelled with CANCEL, so no write with it takes effect"

const (
	// AllAttemptsSuffix ends a refusal that the leader has marked.
	AllAttemptsSuffix    = "; no attempt with this ID has taken effect"
	refusedAttemptPrefix = "this attempt had no effect, but an earlier one may have: "
)

// MarkAllAttempts returns a copy of the refusal e that speaks for every attempt that has reached a leader.
func (e *Error) MarkAllAttempts() *Error {
	return &Error{Code: e.Code, Message: e.Message + AllAttemptsSuffix}
}

// CoversAllAttempts reports whether e is true of the earlier attempts of a write too.
func (e *Error) CoversAllAttempts() bool {
	if e.Code == CodeRefused {
		return strings.HasSuffix(e.Message, AllAttemptsSuffix)
	}
	return e.Code == CodeConflict || e.Code == CodeAborted
}

// ExplainToResender returns e for a client that may have sent the request before: e itself, unless it is a refusal of
// one attempt. idText is empty if the ID has not been read.
func (e *Error) ExplainToResender(idText []byte) *Error {
	if e.Code != CodeRefused || e.CoversAllAttempts() {
		return e
	}
	return NewRefusedAttemptError(idText, e)
}

// NewRefusedAttemptError returns the UNKNOWN for an attempt that cause has stopped before any lookup of its ID.
func NewRefusedAttemptError(idText []byte, cause *Error) *Error {
	return FormatUnknown(idText, refusedAttemptPrefix+cause.Error())
}

// FindAttemptError returns the cause if e is from NewRefusedAttemptError, and otherwise nil.
func (e *Error) FindAttemptError() *Error {
	_, cause, isFound := strings.Cut(e.Message, refusedAttemptPrefix)
	if e.Code != CodeUnknown || !isFound {
		return nil
	}
	return ParseError(cause)
}

// ParseAttemptError is ParseError for a caller that keeps track of its own attempts.
func ParseAttemptError(text string) *Error {
	err := ParseError(text)
	if cause := err.FindAttemptError(); cause != nil {
		return cause
	}
	return err
}

// FormatUnknown returns an UNKNOWN whose message starts with the request ID, unless idText is empty.
func FormatUnknown(idText []byte, message string) *Error {
	if len(idText) == 0 {
		return &Error{Code: CodeUnknown, Message: message}
	}
	return Errorf(CodeUnknown, "id=%s %s", idText, message)
}
