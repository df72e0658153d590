package sim

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/document"
	"github.com/tervola/quorate/internal/codec/index"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage/kvstore"
)

// The oracle takes from package index only the entries of one row, which that package's tests check. It derives whole
// indexes, duplicates and the pages of queries from rows, without regard to how the leader maintains or reads them.

// deriveEntries returns the entries of one row, or why the index rejects it.
func deriveEntries(definition *metadata.Index, key, value string) ([]index.Entry, error) {
	parsed, err := document.Parse([]byte(value))
	if err != nil {
		return nil, err
	}
	return index.NewDefinition(&metadata.Table{Index: definition}).AppendEntries(nil, []byte(key), parsed)
}

func (s *simulation) readIndexProgress(store *kvstore.Store, table api.TableID) index.Progress {
	row, err := store.Get(table, index.ProgressKey, storedvalue.ReadOptions{})
	s.checkError("read an index's progress", err)
	return index.DecodeProgress(row.Data)
}

// checkStoredIndexes checks that each index in n's store has no entry without its row, and all entries of the rows that
// its build has passed. The unique values of the other rows must be in its predecessors, and no client's write may have taken
// one. A predecessor is checked like an index until the store reaches the epoch that has replaced it.
func (o *oracle) checkStoredIndexes(n *node, store *kvstore.Store) {
	if len(o.indexes) == 0 {
		return
	}
	snapshot, err := store.OpenSnapshot()
	if !o.checkError("open a snapshot", err) {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(o.indexes)) {
		if epoch, isReplaced := o.indexReplacementEpochs[id]; store.IsDropped(id) || (isReplaced && snapshot.Position.Epoch >= epoch) {
			continue
		}
		definition, progress, stored := o.indexes[id], o.readIndexProgress(store, id), map[string]string{}
		fail := func(format string, arguments ...any) {
			o.fail(CheckerIndex, "%s at %v: index %s of %s (table %d, %+v) %s", n, snapshot.Position, definition.Name,
				o.tables[definition.Parent].Name, id, progress, fmt.Sprintf(format, arguments...))
		}
		entryVersions, ownerCounts, takenKeys := map[string]api.Position{}, map[string]int{}, []string(nil)
		err = errors.Join(err, snapshot.Scan(id, func(key []byte, value storedvalue.Value) error {
			stored[string(key)], entryVersions[string(key)] = string(value.Data), value.Version
			return nil
		}))
		delete(stored, string(index.ProgressKey))
		err = errors.Join(err, snapshot.Scan(definition.Parent, func(key []byte, value storedvalue.Value) error {
			entries, rejection := deriveEntries(definition, string(key), decodeValue(value.Data))
			isPassed := progress.IsReady || bytes.Compare(key, progress.NextKey) < 0
			if isPassed && rejection != nil {
				fail("rejects the row %s at %v: %v", key, value.Version, rejection)
			}
			for _, entry := range entries {
				ownerCounts[string(entry.Key)]++
				if storedValue, isStored := stored[string(entry.Key)]; isStored && storedValue == string(entry.Value) {
					delete(stored, string(entry.Key))
					if entryVersions[string(entry.Key)] == value.Version { // A build's entry has a version of its own.
						takenKeys = append(takenKeys, string(entry.Key))
					}
				} else if isPassed {
					fail("lacks the entry %q of the row %s at %v", entry.Key, key, value.Version)
				} else if entry.IsUnique() && !isStored && o.allowsValue(store, definition, entry) {
					fail("and its predecessors lack the value %q of the row %s at %v", entry.Key, key, value.Version)
				}
			}
			return nil
		}))
		if len(stored) > 0 {
			fail("has entries without rows: %q", stored)
		}
		for _, key := range takenKeys {
			if definition.IsRebuilt && ownerCounts[key] > 1 {
				fail("has let the write at %v take the value %q of another row", entryVersions[key], key)
			}
		}
		if progress.IsReady {
			o.countEvent("ready_index_checked")
		}
	}
	o.checkError("scan a snapshot", errors.Join(err, snapshot.Close()))
}

