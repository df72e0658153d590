package api

import "cmp"

// InternalTablePrefix starts the names of the tables that no client can use.
const InternalTablePrefix = "$"

// Limits on the names in a Request.
const (
	MaxTableNameBytes = 255
	MaxScopeBytes     = 2048
	MaxRequestIDBytes = 256
)

// A stored form that differs from its value starts with StoredFormMarker, and is at most MaxFramingBytes longer.
const (
	StoredFormMarker = 0xff
	MaxFramingBytes  = 128
)

// Validate returns a CodeErr error if the request has an invalid enum value or exceeds a limit.
func (r *Request) Validate() *Error { return r.validateLimits(0) }

// ValidateStored is Validate for a request whose values are in their stored forms.
func (r *Request) ValidateStored() *Error { return r.validateLimits(MaxFramingBytes) }

// validateLimits does not count the first framingBytes of a value that starts with StoredFormMarker.
func (r *Request) validateLimits(framingBytes int) *Error {
	switch {
	case r.Kind >= KindCount || r.Consistency > AtSnapshot:
		return Errorf(CodeErr, "invalid request kind %d or consistency %d", r.Kind, r.Consistency)
	case len(r.Scope) > MaxScopeBytes:
		return newLimitError("scope", len(r.Scope), MaxScopeBytes)
	case len(r.Table) > MaxTableNameBytes:
		return newLimitError("table name", len(r.Table), MaxTableNameBytes)
	case r.MaxStaleness < 0:
		return Errorf(CodeErr, "STALE must not be negative")
	}
	if r.UsesSnapshot() {
		if err := r.validateSnapshot(); err != nil {
			return err
		}
	}
	switch r.Kind {
	case KindWrite:
		if r.RequiresNoDelete && r.Since == (Position{}) {
			return Errorf(CodeErr, "UNDELETED needs SINCE")
		}
		if last := len(r.Operations) - 1; last > 0 && framingBytes > 0 && IsResubmissionMark(&r.Operations[last]) {
			return cmp.Or(validateOperations(r.Operations[:last], framingBytes), validateOperations(r.Operations[last:], 0))
		}
		return validateOperations(r.Operations, framingBytes)
	case KindGet:
		return validateKey(r.Key)
	case KindRange:
		if err := r.validateRowLimit(); err != nil {
			return err
		}
	case KindQuery:
		return r.validateQuery()
	default:
	}
	// A cursor may be the successor of a key of the maximum size, which is one byte longer.
	if size := max(len(r.Key), len(r.End)); size > MaxKeyBytes+1 {
		return newLimitError("key", size, MaxKeyBytes)
	}
	return nil
}

func (r *Request) validateRowLimit() *Error {
	if r.Limit < 1 || r.Limit > MaxRangeRows {
		return Errorf(CodeErr, "LIMIT is %d; expected 1 to %d", r.Limit, MaxRangeRows)
	}
	return nil
}

// IsResubmissionMark identifies the operation that a resubmission appends to a transaction, which may be at the limits.
func IsResubmissionMark(operation *Operation) bool {
	return operation.Condition == IfAbsent && len(operation.Table) > 0 && operation.Table[0] == InternalTablePrefix[0]
}

func validateOperations(operations []Operation, framingBytes int) *Error {
	if len(operations) == 0 || len(operations) > MaxOperations {
		return Errorf(CodeErr, "transaction has %d operations; the limit is 1 to %d", len(operations), MaxOperations)
	}
	totalBytes := 0
	for i := range operations {
		operation := &operations[i]
		valueBytes := len(operation.Value)
		if valueBytes > 0 && operation.Value[0] == StoredFormMarker {
			valueBytes = max(valueBytes-framingBytes, 0)
		}
		switch {
		case operation.Kind >= OperationKindCount || operation.Condition >= ConditionCount:
			return Errorf(CodeErr, "invalid operation kind %d or condition %d", operation.Kind, operation.Condition)
		case len(operation.Table) > MaxTableNameBytes:
			return newLimitError("table name", len(operation.Table), MaxTableNameBytes)
		case valueBytes > MaxValueBytes:
			return newLimitError("value", valueBytes, MaxValueBytes)
		}
		if err := validateKey(operation.Key); err != nil {
			return err
		}
		totalBytes += len(operation.Key) + valueBytes
		if len(operation.FieldConditions) > 0 {
			if err := operation.validateFieldConditions(); err != nil {
				return err
			}
			totalBytes += operation.CountConditionBytes()
		}
	}
	if totalBytes > MaxTransactionBytes {
		return newLimitError("transaction", totalBytes, MaxTransactionBytes)
	}
	return nil
}

func validateKey(key []byte) *Error {
	if len(key) == 0 {
		return Errorf(CodeErr, "key is empty; expected 1 to %d bytes", MaxKeyBytes)
	}
	if len(key) > MaxKeyBytes {
		return newLimitError("key", len(key), MaxKeyBytes)
	}
	return nil
}

func newLimitError(subject string, size, limit int) *Error {
	return Errorf(CodeErr, "%s is too large: %d bytes exceeds the limit of %d", subject, size, limit)
}
