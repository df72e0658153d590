package storage

import (
	"errors"
	"fmt"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/storedvalue"
)

// RowReader reads the rows of a Store or a Snapshot. Calls may run concurrently.
type RowReader interface {
	Get(table api.TableID, key []byte, options storedvalue.ReadOptions) (storedvalue.Value, error)
	// GetRows sets the Value of each of reads as Get would at some time during the call, in any order. So the values
	// need not belong to one state. Reads from the disk overlap, which makes each cheaper. After an error, every Value
	// is undefined.
	GetRows(reads []RowRead) error
	// ReadRange reads one state until query.Limit rows or api.MaxRangeBytes. next bounds the next page, and is empty after
	// the last.
	ReadRange(query RangeQuery) (rows []api.Row, next []byte, err error)
}

// Snapshot holds the writes that were logged before its position and that commit, then or later. So it is a prefix of
// the serial order even if some of them were intents when it was created. Its reads may return ErrSnapshotClosed or an
// *UndecidedError, after which the store remains usable.
type Snapshot interface {
	RowReader
	// GetTableStatus does not block.
	GetTableStatus(table api.TableID) TableStatus
}

// TableStatus describes a table at a Snapshot's position.
type TableStatus uint8

// Table statuses.
const (
	TableComplete   TableStatus = iota
	TableAbsent                 // It had not been created.
	TableInDoubt                // It was fenced, and only ASYNC writes may be missing.
	TableIncomplete             // It was fenced, and synchronous writes may be missing.
)

// ErrSnapshotClosed reports a read of a Snapshot that has expired, or whose store was rebuilt.
var ErrSnapshotClosed = errors.New("the snapshot is closed")

// UndecidedError reports a read of a Snapshot whose result depends on an intent that the applied log has not decided.
type UndecidedError struct{ Version api.Position }

func (e *UndecidedError) Error() string {
	return fmt.Sprintf("the write at %v has neither committed nor aborted", e.Version)
}
