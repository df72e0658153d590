// Package evaluate computes the rows that a transaction writes, or the reason why it fails.
//
// The evaluation is a pure function of the operations, the rows that they read, and an Environment. It uses no clock,
// store or state of the sequencer, so any goroutine can run it. It does not change the rows that it was given, so a
// caller may evaluate a transaction early, and again if a row turns out to be outdated. The result is always whole
// rows, because replicas, the merge, the feed and backups apply entries without evaluating anything.
//
// A caller takes these steps:
//
//  1. Plan finds the distinct keys, says which part of each row is needed, and lays out the entry's writes.
//  2. The caller reads each Key that has NeedsValue set.
//  3. If the transaction HasDocuments, ComputeEdits does the work that grows with the size of the rows. Any goroutine
//     may call it early. The last call must succeed, on the rows that the next step reads. If a table has unique
//     indexes, the caller then makes the reads of AppendOwnerReads, and calls SetOwners.
//  4. Evaluate, or EvaluateExpiry, completes the entry, in a time that depends only on the number of operations.
package evaluate

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/document"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/storage"
)

// Key describes the key of one operation. The caller sets Hash and Table, and Plan the fields up to NeedsValue.
type Key struct {
	// Hash is any hash of the table and the key.
	Hash uint64
	// Table is 0 if the table does not exist.
	Table api.TableID
	// firstUse is the offset of the transaction's first operation on this key.
	firstUse int32
	// isWritten says that an earlier operation of the transaction writes this key.
	isWritten bool
	// readsDocument says that the operation needs edit, which is nil until ComputeEdits has reached it.
	readsDocument bool
	edit          *edit

	// The remaining fields are used only in the element at firstUse.

	// writeCount is one more than the key's offset in the entry's Writes; 0 if it is not written.
	writeCount int32
	readPart   api.RowPart
	// hasDocument says that some operation on this key has readsDocument.
	hasDocument bool
	// indexes is nil unless the transaction writes the key, and its table has indexes.
	indexes *IndexSet
	// NeedsValue says that the caller has yet to read Value, with the options of GetReadOptions.
	NeedsValue bool
	// Value is the row before the transaction.
	Value storedvalue.Value
	// Tombstone is set by the caller if the operation ReadsTombstone.
	Tombstone api.Position
}

// Environment is what an evaluation depends on, apart from the operations and their rows.
type Environment struct {
	Epoch uint64
	// UnixMillis is the time from which a TTL counts.
	UnixMillis int64
	// Catalog says which tables keep tombstones. If it is nil, no write gets the mark ReplacesCounter.
	Catalog *logentry.Catalog
	// RecordsZeroBases says that an entry may have ZeroBases.
	RecordsZeroBases bool
	// Refresher is nil if the keys already have the rows to use.
	Refresher Refresher
	// RefreshOwner is nil too, or returns the current row of a unique entry that the caller has read.
	RefreshOwner func(read storage.RowRead) storedvalue.Value
}

// Refresher replaces rows that have changed since the caller read them.
type Refresher interface {
	// RefreshKey updates key.Value and key.Tombstone before operation, the first on that key, reads them. It is not
	// called for the operations after a conflict, so the conflict depends on no row that it has not read.
	RefreshKey(operation *api.Operation, key *Key)
}

// Transaction is a planned list of operations, with the entry that receives its result.
type Transaction struct {
	operations []api.Operation
	keys       []Key
	entry      *logentry.Entry
	// isStatic says that no operation depends on a row or on the time, so that Plan has completed the writes.
	isStatic     bool
	hasDocuments bool
}

// Plan returns the transaction of operations. keys has one element for each of them. Plan appends to entry.Writes,
// which must be empty, one write for each written key, in the order of their first writes.
func Plan(operations []api.Operation, keys []Key, entry *logentry.Entry) Transaction {
	t := Transaction{operations: operations, keys: keys, entry: entry, isStatic: true}
	t.findFirstUses()
	for i := range operations {
		operation, first := &operations[i], t.getFirstKey(i)
		t.isStatic = t.isStatic && !operation.ReadsKey() && operation.TTLSeconds == 0
		keys[i].NeedsValue = first == &keys[i] && first.Table != 0 && operation.ReadsKey()
		keys[i].isWritten = first.writeCount != 0
		first.readPart = max(first.readPart, operation.GetReadPart())
		if operation.ReadsDocument() {
			first.hasDocument, t.hasDocuments = true, true
		}
		if !operation.WritesKey() {
			continue
		}
		if first.writeCount == 0 {
			entry.Writes = append(entry.Writes, logentry.Write{})
			first.writeCount = int32(len(entry.Writes))
		}
		*t.getWrite(i) = newWrite(operation, first.Table)
	}
	if t.hasDocuments {
		t.planDocuments()
	}
	return t
}

