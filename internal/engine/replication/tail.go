package replication

import (
	"sort"

	"github.com/gammazero/deque"

	"github.com/tervola/quorate/internal/codec/logentry"
)

// frameOverheadBytes approximates the memory of a cached frame beyond its data.
const frameOverheadBytes = 256

// tail caches the last frames of the log, without gaps.
type tail struct {
	frames deque.Deque[logentry.Frame]
	bytes  int
}

func (t *tail) push(frame logentry.Frame) {
	t.frames.PushBack(frame)
	t.bytes += len(frame.Data) + frameOverheadBytes
}

// evict drops frames that end at or below maxIndex while the cache exceeds maxBytes.
func (t *tail) evict(maxIndex uint64, maxBytes int) {
	for t.bytes > maxBytes && t.frames.Front().LastIndex <= maxIndex {
		t.bytes -= len(t.frames.PopFront().Data) + frameOverheadBytes
	}
}

func (t *tail) startsAtOrBefore(index uint64) bool {
	return t.frames.Len() > 0 && t.frames.Front().FirstIndex <= index
}

// read returns the frames within [firstIndex, lastIndex] until their size reaches maxBytes.
func (t *tail) read(firstIndex, lastIndex uint64, maxBytes int) []logentry.Frame {
	var frames []logentry.Frame
	offset := sort.Search(t.frames.Len(), func(i int) bool { return t.frames.At(i).FirstIndex >= firstIndex })
	for ; offset < t.frames.Len() && maxBytes > 0; offset++ {
		frame := t.frames.At(offset)
		if frame.LastIndex > lastIndex {
			break
		}
		frames = append(frames, frame)
		maxBytes -= len(frame.Data)
	}
	return frames
}
