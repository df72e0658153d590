package kvstore

import (
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"
)

// Pebble writes a new manifest whenever it opens a database, so it cannot open one on a disk without a free byte. The
// ballast file holds that space while the store is open: it is deleted before Pebble opens, and written again
// afterwards, as far as there is room.

const (
	ballastName     = "ballast"
	minBallastBytes = 1 << 20
	// ballastDivisor relates the size of a database to that of its ballast. A manifest takes a few hundred bytes
	// for each file of several MiB.
	ballastDivisor    = 8 << 10
	ballastBlockBytes = 64 << 10
)

// getBallastPath returns the ballast's path for the database in directory.
func getBallastPath(fileSystem vfs.FS, directory string) string {
	return fileSystem.PathJoin(fileSystem.PathDir(directory), ballastName)
}

// HasBallast reports whether the store in directory has its own space for the next Open. fileSystem may be nil.
func HasBallast(fileSystem vfs.FS, directory string) bool {
	options := Options{FS: fileSystem}
	options.setDefaults()
	info, err := options.FS.Stat(options.FS.PathJoin(directory, ballastName))
	return err == nil && info.Size() >= minBallastBytes/2
}

// writeBallast leaves a shorter file after an error.
func writeBallast(fileSystem vfs.FS, path string, databaseBytes uint64) error {
	file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	block := make([]byte, ballastBlockBytes)
	ballastBytes := minBallastBytes + databaseBytes/ballastDivisor
	for size := uint64(0); err == nil && size < ballastBytes; size += ballastBlockBytes {
		_, err = file.Write(block)
	}
	return errors.Join(err, file.Close())
}

// newSpaceWaiter returns a pebbleFS.waitDuringOpen, for a store whose ballast was missing or too small.
func newSpaceWaiter(options Options) func() bool {
	warnings := rate.Sometimes{Interval: 10 * time.Second}
	return func() bool {
		warnings.Do(func() { options.Logger.Warn("the disk is full: waiting for free space to open the store") })
		select {
		case <-options.CancelOpen:
			return false
		case <-time.After(retryInterval):
			return true
		}
	}
}
