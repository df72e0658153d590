package replication

import (
	"sort"
	"time"

	"github.com/tervola/quorate/internal/codec/logentry"
)

const (
	// frameTimeResolution is the least distance between two marks. It grows to 1/frameTimeAgeDivisor of their age.
	frameTimeResolution = 20 * time.Millisecond
	frameTimeAgeDivisor = 32
	maxFrameTimeCount   = 1024
)

// frameTimes maps the indexes of the frames that this process has stored to their times and sizes, in bounded memory. Unlike a
// leader's own measurements it reaches back into earlier epochs.
type frameTimes struct {
	// marks is ascending in all fields. Each covers the frames up to the next.
	marks []frameTime
	// lastMillis is the time of the newest frame, and lastIndex its end.
	lastMillis int64
	lastIndex  uint64
	// byteCount is the sum of the frames' sizes.
	byteCount int64
}

type frameTime struct {
	firstIndex uint64
	unixMillis int64
	// precedingBytes is frameTimes.byteCount before the frame.
	precedingBytes int64
}

// addFrame also forgets the frames that header replaces. byteCount is 0 if it is unknown.
func (f *frameTimes) addFrame(header *logentry.Header, byteCount int) {
	precedingBytes := f.byteCount
	f.byteCount, f.lastIndex = precedingBytes+int64(byteCount), header.LastIndex
	for len(f.marks) > 0 && f.marks[len(f.marks)-1].firstIndex >= header.FirstIndex {
		f.marks = f.marks[:len(f.marks)-1]
	}
	f.lastMillis = max(f.lastMillis, header.UnixMillis)
	if header.UnixMillis == 0 ||
		(len(f.marks) > 0 && f.lastMillis-f.marks[len(f.marks)-1].unixMillis < frameTimeResolution.Milliseconds()) {
		return
	}
	if len(f.marks) == maxFrameTimeCount {
		f.coalesceMarks()
	}
	f.marks = append(f.marks, frameTime{header.FirstIndex, f.lastMillis, precedingBytes})
}

func (f *frameTimes) coalesceMarks() {
	kept := f.marks[:1]
	for i := 1; i < len(f.marks); i++ {
		// Without mark i, its frames get the time of the last kept one.
		if mark := f.marks[i]; mark.unixMillis-kept[len(
			kept)-1].unixMillis > (f.lastMillis-mark.unixMillis)/frameTimeAgeDivisor {
			kept = append(kept, mark)
		}
	}
	f.marks = kept
}

// findAge returns how long before the newest frame the entry at index was logged. If isKnown is false, that entry
// precedes the marks, and age is a lower bound.
func (f *frameTimes) findAge(index uint64) (age time.Duration, isKnown bool) {
	if len(f.marks) == 0 {
		return 0, false
	}
	count := sort.Search(len(f.marks), func(i int) bool { return f.marks[i].firstIndex > index })
	return time.Duration(f.lastMillis-f.marks[max(count-1, 0)].unixMillis) * time.Millisecond, count > 0
}

// estimateBytesAfter returns the size of the entries above index. It omits those of unknown size, which are the oldest.
func (f *frameTimes) estimateBytesAfter(index uint64) float64 {
	if len(f.marks) == 0 || index >= f.lastIndex {
		return 0
	}
	count := sort.Search(len(f.marks), func(i int) bool { return f.marks[i].firstIndex > index })
	if count == 0 {
		return float64(f.byteCount - f.marks[0].precedingBytes)
	}
	start, end := f.marks[count-1], frameTime{firstIndex: f.lastIndex + 1, precedingBytes: f.byteCount}
	if count < len(f.marks) {
		end = f.marks[count]
	}
	share := float64(index+1-start.firstIndex) / float64(end.firstIndex-start.firstIndex)
	return float64(f.byteCount-start.precedingBytes) - share*float64(end.precedingBytes-start.precedingBytes)
}
