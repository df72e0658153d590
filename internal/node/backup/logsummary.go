package backup

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage/archive"
	"github.com/tervola/quorate/internal/storage/kvstore"
)

// A store knows only the writes since it was opened, so the earlier ones come from its log. An idle table can need all of
// that, so a backup searches it in steps while it copies the rows. Without those frames, the indexes are only higher than
// necessary.

// maxSummaryBytes bounds how much of the log one request reads.
const maxSummaryBytes = 64 << 20

// LogSearch is the progress of that search, and the page for ChunkRequest.NeedsLog.
type LogSearch struct {
	// Log is zero if the node or the command was of release 0.5.0 or earlier.
	Log metadata.LogSummary `json:"log,omitzero"`
	// HasPartialLog says that a further step may lower the indexes of Log. It is false in a manifest.
	HasPartialLog bool `json:"has_partial_log,omitempty"`
}

// summarizeLog describes the log up to end, which data has applied.
func summarizeLog(log archive.Log, data *kvstore.Store, state *metadata.State, end api.Position) metadata.LogSummary {
	return searchLog(log, data, state, state.InheritedLog.Extend(state, end, data.GetLastWriteIndex), math.MaxInt).Log
}

// beginLogSearch is the first step for a snapshot at end. It continues the search of the last backup.
func (s *Source) beginLogSearch(state *metadata.State, end api.Position) LogSearch {
	s.mutex.Lock()
	known := s.knownLog
	s.mutex.Unlock()
	if !state.History.Contains(known.End) {
		known = metadata.LogSummary{}
	}
	summary := state.InheritedLog.Extend(state, end, s.Store.GetLastWriteIndex)
	return s.continueLogSearch(state, known.Extend(state, end, summary.GetLastWriteIndex))
}

func (s *Source) continueLogSearch(state *metadata.State, summary metadata.LogSummary) LogSearch {
	search := searchLog(s.Archive.Log, s.Store, state, summary, s.searchStepBytes)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.knownLog = search.Log
	return search
}

// readLogSearch returns the encoded result of the next step for open.
func (s *Source) readLogSearch(open *openSnapshot) ([]byte, error) {
	open.searchMutex.Lock()
	defer open.searchMutex.Unlock()
	search := s.continueLogSearch(open.description.State, open.log)
	open.log = search.Log
	return json.Marshal(search)
}

// finishLogSearch requests the remaining steps of search.
func (d *download) finishLogSearch(ctx context.Context, search *LogSearch) error {
	for search.HasPartialLog {
		page, err := d.fetchPage(ctx, ChunkRequest{ID: d.snapshotID, NeedsLog: true})
		if err != nil {
			return err
		}
		*search = LogSearch{}
		if err := json.Unmarshal(page, search); err != nil {
			return fmt.Errorf("invalid summary of the log in the reply to %s: %w", api.AdminBackupRead, err)
		}
	}
	return nil
}

// searchLog lowers the indexes of summary with up to about maxBytes of log, which data has applied.
func searchLog(
	log archive.Log, data *kvstore.Store, state *metadata.State, summary metadata.LogSummary, maxBytes int,
) LogSearch {
	logState, err := log.LoadState(math.MaxUint64)
	if err != nil {
		return LogSearch{Log: summary}
	}
	// The tables whose last write has not been found share the lowest index. Each round searches the window that ends
	// there, and lowers theirs.
	indexes, lastIndex := maps.Clone(summary.LastWriteIndexes), summary.End.Index
	for _, index := range indexes {
		if index > logState.Base.Index {
			lastIndex = min(lastIndex, index)
		}
	}
	var search LogSearch
	for width, hasUnwritten := uint64(1), true; hasUnwritten && lastIndex > logState.Base.Index; width *= 2 {
		afterIndex := lastIndex - min(width, lastIndex-logState.Base.Index)
		written, isComplete := findLastWrites(log, data, afterIndex, lastIndex, &maxBytes)
		if !isComplete {
			search.HasPartialLog = maxBytes <= 0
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
	search.Log = state.InheritedLog.Extend(state, summary.End, func(table *api.TableID) uint64 { return indexes[*table] })
	return search
}

// findLastWrites returns the index of each table's last write in (afterIndex, lastIndex], and counts down remainingBytes.
func findLastWrites(
	log archive.Log, data *kvstore.Store, afterIndex, lastIndex uint64, remainingBytes *int,
) (indexes map[api.TableID]uint64, isComplete bool) {
	indexes = map[api.TableID]uint64{}
	var decoder logentry.Decoder
	for index := afterIndex + 1; index <= lastIndex; {
		frames, err := log.Read(index, kvstore.ExportPageBytes)
		if err != nil || len(frames) == 0 || *remainingBytes <= 0 {
			return nil, false
		}
		skipped, err := data.ListAborted(index, frames[len(frames)-1].LastIndex)
		if err != nil {
			return nil, false
		}
		for i := 0; i < len(frames) && index <= lastIndex; i++ {
			entries, err := decoder.Decode(&frames[i])
			if err != nil || frames[i].FirstIndex > index {
				return nil, false
			}
			for ; index <= min(frames[i].LastIndex, lastIndex); index++ {
				if containsIndex(skipped, index) {
					continue
				}
				for _, write := range entries[index-frames[i].FirstIndex].Writes {
					indexes[write.Table] = index
				}
			}
			*remainingBytes -= len(frames[i].Data)
		}
	}
	return indexes, true
}
