// Package repair decides what becomes of a node's files after damage or a failed disk check. The server and the
// simulator examine their own disks, and carry out the same Plan.
//
// Three facts shape the policy. The store is a committed prefix, so it is worth keeping but never unique. Any
// intact run of frames is part of some leader's log, so a new incarnation can keep it and reconcile it like the
// log of a node that was merely down. And only the control records make a node an incarnation, so starting a
// new one takes no more than setting them aside.
//
// The incarnation continues if the node still holds everything that it has confirmed and voted for. Otherwise a
// new one starts, with whatever is intact. If that is the whole log, the new incarnation inherits its
// predecessor's last stamp, with which it can lift a fence (see metadata.Fence).
package repair

import (
	"errors"
	"math"
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/control"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage"
)

// maxInheritedStamps bounds a Lineage. Only an incarnation that a fence awaits matters.
const maxInheritedStamps = 8

// Lineage is what data files have inherited from earlier incarnations. It is stored beside them.
type Lineage struct {
	// Stamps holds the last stamp of each incarnation whose whole log the files hold.
	Stamps []metadata.Stamp
	// Extent is what the files held when Stamps was last changed. It stands in for the disk stamp until the new
	// incarnation has one.
	Extent metadata.Extent
	// DamagedIncarnation, unless 0, has lost a part of its log to damage or an old image.
	DamagedIncarnation uint64 `json:",omitempty"`
}

// GetLastStamp returns control.Config.InheritedStamp.
func (l *Lineage) GetLastStamp() metadata.Stamp {
	if len(l.Stamps) == 0 {
		return metadata.Stamp{}
	}
	return l.Stamps[len(l.Stamps)-1]
}

// Findings describes a stopped node's files.
type Findings struct {
	// Rejection is the argument of control.Config.OnDiskRejected, or nil.
	Rejection error
	// Control is what can be read of the control records, or nil.
	Control          *control.DiskInfo
	IsControlDamaged bool
	// Applied is the store's position, unless IsStoreDamaged.
	Applied        api.Position
	IsStoreDamaged bool
	Log            storage.LogInspection
	Lineage        Lineage
}

// Plan is carried out in the order of its fields, so that after a crash between two steps the node never claims
// more than it holds. A damaged store is set aside before the log is repaired.
type Plan struct {
	Lineage Lineage
	// StartsIncarnation says that the control records are set aside.
	StartsIncarnation bool
	Log               storage.LogRepair
	// Unmerged holds the epochs of which the set-aside files may have entries that are nowhere else.
	Unmerged EpochRange
}

// Decide returns the plan that keeps the most.
func Decide(findings *Findings) Plan {
	log, info := &findings.Log, findings.Control
	plan := Plan{Lineage: findings.Lineage, Log: selectRun(findings)}
	expected := findings.Lineage.Extent
	if info != nil {
		expected = info.Extent
	}
	held, isWhole := measureLog(log, plan.Log)
	// The inspection takes a newest segment without a readable header for the spare. The stamp may show that it was the
	// tail.
	isWhole = isWhole && held.CheckCovers(expected) == nil
	if !isWhole {
		plan.Unmerged = EpochRange{First: plan.Log.Applied.Epoch, Last: math.MaxUint64}
		if log.AreOrphansLost {
			plan.Unmerged.First = 0
		}
		if info != nil && info.State != nil && !findings.IsControlDamaged {
			plan.Unmerged.Last = info.State.Epoch
		}
	}
	isRefuted := findings.Rejection != nil && !errors.Is(findings.Rejection, control.ErrReplaced)
	isComplete := isWhole && !isRefuted
	plan.StartsIncarnation = !isComplete || findings.Rejection != nil || findings.IsControlDamaged ||
		plan.Log.OrphanedRun != storage.NoRun
	switch {
	case !isComplete:
		plan.Lineage = Lineage{DamagedIncarnation: findings.Lineage.DamagedIncarnation}
		if info != nil {
			plan.Lineage.DamagedIncarnation = info.Incarnation
		}
	case plan.StartsIncarnation:
		plan.Lineage = inherit(findings, plan.Log, held)
	}
	return plan
}

// selectRun keeps the latest run that continues the store. Without one, it saves the uncommitted frames of the
// latest run that lacks only committed ones. The runs that follow either are detached.
func selectRun(findings *Findings) storage.LogRepair {
	selection := storage.LogRepair{KeptRun: storage.NoRun, OrphanedRun: storage.NoRun}
	if !findings.IsStoreDamaged {
		selection.Applied = findings.Applied
	}
	for offset, run := range slices.Backward(findings.Log.Runs) {
		// A log is trimmed only up to what its store had applied.
		isBaseCommitted := run.Base.Index <= run.CommitIndex || (offset == 0 && findings.IsStoreDamaged)
		switch {
		case run.Contains(selection.Applied):
			selection.KeptRun = offset
			return selection
		case selection.Applied.Index < run.Base.Index && isBaseCommitted:
			selection.OrphanedRun = offset
			return selection
		case selection.Applied.Index < run.Base.Index:
			selection.DetachedRuns = slices.Insert(selection.DetachedRuns, 0, offset)
		}
	}
	return selection
}

// measureLog returns how far the selected frames reach, and whether they include all uncommitted ones of the log.
func measureLog(log *storage.LogInspection, selection storage.LogRepair) (held metadata.Extent, isWhole bool) {
	held = metadata.Extent{Last: selection.Applied, Orphans: log.Orphans}
	last, selected := len(log.Runs)-1, max(selection.KeptRun, selection.OrphanedRun)
	if selected != storage.NoRun {
		held.Last = log.Runs[selected].GetLast()
		held.EpochEnds = log.Runs[selected].EpochEnds
	}
	// A log that ends below the store was about to be reset, after a checkpoint had been installed.
	hasLastRun := selected == last || log.Runs[last].GetLast().Index < selection.Applied.Index
	return held, hasLastRun && !log.IsEndLost && !log.AreOrphansLost
}

// inherit returns the lineage of a new incarnation that keeps the whole log.
func inherit(findings *Findings, selection storage.LogRepair, held metadata.Extent) Lineage {
	stamps := slices.Clone(findings.Lineage.Stamps)
	if findings.Control != nil {
		stamps = append(stamps, findings.Control.Stamp)
	}
	extent := metadata.Extent{Last: held.Last, Orphans: held.Orphans}
	if selection.OrphanedRun != storage.NoRun {
		run := &findings.Log.Runs[selection.OrphanedRun]
		ends := slices.DeleteFunc(slices.Clone(run.EpochEnds), func(end api.Position) bool {
			return end.Index <= run.GetOrphanBase()
		})
		extent = metadata.Extent{Last: selection.Applied, Orphans: slices.Concat(held.Orphans, ends)}
	}
	stamps = stamps[max(len(stamps)-maxInheritedStamps, 0):]
	return Lineage{Stamps: stamps, Extent: extent, DamagedIncarnation: findings.Lineage.DamagedIncarnation}
}
