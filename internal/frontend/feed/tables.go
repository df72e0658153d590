package feed

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

// tableIndex is a control state with its tables in maps. The state's own lookups are linear, and the feed makes several
// for each page and one for each change.
type tableIndex struct {
	*metadata.State
	byName map[string]*metadata.Table
	// clientTableNames lacks the dropped and the internal tables.
	clientTableNames map[api.TableID]string
	hasTwoDataNodes  bool
}

// getTables returns the present control state.
func (f *Feed) getTables() *tableIndex {
	state := f.cluster.GetState()
	if tables := f.tables.Load(); tables != nil && tables.State == state {
		return tables
	}
	tables := newTableIndex(state)
	f.tables.Store(tables)
	return tables
}

func newTableIndex(state *metadata.State) *tableIndex {
	tables := &tableIndex{State: state, byName: map[string]*metadata.Table{}, clientTableNames: map[api.TableID]string{}}
	tables.hasTwoDataNodes = state.GetTopology().GetNodes().Count() == 2
	for i := range state.Tables {
		table := &state.Tables[i]
		tables.byName[table.Name] = table
		if !metadata.IsInternalTable(table.Name) {
			tables.clientTableNames[table.ID] = table.Name
		}
	}
	return tables
}

func (t *tableIndex) findTable(name string) *metadata.Table { return t.byName[name] }

// findTableID returns nil, which selects all tables, unless there is one called name.
func (t *tableIndex) findTableID(name string) *api.TableID {
	if table := t.findTable(name); table != nil {
		return &table.ID
	}
	return nil
}

// checkTable accepts the empty name, which selects all tables.
func (t *tableIndex) checkTable(name string) error {
	if name != "" && t.findTable(name) == nil {
		return metadata.NewUnknownError("table", name)
	}
	return nil
}
