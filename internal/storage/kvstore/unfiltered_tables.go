package kvstore

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tervola/quorate/internal/api"
)

// unfilteredTables holds the tables that the row filter omits, such as non-unique indexes. They can have several times the
// keys of all other tables, and would fill the filter although nobody reads an absent one. A table enters the set before
// the filter omits any of its keys, and never leaves it, so no answer depends on Options.ListScannedTables being right.
type unfilteredTables struct {
	listTables func() []api.TableID
	// mutex serializes the changes of tables, whose list is immutable and ascending.
	mutex  sync.Mutex
	tables atomic.Pointer[[]api.TableID]
}

func (u *unfilteredTables) getTables() []api.TableID {
	if tables := u.tables.Load(); tables != nil {
		return *tables
	}
	return nil
}

func (u *unfilteredTables) updateTables() {
	if u.listTables == nil {
		return
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	tables := slices.Concat(u.getTables(), u.listTables())
	slices.Sort(tables)
	u.tables.Store(new(slices.Compact(tables)))
}

// containsRow takes any key among the rows.
func (u *unfilteredTables) containsRow(key []byte) (isContained bool) {
	if tables := u.getTables(); len(tables) > 0 && len(key) >= tablePrefixBytes {
		_, isContained = slices.BinarySearch(tables, decodeTable(key))
	}
	return isContained
}
