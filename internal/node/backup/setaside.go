package backup

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/control/filedisk"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/node/datadir"
	"github.com/tervola/quorate/internal/storage/wal"
)

// checkSetAside fails if a survivor's rejected-* directory holds entries that the recovery would omit. A node sets
// files aside only if they are damaged or do not continue its store, so no consistent state can be built from them.
func (r *Recovery) checkSetAside() (err error) {
	for _, s := range r.survivors {
		for _, rejected := range s.setAside {
			ends, readErr := listSetAsideEnds(&rejected, r.State.ClusterID)
			if readErr != nil {
				err = errors.Join(err, fmt.Errorf("examine the set-aside files in %s: %w", rejected.Path, readErr))
			} else if last := r.findLastOmitted(ends); last != (api.Position{}) {
				err = errors.Join(err, fmt.Errorf("the set-aside files in %s hold writes up to %v that the recovery, which "+
					"reaches %v, cannot use (%s). Add a survivor that has them, or restore from a backup and an archive. "+
					"To give them up, move that directory out of the data directory",
					rejected.Path, last, r.Position, rejected.Reason.Cause))
			}
		}
	}
	return err
}

// listSetAsideEnds returns the last positions of the store, and of each epoch in the log and the orphan logs.
func listSetAsideEnds(rejected *datadir.Rejected, clusterID string) ([]api.Position, error) {
	info := filedisk.ReadDamaged(rejected.GetControlPath())
	if info != nil && info.Membership.ClusterID != clusterID {
		return nil, nil
	}
	inspection, err := wal.InspectLog(rejected.GetLogPath(), wal.Options{})
	if err != nil {
		return nil, err
	}
	ends := inspection.Orphans
	for _, run := range inspection.Runs {
		ends = slices.Concat(ends, []api.Position{run.Base}, run.EpochEnds)
	}
	// A damaged store may not open, and its log may be empty. The disk stamp says how far the two reached.
	if _, err := os.Stat(rejected.GetStorePath()); err == nil && info != nil {
		ends = append(ends, info.Extent.Last)
	}
	return ends, nil
}

// findLastOmitted returns the last position up to any of ends that the history or a fence includes, but the recovery
// does not; or zero.
func (r *Recovery) findLastOmitted(ends []api.Position) (last api.Position) {
	history := r.State.History
	for _, end := range ends {
		fork, isInHistory := history.FindEnd(end.Epoch)
		isOmitted := len(history) == 0 || end.Epoch > history[len(history)-1].Epoch || r.isOrphanOmitted(end)
		if isInHistory && !isOmitted {
			end.Index = min(end.Index, fork)
			isOmitted = end.Index > r.Position.Index
		}
		if isOmitted && last.Less(end) {
			last = end
		}
	}
	return last
}

// isOrphanOmitted reports whether position lies behind a fence, and beyond what is merged of it.
func (r *Recovery) isOrphanOmitted(position api.Position) bool {
	return r.State.FindFence(position.Epoch) != nil && slices.ContainsFunc(r.Losses, func(loss metadata.Loss) bool {
		return loss.Epoch == position.Epoch && loss.LastIndex == 0 && loss.AfterIndex < position.Index
	})
}
