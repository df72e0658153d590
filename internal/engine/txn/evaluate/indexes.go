package evaluate

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/document"
	"github.com/tervola/quorate/internal/codec/index"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/storage"
)

// A write to an indexed table has an edit, whose changes are the difference between the entries of the old row and those of
// the new one. It does not know whether an index is ready. The old row may then be one that the index rejects, and a unique
// entry of it may be absent or belong to another row. So the owner of every unique entry that changes is read, like a key.

// fieldsPerWorkUnit lookups in a row take about as long as one unit of document.Work for each of its bytes.
const fieldsPerWorkUnit = 8

// IndexSet holds the indexes of one table. It is immutable, and an edit is valid only for the IndexSet that it has used.
type IndexSet struct {
	Definitions []*index.Definition
	// DictionaryCount is the table's. A value that could not be decompressed may be valid under a later set.
	DictionaryCount int
	memberNames     []string
}

// AddDefinition precedes any use of s.
func (s *IndexSet) AddDefinition(definition *index.Definition) {
	s.Definitions, s.memberNames = append(s.Definitions, definition), definition.AppendMemberNames(s.memberNames)
}

// indexChange adds or removes one entry.
type indexChange struct {
	index.Entry
	definition *index.Definition
	isRemoval  bool
	// checkedTable is 0, or the table in which FindUncheckedUniqueValue needs the key's row. That changes nothing.
	checkedTable api.TableID
}

// progressRead has the form of a unique entry, so that the progress of an index's build is read as its owner.
var progressRead = index.Entry{Key: index.ProgressKey, Value: index.ProgressKey}

// SetIndexes makes the transaction maintain the indexes that getIndexes returns for each table, which may be nil. Call it
// after Plan, and again whenever they may have changed. mayHaveRead says that the caller has begun to read the keys.
func (t *Transaction) SetIndexes(getIndexes func(api.TableID) *IndexSet, mayHaveRead bool) {
	for i := range t.keys {
		key, first := &t.keys[i], t.getFirstKey(i)
		if key == first && key.writeCount != 0 {
			key.indexes = getIndexes(key.Table)
		}
		if first.indexes == nil {
			continue
		}
		if key == first && mayHaveRead && !key.readsDocument {
			key.Value = storedvalue.Value{Found: true, OmittedBytes: 1} // ComputeEdits has it read like a large row.
		} else if key == first && !mayHaveRead {
			key.NeedsValue = true
		}
		key.readsDocument, first.hasDocument, t.hasDocuments, t.isStatic = true, true, true, false
	}
}

// computeChanges sets e.changes, which refers to scratch, or e.rejection. Each document is nil if its row is absent or no JSON.
func (e *edit) computeChanges(
	scratch *editScratch, operation *api.Operation, oldDocument, newDocument document.Value, work *document.Work,
) error {
	arrays, keyBytes := &scratch.referring, scratch.keyBytes[:]
	var oldRow, newRow index.Row
	if oldDocument != nil {
		oldRow = index.NewRow(oldDocument, e.indexes.memberNames, arrays.oldMembers[:])
	}
	if newDocument != nil {
		newRow = index.NewRow(newDocument, e.indexes.memberNames, arrays.newMembers[:])
	}
	removed, added := arrays.removed[:0], arrays.added[:0]
	e.changes = arrays.changes[:0]
	for _, definition := range e.indexes.Definitions {
		if err := work.Spend((len(oldDocument) + len(newDocument)) * len(definition.Fields) / fieldsPerWorkUnit); err != nil {
			return err
		}
		var oldFields, newFields index.Fields
		if oldDocument != nil {
			oldFields = definition.LookupFields(&oldRow)
		}
		if newDocument != nil {
			newFields = definition.LookupFields(&newRow)
		}
		removed, added = removed[:0], added[:0]
		isUnchanged := oldFields.IsEqual(&newFields)
		// Whether a put is rejected must not depend on the old row, which a build may have yet to reject.
		if newDocument != nil && (!isUnchanged || operation.Kind == api.OpPut) {
			if added, e.rejection = definition.AppendFieldEntries(added, &keyBytes, operation.Key, &newFields); e.rejection != nil {
				return nil
			}
		}
		if oldDocument != nil && !isUnchanged {
			removed, _ = definition.AppendFieldEntries(removed, &keyBytes, operation.Key, &oldFields) // A rejected row has none.
		}
		if err := chargeEntries(work.Meter, definition, removed, added); err != nil {
			return err
		}
		if isUnchanged {
			continue
		}
		if err := work.Spend(e.appendDifference(definition, removed, added)); err != nil {
			return err
		}
	}
	return nil
}

