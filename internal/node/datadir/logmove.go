package datadir

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
)

// A move copies the log to a name that ends in ".tmp", which the next move deletes. It is committed once
// current/log.next exists, as the copy itself or as a link to the copy's final name. Whoever locks the directory then
// finishes it: current/log becomes log.old, log.next becomes log, and log.old is deleted. If that is a link, its
// target stays as a former log.
const (
	nextLogName     = "log.next"
	oldLogName      = "log.old"
	temporarySuffix = ".tmp"
	// copyPathName is a file with the path of the copy, so that a start with another log directory can delete that.
	copyPathName = "log.copy"
)

// IsLogMisplaced reports whether a log exists, and is not where LockWithLog was told.
func (d *Directory) IsLogMisplaced() bool {
	link := GetLogPath(d.Path)
	target, _ := findLogTarget(link)
	isManaged := isLogName(filepath.Base(target))
	if d.logDirectory == "" {
		return isManaged // Release 0.1.0 followed an operator's own link too.
	}
	return isPresent(link) && (!isManaged || !isSameFile(filepath.Dir(target), d.logDirectory))
}

// RelocateLog moves the log to where LockWithLog was told, or creates an empty one in a log directory. The log must be
// closed.
func (d *Directory) RelocateLog() error {
	if err := d.finishMove(); err != nil {
		return err
	}
	d.removeAbandonedCopy()
	defer d.removeAbandonedCopy()
	isNew := d.logDirectory != "" && !isPresent(GetLogPath(d.Path))
	if isNew || d.IsLogMisplaced() {
		if err := d.commitCopy(); err != nil {
			return fmt.Errorf("move the log of %s: %w", d.Path, err)
		}
	}
	if err := errors.Join(d.finishMove(), d.CheckLogIsMounted()); err != nil {
		return err
	}
	return d.restoreOriginCopies()
}

func (d *Directory) commitCopy() error {
	next := d.getCurrentPath(nextLogName)
	destination := next
	if d.logDirectory != "" {
		destination = filepath.Join(d.logDirectory, drawLogName())
	}
	if err := errors.Join(d.CheckLogIsMounted(), d.removeUnfinishedCopies()); err != nil {
		return err
	}
	temporaryPath := destination + temporarySuffix
	if err := os.WriteFile(d.getCurrentPath(copyPathName), []byte(temporaryPath), 0o600); err != nil {
		return err
	}
	if err := copyFiles(GetLogPath(d.Path), temporaryPath); err != nil {
		return errors.Join(err, os.RemoveAll(temporaryPath))
	}
	if destination == next {
		return renameDurably(temporaryPath, next)
	}
	if err := recordLogOwner(d.Path, temporaryPath); err != nil {
		return err
	}
	return createLink(destination, next)
}

// removeAbandonedCopy deletes the copy of a move that was not committed. A failure only leaves that copy.
func (d *Directory) removeAbandonedCopy() {
	path, err := os.ReadFile(d.getCurrentPath(copyPathName))
	if _, nextErr := os.Lstat(d.getCurrentPath(nextLogName)); err != nil || !errors.Is(nextErr, os.ErrNotExist) {
		return
	}
	name, isTemporary := strings.CutSuffix(filepath.Base(string(path)), temporarySuffix)
	if isTemporary && isLogName(name) {
		_ = os.RemoveAll(string(path))
	}
	_ = os.RemoveAll(d.getCurrentPath(nextLogName + temporarySuffix))
	_ = os.Remove(d.getCurrentPath(copyPathName))
}

func (d *Directory) removeUnfinishedCopies() error {
	err := os.RemoveAll(d.getCurrentPath(nextLogName + temporarySuffix))
	if d.logDirectory == "" {
		return err
	}
	entries, listErr := os.ReadDir(d.logDirectory)
	for _, entry := range entries {
		name, isTemporary := strings.CutSuffix(entry.Name(), temporarySuffix)
		if isTemporary && isLogName(name) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(d.logDirectory, entry.Name())))
		}
	}
	return errors.Join(err, listErr)
}

// copyFiles durably creates the directory destination with the log files of source, which may be absent.
func copyFiles(source, destination string) error {
	entries, err := os.ReadDir(source)
	if err := errors.Join(ignoreNotExist(err), os.Mkdir(destination, 0o700)); err != nil {
		return err
	}
	for _, entry := range entries {
		if entry.IsDir() || strings.HasPrefix(entry.Name(), originName) {
			continue
		}
		if err := copyFile(filepath.Join(source, entry.Name()), filepath.Join(destination, entry.Name())); err != nil {
			return err
		}
	}
	return errors.Join(syncDirectory(destination), syncDirectory(filepath.Dir(destination)))
}

func copyFile(sourcePath, destinationPath string) error {
	source, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	destination, err := os.OpenFile(destinationPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return errors.Join(err, source.Close())
	}
	_, err = io.Copy(destination, source)
	return errors.Join(err, destination.Sync(), destination.Close(), source.Close())
}

// finishMove completes a committed move. Each of its steps can be repeated.
func (d *Directory) finishMove() error {
	link, next, old := GetLogPath(d.Path), d.getCurrentPath(nextLogName), d.getCurrentPath(oldLogName)
	hasNext, nextErr := checkPresent(next)
	hasLink, linkErr := checkPresent(link)
	if err := errors.Join(nextErr, linkErr); err != nil {
		return err
	}
	if hasNext {
		if err := nameCopy(next); err != nil {
			return err
		}
		if hasLink {
			if err := renameDurably(link, old); err != nil {
				return err
			}
		}
		if err := renameDurably(next, link); err != nil {
			return err
		}
	}
	if !isPresent(old) {
		return nil
	}
	if err := d.CheckLogIsMounted(); err != nil {
		return err
	}
	return errors.Join(d.releaseOldLog(old), syncDirectory(filepath.Dir(old)))
}

// nameCopy gives the copy the name to which next leads, if that is a link.
func nameCopy(next string) error {
	target, err := findLogTarget(next)
	switch {
	case target == "":
		return err
	case isPresent(target):
		return nil
	case isPresent(target + temporarySuffix):
		return renameDurably(target+temporarySuffix, target)
	}
	return fmt.Errorf("%w: the log was being moved to %s, which does not exist; mount its disk there; "+
		"only if that disk is lost, delete the link %s", ErrUnpaired, target, next)
}
