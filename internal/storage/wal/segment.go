package wal

import (
	"errors"
	"fmt"
	"sort"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/storage"
	"github.com/tervola/quorate/internal/storage/diskio"
)

const (
	// indexSpacingBytes makes the sparse index of a 64 MiB segment 8 KiB.
	indexSpacingBytes = 128 << 10
	minReadBytes      = 256 << 10
	maxReadBytes      = 2 << 20
)

var windowPool = sync.Pool{New: func() any { return (*[maxReadBytes]byte)(allocateAligned(maxReadBytes)) }}

// indexPoint says that every frame that ends after beforeIndex is at or after offset.
type indexPoint struct {
	beforeIndex uint64
	offset      int64
}

// segment describes one file of the log, or one orphan log. Its frames above last, and its bytes at
// or above end, are not part of the log.
type segment struct {
	fileHeader
	path      string
	fileBytes int64
	// usedBytes is the end of the last record. No header stores it, so it is 0 in a segment that was already sealed at
	// recovery. Trim then retains more, within the limit of maxUnusedSegmentCount.
	usedBytes int64
	// allocatedBytes is the header's end as recovery found it. A shorter file was truncated.
	allocatedBytes   int64
	previousSequence uint64
	base             api.Position
	// hasDiscardedRecord says that recovery found a valid record header beyond end.
	hasDiscardedRecord bool
	// points is append-only and covers a prefix of the file. Recovery leaves it empty for all but the
	// last segment, and reads extend it.
	points []indexPoint
}

func (s *segment) addPoints(points ...indexPoint) {
	for _, point := range points {
		if len(s.points) == 0 || point.offset >= s.points[len(s.points)-1].offset+indexSpacingBytes {
			s.points = append(s.points, point)
		}
	}
}

// recordAppend accounts for size bytes of records that hold frames.
func (s *segment) recordAppend(frames []logentry.Frame, size int, points ...indexPoint) {
	s.addPoints(points...)
	s.end += int64(size)
	s.usedBytes = s.end
	s.fileBytes = max(s.fileBytes, s.end)
	if len(frames) > 0 {
		s.last = frames[len(frames)-1].Last()
	}
}

// findOffset returns the offset of a record at or before the one that contains index.
func (s *segment) findOffset(index uint64) int64 {
	next := sort.Search(len(s.points), func(i int) bool { return s.points[i].beforeIndex >= index })
	if next == 0 {
		return blockBytes
	}
	return s.points[next-1].offset
}

// segmentReader reads a file through a window of aligned blocks.
type segmentReader struct {
	file     vfs.File
	location diskio.Location
	pooled   *[maxReadBytes]byte
	// window holds the file's bytes from windowOffset. No read-ahead passes limit.
	window       []byte
	windowOffset int64
	limit        int64
	// unreadableOffsets holds the blocks of window that are filled with garbage.
	unreadableOffsets []int64
}

func (d *directory) openReader(path string, limit int64) (*segmentReader, error) {
	file, err := d.openForReading(path)
	if err != nil {
		return nil, err
	}
	location := diskio.Location{FS: d.fs, Path: path}
	return &segmentReader{file: file, location: location, pooled: windowPool.Get().(*[maxReadBytes]byte), limit: limit}, nil
}

func (r *segmentReader) close() {
	windowPool.Put(r.pooled)
	_ = r.file.Close() // The file was only read.
}

// readBytes returns size bytes at offset, or fewer at the end of the file. Both are multiples of
// blockBytes. The result is valid until the next call.
func (r *segmentReader) readBytes(offset int64, size int) ([]byte, error) {
	if start := int(offset - r.windowOffset); start >= 0 && start+size <= len(r.window) {
		return r.window[start : start+size], nil
	}
	windowBytes := max(size, min(max(roundUpToBlock(2*len(r.window)), minReadBytes), maxReadBytes,
		int(r.limit-offset)&^(blockBytes-1)))
	buffer := r.pooled[:]
	if windowBytes > len(buffer) {
		buffer = allocateAligned(windowBytes)
	}
	count, unreadableOffsets, err := r.location.ReadSectors(r.file, buffer[:windowBytes], offset)
	r.unreadableOffsets = unreadableOffsets
	r.window = buffer[:count]
	r.windowOffset = offset
	if err != nil {
		return nil, err
	}
	return r.window[:min(size, count)], nil
}

func (r *segmentReader) readRecordHeader(salt uint64, offset int64) (recordHeader, bool, error) {
	block, err := r.readBytes(offset, blockBytes)
	header, valid := parseRecordHeader(block, salt, offset)
	return header, valid, err
}

// readRecord returns the frames of the record at offset, which alias the window, and its header.
// It returns storage.ErrCorrupt if the record is invalid.
func (r *segmentReader) readRecord(source *segment, offset int64) ([]logentry.Frame, recordHeader, error) {
	header, valid, err := r.readRecordHeader(source.salt, offset)
	var record []byte
	if valid {
		record, err = r.readBytes(offset, header.getPaddedBytes())
	}
	if err != nil {
		return nil, header, err
	}
	if valid && len(record) == header.getPaddedBytes() {
		payload := record[recordHeaderBytes:][:header.payloadBytes]
		if xxh3.Hash(payload) == header.payloadChecksum {
			if frames, err := logentry.ParseFrames(payload); err == nil || errors.Is(err, logentry.ErrUnknownVersion) {
				return frames, header, err
			}
		}
	}
	return nil, header, fmt.Errorf("%w: invalid record at offset %d of %s", storage.ErrLogCorrupt, offset, source.path)
}

// scanSegment calls visit with each frame of source that ends at or after index, until it returns
// false. The frame is valid only during the call. The scan extends source.points.
func (d *directory) scanSegment(source *segment, index uint64, visit func(*logentry.Frame) bool) error {
	reader, err := d.openReader(source.path, source.end)
	if err != nil {
		return err
	}
	defer reader.close()
	for offset := source.findOffset(index); ; {
		frames, header, err := reader.readRecord(source, offset)
		if err != nil {
			return err
		}
		source.addPoints(indexPoint{header.before.Index, offset})
		for i := range frames {
			frame := &frames[i]
			isLast := frame.LastIndex >= source.last.Index
			if isLast && frame.Last() != source.last {
				return fmt.Errorf("%w: %s has a frame that ends at %s, expected %s", storage.ErrLogCorrupt, source.path,
					frame.Last(), source.last)
			}
			if (frame.LastIndex >= index && !visit(frame)) || isLast {
				return nil
			}
		}
		offset += int64(header.getPaddedBytes())
	}
}
