package sim

import (
	"sort"

	"github.com/tervola/quorate/internal/api"
)

// findSnapshotRank returns the number of effective writes before position.
func (o *serialOrder) findSnapshotRank(position api.Position) int {
	return sort.Search(len(o.effective), func(i int) bool { return position.Less(o.effective[i].version) })
}

func (o *serialOrder) checkSnapshot(c *call) {
	if !c.hasSucceeded() {
		return
	}
	c.rank = o.findSnapshotRank(c.Response.Version)
	if minRank := o.observed.findRankBefore(c.invokedAt); c.rank < minRank {
		o.fail(CheckerSnapshot, "%v has position %v, but a call had observed %v before it began", c, c.Response.Version,
			o.getVersion(minRank))
	}
}

// checkSnapshotRead lets a read that is marked in_doubt lack writes behind a fence.
func (o *serialOrder) checkSnapshotRead(c *call) {
	if !c.hasSucceeded() {
		return
	}
	o.countEvent("snapshot_read")
	if c.Response.InDoubt {
		o.countEvent("snapshot_read_in_doubt")
	}
	rank := o.findSnapshotRank(c.Request.Snapshot.ID.Position)
	for key, observed := range o.listObservedRows(c) {
		states := o.model[key][:o.model.countStates(key, rank)]
		var expected row
		for _, state := range states {
			if !c.Response.InDoubt || !o.mayBeBehindFence(state.writer, c) || expected != observed {
				expected = state.row
			}
		}
		if expected != observed {
			o.fail(CheckerSnapshot, "%v is not the state after %v", c, o.getVersion(rank))
		}
	}
}