// allowsValue reports whether the predecessors of definition let a write take the value of entry.
func (s *simulation) allowsValue(store *kvstore.Store, definition *metadata.Index, entry index.Entry) bool {
	if len(definition.Predecessors) == 0 || !s.readIndexProgress(store, definition.Predecessors[0]).IsReady {
		return false
	}
	s.countEvent("index_predecessors_checked")
	return !slices.ContainsFunc(definition.Predecessors, func(table api.TableID) bool {
		row, err := store.Get(table, entry.Key, storedvalue.ReadOptions{})
		s.checkError("read an index's predecessor", err)
		return row.Found
	})
}

func findIndexDefinition(name string) *metadata.Index {
	return metadata.FindElement(slices.Concat(indexDefinitions, patchedIndexDefinitions), func(definition *metadata.Index) bool { return definition.Name == name })
}

// listRows returns the rows of table at rank.
func (m model) listRows(table string, rank int) map[string]row {
	rows := map[string]row{}
	for key := range m {
		if state := m.getState(key, rank); key.table == table && state.row != (row{}) {
			rows[key.key] = state.row
		}
	}
	return rows
}

// listPage returns what the query c selects from rows, up to the cursor of its response.
func listPage(c *call, rows map[string]row) (page []api.Row) {
	request := &c.Request
	start, end := string(request.Key), string(request.End)
	if next := string(c.Response.Next); next != "" && request.Reverse {
		start = next
	} else if next != "" {
		end = next
	}
	byEntry := map[string]api.Row{}
	for key, current := range rows {
		entries, _ := deriveEntries(findIndexDefinition(request.Query.Index), key, current.value)
		for _, entry := range entries {
			if start <= string(entry.Key) && string(entry.Key) < end {
				byEntry[string(entry.Key)+string(entry.Value)] = api.Row{Key: []byte(key), Value: []byte(current.value), Version: current.version}
			}
		}
	}
	for _, key := range slices.Sorted(maps.Keys(byEntry)) {
		page = append(page, byEntry[key])
	}
	if request.Reverse {
		slices.Reverse(page)
	}
	return page
}

// matchesPage reports whether the response of c is the page of rows.
func matchesPage(c *call, rows map[string]row) bool {
	return slices.EqualFunc(listPage(c, rows), c.Response.Rows, func(expected, actual api.Row) bool {
		return c.Request.Query.IsCount ||
			(bytes.Equal(expected.Key, actual.Key) && string(expected.Value) == decodeValue(actual.Value) && expected.Version == actual.Version)
	})
}

// checkQuery checks a query like a RANGE. For a key whose state no rank need explain, it checks that the returned row has
// existed and belongs at its offset in the page.
func (o *serialOrder) checkQuery(c *call) {
	if c.Request.Consistency != api.AtSnapshot {
		o.checkPositionError(c)
	}
	if c.Response.Error != nil && strings.Contains(c.Response.Error.Message, "entry without a row") {
		o.countEvent("query_lacks_row")
	}
	if !c.hasSucceeded() {
		return
	}
	o.countEvent("query_checked")
	table, returned := string(c.Request.Table), map[string]row{}
	if len(c.Response.Rows) > c.Request.Limit || (c.Response.InDoubt && !o.fencedTables[table]) {
		o.fail(CheckerSerializability, "%v exceeds its limit, or is in doubt although the table was never fenced", c)
	}
	for _, current := range c.Response.Rows {
		returned[string(current.Key)] = row{decodeValue(current.Value), current.Version}
	}
	excusedKeys := o.listExcusedKeys(c, returned)
	explains := func(rank int) bool {
		rows := o.model.listRows(table, rank)
		for _, key := range excusedKeys {
			if delete(rows, key); returned[key] != (row{}) {
				rows[key] = returned[key]
			}
		}
		return matchesPage(c, rows) || (c.Request.Query.IsCount && len(excusedKeys) > 0)
	}
	if c.Request.Consistency == api.AtSnapshot {
		if rank := o.findSnapshotRank(c.Request.Snapshot.ID.Position); !explains(rank) {
			o.fail(CheckerSnapshot, "%v is not the state after %v", c, o.getVersion(rank))
		}
		return
	}
	minRank, checker := o.findMinRank(c)
	if rank := o.findExplainingRank(c, checker, minRank, explains); c.Request.Consistency == api.Linearizable && !c.Response.InDoubt {
		c.rank = rank
	}
}

