package repair

import (
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

// EpochRange is inclusive. The zero value is empty, since no entry has epoch 0.
type EpochRange struct {
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
}

func (r EpochRange) contains(epoch uint64) bool { return r.First <= epoch && epoch <= r.Last }

// IsReleased reports whether a leader has everything that was acknowledged of the files that a Plan has set aside.
// unmerged is that Plan's. The node of view has caught up, which covers the current epoch; an earlier one is
// covered once its grants are closed and its fence has lifted, and no loss is recorded or still being checked.
func IsReleased(unmerged EpochRange, view *metadata.View) bool {
	state := view.State
	member := state.GetMember(view.Self)
	if member == nil || !member.CaughtUp || state.Leader == api.NoNode {
		return false
	}
	return !slices.ContainsFunc(state.Grants, func(grant metadata.Grant) bool { return grant.Epoch < state.Epoch }) &&
		!slices.ContainsFunc(state.Fences, func(fence metadata.Fence) bool { return unmerged.contains(fence.Epoch) }) &&
		!slices.ContainsFunc(state.ListPossibleLosses(), func(loss metadata.Loss) bool {
			return unmerged.contains(loss.Epoch)
		})
}
