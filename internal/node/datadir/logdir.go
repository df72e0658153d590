package datadir

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// A node's log may be in a log directory, on another disk. It is then named log-ID, with a random ID, and current/log
// is a symbolic link to it. So every reader of a data directory finds the log, and the ID pairs the two disks:
//
//	A link without its target:  the log's disk is not mounted, or is another one.
//	A log without its link:     the data's disk is not mounted, is another one, or is an image from before the move.
//
// The node refuses to start in both cases. A repair would give up the intact half, and a wrong mount tends to be wrong
// on every node at once. An old image of either disk still pairs; the disk stamp and Origin.Generation reveal it.
// See journal/log-directory.md.

const logPrefix = "log-"

// ErrUnpaired reports a data directory and a log directory that do not belong together.
var ErrUnpaired = errors.New("the data directory and the log directory do not match")

// findLogTarget returns where the link at path leads, or "" if path is no link.
func findLogTarget(path string) (string, error) {
	info, err := os.Lstat(path)
	if err != nil || info.Mode()&fs.ModeSymlink == 0 {
		return "", ignoreNotExist(err)
	}
	target, err := os.Readlink(path)
	if err != nil || filepath.IsAbs(target) {
		return target, err
	}
	return filepath.Abs(filepath.Join(filepath.Dir(path), target))
}

func ignoreNotExist(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func checkPresent(path string) (bool, error) {
	_, err := os.Lstat(path)
	return err == nil, ignoreNotExist(err)
}

// isPresent is checkPresent for a caller that loses nothing if a failure counts as absence.
func isPresent(path string) bool {
	isFound, _ := checkPresent(path)
	return isFound
}

func isSameFile(firstPath, secondPath string) bool {
	first, firstErr := os.Stat(firstPath)
	second, secondErr := os.Stat(secondPath)
	return firstErr == nil && secondErr == nil && os.SameFile(first, second)
}

// listLogs returns the paths of the log-ID entries of directory, without unfinished copies.
func listLogs(directory string) (paths []string, err error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if isLogName(entry.Name()) {
			paths = append(paths, filepath.Join(directory, entry.Name()))
		}
	}
	return paths, ignoreNotExist(err)
}

// logIDLength characters of base 32 hold 80 bits.
const logIDLength = 16

func drawLogName() string { return logPrefix + rand.Text()[:logIDLength] }

func isLogName(name string) bool {
	id, hasPrefix := strings.CutPrefix(name, logPrefix)
	return hasPrefix && len(id) == logIDLength && strings.Trim(id, "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567") == ""
}

// HasSeparateLog reports whether the log is in a log directory.
func (d *Directory) HasSeparateLog() (bool, error) {
	target, err := findLogTarget(GetLogPath(d.Path))
	return target != "", err
}

// CheckLogIsMounted returns ErrUnpaired if the log is in a log directory that lacks it.
func (d *Directory) CheckLogIsMounted() error {
	link := GetLogPath(d.Path)
	target, err := findLogTarget(link)
	if target == "" {
		return err
	}
	_, err = os.Stat(target)
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return fmt.Errorf("%w: the log of %s is %s, which does not exist; mount its disk there, or point the link %s at it; "+
		"only if that disk is lost, delete the link", ErrUnpaired, d.Path, target, link)
}

// lockLogDirectory does nothing if this process already holds the lock.
func (d *Directory) lockLogDirectory(path string) error {
	isHeld := slices.ContainsFunc(d.locks, func(file *os.File) bool { return isSameFile(file.Name(), path) })
	if isHeld {
		return nil
	}
	return d.addLock("log directory", path)
}

func (d *Directory) unlockLogDirectory(path string) error {
	offset := slices.IndexFunc(d.locks, func(file *os.File) bool { return isSameFile(file.Name(), path) })
	if offset < 0 || isSameFile(path, d.Path) || isSameFile(path, d.logDirectory) {
		return nil
	}
	file := d.locks[offset]
	d.locks = slices.Delete(d.locks, offset, offset+1)
	return file.Close()
}

