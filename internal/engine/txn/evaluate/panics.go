package evaluate

import (
	"fmt"
	"runtime/debug"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
)

// Gateways resend a request whose leader has died, and a successor resumes expiry and builds. An input that makes an
// evaluation panic would therefore end every leader in turn. An evaluation changes nothing but its own results, so its panic
// becomes a conflict instead, which is final for the request's ID like any other. See journal/evaluation-memory.md.

// PanicError is a panic of an evaluation. Its message is for clients and outlives the row, so it omits the cause.
type PanicError struct {
	// Report has the cause and the stack.
	Report string
}

func (*PanicError) Error() string {
	return "an internal error has ended the evaluation; the write leader's log has its cause"
}

// NewPanicError takes the result of recover, in the deferred function.
func NewPanicError(cause any) *PanicError {
	return &PanicError{fmt.Sprintf("%v\n%s", cause, debug.Stack())}
}

// RecoverPanic is deferred by a function that changes no shared state, and makes it return a *PanicError in err.
func RecoverPanic(err *error) {
	if cause := recover(); cause != nil {
		*err = NewPanicError(cause)
	}
}

// NewPanicConflict returns a conflict whose Operation the caller sets.
func NewPanicConflict(err *PanicError) *logentry.Conflict {
	return newConflict(api.ConflictInvalidResult, "%v", err)
}

// FindPanic returns the first panic of the current edits, or nil.
func (t *Transaction) FindPanic() *PanicError {
	for i := 0; t.hasDocuments && i < len(t.keys); i++ {
		if result := t.keys[i].edit; result != nil && result.panicError != nil {
			return result.panicError
		}
	}
	return nil
}
