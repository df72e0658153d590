package evaluate

import (
	"bytes"
	"errors"
	"slices"
	"strconv"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/document"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/storage"
)

// An operation that reads its row as a document takes a time that grows with the row: it decompresses, parses, edits and
// compresses. That part is an edit: a pure function of the operation and of the row's stored form, and of no version,
// clock or other row. So an edit that was computed early stays valid exactly while the row has the same bytes, and a
// transaction whose hot counter has changed keeps the edits of its other rows.

// The unit of these limits is that of document.Work.
const (
	// MaxWork limits one transaction, to about 16 MiB of patched rows. Beyond it, the transaction is a conflict.
	MaxWork = 64 << 20
	// MaxSmallWork takes about 100 µs, and suffices for a patch of a row of 12 KiB.
	MaxSmallWork = 64 << 10
	// rowWorkFactor accounts for decompressing and validating a row, and operandWorkFactor for parsing a request's text.
	rowWorkFactor, operandWorkFactor = 2, 4
)

// edit is the immutable result of one operation on one row.
type edit struct {
	// isFound and input are the row's, which has omittedBytes only in an edit that exceeds MaxWork.
	isFound      bool
	input        []byte
	omittedBytes int
	// output is the stored form of a patched row.
	output []byte
	// timeConditions are left to Evaluate, because they must hold at the transaction's position in the log.
	timeConditions []timeCondition
	conflict       *logentry.Conflict
	// panicError is the cause of conflict, or nil.
	panicError      *PanicError
	work, heldBytes int
	// The remaining fields belong to a write of a table with indexes. rejection says why they do not accept the new row.
	indexes   *IndexSet
	changes   []indexChange
	rejection error
	// changeMemory holds the keys and values of changes.
	changeMemory []byte
	// changeBytes is what changes count toward api.MaxIndexChangeBytes.
	changeBytes int
	// owners has the stored row of each of changes that is unique, unless needsOwners is set.
	owners      []storage.RowRead
	needsOwners bool
}

type timeCondition struct {
	// number counts the operation's field conditions from 1.
	number     int
	field      document.Instant
	comparison api.Comparison
}

// RowSource gives ComputeEdits the rows before the transaction.
type RowSource interface {
	// GetRow returns the row of key, whose first operation is at offset. It may leave out a value of over maxBytes, or
	// one that would have to be read, as storedvalue.ReadOptions does.
	GetRow(offset int, key *Key, maxBytes int) storedvalue.Value
	// GetTextCache may return nil.
	GetTextCache() *TextCache
}

// planDocuments marks the operations that need an edit. An ADD needs one if it shares its key with another, because the
// key is then not read as a counter.
func (t *Transaction) planDocuments() {
	for i := range t.operations {
		t.keys[i].readsDocument = t.operations[i].ReadsDocument() ||
			(t.operations[i].Kind == api.OpAdd && t.getFirstKey(i).hasDocument)
	}
}

// HasDocuments reports whether Evaluate needs ComputeEdits.
func (t *Transaction) HasDocuments() bool { return t.hasDocuments }

// IsDocumentKey reports whether the operation at offset is the first on a key that some operation reads as a document.
func (t *Transaction) IsDocumentKey(offset int) bool { return t.keys[offset].hasDocument }

// WithKeys returns a transaction for ComputeEdits alone, whose results go to keys, a copy of those of t.
func (t *Transaction) WithKeys(keys []Key) Transaction {
	return Transaction{operations: t.operations, keys: keys, hasDocuments: t.hasDocuments}
}

