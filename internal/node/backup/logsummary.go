package backup

import (
	"math"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage/archive"
	"github.com/tervola/quorate/internal/storage/kvstore"
)

// maxSummaryBytes bounds how much of the log delays the start of a backup.
const maxSummaryBytes = 64 << 20

// summarizeLog describes the log up to end, which data has applied. A store knows only the writes since it was opened, so
// the earlier ones come from up to maxBytes of log. Without those frames, the indexes are only higher than necessary.
func summarizeLog(
	log archive.Log, data *kvstore.Store, state *metadata.State, end api.Position, maxBytes int,
) metadata.LogSummary {
	summary := state.InheritedLog.Extend(state, end, data.GetLastWriteIndex)
	logState, err := log.LoadState(math.MaxUint64)
	if err != nil {
		return summary
	}
	// The tables that have not been written since the store was opened share the lowest index. Each round searches the
	// window that ends there, and lowers theirs.
	indexes, lastIndex := summary.LastWriteIndexes, end.Index
	for _, index := range indexes {
		if index > logState.Base.Index {
			lastIndex = min(lastIndex, index)
		}
	}
	for width, hasUnwritten := uint64(1), true; hasUnwritten && lastIndex > logState.Base.Index; width *= 2 {
		afterIndex := lastIndex - min(width, lastIndex-logState.Base.Index)
		written, isComplete := findLastWrites(log, afterIndex, lastIndex, &maxBytes)
		if !isComplete {
			break
		}
		hasUnwritten = false
		for table, index := range indexes {
			if index == lastIndex {
				indexes[table], hasUnwritten = max(afterIndex, written[table]), hasUnwritten || written[table] == 0
			}
		}
		lastIndex = afterIndex
	}
	return state.InheritedLog.Extend(state, end, func(table *api.TableID) uint64 { return indexes[*table] })
}

// findLastWrites returns the index of each table's last write in (afterIndex, lastIndex], and counts down remainingBytes.
func findLastWrites(
	log archive.Log, afterIndex, lastIndex uint64, remainingBytes *int,
) (indexes map[api.TableID]uint64, isComplete bool) {
	indexes = map[api.TableID]uint64{}
	var decoder logentry.Decoder
	for index := afterIndex + 1; index <= lastIndex; {
		frames, err := log.Read(index, kvstore.ExportPageBytes)
		if err != nil || len(frames) == 0 || *remainingBytes <= 0 {
			return nil, false
		}
		for i := 0; i < len(frames) && index <= lastIndex; i++ {
			entries, err := decoder.Decode(&frames[i])
			if err != nil || frames[i].FirstIndex > index {
				return nil, false
			}
			for ; index <= min(frames[i].LastIndex, lastIndex); index++ {
				for _, write := range entries[index-frames[i].FirstIndex].Writes {
					indexes[write.Table] = index
				}
			}
			*remainingBytes -= len(frames[i].Data)
		}
	}
	return indexes, true
}
