package api

import (
	"fmt"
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

// Error is an error reply. It speaks only for the attempt that it answers.
type Error struct {
	Code    Code
	Message string
	// Dependent marks a request that was aborted only because a write that it had read was aborted.
	// The gateway may resend it.
	Dependent bool
	// Conflict is set with CodeConflict.
	Conflict Conflict
}

// Errorf formats an Error.
func Errorf(code Code, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

func (e *Error) Error() string { return e.Code.String() + " " + e.Message }

// IsOverload reports whether e refuses a request for lack of capacity, which a retry would add to.
func (e *Error) IsOverload() bool {
	return e.Code == CodeRefused && strings.HasPrefix(e.Message, "overload")
}

// Reason says why a receipt names a step other than the first.
type Reason uint8

// Degrade reasons.
const (
	ReasonNone Reason = iota
	ReasonTimeout
	ReasonMonitor
	ReasonOperator
)

func (r Reason) String() string { return [...]string{"none", "timeout", "monitor", "operator"}[r] }

// Receipt acknowledges a write.
type Receipt struct {
	Position    Position
	Rule        string
	ConfirmedBy NodeSet
	Results     []int64
	Degraded    bool
	AtRisk      bool
	Reason      Reason
	Leader      NodeID
	// Replayed says that an earlier request with the same identity made the write.
	Replayed bool
}

// Row is a key with its value and version.
type Row struct {
	Key, Value []byte
	Version    Position
	// ExpiresAt is in Unix milliseconds; 0 means never.
	ExpiresAt int64
}

// Outcome is the state of a request ID.
type Outcome uint8

// Request states.
const (
	OutcomeNotFound Outcome = iota
	OutcomeCommitted
	OutcomePending
	OutcomeAborted
	OutcomeInDoubt
	OutcomeConflict
	OutcomeCancelled
)

func (o Outcome) String() string {
	return [...]string{"not_found", "committed", "pending", "aborted", "in_doubt", "conflict", "cancelled"}[o]
}

// Response answers the Request with the same Tag and Kind. If Error is set, no other field is.
type Response struct {
	Tag     uint64
	Kind    RequestKind
	Found   bool // KindGet.
	InDoubt bool // KindGet and KindRange.
	Outcome Outcome
	Error   *Error
	// Receipt answers KindWrite, KindAwait and KindVerify. For KindOutcome and KindCancel, its Rule, ConfirmedBy and
	// AtRisk say what the write has met so far.
	Receipt Receipt
	Value   []byte   // KindGet and KindStatus.
	Version Position // KindGet, KindOutcome, KindCancel and KindPosition.
	// ExpiresAt is as in Row, for KindGet. UnixMillis is the cluster's time at a KindGet or KindRange.
	ExpiresAt, UnixMillis int64
	Rows                  []Row
	// Next is empty when a range is exhausted. Otherwise it is the start of the next page or, for a
	// reverse range, its end.
	Next []byte
	// RequiredAllowance, if positive, says that a read was deferred because its reply exceeds
	// Request.ReplyAllowance. No other field is then set.
	RequiredAllowance int
	// NeedsRenewal says that a write was deferred because its client may have been answered since it was sent.
	// No other field is then set.
	NeedsRenewal bool
}

// IsDeferred reports whether the gateway must send the request again, followed by the later ones of its session.
func (r *Response) IsDeferred() bool { return r.RequiredAllowance > 0 || r.NeedsRenewal }

// ParseError is the inverse of Error.Error. Text without a known code becomes a CodeErr.
func ParseError(text string) *Error {
	prefix, message, _ := strings.Cut(text, " ")
	for code := range CodeLost + 1 {
		if prefix == code.String() {
			return &Error{Code: code, Message: message}
		}
	}
	return &Error{Code: CodeErr, Message: text}
}