// ComputeEdits computes the edits that are missing or belong to other rows, unless that would take more than
// workLimit, a row that rows leaves out, or more memory than meter gets. With MaxWork, rows within maxBytes and enough memory, it
// always completes, and has then charged meter with what the edits hold. meter may be nil if workLimit is MaxSmallWork.
func (t *Transaction) ComputeEdits(
	codec *storedvalue.Codec, rows RowSource, workLimit int, meter *document.Meter,
) (spentWork int, isComplete bool) {
	// current has the row of each document key at its firstUse, after the operations so far.
	var array [4]storedvalue.Value
	current := append(array[:0], make([]storedvalue.Value, len(t.operations))...)
	// The totals are what Evaluate will count, which includes the edits that are reused. It ends where one exceeds its limit.
	totalWork, totalChangeBytes := 0, 0
	var scratch scratchLease
	defer scratch.release()
	for i := 0; i < len(t.operations) && totalWork <= MaxWork && totalChangeBytes <= api.MaxIndexChangeBytes; i++ {
		operation, key, row := &t.operations[i], &t.keys[i], &current[t.keys[i].firstUse]
		if !t.getFirstKey(i).hasDocument {
			continue
		}
		remainingWork := MaxWork - totalWork
		if key.readsDocument {
			if !key.isWritten {
				*row = rows.GetRow(int(key.firstUse), t.getFirstKey(i), remainingWork/rowWorkFactor+1)
			}
			if indexes := t.getFirstKey(i).indexes; !key.edit.isValid(row, indexes, remainingWork) {
				work := document.Work{Limit: min(workLimit-spentWork, remainingWork), Meter: meter}
				computed := computeEdit(editCodec{Codec: codec, cache: rows.GetTextCache(), scratch: scratch.get()}, operation, row, indexes, &work)
				spentWork += min(work.Spent, work.Limit)
				if computed == nil || (computed.work <= remainingWork && (work.Spent > work.Limit || row.OmittedBytes > 0)) {
					return spentWork, false
				}
				key.edit = computed
			}
			if meter.ChargeBytes(key.edit.heldBytes) != nil {
				return spentWork, false
			}
			totalWork, totalChangeBytes = totalWork+key.edit.work, totalChangeBytes+key.edit.changeBytes
			if key.edit.conflict != nil {
				break // Evaluate ends here at the latest.
			}
		}
		if !advanceRow(row, operation, key.edit) {
			break
		}
	}
	return spentWork, true
}

// advanceRow applies operation to the value of row, as far as an edit depends on it. It returns false if the operation fails.
func advanceRow(row *storedvalue.Value, operation *api.Operation, result *edit) (isApplied bool) {
	switch operation.Kind {
	case api.OpPut:
		*row = storedvalue.Value{Found: true, Data: operation.Value}
	case api.OpPatch:
		*row = storedvalue.Value{Found: true, Data: result.output}
	case api.OpDelete:
		*row = storedvalue.Value{}
	case api.OpAdd:
		sum, conflict := addToCounter(operation, row)
		if conflict != nil {
			return false
		}
		*row = storedvalue.Value{Found: true, Data: strconv.AppendInt(nil, sum, 10)}
	default:
	}
	return true
}

// isValid reports whether e, which may be nil, is the result for row. An edit that has exceeded a limit remains one only
// while it exceeds remainingWork.
func (e *edit) isValid(row *storedvalue.Value, indexes *IndexSet, remainingWork int) bool {
	return e != nil && e.indexes == indexes && e.isFound == row.Found && e.omittedBytes == row.OmittedBytes && bytes.Equal(e.input, row.Data) &&
		(e.conflict != conflictWorkLimit || e.work > remainingWork)
}

var conflictWorkLimit = newConflict(api.ConflictInvalidResult,
	"the transaction's patches and IF conditions exceed the limit of %d MiB of parsed and copied text; split the transaction or the patch",
	MaxWork>>20)

