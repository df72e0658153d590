package backup

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/metadata"
)

// UndecidedWrite is a write that a recovery has committed, although no survivor proves its commit.
// It may have been acknowledged, or have been aborted by a record or a failover that no survivor has.
type UndecidedWrite struct {
	Position api.Position `json:"position"`
	Rows     []RowName    `json:"rows"`
}

// RowName identifies a row.
type RowName struct {
	Table string `json:"table"`
	Key   []byte `json:"key"`
}

// FormatRows returns the rows' tables and quoted keys.
func (w *UndecidedWrite) FormatRows() string {
	var names []string
	for _, row := range w.Rows {
		names = append(names, fmt.Sprintf("%s %q", row.Table, row.Key))
	}
	return strings.Join(names, ", ")
}

// addUndecided ignores a write whose tables have all been dropped.
func (r *Recovery) addUndecided(position api.Position, entry *logentry.Entry) {
	write := UndecidedWrite{Position: position}
	for _, keyWrite := range entry.ListRowWrites() {
		if table := r.State.GetTable(keyWrite.Table); table != nil {
			write.Rows = append(write.Rows, RowName{table.Name, append([]byte(nil), keyWrite.Key...)})
		}
	}
	if len(write.Rows) > 0 {
		r.Undecided = append(r.Undecided, write)
	}
}

// findCommitIndex returns the highest index up to which a survivor proves the fate of every entry. Nothing else in the log
// does: a decision may never have left its leader, and the leader of a later epoch may never have served.
func (r *Recovery) findCommitIndex(history metadata.History) (commitIndex uint64) {
	for _, s := range r.survivors {
		if s.store != nil && history.Contains(s.store.GetApplied()) {
			commitIndex = max(commitIndex, s.store.GetApplied().Index)
		}
	}
	for _, header := range r.holder.logState.Headers {
		if header.LastIndex <= r.Position.Index {
			commitIndex = max(commitIndex, header.CommitIndex)
		}
	}
	return commitIndex
}

// newTailExaminer returns the function that adds the undecided writes of a frame of the holder's log. aborted holds
// the entries that are skipped, in ascending order.
func (r *Recovery) newTailExaminer(old *metadata.State, aborted []uint64) func(*logentry.Frame) error {
	commitIndex := r.findCommitIndex(old.History)
	return func(frame *logentry.Frame) error {
		if frame.LastIndex <= commitIndex {
			return nil
		}
		entries, err := frame.DecodeEntries()
		for offset := range entries {
			entry, position := &entries[offset], api.Position{Epoch: frame.Epoch, Index: frame.FirstIndex + uint64(offset)}
			if _, isSkipped := slices.BinarySearch(aborted, position.Index); isSkipped || position.Index <= commitIndex {
				continue
			}
			r.addUndecided(cmp.Or(entry.Version, position), entry) // A copy has the position of its original.
		}
		return err
	}
}
