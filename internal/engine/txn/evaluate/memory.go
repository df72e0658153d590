package evaluate

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/document"
	"github.com/tervola/quorate/internal/codec/index"
	"github.com/tervola/quorate/internal/codec/storedvalue"
)

// An edit charges a document.Meter before each allocation. When it is complete, the charge shrinks to what it holds: its
// rows, and what its changes of indexes will take up to the log. See journal/evaluation-memory.md.

const (
	// BaseBytes is what a worker allocates before it can charge it: one stored row, the entries of one index, the pointers of
	// one operation, and the state of Zstandard. A Meter starts with it.
	BaseBytes = 4 << 20
	// maxPrefetchedDocumentBytes bounds each row, and maxPrefetchedBytes all rows, that a transaction reads before it has a
	// reservation. ComputeEdits has a larger row read when it needs it.
	maxPrefetchedDocumentBytes, maxPrefetchedBytes = 16 << 10, 256 << 10
	// editBytes is an edit without its rows and changes, and timeConditionBytes each of its timeConditions.
	editBytes, timeConditionBytes = 512, 64
	// entryBytes covers an index.Entry, its indexChange, its logentry.Write and its links in the leader's overlay, in slices that
	// grow. ownerBytes covers the read of a unique one, and its element of indexWrites.offsets.
	entryBytes, ownerBytes = 512, 1024
	// encodingFactor covers the compression of a row: a buffer that grows, and the copy of its result.
	encodingFactor = 4
)

// CountScratchBytes returns the memory for decompressing and reading texts of textBytes.
func CountScratchBytes(textBytes int) int { return (1 + document.ScratchFactor) * textBytes }

// CountEntryBytes returns the memory that entry takes from its derivation until it is logged.
func CountEntryBytes(entry index.Entry) int {
	if entry.IsUnique() {
		return entryBytes + ownerBytes + 4*entry.GetSize()
	}
	return entryBytes + 2*entry.GetSize()
}

// EstimateEditBytes returns a reservation that suffices for the usual edits of documents of rowBytes.
func (t *Transaction) EstimateEditBytes(rowBytes int) int {
	operandBytes := 0
	for i := range t.operations {
		operation := &t.operations[i]
		operandBytes = max(operandBytes, operation.CountConditionBytes()+storedvalue.GetSize(operation.Value))
	}
	largestBytes := min(rowBytes, api.MaxValueBytes)
	return BaseBytes + rowBytes + (2+encodingFactor)*largestBytes + CountScratchBytes(largestBytes+operandBytes)
}

func (e *edit) countHeldBytes() int {
	byteCount := editBytes + cap(e.input) + cap(e.output) + timeConditionBytes*len(e.timeConditions)
	for i := range e.changes {
		byteCount += CountEntryBytes(e.changes[i].Entry)
	}
	return byteCount
}

// CountHeldBytes returns the memory that DropDocuments would free.
func (t *Transaction) CountHeldBytes() (byteCount int) {
	for i := 0; t.hasDocuments && i < len(t.keys); i++ {
		if key := &t.keys[i]; key.edit != nil {
			byteCount += key.edit.heldBytes
		} else if key.hasDocument {
			byteCount += cap(key.Value.Data)
		}
	}
	return byteCount
}

// CountOutputBytes returns the size of the stored forms that the current edits have made.
func (t *Transaction) CountOutputBytes() (byteCount int) {
	for i := 0; t.hasDocuments && i < len(t.keys); i++ {
		if result := t.keys[i].edit; result != nil {
			byteCount += len(result.output)
		}
	}
	return byteCount
}

// DropDocuments frees the edits and their rows. A later ComputeEdits has those read again, like large rows.
func (t *Transaction) DropDocuments() {
	for i := 0; t.hasDocuments && i < len(t.keys); i++ {
		key := &t.keys[i]
		if key.edit = nil; key.hasDocument {
			key.Value.OmittedBytes += storedvalue.GetSize(key.Value.Data)
			key.Value.Data = nil
		}
	}
}

// GetReadOptions returns the options that omit what no operation needs of the row whose first operation is at offset.
func (t *Transaction) GetReadOptions(offset int) storedvalue.ReadOptions {
	key := &t.keys[offset]
	if key.hasDocument {
		return storedvalue.ReadOptions{MaxValueBytes: min(maxPrefetchedDocumentBytes, maxPrefetchedBytes/len(t.keys))}
	}
	return storedvalue.ReadOptions{VersionOnly: key.readPart < api.RowCounter, CounterOnly: key.readPart < api.RowValue}
}
