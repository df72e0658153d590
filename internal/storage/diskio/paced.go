package diskio

import (
	"errors"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// unpacedStepBytes is the I/O that a task without pauses keeps in flight, which fills a network disk.
	unpacedStepBytes = 1 << 20
	// removeStepBytes takes a device that discards freed blocks about as long as a write of StepBytes.
	removeStepBytes = 2 << 20
	// prefetchBytes is the default of read_ahead_kb. The kernel may shorten a larger request.
	prefetchBytes = 128 << 10
)

// pacedFile starts the writeback of each step itself. The kernel would send the whole file at its sync.
type pacedFile struct {
	vfs.File
	task Task
	// The writeback of the first startedBytes has begun.
	writtenBytes, startedBytes int64
	// failure is the error of a writeback. The kernel reports it once, so a later sync would succeed.
	failure error
}

// PaceWrites returns file, which is empty and will be written sequentially, with its writes as the steps of task.
func PaceWrites(file vfs.File, task Task) vfs.File { return &pacedFile{File: file, task: task} }

func (f *pacedFile) Write(data []byte) (writtenCount int, err error) {
	for writtenCount < len(data) && f.failure == nil {
		size := min(len(data)-writtenCount, StepBytes-int(f.writtenBytes%StepBytes))
		count, err := f.File.Write(data[writtenCount : writtenCount+size])
		writtenCount += count
		f.writtenBytes += int64(count)
		if err != nil {
			return writtenCount, err
		}
		if f.writtenBytes%StepBytes == 0 {
			f.failure = f.writeBack()
		}
	}
	return writtenCount, f.failure
}

func (f *pacedFile) writeBack() error {
	start, end := f.startedBytes, f.writtenBytes
	if f.task.isPaced() {
		f.startedBytes = end
		return f.task.RunStep(func() error { return finishWriteback(f.File, start, end) })
	}
	if end-start < unpacedStepBytes {
		return nil
	}
	f.startedBytes = end
	return f.task.RunStep(func() error { return startWriteback(f.File, max(start-unpacedStepBytes, 0), end) })
}

// SyncTo only asks for an early writeback, which Write has done.
func (f *pacedFile) SyncTo(int64) (isFullSync bool, err error) { return false, f.failure }

func (f *pacedFile) Sync() error     { return errors.Join(f.failure, f.File.Sync()) }
func (f *pacedFile) SyncData() error { return errors.Join(f.failure, f.File.SyncData()) }

// RemoveFile removes path, and frees its blocks as the steps of task. A reader that still has the file open then finds
// it truncated. A file with another link is left intact.
func RemoveFile(fileSystem vfs.FS, path string, task *Task) error {
	if !task.isPaced() || vfs.Root(fileSystem) != vfs.Default {
		return fileSystem.Remove(path)
	}
	file, err := os.OpenFile(path, os.O_WRONLY|syscall.O_NOFOLLOW, 0)
	if err != nil {
		return fileSystem.Remove(path)
	}
	if err := fileSystem.Remove(path); err != nil {
		return errors.Join(err, file.Close())
	}
	info, err := file.Stat()
	if err != nil || info.Sys().(*syscall.Stat_t).Nlink > 0 {
		return file.Close()
	}
	// Closing the file frees the rest, also after an error.
	for size := info.Size() - removeStepBytes; size > 0 && err == nil && task.isPaced(); size -= removeStepBytes {
		err = task.RunStep(func() error { return file.Truncate(size) })
	}
	return task.RunStep(file.Close)
}

// PacedReadFS makes the calls of ReadAt on each file that Open returns the steps of a copy of Task. Each such file
// serves one goroutine at a time, which reads it mostly sequentially.
//
// The files do their own readahead. The kernel's sends up to twice read_ahead_kb to the device at once, which can be
// 16 MiB, whatever the pauses between the steps. Every sync and cold read would wait behind that.
type PacedReadFS struct {
	vfs.FS
	Task Task
	// IsDirect says that the reads bypass the page cache, so that a readahead would read each byte twice.
	IsDirect bool
}

// Open implements vfs.FS.
func (f PacedReadFS) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, vfs.RandomReadsOption)
	if err != nil {
		return nil, err
	}
	return &pacedReader{File: file, task: f.Task, isDirect: f.IsDirect}, nil
}

type pacedReader struct {
	vfs.File
	task     Task
	isDirect bool
	// The readahead has covered the bytes from lastOffset, where the previous read began, to prefetchedOffset.
	lastOffset, prefetchedOffset int64
}

func (r *pacedReader) ReadAt(buffer []byte, offset int64) (readCount int, err error) {
	for readCount < len(buffer) && err == nil {
		err = r.task.RunStep(func() error {
			step, stepOffset := buffer[readCount:min(readCount+StepBytes, len(buffer))], offset+int64(readCount)
			r.startReadahead(stepOffset, stepOffset+int64(len(step)))
			count, err := r.File.ReadAt(step, stepOffset)
			readCount += count
			return err
		})
	}
	return readCount, err
}

// startReadahead starts to read the bytes [start, end) and the following step.
func (r *pacedReader) startReadahead(start, end int64) {
	if r.isDirect {
		return
	}
	if start < r.lastOffset || start > r.prefetchedOffset {
		r.prefetchedOffset = start
	}
	r.lastOffset = start
	aheadBytes := int64(StepBytes)
	if !r.task.isPaced() {
		aheadBytes = unpacedStepBytes
	}
	for ; r.prefetchedOffset+prefetchBytes <= end+aheadBytes; r.prefetchedOffset += prefetchBytes {
		_ = r.Prefetch(r.prefetchedOffset, prefetchBytes) // The read of those bytes reports an error.
	}
}