// chargeEntries follows their derivation, which BaseBytes covers, and precedes everything else that they allocate.
func chargeEntries(meter *document.Meter, definition *index.Definition, removed, added []index.Entry) error {
	byteCount := 0
	for i := 0; meter != nil && i < len(removed); i++ {
		byteCount += CountEntryBytes(removed[i])
	}
	for i := 0; meter != nil && i < len(added); i++ {
		byteCount += (1 + len(definition.Predecessors)) * CountEntryBytes(added[i])
	}
	return meter.ChargeBytes(byteCount)
}

// appendDifference takes two sorted lists, and returns their size.
func (e *edit) appendDifference(definition *index.Definition, removed, added []index.Entry) (byteCount int) {
	start := len(e.changes)
	if count := len(removed) + len(added); start+count > cap(e.changes) {
		e.changes = append(make([]indexChange, 0, start+max(count, start)), e.changes...)
	}
	for len(removed)+len(added) > 0 {
		order := len(added) - len(removed)
		if len(removed) > 0 && len(added) > 0 {
			order = bytes.Compare(removed[0].Key, added[0].Key)
		}
		change := indexChange{definition: definition, isRemoval: order < 0}
		if order <= 0 {
			change.Entry, removed = removed[0], removed[1:]
		}
		if order >= 0 {
			change.Entry, added = added[0], added[1:]
		}
		if byteCount += change.GetSize(); order != 0 {
			e.changes, e.changeBytes = append(e.changes, change), e.changeBytes+change.GetSize()
			e.needsOwners = e.needsOwners || change.IsUnique()
		}
	}
	if definition.IsRebuilt {
		e.appendChecks(definition, e.changes[start:])
	}
	return byteCount
}

// appendChecks adds the reads of FindUncheckedUniqueValue for the changes of one index. The last is that of its own progress.
func (e *edit) appendChecks(definition *index.Definition, changes []indexChange) {
	appendCheck := func(entry index.Entry, table api.TableID) {
		e.changes = append(e.changes, indexChange{Entry: entry, definition: definition, checkedTable: table})
	}
	addsUniqueEntry := false
	for _, change := range changes {
		if !change.IsUnique() || change.isRemoval {
			continue
		}
		addsUniqueEntry = true
		for _, predecessor := range definition.Predecessors {
			appendCheck(change.Entry, predecessor)
		}
	}
	if addsUniqueEntry && len(definition.Predecessors) > 0 {
		appendCheck(progressRead, definition.Predecessors[0])
	}
	if addsUniqueEntry {
		appendCheck(progressRead, definition.Table)
	}
}

// findNewDocument returns the row that operation leaves, unless it is a patch, or sets e.rejection.
func (e *edit) findNewDocument(codec editCodec, operation *api.Operation, work *document.Work) (document.Value, error) {
	switch operation.Kind {
	case api.OpAdd:
		sum, _ := addToCounter(operation, &storedvalue.Value{Found: e.isFound, Data: e.input}) // Evaluate reports a conflict.
		return strconv.AppendInt(nil, sum, 10), nil
	case api.OpPut:
		if err := work.Spend(rowWorkFactor * storedvalue.GetSize(operation.Value)); err != nil {
			return nil, err
		}
		// The sequencer refuses a value whose dictionary it lacks.
		text, _ := codec.DecodeInto(codec.scratch.newText[:], operation.Value)
		value, err := document.Parse(text)
		if err != nil {
			e.rejection = fmt.Errorf("the table has an index, but the value is not JSON: %w", err)
		}
		return value, nil
	default:
		return nil, nil
	}
}

// CountIndexChanges returns how many writes the current edits add to the entry, at most.
func (t *Transaction) CountIndexChanges() (count int) {
	for i := 0; t.hasDocuments && i < len(t.keys); i++ {
		if result := t.keys[i].edit; result != nil {
			count += len(result.changes)
		}
	}
	return count
}

// IterateIndexChanges yields the tables and keys of those writes.
func (t *Transaction) IterateIndexChanges(yield func(api.TableID, []byte) bool) {
	for i := 0; t.hasDocuments && i < len(t.keys); i++ {
		for offset := 0; t.keys[i].edit != nil && offset < len(t.keys[i].edit.changes); offset++ {
			if change := &t.keys[i].edit.changes[offset]; !yield(change.definition.Table, change.Key) {
				return
			}
		}
	}
}

// CountIndexChangeBytes returns the size of those writes, at most.
func (t *Transaction) CountIndexChangeBytes() (byteCount int) {
	for i := 0; t.hasDocuments && i < len(t.keys); i++ {
		if result := t.keys[i].edit; result != nil {
			byteCount += result.changeBytes
		}
	}
	return byteCount
}

