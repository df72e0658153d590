package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/control"
	"github.com/tervola/quorate/internal/control/filedisk"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/node/datadir"
	"github.com/tervola/quorate/internal/storage"
	"github.com/tervola/quorate/internal/storage/wal"
)

// setAsideFiles describes a rejected-* directory of a survivor's cluster.
type setAsideFiles struct {
	datadir.Rejected
	// control is nil if the directory has no readable control records.
	control    *control.DiskInfo
	inspection *wal.Inspection
	// isUsed says that a run of its log has extended the survivor's.
	isUsed bool
}

// extendedLog reads its frames from a set-aside run.
type extendedLog struct {
	storage.Log
	inspection *wal.Inspection
	runOffset  int
}

func (l extendedLog) Read(index uint64, maxBytes int) ([]logentry.Frame, error) {
	return l.inspection.ReadRun(l.runOffset, index, maxBytes)
}

// inspectSetAside omits the directories of other clusters.
func (s *survivor) inspectSetAside(directories []datadir.Rejected) (err error) {
	for _, rejected := range directories {
		files := &setAsideFiles{Rejected: rejected, control: filedisk.ReadDamaged(rejected.GetControlPath())}
		if files.control != nil && files.control.Membership.ClusterID != s.State.ClusterID {
			continue
		}
		if files.inspection, err = wal.InspectLog(rejected.GetLogPath(), wal.Options{}); err != nil {
			return fmt.Errorf("examine the set-aside files in %s: %w", rejected.Path, err)
		}
		s.setAside = append(s.setAside, files)
	}
	return nil
}

// extendLog uses the set-aside runs that continue the store beyond the log. A repair sets aside the frames before a gap
// if they are committed, and expects them from peers. Files that need an operator may be of another history.
func (s *survivor) extendLog() error {
	applied := s.store.GetApplied()
	for _, files := range s.setAside {
		for offset, run := range files.inspection.Runs {
			isOfHistory := files.control != nil && !files.Reason.NeedsOperator && s.State.History.Contains(run.GetLast())
			last := slices.MaxFunc([]api.Position{applied, s.logState.Last}, func(left, right api.Position) int {
				return cmp.Compare(left.Index, right.Index)
			})
			if !isOfHistory || !run.Contains(applied) || !run.Contains(last) || last == run.GetLast() {
				continue
			}
			files.isUsed = true
			s.log = extendedLog{s.log, files.inspection, offset}
			s.logState.Last, s.logState.Headers = run.GetLast(), nil
			frames := frameRange{applied.Index, run.GetLast(), s.log.Read}
			if err := frames.visitFrames(context.Background(), func(frame *logentry.Frame) error {
				s.logState.Headers = append(s.logState.Headers, frame.Header)
				return nil
			}); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkSetAside fails if a survivor's rejected-* directory holds entries that the recovery would omit, unless it has
// used that directory up to its damage. No consistent state can be built from what follows a gap or a damaged store.
func (r *Recovery) checkSetAside() (err error) {
	for _, s := range r.survivors {
		for _, files := range s.setAside {
			switch last := r.findLastOmitted(files.listEnds()); {
			case last == api.Position{}:
			case files.isUsed:
				r.inputWarnings = append(r.inputWarnings, fmt.Sprintf(
					"the set-aside files in %s are used up to their damage; their later writes, up to %v, are omitted",
					files.Path, last))
			default:
				err = errors.Join(err, fmt.Errorf("the set-aside files in %s hold writes up to %v that the recovery, which "+
					"reaches %v, cannot use (%s). Add a survivor that has them, or restore from a backup and an archive. "+
					"To give them up, move that directory out of the data directory",
					files.Path, last, r.Position, files.Reason.Cause))
			}
		}
	}
	return err
}

// listEnds returns the last positions of the store, and of each epoch in the log and the orphan logs.
func (f *setAsideFiles) listEnds() []api.Position {
	ends := f.inspection.Orphans
	for _, run := range f.inspection.Runs {
		ends = slices.Concat(ends, []api.Position{run.Base}, run.EpochEnds)
	}
	// A damaged store or segment may not open. The disk stamp says how far they reached.
	for _, path := range []string{f.GetStorePath(), f.GetLogPath()} {
		if _, err := os.Stat(path); err == nil && f.control != nil {
			ends = slices.Concat(ends, []api.Position{f.control.Extent.Last})
		}
	}
	return ends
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
