package gateway

import (
	"slices"

	"github.com/tervola/quorate/internal/api"
)

// keyUses holds the keys that a set of requests writes and reads.
type keyUses struct {
	writes, reads keySet
	ranges        []*api.Request
	// hasSnapshot says that every key is read.
	hasSnapshot bool
}

func (u *keyUses) addReads(request *api.Request) {
	switch request.Kind {
	case api.KindGet:
		u.reads[tableKey{string(request.Table), string(request.Key)}] = true
	case api.KindRange, api.KindQuery:
		u.ranges = append(u.ranges, request)
	case api.KindSnapshot:
		u.hasSnapshot = u.hasSnapshot || createsSnapshot(request)
	default:
		for i := range request.Operations {
			if operation := &request.Operations[i]; operation.ReadsKey() {
				u.reads[tableKey{string(operation.Table), string(operation.Key)}] = true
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
		used[tableKey{string(request.Operations[i].Table), string(request.Operations[i].Key)}] = true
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

func (s keySet) addWrites(request *api.Request) {
	for i := range request.Operations {
		if operation := &request.Operations[i]; operation.WritesKey() {
			s[tableKey{string(operation.Table), string(operation.Key)}] = true
		}
	}
}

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
