package sim

import (
	"cmp"
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

// checkDecidedHistory checks a cluster that waits for `quorate recover`, which will decide the fate of the writes
// that no node has applied. Each of those must be as durable as its receipts say. The calls that completed before
// the first of them was logged get every check.
func (o *oracle) checkDecidedHistory() {
	// No leader has replaced the destroyed frames, so a node outside the log grants may rightly keep them.
	for _, n := range o.listMembers(func(n *node) bool { return n.hasGateway() && o.divergedNodes.Contains(n.index) }) {
		o.restoreRevertedFrames(n, n.process.store.GetApplied())
	}
	var appliedIndex uint64
	for firstIndex, frame := range o.appliedFrames {
		appliedIndex = max(appliedIndex, firstIndex+uint64(len(frame.writes))-1)
	}
	cutoff, resumedAt := o.now, o.findResumePositions()
	for _, write := range o.writeList {
		position := cmp.Or(resumedAt[write], write.version)
		epoch := position.Epoch
		hasGrant := slices.ContainsFunc(o.state.Grants, func(grant metadata.Grant) bool { return grant.Epoch == epoch })
		isInHistory := o.state.History.Contains(position)
		isFencedIntent := write.awaitsMerge && o.state.FindFence(write.version.Epoch) != nil
		isSkipped := position.Index <= appliedIndex && isInHistory && !isFencedIntent
		if write.isEffective() || isSkipped || (!isInHistory && !hasGrant && o.state.FindFence(epoch) == nil) {
			continue
		}
		cutoff = min(cutoff, write.loggedAt)
		if write.holders&^write.lostHolders == 0 && !o.isStoredAgain(write) {
			o.checkLossIsPermitted(write)
		}
		write.isUndecided = true
	}
	o.completedCalls = slices.DeleteFunc(o.completedCalls, func(c *call) bool { return c.completedAt >= cutoff })
	o.checkHistory()
}

// isStoredAgain reports whether a node that has lost write has it in its files again.
func (o *oracle) isStoredAgain(write *loggedWrite) bool {
	isSuspended := write.isSkipped && o.state.History.Contains(write.version)
	return len(o.listMembers(func(n *node) bool {
		hasIntent := isSuspended && n.hasGateway() && n.process.store.GetApplied().Index >= write.version.Index
		return hasIntent || n.disk.holdsWrite(write.version)
	})) > 0
}

// findResumePositions returns the last position at which each write that an apply has skipped is in a log.
func (o *oracle) findResumePositions() map[*loggedWrite]api.Position {
	positions := map[*loggedWrite]api.Position{}
	for first, frame := range o.frames {
		for offset, write := range frame.writes {
			position := api.Position{Epoch: first.Epoch, Index: first.Index + uint64(offset)}
			if write != nil && write.isSkipped && positions[write].Less(position) {
				positions[write] = position
			}
		}
	}
	return positions
}
