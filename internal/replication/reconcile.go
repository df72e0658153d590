package replication

import (
	"fmt"
	"math"
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/control"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/storage"
)

// truncation lowers the disk stamp before the log is cut, so that a crash never leaves a log that is
// shorter than its stamp.
type truncation struct {
	count   uint64
	pending bool
	// index is where the pending truncation will cut.
	index uint64
}

// FillReport sets the fields of report that describe the log and the store.
func (l *Log) FillReport(report *control.LogReport) {
	report.DurableIndex, report.AppliedIndex, report.Truncation = l.Durable.Index, l.Applied.Index, l.truncation.count
	if l.truncation.pending {
		report.DurableIndex = l.truncation.index
	}
}

// FindHistoryEnd returns the last durable position that lies in history.
func (l *Log) FindHistoryEnd(history control.History) api.Position {
	for _, end := range slices.Backward(l.epochEnds) {
		if lastIndex, ok := history.FindEnd(end.Epoch); ok {
			return api.Position{Epoch: end.Epoch, Index: min(end.Index, lastIndex)}
		}
	}
	return l.Applied
}

// Reconcile reports whether the log is a prefix of the history of view's elected leader. If it is not,
// Reconcile takes the next step toward that: frames outside the history move to orphan logs or are dropped.
func (l *Log) Reconcile(now host.Time, view *control.View) bool {
	state := view.State
	if state.Leader == api.NoNode || state.Epoch < l.Last.Epoch {
		return false
	}
	if !l.truncation.pending && (l.Last.Index == 0 || state.History.Contains(l.Last)) {
		l.deleteUnneededOrphans(state)
		return true
	}
	if l.busySince != 0 || l.rebuilding {
		return false
	}
	end := l.FindHistoryEnd(state.History)
	if end.Index < l.CommitIndex {
		l.host.Fail(fmt.Errorf("the epoch history ends this log at %v, below its commit index %d", end, l.CommitIndex))
		return false
	}
	if len(l.queued) > 0 {
		l.discardQueued()
	}
	if end == l.Durable {
		return true
	}
	if !l.truncation.pending || end.Index < l.truncation.index {
		l.truncation = truncation{count: l.truncation.count + 1, pending: true, index: end.Index}
	}
	if view.StampedTruncation == l.truncation.count && now >= l.retryAt {
		l.truncate(end, listOrphanEpochs(state))
	}
	return false
}

func (l *Log) truncate(end api.Position, orphanEpochs []uint64) {
	var state storage.LogState
	l.runChange("truncate the log", func() (err error) {
		if err = l.disk.Truncate(end, orphanEpochs); err == nil {
			state, err = l.disk.LoadState(math.MaxUint64)
		}
		return err
	}, func() {
		l.host.CountEvent("log_truncated")
		l.host.Logger().Info("removed entries outside the epoch history", "after", end, "through", l.Durable, "orphan_logs", state.Orphans)
		l.Durable, l.Orphans, l.truncation.pending = end, state.Orphans, false
		l.epochEnds = append(slices.DeleteFunc(l.epochEnds, func(p api.Position) bool { return p.Epoch >= end.Epoch }), end)
		l.aborts = slices.DeleteFunc(l.aborts, func(a abort) bool { return a.recordIndex > end.Index })
		l.discardQueued()
	})
}

// listOrphanEpochs returns the epochs that have a fence, or may still get one.
func listOrphanEpochs(state *control.State) []uint64 {
	var epochs []uint64
	for _, fence := range state.Fences {
		epochs = append(epochs, fence.Epoch)
	}
	for _, grant := range state.Grants {
		if len(grant.Tables) > 0 {
			epochs = append(epochs, grant.Epoch)
		}
	}
	slices.Sort(epochs)
	return slices.Compact(epochs)
}

func (l *Log) deleteUnneededOrphans(state *control.State) {
	l.Orphans = slices.DeleteFunc(l.Orphans, func(orphan api.Position) bool {
		if orphan.Epoch >= state.Epoch || slices.Contains(listOrphanEpochs(state), orphan.Epoch) {
			return false
		}
		host.RunChecked(l.host, host.QueueLog, "delete an orphan log", func() error { return l.disk.DeleteOrphans(orphan.Epoch) },
			func() { l.host.CountEvent("orphan_log_deleted") })
		return true
	})
}
