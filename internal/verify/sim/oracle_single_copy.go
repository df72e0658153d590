package sim

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/tervola/quorate/internal/api"
)

// One of two data nodes can meet a log grant alone, and so applies frames that no other disk has. A rollback of its
// disk destroys them, and a later epoch reuses their indexes. The oracle then treats their writes as never applied, so
// each must pass the checks for a lost write. The same goes for the frames from an entry whose abort record is destroyed.
// No frame is reverted that a second node has applied, or that the store has flushed.

// revertDestroyedFrames follows a rollback of n's disk.
func (o *oracle) revertDestroyedFrames(n *node) {
	store, err := n.disk.store.Open()
	if !o.checkError("open the store of "+n.name, err) {
		return
	}
	isSoleHolder := o.meetsLogGrant(api.NodeSet(0).With(n.slot))
	isDestroyed := func(frame *loggedFrame) bool {
		return isSoleHolder && frame.holders == newNodeSet(n) && !containsPosition(n.disk.log.frames, frame.first)
	}
	storedIndex, skippedIndex := store.GetApplied().Index, uint64(math.MaxUint64)
	for _, frame := range o.frames {
		if frame.first.Index > storedIndex && isDestroyed(frame) && o.state.History.Contains(frame.first) {
			skippedIndex = slices.Min(append(slices.Clone(frame.skipped), skippedIndex))
			for _, request := range frame.conflicts {
				o.destroyedConflicts[request] = o.now
			}
		}
	}
	for _, firstIndex := range slices.Backward(slices.Sorted(maps.Keys(o.appliedFrames))) {
		frame := o.appliedFrames[firstIndex]
		followsLostSkip := firstIndex+uint64(len(frame.writes)) > skippedIndex
		if firstIndex <= storedIndex || frame.appliers != newNodeSet(n) || !isDestroyed(frame) && !followsLostSkip {
			return
		}
		o.countEvent("applied_frame_destroyed")
		o.tracef("oracle: the applied frame %v had one copy", frame.first)
		delete(o.appliedFrames, firstIndex)
		frame.appliers = 0
		for _, write := range frame.writes {
			if write.isEffective() && write.appliedIndex >= firstIndex {
				write.appliedIndex, write.appliers, write.wasMerged, write.revertedAt = 0, 0, false, o.now
			}
		}
		o.rebuildAppliedVersions()
	}
}

// mayHaveReached reports whether the write, which is lost, was in the state of c's leader, or was applied when c began.
func (w *loggedWrite) mayHaveReached(c *call) bool {
	return w.version.Epoch == c.servedEpoch || c.invokedAt < w.revertedAt
}

// isConflictDestroyed reports whether the only copy of the conflict that c got was destroyed after c began.
func (o *oracle) isConflictDestroyed(c *call) bool {
	return c.invokedAt < o.destroyedConflicts[c.getIdentity()]
}

func (o *oracle) rebuildAppliedVersions() {
	clear(o.appliedVersions)
	for _, write := range o.writeList {
		for _, keyWrite := range write.entry.Writes {
			key := fmt.Sprintf("%d/%s", keyWrite.Table, keyWrite.Key)
			if write.isEffective() && o.appliedVersions[key].Less(write.version) {
				o.appliedVersions[key] = write.version
			}
		}
	}
}
