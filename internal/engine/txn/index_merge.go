package txn

import (
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/index"
	"github.com/tervola/quorate/internal/codec/logentry"
)

// extendPredecessors returns the writes of a merged entry, changed so that the predecessors of each index have the unique
// values of all rows (metadata/index_rebuild.go). The entry's own changes of them do not suffice: it may have followed a write
// that the merge omits. The writes keep their offsets, which an intent refers to.
func (s *Sequencer) extendPredecessors(merged *logentry.Entry) []logentry.Write {
	writes, rows := merged.Writes, merged.ListRowWrites()
	if len(s.catalog.predecessors) == 0 {
		return writes
	}
	writes = slices.Clone(writes)
	byteCount := 0
	for i := len(rows); i < len(writes); i++ {
		byteCount += index.Entry{Key: writes[i].Key, Value: writes[i].Value}.GetSize()
		writes[i].Delete = writes[i].Delete && !slices.Contains(s.catalog.predecessors, writes[i].Table)
	}
	var incomplete []api.TableID
	for _, row := range rows {
		indexes := s.catalog.indexSets[row.Table]
		if indexes == nil || row.Delete {
			continue
		}
		for _, definition := range indexes.Definitions {
			if len(definition.Predecessors) == 0 || slices.Contains(incomplete, definition.Predecessors[0]) {
				continue
			}
			entries, err := deriveEntries(s.codec, definition, row.Key, row.Value, nil)
			addedBytes := 0
			for _, entry := range entries {
				addedBytes += entry.GetSize()
			}
			if byteCount += addedBytes; err != nil || byteCount > api.MaxIndexChangeBytes {
				// A predecessor that is not ready proves nothing.
				incomplete = append(incomplete, definition.Predecessors[0])
				entries = []index.Entry{{Key: index.ProgressKey}}
			}
			for _, entry := range entries {
				writes = append(writes, logentry.Write{Table: definition.Predecessors[0], IsIndexEntry: true, Key: entry.Key})
			}
		}
	}
	return writes
}
