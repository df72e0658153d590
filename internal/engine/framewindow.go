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
// A frame also confirms the epoch, like a query of the control plane. A node confirms no frame of an epoch against which
// it has sealed its log, and a successor needs the seals of a majority of the members. So if the members that lack a frame
// are no majority, no successor existed when the frame was cut. The engine's list of members can be older than the control
// plane's, so the frame must be safe too: every later leader then has it, and was therefore elected after it.
// See journal/reads-by-frames.md.
type frameWindow struct {
	frames deque.Deque[sentFrame]
	// confirmedAt is when the last frame was cut that has confirmed the epoch.
	confirmedAt host.Time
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

// releaseSafe removes the frames up to safeIndex. listHolders returns the nodes that have confirmed an index.
func (w *frameWindow) releaseSafe(safeIndex uint64, listHolders func(index uint64) api.NodeSet) {
	for w.frames.Len() > 0 && w.frames.Front().lastIndex <= safeIndex {
		frame := w.frames.PopFront()
		if !metadata.ContainsMajority(w.members&^listHolders(frame.lastIndex), w.members) {
			w.confirmedAt = frame.cutAt
		}
	}
}
