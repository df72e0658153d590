package api

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
)

// Code is the prefix of an error reply.
type Code uint8

// Error codes.
const (
	CodeErr Code = iota
	CodeNoAuth
	CodeNoPerm
	CodeConflict
	CodeRefused
	CodeAborted
	CodeUnknown
	CodeLost
)

func (c Code) String() string {
	return [...]string{"ERR", "NOAUTH", "NOPERM", "CONFLICT", "REFUSED", "ABORTED", "UNKNOWN", "LOST"}[c]
}

// ErrorReason is the cause of an Error on which a program may branch. Messages may change between releases, but
// reasons do not. A reason that the receiver does not know has the effect of none.
type ErrorReason string

// Error reasons. docs/reference/commands.md lists them for clients.
const (
	// ErrorOverload refuses a request for lack of capacity, which a retry would add to.
	ErrorOverload ErrorReason = "overload"
	// ErrorNoLeader, ErrorClosing and ErrorBehind are refusals that another node may not give.
	ErrorNoLeader ErrorReason = "no_leader"
	ErrorClosing  ErrorReason = "closing"
	ErrorBehind   ErrorReason = "behind"
	// ErrorStaleSince says that SINCE is unusable, and that no attempt of the answering node can have taken effect.
	ErrorStaleSince ErrorReason = "stale_since"
	// ErrorFencedResend refuses a write that a fenced table would accept with a recent SINCE.
	ErrorFencedResend ErrorReason = "fenced_resend"
	// ErrorDeletedSince refuses a write with Request.RequiresNoDelete, which a recent SINCE would admit.
	ErrorDeletedSince ErrorReason = "deleted_since"
	// ErrorCancelled answers a write whose ID was cancelled before, by CANCEL or by a final error.
	ErrorCancelled ErrorReason = "cancelled"
	ErrorReusedID  ErrorReason = "reused_id"
	// ErrorEarlierConflict answers the resubmission of a write whose resend has conflicted. It reaches no client.
	ErrorEarlierConflict ErrorReason = "earlier_conflict"
	// ErrorIndexNotReady refuses a QUERY of an index whose build has not ended.
	ErrorIndexNotReady ErrorReason = "index_not_ready"
	// ErrorUnindexable answers a put whose value an index of its table rejects.
	ErrorUnindexable ErrorReason = "unindexable"
	// ErrorProvisionalAbort belongs to NewProvisionalAbortError. Gateways pass it to no client.
	ErrorProvisionalAbort ErrorReason = "provisional_abort"
	// The answering node has not applied a cursor of the change feed, has trimmed it, or has trimmed it and cannot
	// read the archive. With ErrorCursorExpired, every node has trimmed it.
	ErrorCursorAhead   ErrorReason = "cursor_ahead"
	ErrorCursorTrimmed ErrorReason = "cursor_trimmed"
	ErrorArchiveFailed ErrorReason = "archive_failed"
	ErrorCursorExpired ErrorReason = "cursor_expired"
)

// Error is an error reply. It speaks only for the attempt that it answers.
type Error struct {
	Code    Code
	Message string
	// Reason may be empty.
	Reason ErrorReason
	// Dependent marks a request that was aborted only because a write that it had read was aborted.
	// The gateway may resend it.
	Dependent bool
	// IsForAllAttempts is set by MarkAllAttempts.
	IsForAllAttempts bool
	// Conflict is set with CodeConflict.
	Conflict Conflict
	// LogBase is set with ErrorCursorTrimmed. The node's log starts after it.
	LogBase Position
	// Attempt is the cause that was passed to NewRefusedAttemptError, and otherwise nil.
	Attempt *Error
}