// FindRejectedPut follows a complete ComputeEdits. It returns the error for a put that no state of the table would accept.
func (t *Transaction) FindRejectedPut() *api.Error {
	for i := 0; t.hasDocuments && i < len(t.keys); i++ {
		operation, result := &t.operations[i], t.keys[i].edit
		if operation.Kind == api.OpPut && result != nil && result.rejection != nil && result.indexes == t.getFirstKey(i).indexes {
			return api.Errorf(api.CodeErr, "cannot put key %.128q in table %q: %v", operation.Key, operation.Table, result.rejection).
				WithReason(api.ErrorUnindexable)
		}
	}
	return nil
}

// FindUncheckedUniqueValue follows SetOwners. A unique index that is being built again may still lack the entry of a row. So
// it refuses a new value unless its predecessors show that no such row has it.
func (t *Transaction) FindUncheckedUniqueValue() *api.Error {
	for i := 0; t.hasDocuments && i < len(t.keys); i++ {
		if result := t.keys[i].edit; result != nil && result.indexes == t.getFirstKey(i).indexes && result.hasUncheckedValue() {
			return api.Errorf(api.CodeRefused, "a unique index of table %q is being built again after a failover, and cannot tell until "+
				"then whether another row has this value; 'quorate index list' shows its build", t.operations[i].Table).
				WithReason(api.ErrorIndexNotReady)
		}
	}
	return nil
}

func (e *edit) hasUncheckedValue() bool {
	owners, mayBeInUse := e.owners, false
	for i := 0; len(owners) > 0; i++ {
		change := &e.changes[i]
		if !change.IsUnique() {
			continue
		}
		row := &owners[0].Value
		owners = owners[1:]
		switch {
		case change.checkedTable == 0:
		case !bytes.Equal(change.Key, index.ProgressKey):
			mayBeInUse = mayBeInUse || row.Found
		case change.checkedTable != change.definition.Table:
			mayBeInUse = mayBeInUse || !index.DecodeProgress(row.Data).IsReady
		case index.DecodeProgress(row.Data).IsReady:
			mayBeInUse = false
		case mayBeInUse || len(change.definition.Predecessors) == 0:
			return true
		}
	}
	return false
}

// CountOwnerReads returns how many reads AppendOwnerReads appends.
func (t *Transaction) CountOwnerReads() (count int) {
	for i := 0; t.hasDocuments && i < len(t.keys); i++ {
		if result := t.keys[i].edit; result != nil && result.needsOwners {
			count += result.countUniqueChanges()
		}
	}
	return count
}

func (e *edit) countUniqueChanges() (count int) {
	for i := range e.changes {
		if e.changes[i].IsUnique() {
			count++
		}
	}
	return count
}

// AppendOwnerReads follows ComputeEdits, and appends the reads of the unique entries whose owners are unknown.
func (t *Transaction) AppendOwnerReads(reads []storage.RowRead, options storedvalue.ReadOptions) []storage.RowRead {
	for i := 0; t.hasDocuments && i < len(t.keys); i++ {
		if result := t.keys[i].edit; result != nil && result.needsOwners {
			for offset := range result.changes {
				change := &result.changes[offset]
				// An owner with a longer key is another row, and no more needs to be known of it.
				if options.MaxValueBytes = len(change.Value); bytes.Equal(change.Key, index.ProgressKey) {
					options.MaxValueBytes = 0
				}
				if change.IsUnique() {
					reads = append(reads, storage.RowRead{Table: cmp.Or(change.checkedTable, change.definition.Table), Key: change.Key, Options: options})
				}
			}
		}
	}
	return reads
}

// SetOwners takes the results of AppendOwnerReads.
func (t *Transaction) SetOwners(reads []storage.RowRead) {
	for i := 0; t.hasDocuments && i < len(t.keys); i++ {
		if key := &t.keys[i]; key.edit != nil && key.edit.needsOwners {
			key.edit = new(*key.edit) // A copy of the transaction may share it.
			count := key.edit.countUniqueChanges()
			key.edit.owners, key.edit.needsOwners, reads = reads[:count], false, reads[count:]
		}
	}
}

// indexWrites collects the index changes of one evaluation.
type indexWrites struct {
	writes    []logentry.Write
	byteCount int
	// offsets covers the first mappedCount writes, and the unique ones except unmappedUnique. The changes of one edit have
	// distinct keys, and the edits of two rows share only unique ones. So most evaluations need no map.
	offsets        map[indexKey]int
	mappedCount    int
	unmappedUnique []int
	// deferred holds the duplicates that a later operation may yet remove.
	deferred map[rowEntry]deferredDuplicate
	// operationOffset and defersDuplicates describe the current edit.
	operationOffset  int
	defersDuplicates bool
}

