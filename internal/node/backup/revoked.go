package backup

import (
	"context"
	"slices"

	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/engine/commit"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage/kvstore"
)

// A write without a decision takes effect in a recovery, unless a survivor shows its abort.

// isAtEpochEnd reports whether a known failover has ended the last epoch of the log exactly at Position, and
// has lost no decision.
func (r *Recovery) isAtEpochEnd(history metadata.History) bool {
	end, _ := history.FindEnd(r.Position.Epoch)
	return end == r.Position.Index && !r.hasPendingLoss
}

// listRevoked returns the writes that a known failover, or its merge, has aborted. Without one, a write that lacks its commit
// decision may have been acknowledged with that decision on nodes that are lost.
func (r *Recovery) listRevoked(ctx context.Context, old *metadata.State) ([]uint64, error) {
	if !r.isAtEpochEnd(old.History) {
		return nil, nil
	}
	inheritance := commit.NewInheritance(old, r.Position.Epoch)
	if !hasOpenGrants(old, r.Position.Epoch) {
		inheritance.AssumeLostEvidence(r.lacksFence)
	}
	if err := r.unapplied.visitFrames(ctx, inheritance.AddFrame); err != nil {
		return nil, err
	}
	aborted, suspended := inheritance.ListRevoked()
	orphanAborts, err := r.listOrphanAborts(ctx, old.History, r.Position.Epoch)
	isResumed := func(index uint64) bool { return !containsIndex(orphanAborts, index) }
	return append(aborted, slices.DeleteFunc(suspended, isResumed)...), err
}

// commitIntents commits the suspended writes. One may have been acknowledged with its copy on nodes that are lost,
// unless the log reaches the end of its epoch: then the next leader has aborted it, and the new cluster does the same.
// Those of earlier epochs wait for a merge, and commit unless an orphan aborts them.
func (r *Recovery) commitIntents(ctx context.Context, data *kvstore.Store, history metadata.History) error {
	copies, err := data.ListIntents()
	var orphanAborts []uint64
	for i := 0; err == nil && i < len(copies); i++ {
		version := copies[i].Version
		if i == 0 || copies[i-1].Version.Epoch != version.Epoch {
			orphanAborts, err = r.listOrphanAborts(ctx, history, version.Epoch)
		}
		isRevoked := version.Epoch == r.Position.Epoch && r.isAtEpochEnd(history)
		if err == nil && !isRevoked && !containsIndex(orphanAborts, version.Index) {
			r.addUndecided(version, copies[i])
			err = r.applyCopy(data, copies[i])
		}
	}
	return err
}

// listOrphanAborts returns the indexes that the survivors' frames beyond the fork of epoch abort or suspend. A merge resumes
// none of those writes.
func (r *Recovery) listOrphanAborts(ctx context.Context, history metadata.History, epoch uint64) (indexes []uint64, _ error) {
	fork, isInHistory := history.FindEnd(epoch)
	if !isInHistory || fork > r.Position.Index {
		return nil, nil
	}
	for _, s := range r.survivors {
		if s.store == nil {
			continue
		}
		orphans, err := s.findOrphans(&metadata.Fence{Epoch: epoch, AfterIndex: fork}).cutAtGap()
		if err == nil {
			err = orphans.visitFrames(ctx, func(frame *logentry.Frame) error {
				indexes = append(indexes, frame.ListSkipped()...)
				return nil
			})
		}
		if err != nil {
			return nil, err
		}
	}
	slices.Sort(indexes)
	return indexes, nil
}

func containsIndex(sortedIndexes []uint64, index uint64) bool {
	_, isFound := slices.BinarySearch(sortedIndexes, index)
	return isFound
}