// lockLog finishes an interrupted move, and locks the log's directory.
func (d *Directory) lockLog() error {
	if err := d.finishMove(); err != nil {
		return err
	}
	if err := d.CheckLogIsMounted(); err != nil {
		return err
	}
	target, err := findLogTarget(GetLogPath(d.Path))
	if target == "" {
		return err
	}
	return d.lockLogDirectory(getLockedPath(target))
}

// getLockedPath returns the directory whose lock covers the log at target.
func getLockedPath(target string) string {
	if isLogName(filepath.Base(target)) {
		return filepath.Dir(target)
	}
	return target // The operator has made the link.
}

// checkRoles refuses directories that were given in each other's place.
func checkRoles(path, logDirectory string) error {
	logs, err := listLogs(path)
	switch {
	case err != nil:
		return fmt.Errorf("open data directory: %w", err)
	case len(logs) > 0:
		return fmt.Errorf("%w: %s holds %s, so it is a log directory, not a data directory", ErrUnpaired, path, logs[0])
	case logDirectory == "":
		return nil
	case isPresent(filepath.Join(logDirectory, currentName)):
		return fmt.Errorf("%w: %s is a data directory, not a log directory", ErrUnpaired, logDirectory)
	}
	return nil
}

// isWithin reports whether the absolute path is parent or lies below it.
func isWithin(path, parent string) bool {
	for ; !isSameFile(path, parent); path = filepath.Dir(path) {
		if path == filepath.Dir(path) {
			return false
		}
	}
	return true
}

// followRemount points the link at the log in d.logDirectory, if the log's disk is now mounted there. It also does
// so for a copy of a data directory whose log has been copied there.
func (d *Directory) followRemount() error {
	for _, link := range []string{GetLogPath(d.Path), d.getCurrentPath(nextLogName)} {
		target, err := findLogTarget(link)
		if err != nil {
			return err
		}
		moved := filepath.Join(d.logDirectory, filepath.Base(target))
		isThere := isPresent(moved) || isPresent(moved+temporarySuffix)
		isOwnLogPresent := isPresent(target) && (readLogOwner(target).Path == "" || mayAdoptLog(d.Path, link))
		if !isLogName(filepath.Base(target)) || isOwnLogPresent || !isThere || moved == target {
			continue
		}
		if err := createLink(moved, link); err != nil {
			return err
		}
	}
	return nil
}

// createLink atomically and durably makes link, which is absent or a link, lead to target.
func createLink(target, link string) error {
	if err := os.RemoveAll(link + temporarySuffix); err != nil {
		return err
	}
	if err := os.Symlink(target, link+temporarySuffix); err != nil {
		return err
	}
	return renameDurably(link+temporarySuffix, link)
}

// claimLogDirectory locks d.logDirectory, and checks that it holds no log but this node's.
func (d *Directory) claimLogDirectory() error {
	if isSameFile(d.logDirectory, d.Path) || isWithin(d.logDirectory, d.getCurrentPath("")) {
		return fmt.Errorf("the log directory %s is the data directory, or lies in its %q", d.logDirectory, currentName)
	}
	if err := createDirectory(d.logDirectory); err != nil {
		return fmt.Errorf("create log directory: %w", err)
	}
	if err := errors.Join(syncDirectory(filepath.Dir(d.logDirectory)), d.lockLogDirectory(d.logDirectory)); err != nil {
		return err
	}
	logs, err := listLogs(d.logDirectory)
	for _, path := range logs {
		if d.isFormerLog(path) {
			err = errors.Join(err, renameDurably(path, getFormerLogPath(d.logDirectory, path)))
			continue
		}
		// Only an interrupted Rejected.MoveAll leaves an empty one.
		if isSameFile(path, GetLogPath(d.Path)) || os.Remove(path) == nil {
			continue
		}
		return fmt.Errorf("%w: %s does not refer to the log %s; check that both disks are mounted, and are this node's; "+
			"after a restore or recovery the log is the old cluster's, so move it away on every node; "+
			"only if the data directory's disk is lost, keep the log with `ln -s %[3]s %[4]s`",
			ErrUnpaired, d.Path, path, GetLogPath(d.Path))
	}
	return err
}
