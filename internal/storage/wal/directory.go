package wal

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tervola/quorate/internal/storage"
	"github.com/tervola/quorate/internal/storage/diskio"
)

// File name extensions. A file gets its final extension only after its header is durable.
const (
	segmentExtension   = "log"
	orphanExtension    = "orphan"
	freeExtension      = "free"   // A segment file that is released or being prepared.
	temporaryExtension = "tmp"    // An orphan log or a repaired segment that is being written.
	shrunkExtension    = "shrunk" // A copy of a sealed segment that is being written.
	tornExtension      = "torn"   // An empty file, whose number is storage.LogState.TornEpoch.
)

// directory performs the file operations of one log.
type directory struct {
	fs     vfs.FS
	path   string
	direct bool
	// onCorrection is Options.OnCorrection.
	onCorrection func(path string, offset int64)
}

func (d *directory) getPath(number uint64, extension string) string {
	return d.fs.PathJoin(d.path, fmt.Sprintf("%012d.%s", number, extension))
}

// listFiles returns the numbers of the files with each extension.
func (d *directory) listFiles() (map[string][]uint64, error) {
	names, err := d.fs.List(d.path)
	numbers := map[string][]uint64{}
	for _, name := range names {
		stem, extension, _ := strings.Cut(name, ".")
		if number, err := strconv.ParseUint(stem, 10, 64); err == nil {
			numbers[extension] = append(numbers[extension], number)
		}
	}
	return numbers, err
}

func (d *directory) openForReading(path string) (vfs.File, error) {
	return d.configureFile(d.fs.Open(path))
}

func (d *directory) openForWriting(path string) (vfs.File, error) {
	return d.configureFile(d.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified))
}

func (d *directory) configureFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil || !d.direct || file.Fd() == vfs.InvalidFd {
		return file, err
	}
	if err := enableDirectIO(file); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (d *directory) renameDurably(oldPath, newPath string) error {
	if err := d.fs.Rename(oldPath, newPath); err != nil {
		return err
	}
	return diskio.SyncDirectory(d.fs, d.path)
}

func (d *directory) removeDurably(path string) error {
	if err := d.fs.Remove(path); err != nil {
		return err
	}
	return diskio.SyncDirectory(d.fs, d.path)
}

func writeThenSync(file vfs.File, data []byte, offset int64) error {
	if _, err := file.WriteAt(data, offset); err != nil {
		return err
	}
	return file.SyncData()
}

// classifyError marks an out-of-space error as storage.ErrDiskFull.
func classifyError(err error) error {
	if diskio.IsOutOfSpace(err) {
		return fmt.Errorf("%w: %w", storage.ErrDiskFull, err)
	}
	return err
}
