package backup

import (
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage/kvstore"
)

// A suspended write has a position below the backup's, but takes effect only at a later copy. The source cluster may
// acknowledge it after the snapshot, or abort it, so a restore leaves it out and records it as lost.
// See journal/backup-and-recovery.md.

// SuspendedWrites describes the writes that were undecided in a snapshot.
type SuspendedWrites struct {
	Count int `json:"count"`
	// The next three fields describe those of the snapshot's epoch, and are zero without any. Tables is ascending.
	FirstIndex uint64        `json:"first_index,omitempty"`
	LastIndex  uint64        `json:"last_index,omitempty"`
	Tables     []api.TableID `json:"tables,omitempty"`
	// RunLengths is as in metadata.Loss. Release 0.3.0 omits it, so that aborted writes between the indexes count too.
	RunLengths [][2]uint64 `json:"run_lengths,omitempty"`
	// Fenced spans those of each earlier epoch, which waited for its merge.
	Fenced []metadata.Loss `json:"fenced,omitempty"`
}

// ListTables returns the tables of the suspended writes of every epoch, in ascending order.
func (s *SuspendedWrites) ListTables() []api.TableID {
	tables := slices.Clone(s.Tables)
	for _, span := range s.Fenced {
		tables = append(tables, span.Tables...)
	}
	slices.Sort(tables)
	return slices.Compact(tables)
}

// listLosses takes the epoch of the snapshot.
func (s *SuspendedWrites) listLosses(epoch uint64) (losses []metadata.Loss) {
	if s.LastIndex > 0 {
		losses = []metadata.Loss{{Epoch: epoch, AfterIndex: s.FirstIndex - 1, LastIndex: s.LastIndex, Tables: s.Tables}}
		losses[0].RunLengths = s.RunLengths
	}
	return append(losses, s.Fenced...)
}

func describeSuspended(snapshot *kvstore.Snapshot) (*SuspendedWrites, error) {
	suspended := &SuspendedWrites{}
	var spans []metadata.Loss
	indexes := map[uint64][]uint64{}
	err := snapshot.ScanIntents(func(write *logentry.Entry, version api.Position) error {
		if len(write.Writes) > 0 && write.Writes[0].IsIndexEntry {
			return nil // The restored cluster repeats this part of an index's build.
		}
		if len(spans) == 0 || spans[len(spans)-1].Epoch != version.Epoch {
			spans = append(spans, metadata.Loss{Epoch: version.Epoch, AfterIndex: version.Index - 1})
		}
		span := &spans[len(spans)-1]
		suspended.Count++
		span.LastIndex = version.Index
		indexes[version.Epoch] = append(indexes[version.Epoch], version.Index)
		for i := range write.ListRowWrites() {
			if offset, isListed := slices.BinarySearch(span.Tables, write.Writes[i].Table); !isListed {
				span.Tables = slices.Insert(span.Tables, offset, write.Writes[i].Table)
			}
		}
		return nil
	})
	for _, span := range spans {
		span.SetRuns(indexes[span.Epoch])
		if span.Epoch == snapshot.Position.Epoch {
			suspended.RunLengths = span.RunLengths
			suspended.FirstIndex = span.AfterIndex + 1
			suspended.LastIndex = span.LastIndex
			suspended.Tables = span.Tables
		} else {
			suspended.Fenced = append(suspended.Fenced, span)
		}
	}
	return suspended, err
}

// addSuspendedLosses records the suspended writes that the backup of m lacks. data holds that backup.
func (r *Result) addSuspendedLosses(data *kvstore.Store, m *Manifest) error {
	epochs := m.State.ListUnexaminedEpochs()
	switch suspended := m.Suspended; {
	case m.FormatVersion == checkpointFormatVersion: // Release 0.1.0 suspended no write.
	case suspended == nil:
		epochs = append(epochs, r.Position.Epoch)
	default:
		for _, span := range suspended.listLosses(r.Position.Epoch) {
			indexes, err := listUncommitted(data, span, nil)
			if err != nil {
				return err
			}
			span.SetRuns(indexes)
			r.Losses = append(r.Losses, span)
		}
	}
	return r.addSkippedLosses(data, m.State, epochs)
}

// addSkippedLosses covers the epochs that a backup of release 0.2.0 ended. Such a backup does not tell a suspended
// write from an aborted one, so each loss record spans every entry of its epoch that was skipped and has no copy.
func (r *Result) addSkippedLosses(data *kvstore.Store, state *metadata.State, epochs []uint64) error {
	for _, start := range state.History {
		if !slices.Contains(epochs, start.Epoch) {
			continue
		}
		end, _ := state.History.FindEnd(start.Epoch)
		span := metadata.Loss{
			Epoch: start.Epoch, AfterIndex: start.FirstIndex - 1, LastIndex: min(end, r.Position.Index),
			Tables: listTableIDs(state),
		}
		if err := r.addUncommittedSpan(data, span, nil); err != nil {
			return err
		}
	}
	return nil
}

// addUncommittedSpan records the part of span from the first to the last result of listUncommitted.
func (r *Result) addUncommittedSpan(data *kvstore.Store, span metadata.Loss, isAborted map[uint64]bool) error {
	indexes, err := listUncommitted(data, span, isAborted)
	if len(indexes) > 0 {
		span.AfterIndex = indexes[0] - 1
		span.LastIndex = indexes[len(indexes)-1]
		span.SetRuns(indexes)
		r.Losses = append(r.Losses, span)
	}
	return err
}

// listUncommitted returns the indexes in span of the entries that were skipped, have no copy, and may not have aborted.
func listUncommitted(data *kvstore.Store, span metadata.Loss, isAborted map[uint64]bool) (indexes []uint64, err error) {
	var skipped []uint64
	for afterIndex, lastIndex := range span.ScanRuns {
		run, err := data.ListAborted(afterIndex+1, lastIndex)
		if err != nil {
			return nil, err
		}
		skipped = append(skipped, run...)
	}
	for _, index := range skipped {
		copyIndex, err := data.GetMergedIndex(api.Position{Epoch: span.Epoch, Index: index})
		if err != nil {
			return nil, err
		}
		if copyIndex == 0 && !isAborted[index] {
			indexes = append(indexes, index)
		}
	}
	return indexes, nil
}
