// Package datadir defines the layout of a node's data directory, and locks it.
//
//	current/control   the control plane's records (filedisk)
//	current/log       the data log and the orphan logs (wal), or a link to them in a log directory
//	current/former-*  links to the separate logs that a move has copied
//	current/store     the applied state (store)
//	current/origin    the cluster, node and incarnations that the log and the store come from
//	current/clock     the wall time at which the machine booted
//	current/history   recent samples, events and advice, which the other nodes have too
//	current/catalogs  recent definitions of tables, scopes and users, for an archiver
//	rejected-TIME     files that were set aside, and the reason
package datadir

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

const (
	currentName = "current"
	controlName = "control"
	logName     = "log"
	storeName   = "store"
)

// GetControlPath returns the directory for filedisk.Open.
func GetControlPath(root string) string { return filepath.Join(root, currentName, controlName) }

// GetLogPath returns the directory for wal.Open.
func GetLogPath(root string) string { return filepath.Join(root, currentName, logName) }

// GetStorePath returns the directory for kvstore.Open.
func GetStorePath(root string) string { return filepath.Join(root, currentName, storeName) }

// GetHistoryPath returns the directory for history.Files.
func GetHistoryPath(root string) string { return filepath.Join(root, currentName, "history") }

// GetCatalogPath returns the directory for archive.CatalogFiles.
func GetCatalogPath(root string) string { return filepath.Join(root, currentName, "catalogs") }

// Directory is a data directory that this process has locked, together with its log directory.
type Directory struct {
	// Path is the directory's root.
	Path string
	// logDirectory is the absolute path of the directory in which RelocateLog puts the log, or "" for Path.
	logDirectory string
	locks        []*os.File
}

// Lock is LockWithLog for a caller that leaves the log where it is. It must call DetachLog before it writes to the log.
func Lock(path string) (*Directory, error) {
	d := &Directory{Path: path}
	if err := d.lockDirectories(""); err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

// LockWithLog creates the directories at path and, unless it is empty, at logDirectory. It fails if either is already
// locked, and returns ErrUnpaired if they do not belong together. The result has a log that it may change, or none.
func LockWithLog(path, logDirectory string) (*Directory, error) {
	d := &Directory{Path: path}
	err := d.lockDirectories(logDirectory)
	if err == nil && d.IsLogMisplaced() {
		err = d.DetachLog()
	} else if err == nil {
		err = d.adoptLog()
	}
	if err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

func (d *Directory) lockDirectories(logDirectory string) (err error) {
	if err := createDirectory(d.Path); err != nil {
		return fmt.Errorf("create data directory: %w", err)
	}
	if err := checkRoles(d.Path, logDirectory); err != nil {
		return err
	}
	if err := d.addLock("data directory", d.Path); err != nil {
		return err
	}
	if err := errors.Join(os.MkdirAll(d.getCurrentPath(""), 0o700), syncDirectory(d.Path)); err != nil {
		return fmt.Errorf("create data directory: %w", err)
	}
	if logDirectory == "" {
		return d.lockLog()
	}
	d.logDirectory, err = filepath.Abs(logDirectory)
	if err != nil {
		return err
	}
	if err := d.followRemount(); err != nil {
		return err
	}
	if err := d.lockLog(); err != nil {
		return err
	}
	return d.claimLogDirectory()
}

func (d *Directory) addLock(kind, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return fmt.Errorf("open %s: %w", kind, err)
	}
	d.locks = append(d.locks, file)
	err = unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	if errors.Is(err, unix.EWOULDBLOCK) {
		err = errors.New("it is in use by another process")
	}
	if err != nil {
		return fmt.Errorf("lock %s %s: %w", kind, path, err)
	}
	return nil
}

// Close releases the locks.
func (d *Directory) Close() (err error) {
	for _, file := range d.locks {
		err = errors.Join(err, file.Close())
	}
	return err
}

func (d *Directory) getCurrentPath(name string) string {
	return filepath.Join(d.Path, currentName, name)
}

// HasData reports whether a log or a store exists.
func (d *Directory) HasData() bool {
	_, storeErr := os.Stat(GetStorePath(d.Path))
	return isPresent(GetLogPath(d.Path)) || storeErr == nil
}

// GetSpace returns the available and the total size of the file system that holds path.
func GetSpace(path string) (availableBytes, totalBytes uint64, err error) {
	var info unix.Statfs_t
	err = unix.Statfs(path, &info)
	return info.Bavail * uint64(info.Bsize), info.Blocks * uint64(info.Bsize), os.NewSyscallError("statfs", err)
}
