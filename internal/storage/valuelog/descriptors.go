package valuelog

import (
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"
)

// Up to half of Options.MaxOpenFiles are for the reads of files that do not stay open, and one in indexReadDivisor of those
// for their indexes. maxTransientCount serves all read workers of a node at once.
const maxTransientCount, indexReadDivisor = 320, 5

// descriptorShares divides Options.MaxOpenFiles. A batch reads indexes while it holds descriptors for blocks, so each
// has its own semaphore. A batch waits only for its first descriptor, so no wait is circular.
type descriptorShares struct {
	keptCount              int64
	indexReads, blockReads *semaphore.Weighted
}

func divideDescriptors(maxOpenFiles int) descriptorShares {
	transientCount := int64(min(maxOpenFiles/2, maxTransientCount))
	indexCount := transientCount / indexReadDivisor
	return descriptorShares{
		keptCount:  int64(maxOpenFiles) - transientCount,
		indexReads: semaphore.NewWeighted(max(indexCount, 1)), blockReads: semaphore.NewWeighted(max(transientCount-indexCount, 1)),
	}
}

// openKeptFile returns a handle that stays open, or nil if the log keeps no more of them.
func (l *Log) openKeptFile(f *file) (vfs.File, error) {
	if kept := f.handle.Load(); kept != nil {
		return *kept, nil
	}
	if l.openCount.Add(1) > l.descriptors.keptCount {
		l.openCount.Add(-1)
		return nil, nil
	}
	opened, err := l.openFile(f)
	if err == nil && f.handle.CompareAndSwap(nil, &opened) {
		return opened, nil
	}
	defer l.openCount.Add(-1)
	if err != nil {
		return nil, err
	}
	return *f.handle.Load(), opened.Close() // Another reader has kept its handle.
}

func (l *Log) openFile(f *file) (vfs.File, error) {
	return l.options.FS.Open(l.getPath(f.formatName()), vfs.RandomReadsOption)
}

// fileReader reads an acquired file, which it opens if necessary.
type fileReader struct {
	log  *Log
	file *file
}

func (r fileReader) ReadAt(buffer []byte, offset int64) (int, error) {
	handle, err := r.log.openKeptFile(r.file)
	if err != nil {
		return 0, err
	} else if handle != nil {
		return handle.ReadAt(buffer, offset)
	}
	acquireDescriptor(r.log.descriptors.indexReads)
	defer r.log.descriptors.indexReads.Release(1)
	if handle, err = r.log.openFile(r.file); err != nil {
		return 0, err
	}
	count, err := handle.ReadAt(buffer, offset)
	return count, errors.Join(err, handle.Close())
}

func acquireDescriptor(share *semaphore.Weighted) {
	_ = share.Acquire(context.Background(), 1) // It fails only when its context ends.
}

// openForBatch returns a handle that is valid until releaseFiles. reserveDescriptor must have succeeded.
func (l *Log) openForBatch(batch *readBatch, f *file) (vfs.File, error) {
	handle, err := l.openKeptFile(f)
	if handle != nil || err != nil {
		return handle, err
	}
	if batch.descriptorCount == 0 {
		acquireDescriptor(l.descriptors.blockReads)
		batch.descriptorCount++
	}
	if handle, err = l.openFile(f); err == nil {
		batch.unkept = append(batch.unkept, handle)
	}
	return handle, err
}

// reserveDescriptor reports whether batch may open another file without waiting while it holds a descriptor.
func (l *Log) reserveDescriptor(batch *readBatch) bool {
	if len(batch.unkept) == 0 || len(batch.unkept) < batch.descriptorCount {
		return true
	}
	if batch.descriptorCount == maxUnkeptCount || !l.descriptors.blockReads.TryAcquire(1) {
		return false
	}
	batch.descriptorCount++
	return true
}

func (l *Log) closeFile(f *file) error {
	l.releaseIndex(f.index.Swap(nil))
	kept := f.handle.Swap(nil)
	if kept == nil {
		return nil
	}
	l.openCount.Add(-1)
	return (*kept).Close()
}
