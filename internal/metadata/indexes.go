package metadata

import (
	"fmt"
	"slices"

	"github.com/tervola/quorate/internal/api"
)

// An index is an internal table, so stores, backups and restores treat its entries like any other rows. The control state
// has only its definition. Whether it is ready is a row of that table, because the answer must belong to the state that a
// query reads. No grant, fence or loss record lists an index: it shares those of its table. See journal/indexes.md.

// Index is the definition of an index.
type Index struct {
	Parent api.TableID
	Name   string
	// Fields holds JSON Pointers, which the proposer has validated.
	Fields   []string
	IsUnique bool `json:",omitempty"`
	// IsRebuilt marks a replacement by rebuildIndexes. Clients rely on its uniqueness, even before it is ready.
	IsRebuilt bool `json:",omitempty"`
	// Predecessors lists the earlier tables of a rebuilt unique index, the oldest first. They have no Index. Together with the
	// index's own table they have every value in use, if the first says that it is ready.
	Predecessors []api.TableID `json:",omitempty"`
	// Failure is why the rebuild of a unique index has stopped. The index keeps its tables and constrains writes as during that
	// build, which continues once it is created again. It needs api.ClusterVersion6.
	Failure string `json:",omitempty"`
}

// FailedIndex is an index whose build has failed. It has no table, and constrains no write.
type FailedIndex struct {
	Index
	Cause string
}

// IndexCommand names an index by its table. CreateIndex ignores Index.Parent, and DropIndex uses only Index.Name.
type IndexCommand struct {
	Table string
	Index Index
}

// FailIndex replaces the index whose table has ID with a FailedIndex, or sets its Index.Failure.
type FailIndex struct {
	ID    api.TableID
	Cause string
	// Detail names the row. It lets the simulator check the failure, and is not encoded.
	Detail string `json:"-"`
}

// FindIndex returns the table that holds the index of parent called name, or nil.
func (s *State) FindIndex(parent api.TableID, name string) *Table {
	return FindElement(s.Tables, func(t *Table) bool { return t.isIndexOf(parent) && t.Index.Name == name })
}

// ListIndexes returns the tables that hold the indexes of parent.
func (s *State) ListIndexes(parent api.TableID) (indexes []Table) {
	for i := range s.Tables {
		if s.Tables[i].isIndexOf(parent) {
			indexes = append(indexes, s.Tables[i])
		}
	}
	return indexes
}

// ListNonUniqueIndexes returns the tables that are read only in ranges, apart from their progress.
func (s *State) ListNonUniqueIndexes() (tables []api.TableID) {
	for i := range s.Tables {
		if index := s.Tables[i].Index; index != nil && !index.IsUnique {
			tables = append(tables, s.Tables[i].ID)
		}
	}
	return tables
}

func (t *Table) isIndexOf(parent api.TableID) bool { return t.Index != nil && t.Index.Parent == parent }

// NewUnknownIndexError returns the error for a query of an index that FindIndex has not found in t.
func (t *Table) NewUnknownIndexError(name string) *api.Error {
	if failed := FindElement(t.FailedIndexes, func(f *FailedIndex) bool { return f.Name == name }); failed != nil {
		return api.Errorf(api.CodeRefused, "index %q of table %q is not ready, because its build has failed: %s",
			name, t.Name, failed.Cause)
	}
	return api.Errorf(api.CodeErr, "table %q has no index %.80q", t.Name, name)
}

