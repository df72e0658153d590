package wal

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/storage"
)

// ReadOrphans implements storage.Log.
func (l *Log) ReadOrphans(epoch, index uint64, maxBytes int) ([]logentry.Frame, error) {
	return l.readFrames(l.newOrphanFinder(epoch), index, maxBytes)
}

func (l *Log) newOrphanFinder(epoch uint64) segmentFinder {
	return func(index uint64) (*segment, error) {
		if orphan := l.orphans[epoch]; orphan != nil && index <= orphan.last.Index {
			return orphan, nil
		}
		return nil, nil
	}
}

// AppendOrphans implements storage.Log. An orphan log is immutable, so the frames collect in its successor. That is
// committed at finalIndex, or at twice the size of the file that it replaces, which keeps the bytes written linear.
func (l *Log) AppendOrphans(afterIndex, finalIndex uint64, frames []logentry.Frame) (api.Position, error) {
	if l.failure != nil || len(frames) == 0 {
		return api.Position{}, l.failure
	}
	end, err := l.stageOrphans(afterIndex, finalIndex, frames)
	return end, l.recordFailure("append to orphans of", err)
}

func (l *Log) stageOrphans(afterIndex, finalIndex uint64, frames []logentry.Frame) (end api.Position, err error) {
	epoch := frames[0].Epoch
	var committedBytes int64
	if orphan := l.orphans[epoch]; orphan != nil {
		afterIndex, committedBytes = max(afterIndex, orphan.last.Index), orphan.end
	}
	writer := l.stagedOrphans[epoch]
	if writer != nil {
		afterIndex = max(afterIndex, writer.target.last.Index)
	}
	frames = storage.SelectContinuation(frames, afterIndex)
	if writer == nil {
		if len(frames) == 0 {
			return end, nil
		}
		if writer, err = l.createOrphanFile(epoch); err != nil {
			return end, err
		}
		writer.copyFrames(l.newOrphanFinder(epoch), 0, math.MaxUint64)
	}
	if len(frames) > 0 {
		writer.writeFrames(frames)
	}
	if writer.err == nil && writer.target.last.Index < finalIndex && writer.target.end < 2*committedBytes {
		l.stagedOrphans[epoch] = writer
		return end, nil
	}
	delete(l.stagedOrphans, epoch)
	if err = writer.commitFile(); err == nil {
		err = l.installOrphans(writer.target)
	}
	if err != nil {
		return end, err
	}
	return writer.target.last, nil
}

// discardStagedOrphans precedes every other change of epoch's orphan log.
func (l *Log) discardStagedOrphans(epoch uint64) error {
	writer := l.stagedOrphans[epoch]
	if writer == nil {
		return nil
	}
	delete(l.stagedOrphans, epoch)
	return writer.discardFile()
}

// DeleteOrphans implements storage.Log.
func (l *Log) DeleteOrphans(epoch uint64) error {
	return l.releaseOrphans(epoch, l.directory.removeDurably)
}

// SetOrphansAside implements storage.Log.
func (l *Log) SetOrphansAside(epoch uint64) error {
	return l.releaseOrphans(epoch, l.options.SetAside)
}

func (l *Log) releaseOrphans(epoch uint64, release func(path string) error) error {
	orphan := l.orphans[epoch]
	if l.failure != nil || orphan == nil {
		return l.failure
	}
	l.mutex.Lock()
	delete(l.orphans, epoch)
	l.generation++
	l.mutex.Unlock()
	return l.recordFailure("release orphans of", errors.Join(release(orphan.path), l.discardStagedOrphans(epoch)))
}

// saveOrphans adds the log's frames from index on, whose epoch is in epochs, to their orphan logs.
func (l *Log) saveOrphans(index uint64, epochs []uint64) error {
	for _, epoch := range slices.Compact(slices.Sorted(slices.Values(epochs))) {
		found := false
		err := l.scanFrames(l.findSegment, index, func(frame *logentry.Frame) bool {
			index = frame.FirstIndex
			found = frame.Epoch == epoch
			return frame.Epoch < epoch
		})
		if err == nil && found {
			err = l.rewriteOrphans(epoch, index)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// rewriteOrphans replaces epoch's orphan log by a file with a higher sequence, which also holds the
// log's frames of that epoch from firstIndex on.
func (l *Log) rewriteOrphans(epoch, firstIndex uint64) error {
	orphan, err := l.writeOrphans(epoch, func(w *fileWriter) {
		w.copyFrames(l.newOrphanFinder(epoch), 0, firstIndex)
		w.copyFrames(l.findSegment, firstIndex, math.MaxUint64)
		w.copyFrames(l.newOrphanFinder(epoch), w.target.last.Index+1, math.MaxUint64)
	})
	if err != nil {
		return err
	}
	return l.installOrphans(orphan)
}

// writeOrphans creates an orphan log with the next sequence, from the frames of epoch that fill copies.
func (l *Log) writeOrphans(epoch uint64, fill func(*fileWriter)) (*segment, error) {
	writer, err := l.createOrphanFile(epoch)
	if err != nil {
		return nil, err
	}
	fill(writer)
	return writer.target, writer.commitFile()
}

func (l *Log) createOrphanFile(epoch uint64) (*fileWriter, error) {
	if err := l.discardStagedOrphans(epoch); err != nil {
		return nil, err
	}
	l.lastOrphanSequence++
	target := &segment{fileHeader: fileHeader{sequence: l.lastOrphanSequence, salt: rand.Uint64(), end: blockBytes}}
	writer, err := l.createFile(target, orphanExtension)
	writer.epoch = epoch
	return writer, err
}

// installOrphans makes orphan the orphan log of its epoch, and removes the file that it supersedes.
func (l *Log) installOrphans(orphan *segment) error {
	l.mutex.Lock()
	previous := l.orphans[orphan.last.Epoch]
	l.orphans[orphan.last.Epoch] = orphan
	l.generation++
	l.mutex.Unlock()
	if previous == nil {
		return nil
	}
	return l.directory.removeDurably(previous.path)
}
