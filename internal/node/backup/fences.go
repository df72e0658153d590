package backup

import (
	"cmp"
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage/kvstore"
)

// A control state can be ahead of the log that a restore or a recovery keeps. It then lacks a fence whose merge that
// log lacks too. So the log's last catalog entry decides which tables have missing writes.

// listPossibleFences returns a fence on the tables of fenced for each epoch from firstEpoch to before that of position,
// unless state has its fence. The log names no epochs, and a table can have several fences.
func listPossibleFences(
	state *metadata.State, firstEpoch uint64, position api.Position, fenced []api.TableID,
) (fences []metadata.Fence) {
	for _, start := range state.History {
		isCandidate := max(firstEpoch, state.ExaminedEpoch+1) <= start.Epoch && start.Epoch < position.Epoch
		if isCandidate && len(fenced) > 0 && state.FindFence(start.Epoch) == nil {
			fork, _ := state.History.FindEnd(start.Epoch)
			fences = append(fences, metadata.Fence{
				Epoch: start.Epoch, AfterIndex: fork, Grants: []metadata.Grant{{Tables: fenced}},
			})
		}
	}
	return fences
}

// findUnfencedEpoch returns the last epoch whose first entry, in the holder's log, lists no fenced table; or 0.
func (r *Recovery) findUnfencedEpoch() uint64 {
	for _, start := range slices.Backward(r.State.History.CutAt(r.Position.Index)) {
		frames, err := r.holder.log.Read(start.FirstIndex, 1)
		if err != nil || len(frames) == 0 || frames[0].Epoch != start.Epoch {
			break // The log has been trimmed, or is damaged there.
		}
		entries, err := frames[0].DecodeEntries()
		if err == nil && entries[0].Catalog != nil && len(entries[0].Catalog.Fenced) == 0 {
			return start.Epoch
		}
	}
	return 0
}

// listFenceLosses returns what data has not merged of each fence.
func listFenceLosses(data *kvstore.Store, fences []metadata.Fence) (losses []metadata.Loss, _ error) {
	for _, fence := range fences {
		lastMerged, err := data.GetLastMerged(fence.Epoch)
		if err != nil {
			return nil, err
		}
		afterIndex := max(fence.AfterIndex, lastMerged)
		losses = append(losses, metadata.Loss{Epoch: fence.Epoch, AfterIndex: afterIndex, Tables: fence.GetTables()})
	}
	return losses, nil
}

// addLiftedFences returns to State the fences that only an earlier survivor has, if their merge follows Position.
func (r *Recovery) addLiftedFences(fenced []api.TableID) {
	isFenced := func(table api.TableID) bool { return slices.Contains(fenced, table) }
	for _, s := range r.survivors {
		for _, fence := range s.State.Fences {
			fork, isInHistory := r.State.History.FindEnd(fence.Epoch)
			isUnmerged := fence.Epoch >= r.Position.Epoch || slices.ContainsFunc(fence.GetTables(), isFenced)
			if isInHistory && isUnmerged && r.State.FindFence(fence.Epoch) == nil {
				fence.AfterIndex = fork
				fence.Replaced = fence.GetEligible() // A node deletes its orphans after the lift, so none accounts for them.
				r.State.Fences = append(r.State.Fences, fence)
			}
		}
	}
	slices.SortFunc(r.State.Fences, func(left, right metadata.Fence) int { return cmp.Compare(left.Epoch, right.Epoch) })
}