// listExcusedKeys returns the keys for which the query c may have read a lost row, or have lacked a write behind a fence.
func (o *serialOrder) listExcusedKeys(c *call, returned map[string]row) (keys []string) {
	for _, key := range o.listWrittenKeys(string(c.Request.Table)) {
		lostRows, states := o.listLostRows(c, key), o.model[key]
		isBehindFence := func(state keyState) bool { return c.Response.InDoubt && o.mayBeBehindFence(state.writer, c) }
		if len(lostRows) == 0 && !slices.ContainsFunc(states, isBehindFence) {
			continue
		}
		keys = append(keys, key.key)
		current := returned[key.key]
		if current != (row{}) && !slices.Contains(lostRows, current) &&
			!slices.ContainsFunc(states, func(state keyState) bool { return state.row == current }) {
			o.fail(CheckerSerializability, "%v: the key %s has never had that row", c, key.key)
		}
	}
	return keys
}

// listWrittenKeys returns the keys of table in any logged write.
func (o *oracle) listWrittenKeys(table string) (keys []tableKey) {
	for _, write := range o.writeList {
		for i := range write.entry.Writes {
			if key := o.getWrittenKey(&write.entry.Writes[i]); key.table == table && !slices.Contains(keys, key) {
				keys = append(keys, key)
			}
		}
	}
	return keys
}

// findIndexConflict returns the index that has caused the conflict of c, or nil.
func findIndexConflict(c *call) *metadata.Index { return findNamedIndex(c.Response.Error.Message) }

func findNamedIndex(message string) *metadata.Index {
	return metadata.FindElement(slices.Concat(indexDefinitions, patchedIndexDefinitions), func(definition *metadata.Index) bool {
		return strings.Contains(message, fmt.Sprintf("index %q", definition.Name))
	})
}

// checkIndexConflict checks that in some state the operation of c that has failed leaves a row which the index rejects, or
// whose unique entry another row has.
func (o *serialOrder) checkIndexConflict(c *call, definition *metadata.Index, minRank int) {
	conflict, prefix := c.Response.Error.Conflict, *c
	prefix.Request.Operations = c.Request.Operations[:conflict.Operation]
	failed := getOperationKey(&prefix.Request.Operations[conflict.Operation-1])
	if slices.ContainsFunc(o.listWrittenKeys(failed.table), func(key tableKey) bool { return len(o.listLostRows(c, key)) > 0 }) ||
		len(o.combineLostRows(c)) > 1 {
		o.countEvent("conflict_excused_by_lost_row")
		return
	}
	o.countEvent("index_conflict_checked")
	c.rank = o.findExplainingRank(c, CheckerSerializability, minRank, func(rank int) bool {
		result := o.model.evaluateTransaction(&prefix, rank, api.Position{Epoch: c.servedEpoch})
		if result == nil {
			return false
		}
		rows := o.model.listRows(failed.table, rank)
		for key, state := range result.states {
			if key.table == failed.table {
				rows[key.key] = state.row
			}
		}
		_, rejection := deriveEntries(definition, failed.key, rows[failed.key].value)
		if conflict.Reason != api.ConflictDuplicate {
			return rejection != nil
		}
		return hasDuplicate(definition, failed.key, rows)
	})
}

