package feed

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage/archive"
)

const (
	// archiveTimeout is below the Go client's default reply timeout, so a silent archive does not look like a failed node.
	archiveTimeout = 4 * time.Second
	// A segment has up to 20 MiB, and serves many pages.
	maxCachedSegmentCount = 4
	segmentLifetime       = 10 * time.Second
)

// Archive is the part of archive.Archive that the feed reads.
type Archive interface {
	ReadSegment(ctx context.Context, index uint64) (*archive.Segment, error)
}

// archiveReader serves the frames that precede the node's log. It downloads one segment at a time, outside the read
// slots, so a slow archive delays no consumer of the log.
type archiveReader struct {
	archive      Archive
	downloadSlot fairshare.Queue

	mutex sync.Mutex
	// segments is in the order of their downloads.
	segments []*archive.Segment
}

// loadSegment returns the segment that holds index. It is of the cluster of state, or of one from which that was restored.
func (r *archiveReader) loadSegment(ctx context.Context, state *metadata.State, index uint64) (*archive.Segment, error) {
	if segment := r.findSegment(index); segment != nil {
		return segment, nil
	}
	ctx, cancel := context.WithTimeout(ctx, archiveTimeout)
	defer cancel()
	release, err := r.downloadSlot.Acquire(ctx, fairshare.GetOwner(ctx))
	if err != nil {
		return nil, err
	}
	defer release()
	if segment := r.findSegment(index); segment != nil {
		return segment, nil
	}
	segment, err := r.archive.ReadSegment(ctx, index)
	if err != nil {
		return nil, err
	}
	first := api.Position{Epoch: segment.Frames[0].Epoch, Index: segment.Frames[0].FirstIndex}
	if segment.ClusterID != state.ClusterID && (!metadata.IsDrawnEpoch(first.Epoch) || !state.History.Contains(first)) {
		return nil, fmt.Errorf("%w: its ID is %q, expected %q", archive.ErrOtherCluster, segment.ClusterID, state.ClusterID)
	}
	r.addSegment(segment)
	return segment, nil
}

func (r *archiveReader) findSegment(index uint64) *archive.Segment {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, segment := range r.segments {
		if segment.After.Index < index && index <= segment.GetLast().Index {
			return segment
		}
	}
	return nil
}

func (r *archiveReader) addSegment(segment *archive.Segment) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.segments) == maxCachedSegmentCount {
		r.segments = slices.Delete(r.segments, 0, 1)
	}
	r.segments = append(r.segments, segment)
	after := segment.After // The timer must not keep an evicted segment alive.
	time.AfterFunc(segmentLifetime, func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.segments = slices.DeleteFunc(r.segments, func(cached *archive.Segment) bool { return cached.After == after })
	})
}

// archiveError says that the archive may hold a trimmed frame, but could not be read.
type archiveError struct{ error }

// listArchivedFrames returns about readBytes of segment's frames, from the one that holds index.
func listArchivedFrames(segment *archive.Segment, index uint64) (frames []logentry.Frame) {
	size := 0
	for i := 0; i < len(segment.Frames) && size < readBytes; i++ {
		if frame := &segment.Frames[i]; frame.LastIndex >= index {
			frames = append(frames, *frame)
			size += len(frame.Data)
		}
	}
	return frames
}

// cutAtFork shortens the element of frames within which history leaves its epoch, as after a restore to a position.
func cutAtFork(frames []logentry.Frame, history metadata.History) (_ []logentry.Frame, err error) {
	for i := range frames {
		if fork, _ := history.FindEnd(frames[i].Epoch); frames[i].FirstIndex <= fork && fork < frames[i].LastIndex {
			frames[i], err = frames[i].CutAfter(fork)
			return frames[:i+1], err
		}
	}
	return frames, nil
}
