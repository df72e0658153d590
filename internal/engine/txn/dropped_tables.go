package txn

import (
	"cmp"
	"slices"

	"github.com/tervola/quorate/internal/api"
)

// A fence can list a table that was dropped before the failover. The merge still logs that table's writes with their
// request IDs. The fence keeps no name, so a resend of one may name any unknown table, or any later one that has
// reused a name.

// droppedFence describes one such table.
type droppedFence struct {
	table api.TableID
	epoch uint64
}

// checkDroppedTables follows resolveTables, and extends its results to those requests.
func (c *catalogChecks) checkDroppedTables(r *prefetchedRequest) {
	for _, dropped := range c.catalog.droppedFences {
		mayReplace := func(t *table) bool { return t.ID > dropped.table && c.catalog.state.WasTableDropped(t.Name) }
		if max(r.Since.Epoch, r.FirstEpoch) > dropped.epoch ||
			(c.tableError == nil && !slices.ContainsFunc(c.writtenTables, mayReplace)) {
			continue
		}
		c.mayBeOrphan = r.Origin != 0
		c.fenceError = cmp.Or(c.fenceError, api.Errorf(api.CodeRefused,
			"the request ID may belong to a missing write to a dropped table, until the fence of epoch %d is lifted",
			dropped.epoch).WithReason(api.ErrorFencedResend))
	}
}
