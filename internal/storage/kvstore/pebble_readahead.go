package kvstore

import (
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble turns the kernel's readahead off, and detects sequential reads in each iterator's blob readers instead. In
// v2.1.7 an iterator has five of them. So a compaction or a scan that merges more blob files loses that state after
// nearly every value, and waits for the disk at each block. This file keeps the state with the open file.

const (
	// minSequentialReadCount keeps point reads of adjacent blocks from starting a readahead.
	minSequentialReadCount = 2
	// maxReadaheadBytes, times the blob reference depth, is the page cache that one compaction needs.
	maxReadaheadBytes = 128 << 10
)

// readStream is a sequence of reads, each of which began at the end of the previous one.
type readStream struct {
	endOffset, prefetchedOffset int64
	sequentialCount             int64
}

// readaheadFile prefetches the blocks that follow sequential reads.
type readaheadFile struct {
	vfs.File
	mutex sync.Mutex
	// streams starts with the most recently used. The index block takes one, and so does each point read.
	streams [6]readStream
}

func (f *readaheadFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if start, end := f.recordRead(offset, int64(len(buffer))); start < end {
		_ = f.Prefetch(start, end-start) // The read of those bytes reports an error.
	}
	return f.File.ReadAt(buffer, offset)
}

// recordRead returns the offsets [start, end) to prefetch.
func (f *readaheadFile) recordRead(offset, length int64) (start, end int64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	stream := f.selectStream(offset, offset+length)
	if stream.endOffset != offset {
		return 0, 0
	}
	stream.endOffset += length
	stream.sequentialCount++
	windowBytes := min(2*stream.sequentialCount*length, maxReadaheadBytes)
	if stream.sequentialCount < minSequentialReadCount || stream.prefetchedOffset-stream.endOffset > windowBytes/4 {
		return 0, 0
	}
	start = max(stream.prefetchedOffset, offset)
	stream.prefetchedOffset = stream.endOffset + windowBytes
	return start, stream.prefetchedOffset
}

// selectStream returns the stream that a read of [start, end) continues or repeats, or else a new one.
func (f *readaheadFile) selectStream(start, end int64) *readStream {
	index := slices.IndexFunc(f.streams[:], func(s readStream) bool { return s.endOffset == start || s.endOffset == end })
	if index < 0 {
		index = len(f.streams) - 1
		f.streams[index] = readStream{endOffset: end}
	}
	selected := f.streams[index]
	copy(f.streams[1:], f.streams[:index])
	f.streams[0] = selected
	return &f.streams[0]
}