// computeEdit stops once work is used up, and the edit then has conflictWorkLimit. It returns nil if memory is
// lacking, and otherwise takes back its charges.
func computeEdit(
	codec editCodec, operation *api.Operation, row *storedvalue.Value, indexes *IndexSet, work *document.Work,
) *edit {
	result := &edit{isFound: row.Found, input: row.Data, omittedBytes: row.OmittedBytes, indexes: indexes}
	usedBytes := work.GetUsedBytes()
	defer codec.scratch.reset()
	err := result.applyOperation(codec, operation, work)
	if errors.Is(err, document.ErrMemoryLimit) {
		return nil
	}
	work.ResetUsedBytes(usedBytes)
	if err != nil || result.rejection != nil {
		result.changes, result.changeBytes, result.needsOwners = nil, 0, false
	}
	result.changes, result.changeMemory = copyChanges(result.changes)
	result.work, result.heldBytes = work.Spent, result.countHeldBytes()
	if result.panicError, _ = errors.AsType[*PanicError](err); result.panicError != nil {
		result.conflict = NewPanicConflict(result.panicError)
	} else if failure, ok := errors.AsType[*document.Failure](err); ok {
		result.conflict = newConflict(failure.Reason, "%s", failure.Cause)
	} else if errors.Is(err, document.ErrWorkLimit) {
		result.conflict = conflictWorkLimit
	} else if result.rejection != nil {
		result.conflict = newConflict(api.ConflictInvalidResult, "%v", result.rejection)
	} else if err != nil {
		// Front ends reject these, but the leader does not trust a router.
		result.conflict = newConflict(api.ConflictInvalidResult, "the patch or an IF condition is malformed")
	}
	return result
}

var (
	errAbsent        = &document.Failure{Reason: api.ConflictAbsent, Cause: "expected a document, but the key is absent"}
	errByteOrderMark = &document.Failure{Reason: api.ConflictNotJSON, Cause: "the current value starts with a byte order mark, which JSON does not allow"}
	errNotJSON       = &document.Failure{
		Reason: api.ConflictNotJSON,
		Cause:  "the current value is not JSON, repeats a member name, or is nested more than " + strconv.Itoa(document.MaxDepth) + " deep",
	}
)

// applyOperation sets output, timeConditions and the changes of the indexes.
func (e *edit) applyOperation(codec editCodec, operation *api.Operation, work *document.Work) (err error) {
	defer RecoverPanic(&err)
	operandBytes := operation.CountConditionBytes()
	if operation.Kind == api.OpPatch {
		operandBytes += len(operation.Value)
	}
	err = work.Spend(rowWorkFactor*(e.omittedBytes+storedvalue.GetSize(e.input)) + operandWorkFactor*operandBytes)
	if err != nil || e.omittedBytes > 0 {
		return document.ErrWorkLimit
	}
	changesIndexes := e.indexes != nil && operation.WritesKey()
	if !changesIndexes && !operation.ReadsDocument() {
		return nil // Its edit only has the whole row read.
	}
	textBytes := storedvalue.GetSize(e.input) + operation.CountConditionBytes() + storedvalue.GetSize(operation.Value)
	if err := work.ChargeBytes(CountScratchBytes(textBytes)); err != nil {
		return err
	}
	var newDocument document.Value
	if changesIndexes {
		if newDocument, err = e.findNewDocument(codec, operation, work); err != nil || e.rejection != nil {
			return err
		}
	}
	oldDocument, oldText, err := e.parseInput(codec)
	if operation.Kind == api.OpPut && changesIndexes { // Its rejection precedes its conditions.
		if err := e.computeChanges(codec.scratch, operation, oldDocument, newDocument, work); err != nil || e.rejection != nil {
			return err
		}
		changesIndexes = false
	}
	if operation.ReadsDocument() {
		if err != nil {
			return err
		}
		if err := e.checkFields(operation.FieldConditions, oldDocument, work); err != nil {
			return err
		}
	}
	if operation.Kind == api.OpPatch {
		if newDocument, err = e.applyPatch(codec, operation, oldText, work); err != nil {
			return err
		}
	}
	if changesIndexes {
		return e.computeChanges(codec.scratch, operation, oldDocument, newDocument, work)
	}
	return nil
}

// parseInput returns the row before the operation, or why it is no document.
func (e *edit) parseInput(codec editCodec) (_ document.Value, text []byte, _ error) {
	if !e.isFound {
		return nil, nil, errAbsent
	}
	if text := codec.cache.findText(e.input); text != nil {
		return bytes.TrimSpace(text), text, nil
	}
	text, decodeErr := codec.DecodeInto(codec.scratch.oldText[:], e.input)
	parsed, err := document.Parse(text)
	if bytes.HasPrefix(text, []byte("\ufeff")) {
		return nil, nil, errByteOrderMark
	}
	if decodeErr != nil || err != nil {
		return nil, nil, errNotJSON
	}
	return parsed, text, nil
}