// findFirstUses sets the firstUse of every key.
func (t *Transaction) findFirstUses() {
	if len(t.operations) < 2 {
		return
	}
	firstUses := map[uint64]int32{}
	for i := range t.operations {
		key := &t.keys[i]
		key.firstUse = int32(i)
		// Distinct keys with one hash take consecutive slots.
		for slot := key.Hash; ; slot++ {
			first, isTaken := firstUses[slot]
			if !isTaken {
				firstUses[slot] = int32(i)
				break
			}
			if t.keys[first].Table == key.Table && bytes.Equal(t.operations[first].Key, t.operations[i].Key) {
				key.firstUse = first
				break
			}
		}
	}
}

// GetWriteOffset returns the offset in the entry's Writes of the key of the operation at offset, or -1 if the
// transaction does not write that key.
func (t *Transaction) GetWriteOffset(offset int) int {
	return int(t.getFirstKey(offset).writeCount) - 1
}

func (t *Transaction) getFirstKey(offset int) *Key { return &t.keys[t.keys[offset].firstUse] }

func (t *Transaction) getWrite(offset int) *logentry.Write {
	return &t.entry.Writes[t.GetWriteOffset(offset)]
}

// ListEvaluatedOperations returns the operations that Evaluate visits: all or none.
func (t *Transaction) ListEvaluatedOperations() []api.Operation {
	if t.isStatic {
		return nil
	}
	return t.operations
}

// Evaluate sets the entry's Writes and Results, or returns the conflict of the first operation that fails. It also
// returns the number of TTLs that it has computed. A repeated call replaces the result of the earlier one.
func (t *Transaction) Evaluate(environment *Environment) (ttlCount int, conflict *logentry.Conflict) {
	var indexed indexWrites
	if !t.isStatic {
		t.entry.Writes = slices.Grow(t.entry.ListRowWrites(), t.CountIndexChanges()) // The caller may have reserved that.
		t.entry.Results, t.entry.ZeroBases = t.entry.Results[:0], ""
		indexed.writes = t.entry.Writes[len(t.entry.Writes):]
		work := document.Work{Limit: MaxWork}
		for i := range t.operations {
			conflict := t.evaluateOperation(environment, i, &work)
			if result := t.keys[i].edit; conflict == nil && result != nil && len(result.changes) > 0 {
				conflict = indexed.addOperation(environment, &t.operations[i], i, &t.keys[i])
			}
			if conflict != nil {
				conflict.Operation = i + 1
				return ttlCount, conflict
			}
			if t.operations[i].TTLSeconds != 0 {
				ttlCount++
			}
		}
	}
	if t.hasDocuments {
		if conflict := cmp.Or(indexed.findDeferredConflict(), t.checkWrittenBytes()); conflict != nil {
			return ttlCount, conflict
		}
		t.entry.Writes = append(t.entry.Writes, indexed.writes...)
	}
	t.markReplacedCounters(environment.Catalog)
	return ttlCount, nil
}

// evaluateOperation adds the result of the operation at offset to the entry, or returns why it fails.
func (t *Transaction) evaluateOperation(environment *Environment, offset int, work *document.Work) *logentry.Conflict {
	operation, first := &t.operations[offset], t.getFirstKey(offset)
	current := t.readRow(environment, offset)
	conflict := checkCondition(operation, &current, first.Tombstone)
	if key := &t.keys[offset]; conflict == nil && key.readsDocument {
		conflict = key.edit.findConflict(environment, work)
	}
	if conflict != nil || !operation.WritesKey() {
		return conflict
	}
	write := newWrite(operation, first.Table)
	if conflict := t.completeWrite(environment, offset, &current, &write); conflict != nil {
		return conflict
	}
	*t.getWrite(offset) = write
	return nil
}

// readRow returns the row that the operation at offset observes.
func (t *Transaction) readRow(environment *Environment, offset int) storedvalue.Value {
	operation, first := &t.operations[offset], t.getFirstKey(offset)
	if t.keys[offset].isWritten {
		// The transaction has no index yet, and no client knows its version. So a later IFVERSION on this key fails.
		return NewValue(t.getWrite(offset), api.Position{Epoch: environment.Epoch})
	}
	if environment.Refresher != nil && int(first.firstUse) == offset && (operation.ReadsKey() || first.readsDocument) {
		environment.Refresher.RefreshKey(operation, first)
	}
	return first.Value
}

// markReplacedCounters makes a replaced counter leave a tombstone, so that no lost ADD is resubmitted on top of it. A
// value that is no integer needs none, because it fails every ADD.
func (t *Transaction) markReplacedCounters(catalog *logentry.Catalog) {
	if catalog == nil || len(catalog.Fenced)+len(catalog.Resubmittable) == 0 {
		return
	}
	for i := range t.operations {
		if t.operations[i].ReplacesRow() && catalog.KeepsTombstones(t.keys[i].Table) {
			write := t.getWrite(i)
			_, write.ReplacesCounter = storedvalue.ParseCounter(write.Value)
		}
	}
}

// NewValue returns the row that write leaves, if its transaction has version.
func NewValue(write *logentry.Write, version api.Position) storedvalue.Value {
	if write.Delete {
		return storedvalue.Value{}
	}
	return storedvalue.Value{Found: true, Version: version, ExpiresAt: write.ExpiresAt, Data: write.Value}
}
