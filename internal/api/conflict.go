package api

import "fmt"

// ConflictReason says why a condition failed. The values are part of the log format.
type ConflictReason uint8

// Conflict reasons.
const (
	ConflictExists ConflictReason = iota
	ConflictAbsent
	ConflictVersion
	ConflictBelowMin
	ConflictAboveMax
	ConflictNotInteger
	ConflictOverflow
	// The remaining reasons need ClusterVersion5.
	ConflictField
	ConflictPath
	ConflictNotJSON
	ConflictInvalidResult
	ConflictDuplicate
	// ConflictReasonCount is the number of reasons.
	ConflictReasonCount
)

func (r ConflictReason) String() string {
	return [...]string{
		"exists", "absent", "version", "below_min", "above_max", "not_integer", "overflow",
		"field", "path", "not_json", "invalid_result", "duplicate",
	}[r]
}

// Conflict identifies the condition that failed.
type Conflict struct {
	// Operation counts the transaction's operations from 1. It is 0 in an Error that is no conflict.
	Operation int
	Reason    ConflictReason
}

// NewConflictError returns the error whose message is "operation=N reason=R" followed by text.
func NewConflictError(conflict Conflict, text string) *Error {
	message := fmt.Sprintf("operation=%d reason=%s %s", conflict.Operation, conflict.Reason, text)
	return &Error{Code: CodeConflict, Message: message, Conflict: conflict}
}
