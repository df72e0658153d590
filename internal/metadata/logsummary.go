package metadata

import "github.com/tervola/quorate/internal/api"

// LogSummary says where each client table was last written in a log that ends at End. The change feed can thus move a
// cursor over a part of the log that it lacks. The zero value says nothing.
type LogSummary struct {
	End api.Position
	// LastWriteIndexes holds an index above which each table has no write.
	LastWriteIndexes map[api.TableID]uint64 `json:",omitempty"`
	// BeforeCopies is nil unless a restore or a recovery has ended the log with copies of writes, which the log of the new
	// cluster's first node has. It describes the log before those.
	BeforeCopies *LogSummary `json:",omitempty"`
}

// GetLastWriteIndex returns an index above which table has no write, up to End. A nil table stands for all.
func (l LogSummary) GetLastWriteIndex(table *api.TableID) (lastIndex uint64) {
	if table == nil {
		for _, index := range l.LastWriteIndexes {
			lastIndex = max(lastIndex, index)
		}
		return lastIndex
	}
	if index, isKnown := l.LastWriteIndexes[*table]; isKnown {
		return index
	}
	return l.End.Index
}

// Extend returns the summary of a log that continues l up to end, for the client tables of state. getBound returns an
// index above which a table has no write, up to end.
func (l LogSummary) Extend(state *State, end api.Position, getBound func(table *api.TableID) uint64) LogSummary {
	extended := LogSummary{End: end, LastWriteIndexes: map[api.TableID]uint64{}}
	for _, table := range state.ListClientTables() {
		index := min(getBound(&table.ID), end.Index)
		if index <= l.End.Index {
			index = min(index, l.GetLastWriteIndex(&table.ID))
		}
		extended.LastWriteIndexes[table.ID] = index
	}
	return extended
}
