package storage

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
)

// LogInspection describes what is intact of a log that may be damaged.
type LogInspection struct {
	// Runs is in the order of the log. Frames are missing between any two.
	Runs []LogRun
	// IsEndLost says that frames may be missing after the last run.
	IsEndLost bool
	// Orphans holds the last intact position of each orphan log, in epoch order.
	Orphans []api.Position
	// AreOrphansLost says that an orphan log has lost frames.
	AreOrphansLost bool
}

// LogRun describes consecutive intact frames.
type LogRun struct {
	// Base is the position before the first frame.
	Base api.Position
	// EpochEnds holds the frames' last position in each epoch, ascending.
	EpochEnds []api.Position
	// CommitIndex is the highest index that the run proves committed.
	CommitIndex uint64
}

// AddFrame extends the run by the frame that header describes.
func (r *LogRun) AddFrame(header *logentry.Header) {
	if count := len(r.EpochEnds); count > 0 && r.EpochEnds[count-1].Epoch == header.Epoch {
		r.EpochEnds = r.EpochEnds[:count-1]
	}
	r.EpochEnds = append(r.EpochEnds, header.Last())
	r.CommitIndex = max(r.CommitIndex, header.CommitIndex)
}

// GetLast returns the end of the last frame, or Base if there is none.
func (r *LogRun) GetLast() api.Position {
	if len(r.EpochEnds) == 0 {
		return r.Base
	}
	return r.EpochEnds[len(r.EpochEnds)-1]
}

// GetOrphanBase returns the index above which the frames of an orphaned run are kept.
func (r *LogRun) GetOrphanBase() uint64 { return max(r.Base.Index, r.CommitIndex) }

// Contains reports whether position is Base or lies in one of the frames.
func (r *LogRun) Contains(position api.Position) bool {
	for _, end := range r.EpochEnds {
		if r.Base.Index < position.Index && position.Index <= end.Index {
			return end.Epoch == position.Epoch
		}
	}
	return position == r.Base
}

// NoRun is an offset in LogInspection.Runs that selects none.
const NoRun = -1

// LogRepair says what becomes of an inspected log. Every file with frames that it does not keep is set aside.
// The intact frames of each orphan log are always kept.
type LogRepair struct {
	// Applied is the store's position. The repaired log starts at or before it.
	Applied api.Position
	// KeptRun contains Applied, and becomes the log. With NoRun the log is empty.
	KeptRun int
	// OrphanedRun is a run whose uncommitted frames join the orphan logs of their epochs, or NoRun.
	OrphanedRun int
	// DetachedRuns holds the later runs, ascending, which follow a gap that may be uncommitted. They join the orphan logs
	// too: a merge can use them if the history or another node has the missing frames.
	DetachedRuns []int
}

// ListOrphanedRuns returns OrphanedRun, unless it is NoRun, and DetachedRuns.
func (r *LogRepair) ListOrphanedRuns() []int {
	if r.OrphanedRun == NoRun {
		return r.DetachedRuns
	}
	return append([]int{r.OrphanedRun}, r.DetachedRuns...)
}
