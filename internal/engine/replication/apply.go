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
	startAt  host.Time
	// exhaustedIndex is a commit index at or below which no whole frame remains to be applied.
	exhaustedIndex uint64
}

// advanceApply applies the whole frames at or below CommitIndex.
func (l *Log) advanceApply(now host.Time) (deadline host.Time) {
	deadline = now + streamingHeartbeatInterval
	if l.rebuilding || l.IsDiskFull() {
		deadline = now + heartbeatInterval
	}
	firstIndex, commitIndex := l.Applied.Index+1, l.CommitIndex
	if l.applier.running || l.rebuilding || l.IsApplyPaused || commitIndex < firstIndex ||
		commitIndex == l.applier.exhaustedIndex {
		return deadline
	}
	if now < l.applier.startAt {
		return l.applier.startAt
	}
	var frames []logentry.Frame
	if l.tail.startsAtOrBefore(firstIndex) {
		frames = l.tail.read(firstIndex, commitIndex, maxApplyBytes)
		if len(frames) == 0 {
			l.applier.exhaustedIndex = commitIndex
			return deadline
		}
	}
	interval := min(time.Duration(commitIndex-l.Applied.Index)*applyIntervalPerEntry, maxApplyInterval)
	l.applier.running = true
	l.applier.startAt = now + max(interval, l.options.ApplyInterval)
	aborts := slices.Clone(l.aborts)
	var err error
	l.host.Run(host.QueueApply, func() {
		if frames == nil {
			frames, err = l.disk.Read(firstIndex, maxApplyBytes)
			frames = slices.DeleteFunc(frames, func(frame logentry.Frame) bool { return frame.LastIndex > commitIndex })
		}
		if err == nil && len(frames) > 0 {
			err = l.store.Apply(frames, listAborted(aborts, frames[len(frames)-1].LastIndex))
		}
	}, func() { l.finishApply(frames, commitIndex, err) })
	return deadline
}

func (l *Log) finishApply(frames []logentry.Frame, commitIndex uint64, err error) {
	l.applier.diskFull = errors.Is(err, storage.ErrDiskFull)
	switch {
	case l.applier.diskFull:
		l.applier.startAt = l.host.Now() + diskFullRetryInterval
	case !host.CheckError(l.host, "apply the log", err):
		return
	case len(frames) == 0:
		l.applier.exhaustedIndex = commitIndex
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
