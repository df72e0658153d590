package diskio

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tervola/quorate/internal/base/descriptors"
)

// ReopenFS waits for a free descriptor in each operation that needs one. Such a failure has had no effect on the disk.
type ReopenFS struct{ vfs.FS }

// Create implements vfs.FS.
func (f ReopenFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return descriptors.RetryOpen(func() (vfs.File, error) { return f.FS.Create(name, category) })
}

// Open implements vfs.FS.
func (f ReopenFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return descriptors.RetryOpen(func() (vfs.File, error) { return f.FS.Open(name, options...) })
}

// OpenReadWrite implements vfs.FS.
func (f ReopenFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return descriptors.RetryOpen(func() (vfs.File, error) { return f.FS.OpenReadWrite(name, category, options...) })
}

// OpenDir implements vfs.FS.
func (f ReopenFS) OpenDir(name string) (vfs.File, error) {
	return descriptors.RetryOpen(func() (vfs.File, error) { return f.FS.OpenDir(name) })
}

// List implements vfs.FS.
func (f ReopenFS) List(directory string) ([]string, error) {
	return descriptors.RetryOpen(func() ([]string, error) { return f.FS.List(directory) })
}

// RemoveAll implements vfs.FS.
func (f ReopenFS) RemoveAll(name string) error {
	_, err := descriptors.RetryOpen(func() (struct{}, error) { return struct{}{}, f.FS.RemoveAll(name) })
	return err
}

// Unwrap implements vfs.FS.
func (f ReopenFS) Unwrap() vfs.FS { return f.FS }