// rowEntry is a unique entry of the row that has owner as its index.Entry.Value.
type rowEntry struct {
	indexKey
	owner string
}

type deferredDuplicate struct {
	offset    int
	indexName string
}

type indexKey struct {
	table api.TableID
	key   string
}

func (w *indexWrites) mapWrite(offset int) {
	if w.offsets == nil {
		w.offsets = map[indexKey]int{}
	}
	w.offsets[indexKey{w.writes[offset].Table, string(w.writes[offset].Key)}] = offset
}

func (c *indexChange) getRowEntry() rowEntry {
	return rowEntry{indexKey{c.definition.Table, string(c.Key)}, string(c.Value)}
}

func (w *indexWrites) deferDuplicate(change *indexChange) {
	if w.deferred == nil {
		w.deferred = map[rowEntry]deferredDuplicate{}
	}
	w.deferred[change.getRowEntry()] = deferredDuplicate{w.operationOffset, change.definition.Name}
}

func newDuplicateConflict(indexName string) *logentry.Conflict {
	return newConflict(api.ConflictDuplicate, "another row has the same value in the unique index %q", indexName)
}

// findDeferredConflict follows the last operation, and returns the conflict of the first whose duplicate remains, or nil.
func (w *indexWrites) findDeferredConflict() *logentry.Conflict {
	if len(w.deferred) == 0 {
		return nil
	}
	first := slices.MinFunc(slices.Collect(maps.Values(w.deferred)), func(a, b deferredDuplicate) int {
		return cmp.Or(cmp.Compare(a.offset, b.offset), cmp.Compare(a.indexName, b.indexName))
	})
	conflict := newDuplicateConflict(first.indexName)
	conflict.Operation = first.offset + 1
	return conflict
}

// addOperation is addEdit for the operation at offset, whose key is key.
//
// A resubmission restores an expired row by a put with api.IfTombstone, so that the lost write can read it. Another row may have
// taken its unique value since, which matters only if the transaction leaves that value in the restored row.
func (w *indexWrites) addOperation(environment *Environment, operation *api.Operation, offset int, key *Key) *logentry.Conflict {
	w.operationOffset, w.defersDuplicates = offset, operation.Condition == api.IfTombstone
	return w.addEdit(environment, key)
}

// addEdit adds the changes of the edit of key, or returns why they fail. It names no other row.
func (w *indexWrites) addEdit(environment *Environment, key *Key) *logentry.Conflict {
	for ; key.isWritten && w.mappedCount < len(w.writes); w.mappedCount++ {
		w.mapWrite(w.mappedCount)
	}
	for _, offset := range w.unmappedUnique {
		w.mapWrite(offset)
	}
	w.unmappedUnique = w.unmappedUnique[:0]
	result := key.edit
	owners := result.owners
	for _, change := range result.changes {
		if change.checkedTable != 0 {
			owners = owners[1:]
			continue
		}
		write := logentry.Write{Table: change.definition.Table, IsIndexEntry: true, Key: change.Key, Delete: change.isRemoval}
		if !change.isRemoval {
			write.Value = change.Value
		}
		offset, isWritten := 0, false
		if key.isWritten || change.IsUnique() {
			offset, isWritten = w.offsets[indexKey{write.Table, string(write.Key)}]
		}
		if change.IsUnique() {
			owner := owners[0]
			if owners = owners[1:]; isWritten {
				owner.Value = NewValue(&w.writes[offset], api.Position{})
			} else if environment.RefreshOwner != nil {
				owner.Value = environment.RefreshOwner(owner)
			}
			if change.isRemoval && len(w.deferred) > 0 {
				delete(w.deferred, change.getRowEntry())
			}
			switch isOfOtherRow := owner.Value.Found && !bytes.Equal(owner.Value.Data, change.Value); {
			case isOfOtherRow && change.isRemoval:
				continue
			case isOfOtherRow && w.defersDuplicates:
				w.deferDuplicate(&change)
				continue
			case isOfOtherRow:
				return newDuplicateConflict(change.definition.Name)
			}
		}
		if isWritten {
			w.writes[offset] = write
		} else {
			if change.IsUnique() {
				w.unmappedUnique = append(w.unmappedUnique, len(w.writes))
			}
			w.writes = append(w.writes, write)
		}
	}
	if w.byteCount += result.changeBytes; w.byteCount > api.MaxIndexChangeBytes {
		return newConflict(api.ConflictInvalidResult,
			"the transaction's changes of indexes exceed the limit of %d bytes; split it", api.MaxIndexChangeBytes)
	}
	return nil
}
