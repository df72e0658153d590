package sim

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/metadata"
)

// One of two data nodes can meet a log grant alone, and so applies frames that no other disk has. A rollback of its
// disk destroys them, and a later epoch reuses their indexes. The oracle then treats their writes as never applied, so
// each must pass the checks for a lost write.
// No frame is reverted that the store has flushed, or that a second node of a log grant has applied.

// revertDestroyedFrames follows a rollback of n's disk.
func (o *oracle) revertDestroyedFrames(n *node) {
	store, err := n.disk.store.Open()
	if !o.checkError("open the store of "+n.name, err) {
		return
	}
	isSoleHolder := o.meetsLogGrant(api.NodeSet(0).With(n.slot))
	others := newNodeSet(o.listMembers(func(other *node) bool { return other != n && o.isInLogGrant(other) })...)
	isDestroyed := func(frame *loggedFrame) bool {
		return isSoleHolder && frame.holders&others == 0 && !containsPosition(n.disk.log.frames, frame.first)
	}
	storedIndex := store.GetApplied().Index
	for _, frame := range o.frames {
		if frame.first.Index > storedIndex && isDestroyed(frame) && o.state.History.Contains(frame.first) {
			frame.isDestroyed = true
			frame.destroyedOn, frame.destroyedIncarnation = n, o.getIncarnation(n)
		}
	}
	for _, firstIndex := range slices.Backward(slices.Sorted(maps.Keys(o.appliedFrames))) {
		frame := o.appliedFrames[firstIndex]
		if firstIndex <= storedIndex || frame.appliers&others != 0 || !isDestroyed(frame) {
			return
		}
		o.countEvent("applied_frame_destroyed")
		o.tracef("oracle: the applied frame %v had one copy", frame.first)
		o.revertedFrames = append(o.revertedFrames, frame)
		for _, write := range frame.writes {
			if write.isEffective() && write.appliedIndex >= firstIndex {
				write.revertedAt = o.now
			}
		}
		o.revertFrame(frame, frame.appliers.Without(n.index))
	}
}

// revertAbandonedFrames follows a change of the history. A node outside the log grants may have returned with a destroyed
// frame, which no failover had to consider.
func (o *oracle) revertAbandonedFrames() {
	for _, frame := range slices.Backward(o.revertedFrames) {
		if o.appliedFrames[frame.first.Index] == frame && !o.state.History.Contains(frame.first) &&
			!frame.wasAppliedInLogGrant && frame.appliers&newNodeSet(o.listMembers(o.isInLogGrant)...) == 0 {
			o.revertFrame(frame, frame.appliers)
		}
	}
}

// revertFrame treats frame as never applied, although the stores of holders keep it.
func (o *oracle) revertFrame(frame *loggedFrame, holders api.NodeSet) {
	delete(o.appliedFrames, frame.first.Index)
	o.recordDivergence(frame, holders)
	frame.appliers, frame.wasAppliedInLogGrant = 0, false
	for _, write := range frame.writes {
		if write.isEffective() && write.appliedIndex >= frame.first.Index {
			write.appliedIndex = 0
			write.appliers = 0
			write.wasMerged = false
		}
	}
	o.rebuildAppliedVersions()
}

// recordDivergence records that the stores of nodes have frame, which the cluster has lost.
func (o *oracle) recordDivergence(frame *loggedFrame, nodes api.NodeSet) {
	o.divergedNodes |= nodes
	for _, write := range frame.writes {
		if write != nil {
			write.divergedAppliers |= nodes
		}
	}
}

// isInLogGrant reports whether a failover may need n's log. That of a joining or leaving node may be ignored.
func (s *simulation) isInLogGrant(n *node) bool {
	return slices.ContainsFunc(s.state.Grants, func(grant metadata.Grant) bool {
		return grant.IsLogGrant() && grant.Eligible.Contains(n.slot)
	})
}

// mayHaveDiverged reports whether n, outside the log grants, has applied a destroyed frame, or has one in its log that
// was committed and has left the history. A later incarnation of the frame's holder, which has it from a rejected image,
// has confirmed nothing under any grant. n must drop any other frame without an error.
func (o *oracle) mayHaveDiverged(n *node) bool {
	for _, frame := range o.frames {
		isFromRejectedImage := frame.destroyedOn == n && o.getIncarnation(n) > frame.destroyedIncarnation
		if !frame.isDestroyed || (o.isInLogGrant(n) && !isFromRejectedImage) || o.state.History.Contains(frame.first) ||
			!containsPosition(n.disk.log.frames, frame.first) {
			continue
		}
		commitsFrame := func(later logentry.Frame) bool { return later.CommitIndex >= frame.first.Index }
		if slices.Contains(o.revertedFrames, frame) || slices.ContainsFunc(n.disk.log.frames, commitsFrame) {
			return true
		}
	}
	return o.divergedNodes.Contains(n.index)
}

// restoreRevertedFrames follows the opening of n's store, which may be of a later image than the one that replaced it.
func (o *oracle) restoreRevertedFrames(n *node, applied api.Position) {
	slices.SortFunc(o.revertedFrames, func(a, b *loggedFrame) int { return cmp.Compare(a.first.Index, b.first.Index) })
	for _, frame := range o.revertedFrames {
		isStored := frame.first.Index <= applied.Index && o.state.History.Contains(applied)
		if isStored && o.appliedFrames[frame.first.Index] == nil && o.state.History.Contains(frame.first) {
			o.appliedFrames[frame.first.Index] = frame
			o.recordApply(n, frame)
		}
	}
}

// mayHaveReached reports whether the write, which is lost, was in the state of c's leader, or was applied when c began.
// A node outside the log grants keeps it until its engine has a history without it, and serves it to the reads that need
// no leader.
func (w *loggedWrite) mayHaveReached(c *call) bool {
	isInOwnStore := c.Request.Consistency != api.Linearizable && w.divergedAppliers.Contains(c.process.node.index) &&
		len(c.process.engineStates) > 0 && c.process.listEngineStates(c.invokedAt)[0].state.History.Contains(w.version)
	return w.version.Epoch == c.servedEpoch || c.invokedAt < w.revertedAt || isInOwnStore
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

// getIncarnation returns 0 if n is not a member.
func (s *simulation) getIncarnation(n *node) uint64 {
	if member := n.getMember(); member != nil {
		return member.Incarnation
	}
	return 0
}
