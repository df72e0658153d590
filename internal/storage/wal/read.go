package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sort"

	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/storage"
)

// segmentFinder returns the segment that holds index, or nil past the end. Its caller holds Log.mutex.
type segmentFinder func(index uint64) (*segment, error)

// LoadState implements storage.Log.
func (l *Log) LoadState(afterIndex uint64) (storage.LogState, error) {
	l.mutex.Lock()
	state := storage.LogState{Base: l.segments[0].base, Last: l.getTail().last, TornEpoch: l.tornEpoch}
	for _, epoch := range slices.Sorted(maps.Keys(l.orphans)) {
		state.Orphans = append(state.Orphans, l.orphans[epoch].last)
	}
	l.mutex.Unlock()
	if afterIndex >= state.Last.Index {
		return state, nil
	}
	err := l.scanFrames(l.findSegment, max(afterIndex, state.Base.Index)+1, func(frame *logentry.Frame) bool {
		state.Headers = append(state.Headers, frame.Header)
		return frame.LastIndex < state.Last.Index
	})
	return state, err
}

// Read implements storage.Log.
func (l *Log) Read(index uint64, maxBytes int) ([]logentry.Frame, error) {
	return l.readFrames(l.findSegment, index, maxBytes)
}

func (l *Log) findSegment(index uint64) (*segment, error) {
	if base := l.segments[0].base; index <= base.Index {
		return nil, fmt.Errorf("%w: index %d, log base %s", storage.ErrTrimmed, index, base)
	}
	if i := sort.Search(len(l.segments),
		func(i int) bool { return l.segments[i].last.Index >= index }); i < len(l.segments) {
		return l.segments[i], nil
	}
	return nil, nil
}

// errLogChanged reports a scan that overlapped the removal or replacement of frames.
var errLogChanged = errors.New("log was truncated during the read")

func (l *Log) readFrames(find segmentFinder, index uint64, maxBytes int) ([]logentry.Frame, error) {
	for {
		var frames []logentry.Frame
		size := 0
		err := l.scanFrames(find, index, func(frame *logentry.Frame) bool {
			frames = append(frames, logentry.Frame{Header: frame.Header, Data: slices.Clone(frame.Data)})
			size += len(frame.Data)
			return size < maxBytes
		})
		if err == nil {
			return frames, nil
		}
		if !errors.Is(err, errLogChanged) {
			return nil, err
		}
	}
}

// scanFrames calls visit with each frame that ends at or after index, until it returns false. The frame
// is valid only during the call. Each segment is read from a copy of its description, without the
// mutex; a file that is recycled meanwhile fails its checksums.
func (l *Log) scanFrames(find segmentFinder, index uint64, visit func(*logentry.Frame) bool) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	generation := l.generation
	for more := true; more; {
		source, err := find(index)
		if source == nil {
			return err
		}
		snapshot := *source
		snapshot.points = slices.Clip(snapshot.points)
		pointCount := len(snapshot.points)
		l.mutex.Unlock()
		err = l.directory.scanSegment(&snapshot, index, func(frame *logentry.Frame) bool {
			more = visit(frame)
			return more
		})
		l.mutex.Lock()
		if l.generation != generation {
			return errLogChanged
		}
		if err != nil {
			if _, trimmedErr := find(index); trimmedErr != nil {
				return trimmedErr
			}
			return classifyReadError(err)
		}
		source.addPoints(snapshot.points[pointCount:]...)
		index = snapshot.last.Index + 1
	}
	return nil
}

// classifyReadError marks the absence of a retained file as damage.
func classifyReadError(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", storage.ErrLogCorrupt, err)
	}
	return err
}
