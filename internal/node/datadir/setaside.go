package datadir

import (
	"encoding/json"
	"errors"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"time"

	"github.com/tervola/quorate/internal/node/repair"
)

const (
	rejectedLayout = "rejected-20060102T150405.000000Z"
	reasonName     = "reason.json"
)

// Reason says why files were set aside, and until when.
type Reason struct {
	Cause string `json:"cause"`
	// NeedsOperator says that the files may hold the only copy of acknowledged writes that the cluster will not
	// merge. The node never deletes them.
	NeedsOperator bool `json:"needs_operator"`
	// UnmergedEpochs is repair.Plan.Unmerged.
	UnmergedEpochs repair.EpochRange `json:"unmerged_epochs"`
	// IsClusterChange says that Directory.ChangeCluster has set the files aside. They still describe the log and the store
	// until the node has control records of the new cluster.
	IsClusterChange bool `json:"cluster_change,omitempty"`
}

// Rejected is one rejected-TIME directory. It has the layout of "current", with only the files that were set aside.
// Those of a separate log stay on its disk, in a directory of the same name to which "log" is a link.
type Rejected struct {
	// Path is empty until the first file is moved.
	Path   string
	Reason Reason
	root   string
	// logDirectory is that of the Directory.
	logDirectory string
}

// PrepareRejected returns a directory that is created when it receives its first file.
func (d *Directory) PrepareRejected(reason Reason) *Rejected {
	return &Rejected{Reason: reason, root: d.Path, logDirectory: d.logDirectory}
}

// Move durably moves a file or directory out of "current". It does nothing if path does not exist.
func (r *Rejected) Move(path string) error {
	if _, err := os.Stat(path); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	relativePath, err := filepath.Rel(filepath.Join(r.root, currentName), path)
	if err == nil && r.Path == "" {
		err = r.create()
	}
	if err != nil {
		return err
	}
	if filepath.Dir(relativePath) == logName {
		if err := r.linkLog(); err != nil {
			return err
		}
	}
	target := filepath.Join(r.Path, relativePath)
	if err := errors.Join(os.MkdirAll(filepath.Dir(target), 0o700), syncDirectory(r.Path)); err != nil {
		return err
	}
	return renameDurably(path, target)
}

// linkLog prepares a directory beside a separate log, since no file can be renamed to another disk.
func (r *Rejected) linkLog() error {
	link := filepath.Join(r.Path, logName)
	logPath, err := findLogTarget(GetLogPath(r.root))
	if logPath == "" || isPresent(link) {
		return err
	}
	target := filepath.Join(filepath.Dir(logPath), filepath.Base(r.Path))
	if err := errors.Join(os.Mkdir(target, 0o700), syncDirectory(filepath.Dir(target))); err != nil {
		return err
	}
	if err := recordLogOwner(r.root, target); err != nil {
		return err
	}
	return createLink(target, link)
}

// moveLog moves a separate log file by file, oldest first, so that its link never lacks a target.
func (r *Rejected) moveLog() error {
	link := GetLogPath(r.root)
	target, err := findLogTarget(link)
	if !isLogName(filepath.Base(target)) {
		return errors.Join(err, r.Move(link))
	}
	entries, err := os.ReadDir(link)
	for i := 0; err == nil && i < len(entries); i++ {
		if entries[i].Name() != logOwnerName {
			err = r.Move(filepath.Join(link, entries[i].Name()))
		}
	}
	if err == nil {
		err = ignoreNotExist(os.Remove(filepath.Join(link, logOwnerName)))
	}
	if err != nil {
		return err
	}
	if err := errors.Join(os.Remove(link), syncDirectory(filepath.Dir(link))); err != nil {
		return err
	}
	return os.Remove(target)
}

// Remove deletes the directory, with its part on the log's disk if this process uses that log directory.
func (r *Rejected) Remove() error {
	target, err := findLogTarget(r.GetLogPath())
	if err == nil && isRejectedName(filepath.Base(target)) && r.usesLogDirectory(filepath.Dir(target)) {
		if mayAdoptLog(r.root, r.GetLogPath()) {
			err = removeOwnedFiles(target)
		}
		if os.Remove(target) == nil { // It fails for a directory that has files.
			err = errors.Join(err, syncDirectory(filepath.Dir(target)))
		}
	}
	if err != nil {
		return err
	}
	return os.RemoveAll(r.Path)
}

