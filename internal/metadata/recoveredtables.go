package metadata

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tervola/quorate/internal/api"
)

// AdoptLoggedTables completes an unpublished state that is behind the log of a restore or a recovery. That log has
// created the tables below nextTable, and dropped all but live. A table without a definition keeps its rows under a
// generated name, on which no user has a right of its own. The result holds those names.
func (s *State) AdoptLoggedTables(nextTable api.TableID, live []api.TableID) (generatedNames []string) {
	*s = *s.clone()
	s.Tables = slices.DeleteFunc(s.Tables, func(table Table) bool {
		isDropped := table.ID < nextTable && !slices.Contains(live, table.ID)
		if isDropped {
			s.revokeRights(table.Name)
		}
		return isDropped
	})
	for _, id := range live {
		if id >= s.NextTable {
			generatedNames = append(generatedNames, s.AddUndefinedTable(id))
		}
	}
	s.NextTable = max(s.NextTable, nextTable)
	return generatedNames
}

// AddUndefinedTable gives default settings and a new name to a table of the log, in an unpublished state.
func (s *State) AddUndefinedTable(id api.TableID) (name string) {
	hasRight := func(user User) bool { return user.Rights[name] != "" }
	for name = fmt.Sprint("recovered-", id); s.FindTable(name) != nil || slices.ContainsFunc(s.Users, hasRight); {
		name += "_"
	}
	offset, _ := slices.BinarySearchFunc(s.Tables, id, func(table Table, id api.TableID) int {
		return cmp.Compare(table.ID, id)
	})
	table := Table{ID: id, Name: name, DefaultScope: DefaultScopeName, GrantThreshold: DefaultGrantThreshold}
	s.Tables = slices.Insert(slices.Clone(s.Tables), offset, table)
	return name
}
