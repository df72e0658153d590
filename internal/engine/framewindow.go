package engine

import (
	"sort"

	"github.com/gammazero/deque"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

// frameWindow holds the frames in flight: those that the leader has cut, and that are not safe yet.
//
// A frame also confirms the epoch, like a query of the control plane. A node reports no frame of an epoch against which
// it has sealed its log, and a successor needs the seals of a majority of the members. So if the members that have not
// reported a frame are no majority, no successor existed when the frame was cut. The engine's list of members can be older
// than the control plane's, so the nodes that have reported it must meet a log grant too: a successor must cover that
// grant, which takes the seal of one of them.
//
// The proof is the report itself, and not the copy. So it counts a frame that a node has received and not yet stored.
// Each confirmation of an earlier frame reports those, and a read therefore waits for one sync less than a write.
// See journal/reads-by-frames.md.
type frameWindow struct {
	frames deque.Deque[sentFrame]
	// confirmedAt is when the last frame was cut that has confirmed the epoch. confirmedCount of frames have done so.
	confirmedAt    host.Time
	confirmedCount int
	// members are those whose seals count.
	members api.NodeSet
}

type sentFrame struct {
	lastIndex uint64
	cutAt     host.Time
}

// countAbove returns how many frames end above index.
func (w *frameWindow) countAbove(index uint64) int {
	return w.frames.Len() - sort.Search(w.frames.Len(), func(i int) bool { return w.frames.At(i).lastIndex > index })
}

// confirmEpoch precedes releaseSafe. listReceivers returns the nodes that have reported an index.
func (w *frameWindow) confirmEpoch(listReceivers func(index uint64) api.NodeSet, meetsLogGrant func(api.NodeSet) bool) {
	for ; w.confirmedCount < w.frames.Len(); w.confirmedCount++ {
		frame := w.frames.At(w.confirmedCount)
		receivers := listReceivers(frame.lastIndex)
		if metadata.ContainsMajority(w.members&^receivers, w.members) || !meetsLogGrant(receivers) {
			return
		}
		w.confirmedAt = frame.cutAt
	}
}

// releaseSafe removes the frames up to safeIndex.
func (w *frameWindow) releaseSafe(safeIndex uint64) {
	for w.frames.Len() > 0 && w.frames.Front().lastIndex <= safeIndex {
		w.frames.PopFront()
		w.confirmedCount = max(w.confirmedCount-1, 0)
	}
}
