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

// frameTimes maps the indexes of the frames that this process has stored to their times, in bounded memory. Unlike a
// leader's own measurements it reaches back into earlier epochs.
type frameTimes struct {
	// marks is ascending in both fields. Each covers the frames up to the next.
	marks []frameTime
	// lastMillis is the time of the newest frame.
	lastMillis int64
}

type frameTime struct {
	firstIndex uint64
	unixMillis int64
}

// addFrame also forgets the frames that header replaces.
func (f *frameTimes) addFrame(header *logentry.Header) {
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
	f.marks = append(f.marks, frameTime{header.FirstIndex, f.lastMillis})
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
