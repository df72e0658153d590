package replication

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage"
)

// truncation lowers the disk stamp before the log is cut, so that a crash never leaves a log that is
// shorter than its stamp. The same stamp announces the orphan logs, so that none is ever missing unnoticed.
type truncation struct {
	count   uint64
	pending bool
	// end is where the pending truncation will cut.
	end api.Position
}

// FillReport sets the fields of report that describe the log and the store.
func (l *Log) FillReport(report *metadata.LogReport) {
	report.DurableIndex = l.Durable.Index
	report.AppliedIndex = l.Applied.Index
	report.Truncation = l.truncation.count
	report.DurableEpoch = l.Durable.Epoch
	report.Orphans = l.reportedOrphans
	report.HasTornAppend = l.TornEpoch != 0
	if l.truncation.pending {
		report.DurableEpoch = l.truncation.end.Epoch
		report.DurableIndex = l.truncation.end.Index
	}
}

// GetExtent returns how far the files reach.
func (l *Log) GetExtent() metadata.Extent {
	return metadata.Extent{Last: l.Durable, Orphans: slices.Clone(l.Orphans), EpochEnds: slices.Clone(l.epochEnds)}
}

// setOrphans records the existing orphan logs, and reports them with those that are about to be written.
func (l *Log) setOrphans(existing []api.Position, announced ...api.Position) {
	l.Orphans = existing
	l.reportedOrphans = new(metadata.OrphanEnds(slices.Concat(existing, announced)))
}

// FindHistoryEnd returns the last durable position that lies in history.
func (l *Log) FindHistoryEnd(history metadata.History) api.Position {
	for _, end := range slices.Backward(l.epochEnds) {
		if lastIndex, ok := history.FindEnd(end.Epoch); ok {
			return api.Position{Epoch: end.Epoch, Index: min(end.Index, lastIndex)}
		}
	}
	return l.Applied
}

// hasCommittedOutside reports whether history has left the log below CommitIndex. An old disk image can hold such frames.
// A history that does not yet reach beyond the log's last epoch proves nothing.
func (l *Log) hasCommittedOutside(history metadata.History) bool {
	return len(history) > 0 && history[len(history)-1].Epoch > l.Last.Epoch && l.FindHistoryEnd(history).Index < l.CommitIndex
}

// Reconcile reports whether the log is a prefix of the history of view's elected leader. If it is not,
// Reconcile takes the next step toward that: frames outside the history move to orphan logs or are dropped.
func (l *Log) Reconcile(now host.Time, view *metadata.View) bool {
	state := view.State
	l.applier.hasDiverged = l.hasCommittedOutside(state.History)
	if state.Leader == api.NoNode || state.Epoch < l.Last.Epoch {
		return false
	}
	if !l.truncation.pending && (l.Last.Index == 0 || state.History.Contains(l.Last)) {
		l.releaseOrphans(state)
		l.releaseTornEpoch(state)
		return true
	}
	if l.busySince != 0 || l.rebuilding {
		return false
	}
	end := l.FindHistoryEnd(state.History)
	if end.Index < l.CommitIndex || !state.History.Contains(end) {
		l.host.Fail(fmt.Errorf(
			"%w: the log ends at %v and is committed up to index %d, but the epoch history lacks that index",
			storage.ErrDiverged, l.Durable, l.CommitIndex))
		return false
	}
	if len(l.queued) > 0 {
		l.discardQueued()
	}
	if end == l.Durable {
		return true
	}
	if !l.truncation.pending || end.Index < l.truncation.end.Index {
		l.truncation = truncation{count: l.truncation.count + 1, pending: true, end: end}
		removedEnds := slices.DeleteFunc(slices.Clone(l.epochEnds), func(p api.Position) bool { return p.Index <= end.Index })
		l.setOrphans(l.Orphans, removedEnds...)
	}
	if view.StampedTruncation == l.truncation.count && now >= l.retryAt {
		l.truncate(end, listKeptEpochs(state))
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
		l.host.Logger().Info("removed entries outside the epoch history", "after", end, "through", l.Durable,
			"orphan_logs", state.Orphans)
		l.Durable = end
		l.truncation.pending = false
		l.setOrphans(state.Orphans)
		l.epochEnds = append(slices.DeleteFunc(l.epochEnds, func(p api.Position) bool { return p.Epoch >= end.Epoch }), end)
		l.aborts = slices.DeleteFunc(l.aborts, func(a abort) bool { return a.recordIndex > end.Index })
		l.committed.cutAfter(end.Index)
		l.discardQueued()
	})
}

