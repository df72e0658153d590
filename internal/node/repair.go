package node

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/control"
	"github.com/tervola/quorate/internal/control/filedisk"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/node/datadir"
	"github.com/tervola/quorate/internal/node/repair"
	"github.com/tervola/quorate/internal/storage"
	"github.com/tervola/quorate/internal/storage/diskio"
	"github.com/tervola/quorate/internal/storage/kvstore"
	"github.com/tervola/quorate/internal/storage/wal"
)

// Causes of a repair, besides storage.ErrCorrupt and storage.ErrDiverged.
var (
	// errDiskRejected wraps the argument of control.Config.OnDiskRejected.
	errDiskRejected = errors.New("disk check failed")
	// errControlDamaged tells the storage.ErrCorrupt of the control files from that of the store.
	errControlDamaged = errors.New("cannot read the control files")
	errOtherLog       = fmt.Errorf("%w: the log directory or the data directory is an old image", errDiskRejected)
	errUnknownOrigin  = errors.New("the log or the store has no control records, and its cluster is unknown")
)

func needsRepair(err error) bool {
	return errors.Is(err, storage.ErrCorrupt) || errors.Is(err, storage.ErrDiverged) ||
		errors.Is(err, errDiskRejected) || errors.Is(err, errUnknownOrigin)
}

func isDivergence(err error) bool {
	return errors.Is(err, storage.ErrDiverged) || errors.Is(err, control.ErrForked)
}

func markControlDamage(err error) error {
	if errors.Is(err, control.ErrCorrupt) {
		return fmt.Errorf("%w: %w", errControlDamaged, err)
	}
	return err
}

// repairFiles makes the files usable again after cause has ended an instance. It deletes nothing.
func (n *node) repairFiles(cause error) error {
	root := n.directory.Path
	origin, err := n.directory.ReadOrigin()
	if err := errors.Join(err, n.directory.CheckLogIsMounted()); err != nil {
		return err
	}
	findings := repair.Findings{
		Control: filedisk.ReadDamaged(datadir.GetControlPath(root)), IsControlDamaged: errors.Is(cause, errControlDamaged),
		Lineage: origin.Lineage,
	}
	if info := findings.Control; info != nil {
		origin.ClusterID = info.Membership.ClusterID
		origin.Name = info.Name
	}
	if isDivergence(cause) {
		if err := n.saveDivergence(cause, origin.ClusterID); err != nil {
			return err
		}
	}
	if isDivergence(cause) || (origin.ClusterID == "" && n.directory.HasData()) {
		return n.setEverythingAside(cause)
	}
	if origin.HasOtherLog {
		findings.Rejection = errOtherLog
	} else if errors.Is(cause, errDiskRejected) {
		findings.Rejection = cause
	}
	inspection, err := n.examineData(cause, &findings)
	if err != nil {
		return err
	}
	plan := repair.Decide(&findings)
	rejected := n.directory.PrepareRejected(datadir.Reason{Cause: cause.Error(), UnmergedEpochs: plan.Unmerged})
	origin.Lineage = plan.Lineage
	if len(plan.Lineage.Stamps) == 0 {
		origin.Generation = rand.Uint64()
	}
	if plan.StartsIncarnation {
		err = n.directory.WriteOrigin(origin)
	}
	if err == nil && plan.StartsIncarnation {
		err = rejected.Move(datadir.GetControlPath(root))
	}
	if err == nil && findings.IsStoreDamaged {
		err = rejected.Move(datadir.GetStorePath(root))
	}
	if err == nil && inspection != nil {
		err = inspection.Repair(plan.Log, rejected.Move)
	}
	if err != nil {
		return err
	}
	if errors.Is(cause, control.ErrDemoted) && len(plan.Lineage.Stamps) > 0 && !findings.IsStoreDamaged {
		n.logger.Info("rejoining as a read replica, with the same log and store")
		return nil
	}
	n.metrics.countEvent("disk_repaired")
	if plan.StartsIncarnation {
		n.metrics.countEvent("disk_set_aside")
	}
	n.logger.Error("repaired the data directory", "cause", cause, "set_aside", rejected.Path,
		"store_kept", !findings.IsStoreDamaged, "new_incarnation", plan.StartsIncarnation,
		"log_is_complete", !plan.StartsIncarnation || len(plan.Lineage.Stamps) > 0)
	return nil
}

