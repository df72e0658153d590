package backup

import (
	"fmt"
	"strings"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/metadata"
)

// UndecidedWrite is a write that a recovery has committed, although no survivor shows that it met a step of its scope.
// It may have been acknowledged, or have been aborted by a record that is lost.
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

// newTailExaminer returns the function that adds the undecided writes of a frame of the holder's log. aborted holds
// the entries that are skipped. A later epoch's leader has resolved the writes that it inherited.
func (r *Recovery) newTailExaminer(old *metadata.State, aborted []uint64) func(*logentry.Frame) error {
	var commitIndex uint64
	isAtEpochEnd := r.isAtEpochEnd(old.History)
	isResolved := map[uint64]bool{}
	for _, index := range aborted {
		isResolved[index] = true
	}
	for _, header := range r.holder.logState.Headers {
		if header.LastIndex <= r.Position.Index {
			commitIndex = max(commitIndex, header.CommitIndex)
			for _, index := range header.Decided {
				isResolved[index] = true
			}
		}
	}
	return func(frame *logentry.Frame) error {
		if frame.LastIndex <= commitIndex {
			return nil
		}
		entries, err := frame.DecodeEntries()
		isInherited := isAtEpochEnd || frame.Epoch < r.Position.Epoch
		for offset := range entries {
			entry, index := &entries[offset], frame.FirstIndex+uint64(offset)
			if entry.Kind == logentry.KindWrite && index > commitIndex && !isResolved[index] &&
				(!isInherited || (entry.NeedsDecision && old.FindFence(frame.Epoch) != nil)) {
				r.addUndecided(api.Position{Epoch: frame.Epoch, Index: index}, entry)
			}
		}
		return err
	}
}
