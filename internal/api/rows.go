package api

import (
	"bytes"
	"unicode/utf8"
)

// The ADMIN operations that describe rows, with their arguments and results.
const (
	AdminHotKeys    = "hot-keys"    // none -> HotKeys
	AdminTableSizes = "table.sizes" // none -> []TableSize
)

// RowName names a row in a report. A key that is not UTF-8 is in KeyBase64 instead of Key, as in an export.
type RowName struct {
	Table     string `json:"table"`
	Key       string `json:"key,omitempty"`
	KeyBase64 []byte `json:"key_base64,omitempty"`
}

// NewRowName copies table and key.
func NewRowName(table, key []byte) RowName {
	if utf8.Valid(key) {
		return RowName{Table: string(table), Key: string(key)}
	}
	return RowName{Table: string(table), KeyBase64: bytes.Clone(key)}
}

// GetKey returns the key's bytes, whichever field has them.
func (n RowName) GetKey() string { return n.Key + string(n.KeyBase64) }

// HotKeys lists the rows with the most conflicts on the write leader, and then those with the most operations.
type HotKeys struct {
	Leader string `json:"leader"`
	// WindowMillis is the time that the figures cover. It is below 10 s while the leader's epoch is younger.
	WindowMillis float64 `json:"window_ms"`
	// OperationRate estimates the operations per second on all rows.
	OperationRate float64  `json:"operations_per_second"`
	Keys          []HotKey `json:"keys"`
}

// HotKey has estimates from a sample.
type HotKey struct {
	RowName
	// OperationRate counts the row's operations in transactions, which include CHECK and those that fail.
	OperationRate float64 `json:"operations_per_second"`
	// ConflictRate counts the transactions that have failed with CONFLICT at this row.
	ConflictRate float64 `json:"conflicts_per_second"`
}

// TableSize has one node's estimates for a table, without its indexes.
type TableSize struct {
	Name     string `json:"name"`
	RowCount uint64 `json:"estimated_rows"`
	// ByteCount is the size of the live keys and their compressed values.
	ByteCount uint64 `json:"estimated_bytes"`
}