// Errorf formats an Error.
func Errorf(code Code, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// NewOverloadError formats a refusal with ErrorOverload.
func NewOverloadError(format string, arguments ...any) *Error {
	return Errorf(CodeRefused, "overload: %s", fmt.Sprintf(format, arguments...)).WithReason(ErrorOverload)
}

// NewNoLeaderError formats a refusal with ErrorNoLeader.
func NewNoLeaderError(format string, arguments ...any) *Error {
	return Errorf(CodeRefused, "no leader: %s", fmt.Sprintf(format, arguments...)).WithReason(ErrorNoLeader)
}

// WithReason returns a copy of e that has reason.
func (e *Error) WithReason(reason ErrorReason) *Error {
	copied := *e
	copied.Reason = reason
	return &copied
}

// Error returns the code and the message. Other messages quote it, so it omits the fields of FormatReply.
func (e *Error) Error() string { return e.Code.String() + " " + e.Message }

// IsOverload reports whether e is a refusal with ErrorOverload.
func (e *Error) IsOverload() bool { return e.Code == CodeRefused && e.Reason == ErrorOverload }

// GetErrorReason returns the Reason of the *Error in err's chain, or "".
func GetErrorReason(err error) ErrorReason {
	if failure, isFailure := errors.AsType[*Error](err); isFailure {
		return failure.Reason
	}
	return ""
}

// replyFields matches the end of a reply that has fields.
var replyFields = regexp.MustCompile(`^ \[([a-z_]+=[\w:]*( [a-z_]+=[\w:]*)*)\]$`)

// cutReplyFields splits text before its fields. It returns text and "" if there are none.
func cutReplyFields(text string) (rest, fields string) {
	start := strings.LastIndex(text, " [")
	if start < 0 {
		return text, ""
	}
	match := replyFields.FindStringSubmatch(text[start:])
	if match == nil {
		return text, ""
	}
	return text[:start], match[1]
}

// FormatReply returns the text of e as a RESP error:
//
//	CODE message [reason=REASON attempt=CODE log_base=POSITION]
//
// Fields without a value are omitted, and the brackets with the last of them. A message that ends in text of that form,
// such as a client's key, is followed by an empty reason.
func (e *Error) FormatReply() string {
	var fields []string
	if e.Reason != "" {
		fields = append(fields, "reason="+string(e.Reason))
	}
	if e.Attempt != nil {
		fields = append(fields, "attempt="+e.Attempt.Code.String())
	}
	if e.LogBase != (Position{}) {
		fields = append(fields, "log_base="+e.LogBase.String())
	}
	// RESP replaces control characters with spaces, so any closing bracket at the end could complete fields.
	if len(fields) == 0 && strings.HasSuffix(e.Message, "]") && strings.Contains(e.Message, "=") {
		fields = append(fields, "reason=")
	}
	if len(fields) == 0 {
		return e.Error()
	}
	return e.Error() + " [" + strings.Join(fields, " ") + "]"
}

// ParseError is the inverse of FormatReply. Text without a known code becomes a CodeErr. Unknown fields are ignored.
func ParseError(text string) *Error {
	text, fields := cutReplyFields(text)
	err := &Error{Message: text}
	prefix, message, _ := strings.Cut(text, " ")
	if code, isKnown := parseCode(prefix); isKnown {
		err.Code = code
		err.Message = message
	}
	var attemptText string
	for field := range strings.FieldsSeq(fields) {
		switch name, value, _ := strings.Cut(field, "="); name {
		case "reason":
			err.Reason = ErrorReason(value)
		case "attempt":
			attemptText = value
		case "log_base":
			err.LogBase, _ = ParsePosition(value) // It stays zero if the value is invalid.
		}
	}
	if code, isKnown := parseCode(attemptText); isKnown && err.Code == CodeUnknown {
		err.Attempt = &Error{Code: code, Message: getQuotedMessage(err.Message, code), Reason: err.Reason}
	}
	return err
}

func parseCode(text string) (code Code, isKnown bool) {
	for code := range CodeLost + 1 {
		if text == code.String() {
			return code, true
		}
	}
	return CodeErr, false
}
