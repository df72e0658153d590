package datadir

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/tervola/quorate/internal/storage/diskio"
)

// A copy of a data directory has the original's links, and the same contents in every file. A snapshot of its file system
// can even have its path and inodes. So a link gives no right to change its target: only a start that is given that log
// directory has one. Any other process copies the log before it writes, and deletes only its own link.
//
// Each target also records its owner by inode, which a rename keeps, and a copy does not, and by path. That stops a copy
// which is given the original's log directory. See journal/log-owner.md.

// logOwnerName has the prefix originName, so that no release copies the file when it moves a log.
const logOwnerName = originName + "-owner"

// logOwner is the content of logOwnerName, in the layout of Origin's file.
type logOwner struct {
	// Path is the absolute path that the owner last had, and CurrentInode identifies its "current".
	Path         string
	CurrentInode uint64
	// LogInode identifies the directory that has the file. A copy of that has no owner.
	LogInode uint64
}

// describeOwner returns the record by which the data directory at root owns the directory at target.
func describeOwner(root, target string) (logOwner, error) {
	path, pathErr := filepath.Abs(root)
	current, currentErr := os.Stat(filepath.Join(root, currentName))
	log, logErr := os.Stat(target)
	if err := errors.Join(pathErr, currentErr, logErr); err != nil {
		return logOwner{}, err
	}
	return logOwner{path, current.Sys().(*syscall.Stat_t).Ino, log.Sys().(*syscall.Stat_t).Ino}, nil
}

// readLogOwner returns the zero logOwner if the file is damaged or absent, as it is in a log of release 0.5.0.
func readLogOwner(target string) (owner logOwner) {
	data, _ := diskio.ReadChecksummedFile(filepath.Join(target, logOwnerName))
	if encoded, isIntact := cutChecksum(data); !isIntact || json.Unmarshal(encoded, &owner) != nil {
		return logOwner{}
	}
	return owner
}

func recordLogOwner(root, target string) error {
	owner, err := describeOwner(root, target)
	if err != nil || owner == readLogOwner(target) {
		return err
	}
	return writeChecksummed(filepath.Join(target, logOwnerName), owner)
}

// isOtherDirectory reports whether the owner is not root, and has the target of root's link too. This tells an original from a
// snapshot of its file system, which has the same inodes. The original is at o.Path, or has been renamed in its parent.
func (o logOwner) isOtherDirectory(root, link string) bool {
	relativePath, err := filepath.Rel(root, link)
	if err != nil || isSameFile(o.Path, root) {
		return false
	}
	// A move renames the link in root, but not in the original.
	hasTarget := func(other string) bool {
		return isSameFile(filepath.Join(other, relativePath), link) || isSameFile(GetLogPath(other), link)
	}
	siblings, _ := os.ReadDir(filepath.Dir(o.Path)) // The parent may be on another machine.
	return hasTarget(o.Path) || slices.ContainsFunc(siblings, func(entry os.DirEntry) bool {
		path := filepath.Join(filepath.Dir(o.Path), entry.Name())
		sibling, err := describeOwner(path, link)
		return err == nil && sibling.CurrentInode == o.CurrentInode && !isSameFile(path, root) && hasTarget(path)
	})
}

// mayAdoptLog reports whether nothing shows the data directory at root to be a copy of the owner of link's target.
func mayAdoptLog(root, link string) bool {
	recorded := readLogOwner(link)
	own, err := describeOwner(root, link)
	return err == nil && recorded.Path != "" && !recorded.isOtherDirectory(root, link) &&
		(recorded.CurrentInode == own.CurrentInode || recorded.LogInode != own.LogInode)
}

// adoptLog makes d the owner of a separate log that is where LockWithLog was told, and of the set-aside logs beside it.
func (d *Directory) adoptLog() error {
	link := GetLogPath(d.Path)
	target, err := findLogTarget(link)
	if target == "" {
		return err
	}
	// A copy at the owner's own path has replaced it.
	if owner := readLogOwner(target).Path; owner != "" && !isSameFile(owner, d.Path) && !mayAdoptLog(d.Path, link) {
		return fmt.Errorf("%w: the log %s belongs to the data directory that last ran at %s, of which %s is a copy; give "+
			"the copy another --log-dir; only if it replaces that directory, delete %s",
			ErrUnpaired, target, owner, d.Path, filepath.Join(target, logOwnerName))
	}
	err = recordLogOwner(d.Path, target)
	setAside, listErr := d.ListRejected()
	for _, rejected := range setAside {
		if other, _ := findLogTarget(rejected.GetLogPath()); other != "" && filepath.Dir(other) == filepath.Dir(target) {
			err = errors.Join(err, ignoreNotExist(recordLogOwner(d.Path, other)))
		}
	}
	if diskio.IsOutOfSpace(err) {
		return listErr // The node must start on a full disk. The next start tries again.
	}
	return errors.Join(err, listErr)
}

// DetachLog replaces the link to a separate log with a copy, and releases that log unchanged.
func (d *Directory) DetachLog() error {
	link := GetLogPath(d.Path)
	target, err := findLogTarget(link)
	if target == "" {
		return err
	}
	origin, err := d.ReadOrigin()
	if err != nil {
		return err
	}
	if origin.HasOtherLog && !mayAdoptLog(d.Path, link) {
		return fmt.Errorf("%w: %s does not own the log %s, and one of them is from before a repair; point the link %s at "+
			"a copy of the log that was taken with it", ErrUnpaired, d.Path, target, link)
	}
	// The copy has no Origin of its own, so the data directory's takes what only the log's shows.
	if origin.ClusterID != "" {
		if err := writeOrigin(getOriginPath(d.Path), origin); err != nil {
			return err
		}
	}
	defer d.removeAbandonedCopy()
	if err := d.commitCopy(); err != nil {
		return fmt.Errorf("copy the log %s of %s: %w", target, d.Path, err)
	}
	return errors.Join(d.finishMove(), d.unlockLogDirectory(getLockedPath(target)))
}
