package historycheck

import (
	"slices"

	"github.com/tervola/quorate/internal/api"
)

// A leader whose clocks have stopped resumes within its lease, and cannot learn without a message that it was deposed.
// docs/guide/guarantees.md therefore lets it log writes, and acknowledge those under ASYNC. They are merged at their
// positions, as if they had been sent before the stop. The checks take exactly that view of them, and of no others.

// backdateAttempt moves the start of such a write to the start of its node's freeze, and reports whether it has.
func (e *Environment) backdateAttempt(r *Record) bool {
	// The history does not say which node a router has used, unless that node has acknowledged the write as its leader.
	node, isNodeKnown := r.Gateway, int(r.Gateway) < len(e.Nodes)
	if !isNodeKnown && r.Result == OK {
		node = r.Leader
		isNodeKnown = true
	}
	if !r.Kind.IsWrite() || !r.Result.MayHaveEffect() || (r.Result == OK && (r.Rule != Async || r.Leader != node)) {
		return false
	}
	// Only a write with a step below the majority is ever merged.
	if slices.Max(Scopes[r.Scope].Steps) <= MajorityCluster {
		return false
	}
	for _, freeze := range e.Freezes {
		if (!isNodeKnown || freeze.Nodes.Contains(api.NodeID(node))) && freeze.overlaps(r.Start, r.Start) {
			r.Start = freeze.Start
			return true
		}
	}
	return false
}
