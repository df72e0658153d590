package control

import (
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

// getExtent returns what the data files must hold. It omits the orphan logs that state has released, since
// the engine deletes those without a new stamp. state is the durable one, or nil.
func (r *stampRecord) getExtent(state *metadata.State) metadata.Extent {
	extent := metadata.Extent{Last: api.Position{Epoch: r.logEpoch, Index: r.logIndex}}
	for _, end := range r.orphans.List() {
		if state == nil || slices.Contains(state.ListOrphanEpochs(), end.Epoch) {
			extent.Orphans = append(extent.Orphans, end)
		}
	}
	return extent
}

// matchesLog reports whether the stamp records what report says about the data files.
func (r *stampRecord) matchesLog(report *metadata.LogReport) bool {
	return r.logIndex == report.DurableIndex && r.logEpoch == report.DurableEpoch &&
		slices.Equal(r.orphans.List(), report.Orphans.List())
}