// usesLogDirectory reports whether LockWithLog was given path, or has kept an operator's own link that leads into it.
func (r *Rejected) usesLogDirectory(path string) bool {
	target, _ := findLogTarget(GetLogPath(r.root))
	return isSameFile(path, r.logDirectory) || (target != "" && isSameFile(path, filepath.Dir(target)))
}

// removeOwnedFiles empties target. The owner's record goes last, so that an interrupted call can be repeated.
func removeOwnedFiles(target string) error {
	entries, err := os.ReadDir(target)
	for _, entry := range entries {
		if entry.Name() != logOwnerName {
			err = errors.Join(err, os.RemoveAll(filepath.Join(target, entry.Name())))
		}
	}
	if err != nil {
		return err
	}
	return os.Remove(filepath.Join(target, logOwnerName))
}

// MoveAll moves the control records, the log, the store and their origin.
func (r *Rejected) MoveAll() error {
	err := r.Move(GetControlPath(r.root))
	if err == nil {
		err = r.moveLog()
	}
	if err == nil {
		err = r.Move(GetStorePath(r.root))
	}
	if err == nil {
		err = r.Move(getOriginPath(r.root))
	}
	return err
}

func (r *Rejected) create() error {
	r.Path = filepath.Join(r.root, time.Now().UTC().Format(rejectedLayout))
	encoded, err := json.MarshalIndent(r.Reason, "", "  ")
	if err := errors.Join(err, os.Mkdir(r.Path, 0o700), syncDirectory(r.root)); err != nil {
		return err
	}
	return replaceFile(filepath.Join(r.Path, reasonName), append(encoded, '\n'))
}

// GetControlPath returns where the directory has control records, if it has any.
func (r *Rejected) GetControlPath() string { return filepath.Join(r.Path, controlName) }

// GetLogPath returns where the directory has log files, if it has any.
func (r *Rejected) GetLogPath() string { return filepath.Join(r.Path, logName) }

// GetStorePath returns where the directory has a store, if it has one.
func (r *Rejected) GetStorePath() string { return filepath.Join(r.Path, storeName) }

// MeasureSize returns the size of the files that it can read.
func (r *Rejected) MeasureSize() uint64 {
	size := measureFiles(r.Path)
	if target, _ := findLogTarget(filepath.Join(r.Path, logName)); target != "" {
		size += measureFiles(target)
	}
	return size
}

func measureFiles(directory string) (size uint64) {
	_ = filepath.WalkDir(directory, func(_ string, entry fs.DirEntry, _ error) error {
		if entry == nil || !entry.Type().IsRegular() {
			return nil
		}
		if info, err := entry.Info(); err == nil {
			size += uint64(info.Size())
		}
		return nil
	})
	return size
}

// ListRejected returns the rejected-TIME directories, oldest first.
func (d *Directory) ListRejected() (directories []Rejected, err error) {
	entries, err := os.ReadDir(d.Path)
	for _, entry := range entries {
		if isRejectedName(entry.Name()) {
			path := filepath.Join(d.Path, entry.Name())
			directories = append(directories, Rejected{Path: path, Reason: readReason(path), root: d.Path, logDirectory: d.logDirectory})
		}
	}
	return directories, err
}

func isRejectedName(name string) bool {
	_, err := time.Parse(rejectedLayout, name)
	return err == nil
}

func readReason(directory string) (reason Reason) {
	data, err := os.ReadFile(filepath.Join(directory, reasonName))
	switch {
	case errors.Is(err, os.ErrNotExist): // Release 0.1.0 wrote none.
		return Reason{UnmergedEpochs: repair.EpochRange{Last: math.MaxUint64}}
	case err != nil || json.Unmarshal(data, &reason) != nil:
		return Reason{Cause: reasonName + " is unreadable", NeedsOperator: true}
	}
	return reason
}
