package txn

import (
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/index"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/engine/txn/evaluate"
	"github.com/tervola/quorate/internal/storage"
)

// The changes of a table's indexes are part of a write's edits (edits.go), and of its entry. A unique entry's key is known
// only after its edit, so each stage that computes edits then reads those keys. The overlay corrects them like any row.

// ownersPerRead bounds the temporary memory of one Store.GetRows.
const ownersPerRead = 1024

// addIndexes completes the catalog after its tables. It keeps the sets of previous, which may be nil, that are unchanged.
func (c *catalog) addIndexes(previous *catalog) {
	for i := range c.state.Tables {
		if definition := &c.state.Tables[i]; definition.Index != nil {
			parent := c.byID[definition.Index.Parent]
			if parent.indexes == nil {
				parent.indexes = &evaluate.IndexSet{DictionaryCount: len(parent.Dictionaries)}
				c.indexSets[parent.ID] = parent.indexes
			}
			parent.indexes.AddDefinition(index.NewDefinition(definition))
			c.predecessors = append(c.predecessors, definition.Index.Predecessors...)
		}
	}
	isSame := func(left, right *index.Definition) bool {
		return left.Table == right.Table && len(left.Predecessors) == len(right.Predecessors)
	}
	for id, set := range c.indexSets {
		if previous == nil {
			return
		}
		if earlier := previous.indexSets[id]; earlier != nil && earlier.DictionaryCount == set.DictionaryCount &&
			slices.EqualFunc(earlier.Definitions, set.Definitions, isSame) {
			c.indexSets[id], c.byID[id].indexes = earlier, earlier
		}
	}
}

// setIndexes makes the write r maintain the indexes of c. mayHaveRead is as in evaluate.Transaction.SetIndexes.
func (r *prefetchedRequest) setIndexes(c *catalog, mayHaveRead bool) {
	if len(c.indexSets) > 0 || r.transaction.HasDocuments() {
		r.transaction.SetIndexes(func(table api.TableID) *evaluate.IndexSet { return c.indexSets[table] }, mayHaveRead)
	}
}

// readOwners reads the unique entries that the edits of requests change, in batches. If options has MemoryOnly, a request
// gets none of them unless memory has them all, and needsOwners says so.
func readOwners(store storage.Store, options storedvalue.ReadOptions, requests ...*prefetchedRequest) error {
	readCount := 0
	for _, r := range requests {
		readCount += r.transaction.CountOwnerReads()
	}
	if readCount == 0 {
		return nil
	}
	reads := make([]storage.RowRead, 0, readCount)
	for _, r := range requests {
		reads = r.transaction.AppendOwnerReads(reads, options)
	}
	for chunk := range slices.Chunk(reads, ownersPerRead) {
		if err := store.GetRows(chunk); err != nil {
			return err
		}
	}
	for _, r := range requests {
		count := r.transaction.CountOwnerReads()
		r.needsOwners = slices.ContainsFunc(reads[:count], func(read storage.RowRead) bool { return read.IsNotInMemory })
		if !r.needsOwners {
			r.transaction.SetOwners(reads[:count])
		}
		reads = reads[count:]
	}
	return nil
}

// completeOwners reports whether the overlay and the store's memory have the unique entries that the last edits of r have
// added. r must then be evaluated at once. A worker repeats a read that fails, and reports the error.
func (s *Sequencer) completeOwners(r *prefetchedRequest) (isComplete bool) {
	options := storedvalue.ReadOptions{MemoryOnly: true, Spilled: s.getStoredIndex() > s.appliedIndex}
	readCount := r.transaction.CountOwnerReads()
	if readCount == 0 {
		return true
	}
	reads := r.transaction.AppendOwnerReads(make([]storage.RowRead, 0, readCount), options)
	s.editWork += len(reads) * workPerOperation
	for i := range reads {
		read := &reads[i]
		if s.overlay.find(s.seed.hashKey(read.Table, read.Key), read.Table, read.Key, nil) != nil {
			continue
		}
		var err error
		if read.Value, err = s.store.Get(read.Table, read.Key, read.Options); err != nil {
			return false
		}
	}
	r.transaction.SetOwners(reads)
	return true
}

// refreshOwner is evaluate.Environment.RefreshOwner.
func (s *Sequencer) refreshOwner(read storage.RowRead) storedvalue.Value {
	key := evaluate.Key{Hash: s.seed.hashKey(read.Table, read.Key), Table: read.Table, Value: read.Value}
	s.isRefreshing = true
	s.readKey(&key, read.Key)
	s.isRefreshing = false
	return key.Value
}

// reserveIndexWrites makes the allocations of the evaluation and of linkIndexWrites, outside the sequencer. It leaves the
// hashes of the first changes beyond the length of pending.hashes, where only warmEdits reads them.
func (r *prefetchedRequest) reserveIndexWrites() {
	count := r.transaction.CountIndexChanges()
	if count == 0 {
		return
	}
	r.pending.entry.Writes, r.pending.hashes = slices.Grow(r.pending.entry.Writes, count), slices.Grow(r.pending.hashes, count)
	hashes := r.pending.hashes
	for table, key := range r.transaction.IterateIndexChanges {
		if hashes = append(hashes, r.batch.catalog.seed.hashKey(table, key)); len(hashes) >= maxPreparedOperations {
			break
		}
	}
}

// linkIndexWrites follows an evaluation, which has appended the changes of indexes to the entry of pending.
func (s *Sequencer) linkIndexWrites(pending *pendingWrite) {
	writes := pending.entry.Writes[len(pending.hashes):]
	pending.hashes = slices.Grow(pending.hashes, len(writes))
	for i := range writes {
		pending.hashes = append(pending.hashes, s.seed.hashKey(writes[i].Table, writes[i].Key))
	}
	s.editWork += len(writes) * workPerOperation
}