// examineData fills in what findings says about the log and the store. It returns nil on a node without them.
func (n *node) examineData(cause error, findings *repair.Findings) (*wal.Inspection, error) {
	if !n.directory.HasData() {
		return nil, nil
	}
	// Reading a whole store can take hours, so the error's source decides. The scrubber finds other damage later.
	findings.IsStoreDamaged = errors.Is(cause, storage.ErrCorrupt) && !errors.Is(cause, storage.ErrLogCorrupt) &&
		!findings.IsControlDamaged
	if !findings.IsStoreDamaged {
		var err error
		findings.Applied, err = n.readAppliedPosition()
		findings.IsStoreDamaged = errors.Is(err, storage.ErrCorrupt)
		if err != nil && !findings.IsStoreDamaged {
			return nil, err
		}
	}
	inspection, err := wal.InspectLog(datadir.GetLogPath(n.directory.Path), n.getLogOptions())
	if err != nil {
		return nil, err
	}
	findings.Log = inspection.LogInspection
	return inspection, nil
}

func (n *node) readAppliedPosition() (api.Position, error) {
	data, err := n.openStore(0, func() *metadata.View { return nil })
	if err != nil {
		return api.Position{}, err
	}
	return data.GetApplied(), data.Close()
}

// openStore takes a function that returns the node's view of the cluster, or nil.
func (n *node) openStore(minAppliedIndex uint64, getView func() *metadata.View) (*kvstore.Store, error) {
	options := n.options.Store
	options.RequiresOldFormat = func() bool {
		view := getView()
		return view == nil || view.State.GetClusterVersion() < api.ClusterVersion5
	}
	options.ListScannedTables = func() []api.TableID {
		if view := getView(); view != nil {
			return view.State.ListNonUniqueIndexes()
		}
		return nil
	}
	options.Budget = &n.ioBudget
	options.Logger = n.logger
	options.MinAppliedIndex = minAppliedIndex
	return kvstore.Open(datadir.GetStorePath(n.directory.Path), options)
}

func (n *node) getLogOptions() wal.Options {
	options := n.options.Log
	options.Budget = &n.ioBudget
	options.GetUsableBytes = func() int64 { return n.measureSpace(n.getLogDiskPath()).getUsableBytes() }
	options.OnCorrection = func(path string, offset int64) {
		n.metrics.countEvent("log_byte_corrected")
		n.logger.Error("corrected a wrong byte in the log; check the disk", "path", path, "block_offset", offset)
	}
	options.SetAside = func(path string) error {
		cause := "an operator declared these writes lost, and their orphan log turned up afterwards"
		return n.directory.PrepareRejected(datadir.Reason{Cause: cause, NeedsOperator: true}).Move(path)
	}
	return options
}

// setEverythingAside keeps files that are of no use to this cluster, but may be the only record of another history.
func (n *node) setEverythingAside(cause error) error {
	rejected := n.directory.PrepareRejected(datadir.Reason{Cause: cause.Error(), NeedsOperator: true})
	if err := rejected.MoveAll(); err != nil {
		return err
	}
	if isDivergence(cause) {
		n.metrics.countEvent("history_diverged")
	}
	n.metrics.countEvent("disk_set_aside")
	n.logger.Error("set all files aside for an operator; rejoining as a new incarnation",
		"cause", cause, "set_aside", rejected.Path)
	return nil
}

// checkOrigin compares the origin of the data files with the cluster that the node is about to take part in, and
// records it if it is absent. hasControl says that the control records, which are then the authority, name it.
func (n *node) checkOrigin(clusterID string, hasControl bool) (repair.Lineage, error) {
	hasSeparateLog, err := n.directory.HasSeparateLog()
	if err != nil {
		return repair.Lineage{}, err
	}
	origin, err := n.directory.ReadOrigin()
	switch {
	case origin.HasOtherLog:
		return repair.Lineage{}, errOtherLog
	case err != nil || (origin.ClusterID == clusterID && origin.Name == n.self.Name):
		return origin.Lineage, err
	case !hasControl && n.directory.HasData(), origin.ClusterID != "" && hasSeparateLog:
		return repair.Lineage{}, fmt.Errorf("%w: %s holds data of node %q of cluster %s, not of node %q of cluster %s",
			control.ErrForeignDisk, n.directory.Path, origin.Name, cmp.Or(origin.ClusterID, "unknown"),
			n.self.Name, clusterID)
	}
	err = n.directory.WriteOrigin(datadir.Origin{ClusterID: clusterID, Name: n.self.Name})
	if diskio.IsOutOfSpace(err) {
		err = nil // The next start tries again.
	}
	return repair.Lineage{}, err
}
