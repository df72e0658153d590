package kvstore

import (
	"errors"
	"path"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble v2.1.7 mishandles the failure of a blob file that it writes. If the last write or the sync fails, it panics.
// After an earlier failure it never deletes the file. It handles a table's failure correctly, and then deletes the
// blob files too. So a blob file hides its error, and its table returns it.
//
// That is safe because Pebble creates a table before its blob file, and closes it afterwards. The file system does not
// know which files belong together, so every table that is open at the failure returns it.

// outputFailures passes the errors of blob files to tables. It serves either flushes or compactions.
type outputFailures struct {
	// last changes with each failure.
	last atomic.Pointer[error]
}

func (o *outputFailures) wrapFile(name string, file vfs.File) vfs.File {
	if path.Ext(name) == blobExtension {
		return &blobOutput{File: file, failures: o}
	}
	return &tableOutput{File: file, failures: o, lastAtCreate: o.last.Load()}
}

// blobOutput returns no error, and discards its data after the first.
type blobOutput struct {
	vfs.File
	failures  *outputFailures
	hasFailed bool
}

func (f *blobOutput) recordError(err error) {
	if err != nil && !f.hasFailed {
		f.hasFailed = true
		f.failures.last.Store(new(err))
	}
}

func (f *blobOutput) Write(data []byte) (int, error) {
	if !f.hasFailed {
		_, err := f.File.Write(data)
		f.recordError(err)
	}
	return len(data), nil
}

func (f *blobOutput) Sync() error {
	f.recordError(f.File.Sync())
	return nil
}

func (f *blobOutput) SyncData() error {
	f.recordError(f.File.SyncData())
	return nil
}

func (f *blobOutput) SyncTo(length int64) (bool, error) {
	isFullSync, err := f.File.SyncTo(length)
	f.recordError(err)
	return isFullSync, nil
}

func (f *blobOutput) Close() error {
	f.recordError(f.File.Close())
	return nil
}

// tableOutput fails to close if a blob file has failed since its creation.
type tableOutput struct {
	vfs.File
	failures     *outputFailures
	lastAtCreate *error
}

func (f *tableOutput) Close() error {
	err := f.File.Close()
	if last := f.failures.last.Load(); last != f.lastAtCreate {
		return errors.Join(*last, err)
	}
	return err
}
