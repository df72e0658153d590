package replication

import (
	"errors"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/storage"
)

const (
	maxApplyBytes = 4 << 20
	// Each entry of an apply delays the next by applyIntervalPerEntry, so a busy node wakes its store less often. See
	// journal/cpu-per-write.md.
	applyIntervalPerEntry, maxApplyInterval = 25 * time.Microsecond, 8 * time.Millisecond
)

type applier struct {
	running  bool
	diskFull bool
	// hasDiverged says that Reconcile will stop the node once a leader is elected. Until then the node keeps its vote.
	hasDiverged bool
	startAt     host.Time
	// exhausted is the last range in which no whole frame was found.
	exhausted indexRange
	// previewedIndex is the last result of storage.Store.PreviewFrames.
	previewedIndex uint64
}

type indexRange struct{ first, last uint64 }

// advanceApply applies the whole frames at or below CommitIndex. While IsApplyPaused, the store only previews them, which
// frees the memory of the request IDs that they outdate. Nothing else would end the pause.
func (l *Log) advanceApply(now host.Time) (deadline host.Time) {
	deadline = now + streamingHeartbeatInterval
	if l.rebuilding || l.IsDiskFull() {
		deadline = now + heartbeatInterval
	}
	firstIndex, commitIndex, isPreview := l.Applied.Index+1, l.CommitIndex, l.IsApplyPaused
	if isPreview {
		firstIndex = max(firstIndex, l.applier.previewedIndex+1)
	}
	pending := indexRange{firstIndex, commitIndex}
	if l.applier.running || l.rebuilding || l.applier.hasDiverged || commitIndex < firstIndex || pending == l.applier.exhausted {
		return deadline
	}
	if now < l.applier.startAt {
		return l.applier.startAt
	}
	var frames []logentry.Frame
	if l.tail.startsAtOrBefore(firstIndex) {
		frames = l.tail.read(firstIndex, commitIndex, maxApplyBytes)
		if len(frames) == 0 {
			l.applier.exhausted = pending
			return deadline
		}
	}
	interval := min(time.Duration(commitIndex-firstIndex+1)*applyIntervalPerEntry, maxApplyInterval)
	l.applier.running = true
	l.applier.startAt = now + max(interval, l.options.ApplyInterval)
	aborts := slices.Clone(l.aborts)
	var previewedIndex uint64
	var err error
	l.host.Run(host.QueueApply, func() {
		if frames == nil {
			frames, err = l.disk.Read(firstIndex, maxApplyBytes)
			frames = slices.DeleteFunc(frames, func(frame logentry.Frame) bool { return frame.LastIndex > commitIndex })
		}
		switch {
		case err != nil || len(frames) == 0:
		case isPreview:
			previewedIndex, err = l.store.PreviewFrames(frames)
		default:
			err = l.store.Apply(frames, listAborted(aborts, frames[len(frames)-1].LastIndex))
		}
	}, func() { l.finishApply(frames, pending, previewedIndex, err) })
	return deadline
}

// finishApply takes a previewedIndex of 0 for frames that were applied.
func (l *Log) finishApply(frames []logentry.Frame, pending indexRange, previewedIndex uint64, err error) {
	l.applier.diskFull = errors.Is(err, storage.ErrDiskFull)
	switch {
	case l.applier.diskFull:
		l.applier.startAt = l.host.Now() + diskFullRetryInterval
	case !host.CheckError(l.host, "apply the log", err):
		return
	case len(frames) == 0:
		l.applier.exhausted = pending
	case previewedIndex != 0:
		l.applier.previewedIndex = previewedIndex
	default:
		l.Applied = frames[len(frames)-1].Last()
		l.aborts = slices.DeleteFunc(l.aborts, func(a abort) bool { return a.index <= l.Applied.Index })
		l.committed.releaseSkips(l.Applied.Index)
	}
	l.applier.running = false
}

func listAborted(aborts []abort, lastIndex uint64) []uint64 {
	var indexes []uint64
	for _, a := range aborts {
		if a.index <= lastIndex {
			indexes = append(indexes, a.index)
		}
	}
	slices.Sort(indexes)
	return slices.Compact(indexes)
}

// LimitCommitIndex lowers commitIndex below each entry that a frame above finalIndex aborts or suspends.
func (l *Log) LimitCommitIndex(commitIndex, finalIndex uint64) uint64 {
	for _, a := range l.aborts {
		if a.recordIndex > finalIndex {
			commitIndex = min(commitIndex, a.index-1)
		}
	}
	return commitIndex
}