// AppendOrphans adds frames to the orphan log of fence, which may be nil. An orphan log stands for the history below it
// too, so a log that has not passed the fork ignores them, as does a full disk. The leader sends them again.
// finalIndex is the end of the copy.
func (l *Log) AppendOrphans(fence *metadata.Fence, finalIndex uint64, frames []logentry.Frame) {
	isOfOtherEpoch := func(frame logentry.Frame) bool { return frame.Epoch != fence.Epoch }
	if fence == nil || l.rebuilding || l.Durable.Index <= fence.AfterIndex || slices.ContainsFunc(frames, isOfOtherEpoch) {
		return
	}
	forkIndex := fence.AfterIndex
	var end api.Position
	host.RunChecked(l.host, host.QueueLog, "append to an orphan log", func() (err error) {
		if end, err = l.disk.AppendOrphans(forkIndex, finalIndex, frames); errors.Is(err, storage.ErrDiskFull) {
			l.host.Logger().Warn("a fence waits until this node has space for an orphan log", "error", err)
			return nil
		}
		return err
	}, func() {
		if end.Index == 0 {
			return
		}
		l.host.CountEvent("orphans_copied")
		reported := l.reportedOrphans.List()
		announced := reported[min(len(l.Orphans), len(reported)):]
		orphans := slices.DeleteFunc(slices.Clone(l.Orphans), func(other api.Position) bool { return other.Epoch == end.Epoch })
		orphans = append(orphans, end)
		slices.SortFunc(orphans, func(a, b api.Position) int { return cmp.Compare(a.Epoch, b.Epoch) })
		l.setOrphans(orphans, announced...)
	})
}

// listKeptEpochs returns the epochs whose entries outside the history may have been acknowledged.
func listKeptEpochs(state *metadata.State) []uint64 {
	epochs := state.ListOrphanEpochs()
	for _, loss := range state.ListPossibleLosses() {
		epochs = append(epochs, loss.Epoch)
	}
	return epochs
}

// releaseTornEpoch clears TornEpoch once no fence can depend on the discarded append.
func (l *Log) releaseTornEpoch(state *metadata.State) {
	if l.TornEpoch == 0 || l.CompleteEpoch == 0 {
		return
	}
	isAffected := func(epoch uint64) bool { return l.TornEpoch <= epoch && epoch < l.CompleteEpoch }
	if slices.ContainsFunc(state.ListOrphanEpochs(), isAffected) {
		return
	}
	l.TornEpoch = 0
	host.RunChecked(l.host, host.QueueLog, "clear the torn epoch", l.disk.ClearTornEpoch,
		func() { l.host.CountEvent("torn_epoch_cleared") })
}

// releaseOrphans releases one orphan log that no fence or loss check can need. If a loss record includes some of its
// entries, it may be their only copy, and is kept for an operator.
func (l *Log) releaseOrphans(state *metadata.State) {
	offset := slices.IndexFunc(l.Orphans, func(orphan api.Position) bool {
		check := state.FindLossCheck(orphan.Epoch)
		isEvidence := check != nil && check.AfterIndex < orphan.Index
		return orphan.Epoch < state.Epoch && !isEvidence && !slices.Contains(state.ListOrphanEpochs(), orphan.Epoch)
	})
	if offset < 0 {
		return
	}
	orphan := l.Orphans[offset]
	l.setOrphans(slices.Delete(l.Orphans, offset, offset+1))
	release, event := l.disk.DeleteOrphans, "orphan_log_deleted"
	if state.IsLost(orphan) {
		release = l.disk.SetOrphansAside
		event = "orphan_log_set_aside"
		l.host.Logger().Warn("keeping an orphan log whose writes were declared lost", "last", orphan)
	}
	host.RunChecked(l.host, host.QueueLog, "release an orphan log", func() error { return release(orphan.Epoch) },
		func() { l.host.CountEvent(event) })
}