func (s *State) createIndex(command *IndexCommand) error {
	parent, index := s.FindClientTable(command.Table), command.Index
	switch {
	case s.GetClusterVersion() < api.ClusterVersion5:
		return fmt.Errorf("an index needs cluster version %d: run 'quorate upgrade finalize' first", api.ClusterVersion5)
	case parent == nil:
		return NewUnknownError("table", command.Table)
	case s.FindIndex(parent.ID, index.Name).isFailedRebuildOf(&index):
		s.FindIndex(parent.ID, index.Name).setIndexFailure("")
		return nil
	case len(s.ListIndexes(parent.ID)) >= api.MaxTableIndexes:
		return fmt.Errorf("cannot create index %.80q: the limit is %d indexes for each table", index.Name, api.MaxTableIndexes)
	case len(s.Tables) >= maxTableCount:
		return fmt.Errorf("cannot create index %.80q: the limit is %d tables and indexes together", index.Name, maxTableCount)
	case s.FindIndex(parent.ID, index.Name) != nil:
		return fmt.Errorf("index %q of table %q already exists", index.Name, parent.Name)
	}
	parent.removeFailedIndex(index.Name)
	index.Parent, index.Predecessors = parent.ID, nil
	s.addIndexTable(&index)
	return validateName("index", index.Name)
}

// isFailedRebuildOf reports whether t, which may be nil, holds an index with a Failure and the fields of definition.
func (t *Table) isFailedRebuildOf(definition *Index) bool {
	return t != nil && t.Index.Failure != "" && definition.IsUnique && slices.Equal(t.Index.Fields, definition.Fields)
}

// setIndexFailure copies t.Index, which published states share.
func (t *Table) setIndexFailure(cause string) {
	t.Index = new(*t.Index)
	t.Index.Failure = cause
}

func (s *State) addIndexTable(index *Index) {
	s.addInternalTable(fmt.Sprint(api.InternalTablePrefix, "index-", s.NextTable), "")
	s.Tables[len(s.Tables)-1].Index = index
}

// RemoveTable removes a table and its indexes from an unpublished state, which may share its slices with another.
func (s *State) RemoveTable(id api.TableID) {
	var removed []api.TableID
	for i := range s.Tables {
		if t := &s.Tables[i]; t.Index != nil && (t.ID == id || t.isIndexOf(id)) {
			removed = append(append(removed, t.ID), t.Index.Predecessors...)
		}
	}
	s.Tables = slices.DeleteFunc(slices.Clone(s.Tables), func(t Table) bool { return t.ID == id || slices.Contains(removed, t.ID) })
}

func (t *Table) removeFailedIndex(name string) (wasListed bool) {
	offset := slices.IndexFunc(t.FailedIndexes, func(failed FailedIndex) bool { return failed.Name == name })
	if offset >= 0 {
		t.FailedIndexes = slices.Concat(t.FailedIndexes[:offset], t.FailedIndexes[offset+1:])
	}
	return offset >= 0
}

func (s *State) dropIndex(command *IndexCommand) error {
	parent := s.FindClientTable(command.Table)
	if parent == nil {
		return NewUnknownError("table", command.Table)
	}
	if index := s.FindIndex(parent.ID, command.Index.Name); index != nil {
		s.RemoveTable(index.ID)
	} else if !parent.removeFailedIndex(command.Index.Name) {
		return fmt.Errorf("table %q has no index %.80q", parent.Name, command.Index.Name)
	}
	return nil
}

// failIndex keeps the last api.MaxTableIndexes failures of a table.
func (s *State) failIndex(command *FailIndex) error {
	table := s.GetTable(command.ID)
	if table == nil || table.Index == nil || table.Index.Failure != "" {
		return errIgnored
	}
	s.CatalogChangeCount++
	if table.Index.IsRebuilt && table.Index.IsUnique && s.GetClusterVersion() >= api.ClusterVersion6 {
		table.setIndexFailure(command.Cause)
		return nil
	}
	parent := s.GetTable(table.Index.Parent)
	earlier := parent.FailedIndexes[max(len(parent.FailedIndexes)+1-api.MaxTableIndexes, 0):]
	parent.FailedIndexes = append(slices.Clip(earlier), FailedIndex{*table.Index, command.Cause})
	parent.FailedIndexes[len(earlier)].Predecessors = nil
	s.RemoveTable(command.ID)
	return nil
}
