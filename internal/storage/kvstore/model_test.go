package kvstore

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/storage"
)

// model is a naive implementation of the store's semantics.
type model struct {
	// rows holds a tombstone as a value that is not Found.
	rows       map[modelKey]storedvalue.Value
	catalog    logentry.Catalog
	requests   map[api.RequestID][]storage.RequestRecord
	aborted    []uint64
	merged     map[api.Position]uint64
	superseded map[uint64][]uint32
}

type modelKey struct {
	table api.TableID
	key   string
}

// loggedEntry is an entry with its outcome.
type loggedEntry struct {
	*logentry.Entry
	position  api.Position
	isAborted bool
}

func replayModel(entries []loggedEntry) *model {
	m := &model{
		rows: map[modelKey]storedvalue.Value{}, requests: map[api.RequestID][]storage.RequestRecord{},
		merged: map[api.Position]uint64{}, superseded: map[uint64][]uint32{},
	}
	for _, logged := range entries {
		m.applyEntry(logged)
	}
	return m
}

func (m *model) isDropped(table api.TableID) bool {
	return table < m.catalog.NextTable && !slices.Contains(m.catalog.Live, table)
}

func (m *model) applyEntry(logged loggedEntry) {
	index, version := logged.position.Index, cmp.Or(logged.Version, logged.position)
	if logged.ID != (api.RequestID{}) {
		record := storage.RequestRecord{Found: true, Aborted: logged.isAborted, Index: index, Version: version}
		if !logged.isAborted {
			record.Results, record.ZeroBases = logged.Results, logged.ZeroBases
		}
		m.requests[logged.ID] = append(m.requests[logged.ID], record)
	}
	if logged.isAborted {
		m.aborted = append(m.aborted, index)
		return
	}
	if logged.Catalog != nil {
		m.catalog = *logged.Catalog
	}
	isMerged := logged.Kind == logentry.KindMerged
	if isMerged && m.merged[version] == 0 {
		m.merged[version] = index
	}
	for i, write := range logged.Writes {
		switch key := (modelKey{write.Table, string(write.Key)}); {
		case isMerged && (m.merged[version] != index || !m.rows[key].Version.Less(version) || m.isDropped(write.Table)):
			m.superseded[index] = append(m.superseded[index], uint32(i))
		default:
			m.rows[key] = storedvalue.Value{
				Found: !write.Delete, Version: version, ExpiresAt: write.ExpiresAt, Data: write.Value,
			}
		}
	}
	maps.DeleteFunc(m.rows, func(key modelKey, value storedvalue.Value) bool {
		return m.isDropped(key.table) || (!value.Found && !slices.Contains(m.catalog.Fenced, key.table))
	})
}

func (m *model) getValue(key modelKey) storedvalue.Value {
	if value := m.rows[key]; value.Found {
		return value
	}
	return storedvalue.Value{}
}

// listRows ignores query.Limit.
func (m *model) listRows(query storage.RangeQuery) (rows []api.Row) {
	for key, value := range m.rows {
		if value.Found && key.table == query.Table && key.key >= string(query.Start) &&
			(len(query.End) == 0 || key.key < string(query.End)) {
			rows = append(rows, api.Row{
				Key: []byte(key.key), Value: value.Data, Version: value.Version, ExpiresAt: value.ExpiresAt,
			})
		}
	}
	slices.SortFunc(rows, func(a, b api.Row) int { return slices.Compare(a.Key, b.Key) })
	if query.Reverse {
		slices.Reverse(rows)
	}
	return rows
}

func (m *model) listExpired(table api.TableID, unixMillis int64) (expired []storage.ExpiredKey) {
	for key, value := range m.rows {
		if value.Found && key.table == table && value.ExpiresAt > 0 && value.ExpiresAt <= unixMillis {
			expired = append(expired, storage.ExpiredKey{
				Key: []byte(key.key), Version: value.Version, ValueBytes: storedvalue.GetSize(value.Data),
				ExpiresAt: value.ExpiresAt,
			})
		}
	}
	return expired
}
