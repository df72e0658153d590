package kvstore

// minColdRecordCount records take about a second to index. A smaller store is warm before its node has caught up.
const minColdRecordCount = 1 << 21

// IndexState describes the record index.
type IndexState struct {
	// IsCold says that the first scan of the keys is running. Until it ends, a row that it has not reached, and every
	// absent one, costs a search of Pebble.
	IsCold bool
	// IsFull says that there are more rows than Options.IndexBytes has room for.
	IsFull bool
}

// GetIndexState returns the zero value for a store that is closed or in memory.
func (s *Store) GetIndexState() (state IndexState) {
	_ = s.useDatabase(func() error {
		if buffer, isOnDisk := s.database.(*writeBuffer); isOnDisk {
			state = buffer.filter.getIndexState()
		}
		return nil
	})
	return state
}

func (f *rowFilter) getIndexState() IndexState {
	recordCount := f.log.GetTotals().RecordCount
	state := IndexState{IsCold: f.complete.Load() == nil && recordCount >= minColdRecordCount}
	if table := f.records.current.Load(); table != nil {
		// The slots of a dropped table stay in use, and the value log includes garbage.
		state.IsFull = min(table.usedCount.Load(), recordCount) > f.records.getMaxRowCount()
	}
	return state
}
