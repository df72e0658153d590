package metadata

import (
	"slices"

	"github.com/tervola/quorate/internal/api"
)

// The merge of a fence with a pending loss may omit a write and keep a later one, which would remove the wrong entries of an
// index, or take a unique value that is still in use. So each index of such a table gets a new, empty table.
//
// The old table of a unique index stays as a predecessor until the new one is ready. The merge removes no key from it, and
// adds those of every merged row (txn/index_merge.go). So the predecessors have every value that a row may have without an
// entry in the new table, and a write can take any other value at once. See journal/unique-index-rebuild.md.

// FinishIndex says that the index whose table has ID is ready, and removes its predecessors.
type FinishIndex struct{ ID api.TableID }

// listDoubtfulTables returns the tables behind a fence whose epoch may have lost committed writes.
func (s *State) listDoubtfulTables() (tables []api.TableID) {
	for i := range s.Fences {
		if s.FindPendingLoss(s.Fences[i].Epoch) != nil {
			tables = append(tables, s.Fences[i].GetTables()...)
		}
	}
	return tables
}

// rebuildIndexes follows a failover. earlierTables was listDoubtfulTables before it. An earlier failover has replaced their
// indexes, which are still empty, because a fenced table with an index accepts no write and is not scanned.
func (s *State) rebuildIndexes(earlierTables []api.TableID) {
	tables := s.listDoubtfulTables()
	for _, table := range slices.Clone(s.Tables) {
		if table.Index != nil && slices.Contains(tables, table.Index.Parent) {
			s.replaceIndex(&table, table.Index.IsUnique && !slices.Contains(earlierTables, table.Index.Parent))
		}
	}
}

// replaceIndex takes a copy of an index's table.
func (s *State) replaceIndex(table *Table, becomesPredecessor bool) {
	replacement := *table.Index
	replacement.IsRebuilt, replacement.Failure = true, ""
	s.GetTable(table.ID).Index = nil
	if becomesPredecessor {
		replacement.Predecessors = append(slices.Clip(replacement.Predecessors), table.ID)
	} else {
		s.RemoveTable(table.ID)
	}
	s.addIndexTable(&replacement)
	s.CatalogChangeCount++
}

func (s *State) finishIndex(command *FinishIndex) error {
	table := s.GetTable(command.ID)
	if table == nil || table.Index == nil || len(table.Index.Predecessors) == 0 {
		return errIgnored
	}
	finished, predecessors := *table.Index, table.Index.Predecessors
	finished.Predecessors, table.Index = nil, &finished
	for _, id := range predecessors {
		s.RemoveTable(id)
	}
	s.CatalogChangeCount++
	return nil
}

// RemoveIndexPredecessors prepares an unpublished state for an offline merge, which does not maintain them. If the state may
// lack a failover of the log, any of its unique indexes may be a predecessor there, and is replaced.
func (s *State) RemoveIndexPredecessors(mayLackFailover bool) {
	for _, table := range slices.Clone(s.Tables) {
		if table.Index == nil || !table.Index.IsUnique {
			continue
		}
		_ = s.finishIndex(&FinishIndex{table.ID}) // It is ignored for an index without predecessors.
		if mayLackFailover {
			s.replaceIndex(new(*s.GetTable(table.ID)), false)
		}
	}
}