// hasDuplicate reports whether another of rows has a unique entry of the row with key.
func hasDuplicate(definition *metadata.Index, key string, rows map[string]row) bool {
	entries, _ := deriveEntries(definition, key, rows[key].value)
	for otherKey, other := range rows {
		otherEntries, _ := deriveEntries(definition, otherKey, other.value)
		for _, entry := range otherEntries {
			isShared := slices.ContainsFunc(entries, func(own index.Entry) bool { return bytes.Equal(own.Key, entry.Key) })
			if isShared && otherKey != key {
				return true
			}
		}
	}
	return false
}

// checkFailedBuilds checks that each failure names a key whose row the index has rejected, or found a duplicate, in some state.
func (o *serialOrder) checkFailedBuilds() {
	for _, failed := range o.failedIndexes {
		table := o.tables[failed.Parent].Name
		key, _, _ := strings.Cut(strings.TrimPrefix(failed.Cause, `key "`), `"`)
		hasCause := func(rows map[string]row) bool {
			_, rejection := deriveEntries(&failed.Index, key, rows[key].value)
			return rows[key] != (row{}) && (rejection != nil || hasDuplicate(&failed.Index, key, rows))
		}
		isJustified := o.searchRanks(0, func(rank int) bool { return hasCause(o.model.listRows(table, rank)) }) != noRank
		if o.countEvent("failed_build_checked"); len(o.lost) == 0 && !isJustified && !o.matchesUndecidedState(table, hasCause) {
			o.fail(CheckerIndex, "the build of index %s of %s has failed, but no state has this cause: %s", failed.Name, table, failed.Cause)
		}
	}
}

// matchesUndecidedState offers matches the rows of table after each write that no node has applied before the cluster needed
// `quorate recover`. The leader may have committed those, and its build may have read them.
func (o *serialOrder) matchesUndecidedState(table string, matches func(rows map[string]row) bool) bool {
	rows := o.model.listRows(table, len(o.effective))
	return slices.ContainsFunc(o.writeList, func(write *loggedWrite) bool {
		for i := 0; write.isUndecided && i < len(write.entry.Writes); i++ {
			switch keyWrite := &write.entry.Writes[i]; {
			case o.getWrittenKey(keyWrite).table != table:
			case keyWrite.Delete:
				delete(rows, string(keyWrite.Key))
			default:
				rows[string(keyWrite.Key)] = row{decodeValue(keyWrite.Value), write.version}
			}
		}
		return write.isUndecided && matches(rows)
	})
}

func (o *oracle) observeIndexes(table *metadata.Table, epoch uint64) {
	failures := table.FailedIndexes
	if table.Index != nil {
		o.indexes[table.ID] = table.Index
		if table.Index.Failure != "" {
			failures = []metadata.FailedIndex{{Index: *table.Index, Cause: table.Index.Failure}}
		}
		for _, predecessor := range table.Index.Predecessors {
			o.indexReplacementEpochs[predecessor] = cmp.Or(o.indexReplacementEpochs[predecessor], epoch)
		}
	}
	for _, failed := range failures {
		if strings.Contains(failed.Cause, `"`) {
			o.fail(CheckerIndex, "the control state quotes a row in the failure of index %s: %s", failed.Name, failed.Cause)
		}
		isProposed := false
		for _, command := range o.proposedFailures {
			proposed := o.indexes[command.FailIndex.ID]
			if command.Epoch <= epoch && proposed != nil && proposed.Parent == failed.Parent && proposed.Name == failed.Name {
				isProposed, failed.Cause = true, command.FailIndex.Detail
				o.addFailedIndex(failed)
			}
		}
		if !isProposed {
			o.fail(CheckerIndex, "the control state has a failure of index %s that no leader has proposed: %s", failed.Name, failed.Cause)
		}
	}
}

func (o *oracle) addFailedIndex(failed metadata.FailedIndex) {
	if !slices.ContainsFunc(o.failedIndexes, func(known metadata.FailedIndex) bool {
		return known.Parent == failed.Parent && known.Name == failed.Name && known.Cause == failed.Cause
	}) {
		o.failedIndexes = append(o.failedIndexes, failed)
	}
}
