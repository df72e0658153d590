package wal

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tervola/quorate/internal/storage/diskio"
)

const (
	maxFreeFiles       = 8
	allocateRetryDelay = 200 * time.Millisecond
)

// spare is an open segment file with a durable header and no record, or the failure to prepare one.
type spare struct {
	segment *segment
	file    vfs.File
	err     error
}

// allocator keeps all file system metadata work off the append path. Its goroutine holds one spare
// segment ready, and recycles or removes released segments.
type allocator struct {
	directory *directory
	options   Options
	remover   remover
	spares    chan spare
	wakeup    chan struct{}
	stop      chan struct{}
	done      chan struct{}

	// recycleMutex is held while a released segment loses its name, which a shrunk copy must not take afterwards.
	recycleMutex sync.Mutex

	mutex sync.Mutex
	// released is processed in order, so a crash never leaves a gap among the remaining segments.
	released []*segment

	// The goroutine owns the remaining fields.
	free         []*segment
	nextSequence uint64
	nextBytes    int64
	filler       *zeroFiller
}

func startAllocator(
	directory *directory, options Options, nextSequence uint64, usedBytes int64, released []*segment,
) *allocator {
	a := &allocator{
		directory: directory, options: options, nextSequence: nextSequence, released: released,
		spares: make(chan spare), wakeup: make(chan struct{}, 1), stop: make(chan struct{}), done: make(chan struct{}),
		nextBytes: options.FirstSegmentBytes, remover: remover{options: options},
		filler: newZeroFiller(options.Budget),
	}
	for a.nextBytes < min(usedBytes/16, options.SegmentBytes/4) {
		a.nextBytes *= 2
	}
	_ = a.recycleReleased() // Frees space that the caller may need for its other files. run retries a failure.
	go a.run()
	return a
}

func (a *allocator) close() {
	close(a.stop)
	<-a.done
	a.remover.close()
}

func (a *allocator) releaseSegments(segments ...*segment) {
	a.mutex.Lock()
	a.released = append(a.released, segments...)
	a.mutex.Unlock()
	select {
	case a.wakeup <- struct{}{}:
	default:
	}
}

// estimateBacklogBytes returns the size of the released files that are neither recycled nor deleted yet.
func (a *allocator) estimateBacklogBytes() int64 {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return sumFileBytes(a.released) + a.remover.pendingCount.Load()*a.options.SegmentBytes
}

func (a *allocator) run() {
	defer close(a.done)
	if a.options.AllocateAfter != nil {
		select {
		case <-a.options.AllocateAfter:
		case <-a.stop:
			return
		}
	}
	var next spare
	var fillDue <-chan time.Time
	for {
		// A failure leaves the segments queued for the next iteration. If it persists, so does the
		// failure of prepareSpare, which is reported.
		_ = a.recycleReleased()
		if next.file == nil {
			next = a.prepareSpare()
		}
		var retry <-chan time.Time
		if next.err != nil {
			retry = time.After(allocateRetryDelay)
		}
		if fillDue == nil && next.file != nil && !a.filler.isDone() {
			fillDue = time.After(zeroFillInterval)
		}
		select {
		case a.spares <- next:
			next = spare{}
			fillDue = nil
		case <-fillDue:
			next = a.fillSpare(next)
			fillDue = nil
		case <-a.wakeup:
		case <-retry:
		case <-a.stop:
			if next.file != nil {
				_ = next.file.Close() // It holds no record.
			}
			_ = a.recycleReleased() // Otherwise the next Open retains the segments again.
			return
		}
	}
}

func (a *allocator) recycleReleased() error {
	for {
		if err := a.removeSurplusFiles(); err != nil {
			return err
		}
		a.mutex.Lock()
		released := a.released
		a.mutex.Unlock()
		if len(released) == 0 {
			return nil
		}
		a.recycleMutex.Lock()
		free := &segment{path: a.directory.getPath(released[0].sequence, freeExtension), fileBytes: released[0].fileBytes}
		err := a.directory.renameDurably(released[0].path, free.path)
		a.recycleMutex.Unlock()
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		a.mutex.Lock()
		a.released = a.released[1:]
		a.mutex.Unlock()
		a.free = append(a.free, free)
	}
}

// removeSurplusFiles deletes the newest free file while it is undersized or too many exist, or space is low.
func (a *allocator) removeSurplusFiles() error {
	for count, free := range slices.Backward(a.free) {
		if free.fileBytes >= a.options.SegmentBytes && count < maxFreeFiles && a.options.GetUsableBytes() > 0 {
			break
		}
		a.free = a.free[:count]
		if err := a.remover.removeFile(free.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func (a *allocator) prepareSpare() spare {
	target := &segment{
		fileHeader: fileHeader{sequence: a.nextSequence, salt: rand.Uint64()},
		path:       a.directory.getPath(a.nextSequence, segmentExtension),
	}
	source := &segment{path: a.directory.getPath(a.nextSequence, freeExtension)}
	a.nextSequence++
	if len(a.free) > 0 {
		source = a.free[0]
		a.free = a.free[1:]
	}
	for a.nextBytes >= 2*a.options.FirstSegmentBytes && a.nextBytes > a.options.GetUsableBytes()/4 {
		a.nextBytes /= 2
	}
	target.fileBytes = max(source.fileBytes, a.nextBytes)
	target.end = target.fileBytes
	file, err := a.directory.openForWriting(source.path)
	if err != nil {
		return spare{err: err}
	}
	err = a.extendFile(file, source.fileBytes, target.fileBytes)
	if err == nil {
		err = writeThenSync(file, encodeFileHeader(target.fileHeader), 0)
	}
	if err == nil {
		err = a.directory.renameDurably(source.path, target.path)
	}
	if err != nil {
		a.nextBytes = a.options.FirstSegmentBytes
		return spare{err: errors.Join(err, file.Close(), a.directory.fs.Remove(source.path))}
	}
	a.nextBytes = min(2*a.nextBytes, a.options.SegmentBytes)
	target.end = blockBytes
	return spare{segment: target, file: file}
}

// extendFile allocates the blocks in [start, end). It writes the last, which sets the file's size, and leaves the
// others to the filler.
func (a *allocator) extendFile(file vfs.File, start, end int64) error {
	a.filler.startSpare(max(start, blockBytes), end-blockBytes)
	if start >= end {
		return nil
	}
	if err := reserveSpace(file, start, end); err != nil {
		return err
	}
	_, err := file.WriteAt(a.filler.zeros[:blockBytes], end-blockBytes)
	return err
}

// fillSpare returns next after one interval of the filler, or the failure that replaces it.
func (a *allocator) fillSpare(next spare) spare {
	err := a.filler.fillInterval(next.file)
	if err == nil {
		return next
	}
	a.nextBytes = a.options.FirstSegmentBytes
	return spare{err: errors.Join(err, next.file.Close(), a.directory.fs.Remove(next.segment.path))}
}

// reserveSpace fails only if the disk has no space for [start, end). Where the file system cannot
// reserve space, the write that follows reports it.
func reserveSpace(file vfs.File, start, end int64) error {
	if end > start {
		if err := file.Preallocate(start, end-start); diskio.IsOutOfSpace(err) {
			return err
		}
	}
	return nil
}
