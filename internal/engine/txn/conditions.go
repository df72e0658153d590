package txn

import (
	"fmt"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/codec/storedvalue"
)

// newConflict returns a conflict whose Operation the caller sets.
func newConflict(reason api.ConflictReason, format string, arguments ...any) *logentry.Conflict {
	return &logentry.Conflict{Conflict: api.Conflict{Reason: reason}, Cause: fmt.Sprintf(format, arguments...)}
}

// describeConflict returns the reply to r, of whose operations conflict names one.
func describeConflict(r *prefetchedRequest, conflict *logentry.Conflict) *api.Response {
	// Only a collision of fingerprints could make a recorded conflict name an operation that r lacks.
	key := r.Operations[min(conflict.Operation, len(r.Operations))-1].Key
	text := fmt.Sprintf("on key %.128q: %s", key, conflict.Cause)
	return &api.Response{Error: api.NewConflictError(conflict.Conflict, text)}
}

func checkCondition(operation *api.Operation, key *prefetchedKey) *logentry.Conflict {
	current := &key.value
	switch {
	case operation.Condition == api.IfTombstone && (current.Found || key.tombstone != operation.Version):
		return newConflict(api.ConflictVersion, "expected no value and no delete after %v", operation.Version)
	case operation.Condition == api.IfLastReplaced && (!current.Found || key.tombstone != operation.Version):
		return newConflict(api.ConflictVersion, "expected a value and no put or delete after %v", operation.Version)
	case operation.Condition == api.IfAbsent && current.Found:
		return newConflict(api.ConflictExists, "expected no value, but the current version is %v", current.Version)
	case operation.Condition == api.IfExists && !current.Found:
		return newConflict(api.ConflictAbsent, "expected a value, but the key is absent")
	case operation.Condition == api.IfVersion && !current.Found:
		return newConflict(api.ConflictAbsent, "expected version %v, but the key is absent", operation.Version)
	case operation.Condition == api.IfVersion && current.Version.Index == 0:
		return newConflict(api.ConflictVersion, "expected version %v, but this transaction has written the key",
			operation.Version)
	case operation.Condition == api.IfVersion && current.Version != operation.Version:
		return newConflict(api.ConflictVersion, "expected version %v, but the current version is %v",
			operation.Version, current.Version)
	default:
		return nil
	}
}

func addToCounter(operation *api.Operation, current *storedvalue.Value) (sum int64, failure *logentry.Conflict) {
	counter, isInteger := storedvalue.ParseCounter(current.Data)
	if current.Found && !isInteger {
		return 0, newConflict(api.ConflictNotInteger, "the current value of %d bytes is not a decimal int64",
			current.OmittedBytes+storedvalue.GetSize(current.Data))
	}
	sum = counter + operation.Delta
	const subject = "the current value %d plus %d "
	switch {
	case sum > counter != (operation.Delta > 0):
		failure = newConflict(api.ConflictOverflow, subject+"overflows int64", counter, operation.Delta)
	case sum < operation.Min:
		failure = newConflict(api.ConflictBelowMin, subject+"is below MIN %d", counter, operation.Delta, operation.Min)
	case sum > operation.Max:
		failure = newConflict(api.ConflictAboveMax, subject+"is above MAX %d", counter, operation.Delta, operation.Max)
	}
	return sum, failure
}
