package kvstore

import (
	"context"
	"errors"
	"io"
	"path"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"github.com/tervola/quorate/internal/base/descriptors"
)

// Pebble's MaxOpenFiles sizes only its cache of open files. Each iterator also keeps open the tables that the cache has
// evicted, and opens a table again for a sequential read. Iterators that waited for a descriptor would deadlock. So a
// table beyond the store's share is opened for each read, which holds a descriptor only while it waits for the disk.

// One in transientDivisor of Pebble's descriptors is for those reads, up to one for each read worker of a node.
const transientDivisor, maxTransientCount = 4, 64

// tableDescriptors bounds the descriptors for reading the tables and blob files of all databases of a store.
type tableDescriptors struct {
	keptCount       int
	kept, transient *semaphore.Weighted
}

func getStoreFileCount() int { return descriptors.Divide(descriptors.GetLimit()).StoreFiles }

func newTableDescriptors(count int) *tableDescriptors {
	transientCount := min(max(count/transientDivisor, 1), maxTransientCount)
	keptCount := max(count-transientCount, 1)
	return &tableDescriptors{keptCount, semaphore.NewWeighted(int64(keptCount)), semaphore.NewWeighted(int64(transientCount))}
}

// tableFS applies descriptors to the files that Open returns.
type tableFS struct {
	vfs.FS
	descriptors *tableDescriptors
}

func (f tableFS) Unwrap() vfs.FS { return f.FS }

func (f tableFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if extension := path.Ext(name); extension != tableExtension && extension != blobExtension {
		return f.FS.Open(name, options...)
	}
	if !f.descriptors.kept.TryAcquire(1) {
		info, err := f.Stat(name)
		if err != nil {
			return nil, err
		}
		return &reopenedFile{fs: f, name: name, options: options, info: info}, nil
	}
	release := sync.OnceFunc(func() { f.descriptors.kept.Release(1) })
	file, err := f.FS.Open(name, options...)
	if err != nil {
		release()
		return nil, err
	}
	return keptFile{file, release}, nil
}

type keptFile struct {
	vfs.File
	release func()
}

func (f keptFile) Close() error {
	defer f.release()
	return f.File.Close()
}

// reopenedFile is an immutable file without a descriptor of its own. Pebble removes no file that is in use.
type reopenedFile struct {
	// File is nil. It stands for the methods that write.
	vfs.File
	fs      tableFS
	name    string
	options []vfs.OpenOption
	info    vfs.FileInfo
	// offset is that of Read.
	offset int64
}

func (f *reopenedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	_ = f.fs.descriptors.transient.Acquire(context.Background(), 1) // It fails only when its context ends.
	defer f.fs.descriptors.transient.Release(1)
	file, err := f.fs.FS.Open(f.name, f.options...)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return file.ReadAt(buffer, offset)
}

func (f *reopenedFile) Read(buffer []byte) (int, error) {
	count, err := f.ReadAt(buffer, f.offset)
	if f.offset += int64(count); count > 0 && errors.Is(err, io.EOF) {
		err = nil
	}
	return count, err
}

func (f *reopenedFile) Stat() (vfs.FileInfo, error) { return f.info, nil }
func (f *reopenedFile) Prefetch(int64, int64) error { return nil }
func (f *reopenedFile) Fd() uintptr                 { return vfs.InvalidFd }
func (f *reopenedFile) Close() error                { return nil }