// applyPatch sets output, and returns the new row.
func (e *edit) applyPatch(
	codec editCodec, operation *api.Operation, oldText []byte, work *document.Work,
) (document.Value, error) {
	patch, err := document.ParsePatch(operation.Value)
	if err != nil {
		return nil, err
	}
	newText, err := patch.Apply(oldText, work)
	if err == nil {
		err = work.ChargeBytes(encodingFactor * len(newText))
	}
	if err != nil {
		return nil, err
	}
	e.output = codec.EncodeRow(operation.Table, newText)
	codec.cache.addText(e.input, e.output, newText)
	return bytes.TrimSpace(newText), nil
}

func (e *edit) checkFields(conditions []api.FieldCondition, row document.Value, work *document.Work) error {
	for i := range conditions {
		condition, err := document.ParseCondition(&conditions[i])
		if err != nil {
			return err
		}
		if err := work.Spend(len(row)); err != nil {
			return err
		}
		field, _ := row.Lookup(condition.Pointer)
		if condition.Operand == nil {
			e.timeConditions = append(e.timeConditions, timeCondition{i + 1, field.ParseInstant(), condition.Comparison})
		} else if !condition.Matches(field) {
			return &document.Failure{Reason: api.ConflictField, Cause: describeFalseCondition(i + 1)}
		}
	}
	return nil
}

// describeFalseCondition names no pointer or value, because a conflict is logged and outlives the row.
func describeFalseCondition(number int) string {
	return "IF condition " + strconv.Itoa(number) + " of the operation is false"
}

// ComparesNowWithin reports whether a condition compares NOW with a time in [earliestMillis, latestMillis]. It follows
// ComputeEdits.
func (t *Transaction) ComparesNowWithin(earliestMillis, latestMillis int64) bool {
	isWithin := func(condition timeCondition) bool { return condition.field.IsWithin(earliestMillis, latestMillis) }
	for i := 0; t.hasDocuments && i < len(t.keys); i++ {
		if edit := t.keys[i].edit; edit != nil && slices.ContainsFunc(edit.timeConditions, isWithin) {
			return true
		}
	}
	return false
}

// findConflict returns a conflict that the caller may change, or nil. It adds the edit to work.
func (e *edit) findConflict(environment *Environment, work *document.Work) *logentry.Conflict {
	if work.Spend(e.work) != nil {
		return new(*conflictWorkLimit)
	}
	for _, condition := range e.timeConditions {
		if !condition.field.Matches(condition.comparison, environment.UnixMillis) {
			return newConflict(api.ConflictField, "%s", describeFalseCondition(condition.number))
		}
	}
	if e.conflict != nil {
		return new(*e.conflict)
	}
	return nil
}

// checkWrittenBytes keeps the entry of a transaction with patches within the limit of one with puts. The last patch fails.
func (t *Transaction) checkWrittenBytes() *logentry.Conflict {
	totalBytes := 0
	for i := range t.entry.Writes {
		totalBytes += len(t.entry.Writes[i].Key) + storedvalue.GetSize(t.entry.Writes[i].Value)
	}
	if mark := &t.operations[len(t.operations)-1]; api.IsResubmissionMark(mark) {
		totalBytes -= len(mark.Key) + storedvalue.GetSize(mark.Value)
	}
	for i := len(t.operations) - 1; i >= 0 && totalBytes > api.MaxTransactionBytes; i-- {
		if t.operations[i].Kind == api.OpPatch {
			conflict := newConflict(api.ConflictInvalidResult,
				"the transaction's rows would have %d bytes, which exceeds the limit of %d", totalBytes, api.MaxTransactionBytes)
			conflict.Operation = i + 1
			return conflict
		}
	}
	return nil
}
