package backup

import (
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

// The old cluster may have been about to record a loss. No node or gateway of it reports to the new cluster, so a
// restore or a recovery records that loss as possible.

// addPendingLosses records the PendingLosses and LossChecks of State, unless tailLosses or the log up to Position has
// their writes. The caller records the losses of the fenced tables. It replaces State with a copy.
func (r *Result) addPendingLosses(tailLosses []metadata.Loss) {
	r.State = new(*r.State)
	r.State.Fences = slices.Clone(r.State.Fences)
	for _, loss := range r.State.TakePendingLosses() {
		isInTail := slices.ContainsFunc(tailLosses, func(tail metadata.Loss) bool { return tail.Epoch == loss.Epoch })
		// Only the next epoch's first frame drops the writes below the fork.
		if (loss.LastIndex == 0 && !isInTail) || (loss.LastIndex != 0 && loss.Epoch < r.Position.Epoch) {
			r.Losses = append(r.Losses, loss)
		}
	}
	for _, check := range r.State.ListLossChecks() {
		isInTail := slices.ContainsFunc(tailLosses, func(tail metadata.Loss) bool {
			return tail.Epoch == check.Epoch && tail.AfterIndex <= check.AfterIndex
		})
		// After clean stops, the old cluster also records no loss for gateways that never report.
		if isInTail || (check.FollowsCleanStops && check.Nodes == 0) {
			continue
		}
		loss := check.Loss
		loss.IsPossible, loss.IsListed, loss.Gateways = true, false, nil
		fence := r.State.FindFence(loss.Epoch)
		loss.Tables = slices.DeleteFunc(slices.Clone(loss.Tables), func(table api.TableID) bool {
			return r.State.GetTable(table) == nil || (fence != nil && slices.Contains(fence.GetTables(), table))
		})
		if len(loss.Tables) > 0 {
			r.Losses = append(r.Losses, loss)
		}
	}
}
