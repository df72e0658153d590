package store

import (
	"cmp"
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tervola/quorate/internal/storage"
)

// retryInterval is the pause before a failed file operation, flush or compaction is retried.
const retryInterval = 100 * time.Millisecond

// health records the disk errors of Pebble's background work, for the store's callers.
type health struct {
	// failure is the first unrecoverable error.
	failure atomic.Pointer[error]
	// blockedCount counts the file operations that are waiting for disk space.
	blockedCount atomic.Int32
}

func (h *health) setFailure(err error) { h.failure.CompareAndSwap(nil, &err) }

func (h *health) getFailure() error {
	if failure := h.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// waitForResult returns an operation's result, or the disk error that may block the operation indefinitely.
func (h *health) waitForResult(result <-chan error) error {
	ticker := time.NewTicker(retryInterval)
	defer ticker.Stop()
	for {
		select {
		case err := <-result:
			return cmp.Or(err, h.getFailure())
		case <-ticker.C:
			if err := h.getFailure(); err != nil {
				return err
			}
			if h.blockedCount.Load() > 0 {
				return storage.ErrDiskFull
			}
		}
	}
}

func isDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// retryingFS makes Pebble wait for disk space. Pebble itself retries a failed flush without a pause, and
// treats a failed manifest write as fatal. Syncs are never retried: a failed sync may have dropped data.
type retryingFS struct {
	vfs.FS
	health *health
	// isEnabled is false while the database opens, so that Open reports a full disk instead of blocking.
	isEnabled atomic.Bool
	// shouldPause delays the next Create, and so the retry of a failed flush or compaction.
	shouldPause  atomic.Bool
	writtenBytes atomic.Uint64
}

// retryWhileFull repeats operation until it ends in anything but a lack of space.
func (f *retryingFS) retryWhileFull(operation func() error) error {
	err := operation()
	if !isDiskFull(err) || !f.isEnabled.Load() {
		return err
	}
	f.health.blockedCount.Add(1)
	defer f.health.blockedCount.Add(-1)
	for isDiskFull(err) {
		time.Sleep(retryInterval)
		err = operation()
	}
	return err
}

func (f *retryingFS) Create(name string, category vfs.DiskWriteCategory) (file vfs.File, err error) {
	if f.shouldPause.Swap(false) {
		time.Sleep(retryInterval)
	}
	// Pebble creates a manifest and then the marker that names it, with no directory sync in between.
	// A power loss could keep the marker alone, and the store would not open.
	if strings.HasPrefix(f.PathBase(name), "marker.manifest.") {
		if err := syncDirectory(f.FS, f.PathDir(name)); err != nil {
			return nil, err
		}
	}
	err = f.retryWhileFull(func() (err error) {
		file, err = f.FS.Create(name, category)
		return err
	})
	if err != nil {
		return nil, err
	}
	return &retryingFile{file, f}, nil
}

func (f *retryingFS) Rename(oldName, newName string) error {
	return f.retryWhileFull(func() error { return f.FS.Rename(oldName, newName) })
}

func (f *retryingFS) Unwrap() vfs.FS { return f.FS }

type retryingFile struct {
	vfs.File
	fs *retryingFS
}

func (f *retryingFile) Write(data []byte) (writtenCount int, err error) {
	err = f.fs.retryWhileFull(func() error {
		count, err := f.File.Write(data[writtenCount:])
		writtenCount += count
		return err
	})
	f.fs.writtenBytes.Add(uint64(writtenCount))
	return writtenCount, err
}
