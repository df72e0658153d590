package sim

import (
	"errors"
	"maps"
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/control"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/node/repair"
	"github.com/tervola/quorate/internal/storage"
)

// fileDamage is what the server's examination of a stopped node's files would find.
type fileDamage struct {
	// rejection is the argument of control.Config.OnDiskRejected, or nil.
	rejection                        error
	isControlDamaged, isStoreDamaged bool
	// The log's frames at the offsets [gapStart, gapEnd) are unreadable.
	gapStart, gapEnd int
	areOrphansLost   bool
}

// rejectedFiles models one rejected-TIME directory. It is immutable.
type rejectedFiles struct {
	frames   []logentry.Frame
	unmerged repair.EpochRange
}

// repairDisk carries out the production policy's plan for the stopped node.
func (n *node) repairDisk(damage fileDamage) {
	s, d := n.simulation, n.disk
	info, err := readControlDisk(d.control)
	data, storeErr := d.store.Open()
	if !s.checkError("read the disk of "+n.name, errors.Join(err, storeErr)) {
		return
	}
	inspection, runs := d.log.inspectFiles(damage)
	plan := repair.Decide(&repair.Findings{
		Rejection: damage.rejection, Control: info, IsControlDamaged: damage.isControlDamaged,
		Applied: data.GetApplied(), IsStoreDamaged: damage.isStoreDamaged, Log: inspection, Lineage: d.lineage,
	})
	s.tracef("%s: repair %+v", n, plan)
	if plan.StartsIncarnation {
		maps.DeleteFunc(n.vanishedWrites, func(_ *loggedWrite, incarnation uint64) bool {
			return info != nil && incarnation == info.Incarnation
		})
		d.lineage = plan.Lineage
		d.control = control.NewMemoryDisk()
		n.recordIncarnationLoss()
	}
	if damage.isStoreDamaged {
		d.store = newDisk(n).store
	}
	setAside := d.log.repair(plan.Log, inspection, runs)
	d.rejected = append(slices.Clip(d.rejected), rejectedFiles{setAside, plan.Unmerged})
	switch {
	case !plan.StartsIncarnation:
		s.countEvent("disk_repaired_in_place")
	case len(plan.Lineage.Stamps) > 0:
		s.countEvent("whole_log_inherited")
	default:
		s.countEvent("part_of_log_inherited")
	}
}

func (n *node) repairRejectedDisk(reason error) {
	if !errors.Is(reason, control.ErrReplaced) {
		n.disk.intactIncarnations = nil
	}
	n.hasOldDisk = false
	n.isRolledBack = false
	// Any disk of a replaced incarnation is rejected, so that rejection alone does not reveal a rollback.
	if !errors.Is(reason, control.ErrReplaced) || n.isRollbackEvident {
		n.recordNoticedRollback(reason)
	} else if n.lossImage == n.disk {
		n.recordUnnoticedImage(reason)
	}
	n.lossImage = nil
	n.rolledBackWrites = nil
	n.isRollbackEvident = false
	n.recordRefutedImage(reason)
	n.repairDisk(fileDamage{rejection: reason})
}

// recordIncarnationLoss records that the current incarnation will not run again.
func (n *node) recordIncarnationLoss() {
	if member := n.getMember(); member != nil {
		n.lostIncarnation = member.Incarnation
	} else {
		n.lostIncarnation = max(n.lostIncarnation, 1) // A departing member's vote is lost with its disk.
	}
}

// releaseRejectedFiles deletes what the server would.
func (d *disk) releaseRejectedFiles(view *metadata.View) {
	if len(d.rejected) > 0 {
		d.rejected = slices.DeleteFunc(slices.Clone(d.rejected), func(r rejectedFiles) bool {
			return repair.IsReleased(r.unmerged, view)
		})
	}
}

// inspectFiles returns what wal.InspectLog would, and the frames of each run.
func (l *modelLog) inspectFiles(damage fileDamage) (inspection storage.LogInspection, runs [][]logentry.Frame) {
	addRun := func(base api.Position, frames []logentry.Frame) {
		run := storage.LogRun{Base: base}
		if base == l.resetBase {
			run.CommitIndex = base.Index
		}
		for i := range frames {
			run.AddFrame(&frames[i].Header)
		}
		inspection.Runs = append(inspection.Runs, run)
		runs = append(runs, frames)
	}
	switch {
	case damage.gapStart == damage.gapEnd:
		addRun(l.base, l.frames)
	case damage.gapEnd == len(l.frames):
		addRun(l.base, l.frames[:damage.gapStart])
		inspection.IsEndLost = true
	default:
		addRun(l.base, l.frames[:damage.gapStart])
		addRun(l.frames[damage.gapEnd-1].Last(), l.frames[damage.gapEnd:])
	}
	inspection.AreOrphansLost = damage.areOrphansLost
	for _, epoch := range slices.Sorted(maps.Keys(l.orphans)) {
		inspection.Orphans = append(inspection.Orphans, l.orphans[epoch][len(l.orphans[epoch])-1].Last())
	}
	return inspection, runs
}

// repair does what wal.Inspection.Repair would, and returns the frames that it sets aside.
func (l *modelLog) repair(
	plan storage.LogRepair, inspection storage.LogInspection, runs [][]logentry.Frame,
) []logentry.Frame {
	var setAside []logentry.Frame
	l.base = plan.Applied
	l.frames = nil
	for offset, frames := range runs {
		if offset == plan.KeptRun {
			l.base = inspection.Runs[offset].Base
			l.frames = slices.Clone(frames)
			continue
		}
		setAside = append(setAside, frames...)
		for _, frame := range frames {
			if slices.Contains(plan.ListOrphanedRuns(), offset) && frame.LastIndex > inspection.Runs[offset].GetOrphanBase() {
				l.addOrphan(frame)
			}
		}
	}
	if plan.KeptRun == storage.NoRun {
		l.resetBase = plan.Applied
		// A crash may have come between the installation of a checkpoint and the reset of the log.
		l.node.simulation.oracle.observeCheckpoint(l.node, plan.Applied)
	}
	return setAside
}

// holdsWrite reports whether any file of the disk has the entry at version.
func (d *disk) holdsWrite(version api.Position) bool {
	frames := slices.Concat(d.log.frames, d.log.orphans[version.Epoch], d.log.setAside)
	for _, rejected := range d.rejected {
		frames = append(frames, rejected.frames...)
	}
	return containsPosition(frames, version)
}

func containsPosition(frames []logentry.Frame, position api.Position) bool {
	return slices.ContainsFunc(frames, func(frame logentry.Frame) bool {
		return frame.Epoch == position.Epoch && frame.FirstIndex <= position.Index && position.Index <= frame.LastIndex
	})
}
