package gateway

import (
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
)

// keyUses holds the keys that a set of requests writes and reads.
type keyUses struct {
	writes, reads keySet
	ranges        []*api.Request
	// hasSnapshot says that every key is read.
	hasSnapshot  bool
	uniqueTables forward.TableFilter
	// usedTables holds the tables of writes, reads and ranges, and readTables those for which readsTable was true.
	usedTables, readTables map[string]bool
}

func newKeyUses(uniqueTables forward.TableFilter) *keyUses {
	return &keyUses{
		writes: keySet{}, reads: keySet{}, uniqueTables: uniqueTables,
		usedTables: map[string]bool{}, readTables: map[string]bool{},
	}
}

// readsTable reports whether the result of operation may depend on any row of its table, through a unique index.
func readsTable(operation *api.Operation, uniqueTables forward.TableFilter) bool {
	return operation.WritesKey() && operation.Kind != api.OpDelete && uniqueTables.MayContain(operation.Table)
}

func (u *keyUses) addKey(keys keySet, table, key []byte) {
	keys[tableKey{string(table), string(key)}] = true
	u.usedTables[string(table)] = true
}

func (u *keyUses) addWrites(request *api.Request) {
	for i := range request.Operations {
		if operation := &request.Operations[i]; operation.WritesKey() {
			u.addKey(u.writes, operation.Table, operation.Key)
		}
	}
}

func (u *keyUses) addReads(request *api.Request) {
	switch request.Kind {
	case api.KindGet:
		u.addKey(u.reads, request.Table, request.Key)
	case api.KindRange, api.KindQuery:
		u.ranges = append(u.ranges, request)
		u.usedTables[string(request.Table)] = true
	case api.KindSnapshot:
		u.hasSnapshot = u.hasSnapshot || createsSnapshot(request)
	default:
		for i := range request.Operations {
			operation := &request.Operations[i]
			if operation.ReadsKey() {
				u.addKey(u.reads, operation.Table, operation.Key)
			}
			if readsTable(operation, u.uniqueTables) {
				u.readTables[string(operation.Table)] = true
			}
		}
	}
}

func createsSnapshot(request *api.Request) bool {
	return request.Kind == api.KindSnapshot && request.Snapshot.ID == api.SnapshotID{}
}

// conflictsWith reports whether request uses a written key, or is a write that uses a key that was read.
func (u *keyUses) conflictsWith(request *api.Request) bool {
	used := keySet{}
	for i := range request.Operations {
		operation := &request.Operations[i]
		table := string(operation.Table)
		if u.readTables[table] || (u.usedTables[table] && readsTable(operation, u.uniqueTables)) {
			return true
		}
		used[tableKey{table, string(operation.Key)}] = true
	}
	for key := range used {
		if u.reads[key] || u.hasSnapshot {
			return true
		}
	}
	return u.writes.overlaps(request) || slices.ContainsFunc(u.ranges, used.overlaps)
}

type tableKey struct{ table, key string }

type keySet map[tableKey]bool

func (s keySet) overlaps(request *api.Request) bool {
	switch request.Kind {
	case api.KindGet:
		return s[tableKey{string(request.Table), string(request.Key)}]
	case api.KindRange, api.KindQuery:
		for written := range s {
			isInRange := written.key >= string(request.Key) && (len(request.End) == 0 || written.key < string(request.End))
			if written.table == string(request.Table) && (isInRange || request.Kind == api.KindQuery) {
				return true
			}
		}
		return false
	default:
		return slices.ContainsFunc(request.Operations, func(operation api.Operation) bool {
			return s[tableKey{string(operation.Table), string(operation.Key)}]
		})
	}
}
