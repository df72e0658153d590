package kvstore

import (
	"sync"

	"github.com/tervola/quorate/internal/api"
)

// lastWrites remembers where each table was last written, so that the change feed need not read the log to learn that
// a table is idle. An aborted or suspended entry is no write. It is not stored.
type lastWrites struct {
	// unpublished belongs to the applier, and is merged into indexes before the applied position is published.
	unpublished map[api.TableID]uint64

	mutex sync.Mutex
	// loadedIndex was applied when the database was opened, and stands for all earlier writes.
	loadedIndex, anyTableIndex uint64
	indexes                    map[api.TableID]uint64
}

func (w *lastWrites) reset(appliedIndex uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.loadedIndex = appliedIndex
	w.anyTableIndex = appliedIndex
	w.unpublished = map[api.TableID]uint64{}
	w.indexes = map[api.TableID]uint64{}
}

func (w *lastWrites) publish() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for table, index := range w.unpublished {
		w.indexes[table] = index
		w.anyTableIndex = max(w.anyTableIndex, index)
	}
	clear(w.unpublished)
}

// GetLastWriteIndex returns an index above which table has no write, up to any earlier result of GetApplied.
// A nil table stands for all.
func (s *Store) GetLastWriteIndex(table *api.TableID) uint64 {
	w := &s.lastWrites
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if table == nil {
		return w.anyTableIndex
	}
	return max(w.indexes[*table], w.loadedIndex)
}
