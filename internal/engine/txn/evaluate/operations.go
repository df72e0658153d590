package evaluate

import (
	"fmt"
	"strconv"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/codec/storedvalue"
)

// newConflict returns a conflict whose Operation the caller sets.
func newConflict(reason api.ConflictReason, format string, arguments ...any) *logentry.Conflict {
	return &logentry.Conflict{Conflict: api.Conflict{Reason: reason}, Cause: fmt.Sprintf(format, arguments...)}
}

// newWrite returns the write of operation as far as its operands determine it.
func newWrite(operation *api.Operation, table api.TableID) logentry.Write {
	return logentry.Write{Table: table, Key: operation.Key, Value: operation.Value, Delete: operation.Kind == api.OpDelete}
}

// completeWrite adds to the result of newWrite what depends on the time or on the current row, or returns why the
// operation at offset fails. It also appends the operation's result for the client, if it has one.
func (t *Transaction) completeWrite(
	environment *Environment, offset int, current *storedvalue.Value, write *logentry.Write,
) *logentry.Conflict {
	operation := &t.operations[offset]
	if operation.Kind == api.OpPatch {
		write.Value, write.ExpiresAt = t.keys[offset].edit.output, current.ExpiresAt
	}
	if operation.TTLSeconds != 0 {
		write.ExpiresAt = environment.UnixMillis + int64(operation.TTLSeconds)*1000
	}
	if operation.Kind == api.OpAdd {
		sum, conflict := addToCounter(operation, current)
		if conflict != nil {
			return conflict
		}
		write.Value = strconv.AppendInt(nil, sum, 10)
		write.ExpiresAt = current.ExpiresAt
		if sum == operation.Delta && environment.RecordsZeroBases {
			base := api.ZeroBaseAbsent
			if current.Found {
				base = api.ZeroBaseStored
			}
			t.entry.ZeroBases = t.entry.ZeroBases.AppendBase(len(t.entry.Results), base)
		}
		t.entry.Results = append(t.entry.Results, sum)
	}
	return nil
}

// checkCondition returns why current, whose key has tombstone, fails the condition of operation, or nil.
func checkCondition(operation *api.Operation, current *storedvalue.Value, tombstone api.Position) *logentry.Conflict {
	switch {
	case operation.Condition == api.IfTombstone && (current.Found || tombstone != operation.Version):
		return newConflict(api.ConflictVersion, "expected no value and no delete after %v", operation.Version)
	case operation.Condition == api.IfLastReplaced && (!current.Found || tombstone != operation.Version):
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
