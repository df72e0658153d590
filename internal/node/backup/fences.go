package backup

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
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

var errUnfenced = errors.New("a catalog has ended the fence")

// findUnfencedEpoch returns the last epoch, from firstEpoch to before that of Position, with a catalog that satisfies
// isUnfenced; or 0. isComplete is false if the holder's log lacks a part that could have such a catalog.
func (r *Recovery) findUnfencedEpoch(
	firstEpoch uint64, isUnfenced func(*logentry.Catalog) bool,
) (epoch uint64, isComplete bool) {
	examineFrame := func(frame *logentry.Frame) error {
		entries, err := frame.DecodeEntries()
		if slices.ContainsFunc(entries, func(entry logentry.Entry) bool { return entry.Catalog != nil && isUnfenced(entry.Catalog) }) {
			return errUnfenced
		}
		return err
	}
	for _, start := range slices.Backward(r.State.History) {
		if start.Epoch < firstEpoch || start.Epoch >= r.Position.Epoch {
			continue
		}
		end, _ := r.State.History.FindEnd(start.Epoch)
		frames := frameRange{start.FirstIndex - 1, api.Position{Epoch: start.Epoch, Index: end}, r.holder.log.Read}
		switch err := frames.visitFrames(context.Background(), examineFrame); {
		case errors.Is(err, errUnfenced):
			return start.Epoch, true
		case err != nil:
			return 0, false // The log has been trimmed, or is damaged there.
		}
	}
	return 0, true
}

// listPossibleLosses covers the fences that no survivor has. fenced holds the tables that are fenced at Position.
func (r *Recovery) listPossibleLosses(fenced []api.TableID) ([]metadata.Loss, error) {
	firstEpoch, _ := r.findUnfencedEpoch(r.State.ExaminedEpoch+1, func(catalog *logentry.Catalog) bool {
		return !containsAny(catalog.Fenced, fenced)
	})
	return listFenceLosses(r.holder.store, listPossibleFences(r.State, firstEpoch, r.Position, fenced))
}

func containsAny(tables, candidates []api.TableID) bool {
	return slices.ContainsFunc(candidates, func(table api.TableID) bool { return slices.Contains(tables, table) })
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

// hasStayedFenced reports whether the log shows that no transaction up to Position can have read tables, and that they have
// kept their tombstones, since the start of firstEpoch. Only then may orphans be merged into them. logged is the catalog at
// Position. It is enough for its own epoch, since only a failover fences a table.
func (r *Recovery) hasStayedFenced(tables []api.TableID, firstEpoch uint64, logged *logentry.Catalog) bool {
	isUnfenced := func(catalog *logentry.Catalog) bool {
		return slices.ContainsFunc(tables, func(table api.TableID) bool {
			return slices.Contains(catalog.Live, table) && !slices.Contains(catalog.Fenced, table)
		})
	}
	if firstEpoch > r.Position.Epoch {
		return true
	}
	if isUnfenced(logged) {
		return false
	}
	epoch, isComplete := r.findUnfencedEpoch(firstEpoch, isUnfenced)
	return epoch == 0 && isComplete
}

// removeLiftedFences removes the fences of State whose lift may precede Position. State lacks the loss record of such a
// lift, so the result stands for that.
func (r *Recovery) removeLiftedFences(logged *logentry.Catalog) ([]metadata.Loss, error) {
	var standing, lifted []metadata.Fence
	for _, fence := range r.State.Fences {
		if r.hasStayedFenced(fence.GetTables(), r.stateEpoch, logged) {
			standing = append(standing, fence)
		} else {
			lifted = append(lifted, fence)
		}
	}
	r.State.Fences = standing
	return listFenceLosses(r.holder.store, lifted)
}

// addLiftedFences returns to State the fences that only an earlier survivor has, if their merge follows Position.
func (r *Recovery) addLiftedFences(logged *logentry.Catalog) {
	for _, s := range r.survivors {
		for _, fence := range s.State.Fences {
			r.addUnmergedFence(fence, s.stateEpoch, logged)
		}
	}
}

// addGrantedFences merges the tail of a survivor that never learned of the failover. If State has closed the grants of that
// epoch, their fence may have arisen and lifted in between.
func (r *Recovery) addGrantedFences(logged *logentry.Catalog) {
	for _, start := range r.State.History {
		fence := metadata.Fence{Epoch: start.Epoch}
		fence.AfterIndex, _ = r.State.History.FindEnd(start.Epoch)
		hasOrphans := slices.ContainsFunc(r.survivors, func(s *survivor) bool {
			return s.store != nil && s.findOrphans(&fence).last.Index > fence.AfterIndex
		})
		if !hasOrphans || hasOpenGrants(r.State, fence.Epoch) {
			continue
		}
		for _, s := range r.survivors {
			for _, grant := range s.State.Grants {
				isCandidate := s.stateEpoch == fence.Epoch && grant.Epoch == fence.Epoch && !grant.IsLogGrant()
				if isCandidate && r.hasStayedFenced(grant.Tables, fence.Epoch+1, logged) {
					fence.Grants = append(fence.Grants, grant)
				}
			}
		}
		if len(fence.Grants) > 0 {
			r.addUnmergedFence(fence, fence.Epoch+1, logged)
		}
	}
}

// addUnmergedFence adds a fence that stood at the start of knownEpoch, unless State has it or the log may have its lift.
func (r *Recovery) addUnmergedFence(fence metadata.Fence, knownEpoch uint64, logged *logentry.Catalog) {
	fork, isInHistory := r.State.History.FindEnd(fence.Epoch)
	isUnmerged := fence.Epoch >= r.Position.Epoch || containsAny(logged.Fenced, fence.GetTables())
	if !isInHistory || !isUnmerged || r.State.FindFence(fence.Epoch) != nil ||
		!r.hasStayedFenced(fence.GetTables(), knownEpoch, logged) {
		return
	}
	fence.AfterIndex = fork
	fence.Replaced = fence.GetEligible() // A node deletes its orphans after the lift, so none accounts for them.
	r.State.Fences = append(r.State.Fences, fence)
	slices.SortFunc(r.State.Fences, func(left, right metadata.Fence) int { return cmp.Compare(left.Epoch, right.Epoch) })
}

// hasOpenGrants reports whether no successor of epoch has closed its grants. No fence of epoch can have lifted until then.
func hasOpenGrants(state *metadata.State, epoch uint64) bool {
	return slices.ContainsFunc(state.Grants, func(grant metadata.Grant) bool { return grant.Epoch == epoch })
}
