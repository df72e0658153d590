package wal

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tervola/quorate/internal/storage"
	"github.com/tervola/quorate/internal/storage/diskio"
)

// recoverFiles loads the directory and starts the allocator. It reads two blocks of each segment, and
// all of the tail and the spare. It needs no free space.
func (l *Log) recoverFiles() error {
	d := l.directory
	if err := d.fs.MkdirAll(d.path, 0o700); err != nil {
		return err
	}
	if err := errors.Join(diskio.SyncDirectory(d.fs, d.fs.PathDir(d.path)),
		diskio.SyncDirectory(d.fs, d.path)); err != nil {
		return err
	}
	files, err := d.listFiles()
	if err != nil {
		return err
	}
	sequences := slices.Sorted(slices.Values(files[segmentExtension]))
	unused, err := l.recoverSegments(sequences)
	if err != nil {
		return err
	}
	if err := l.recoverTornEpoch(files[tornExtension], unused); err != nil {
		return err
	}
	for _, sequence := range slices.Sorted(slices.Values(files[orphanExtension])) {
		orphan, _, err := d.loadSegment(sequence, orphanExtension)
		if err != nil {
			return err
		}
		if err := l.installOrphans(orphan); err != nil {
			return err
		}
		l.lastOrphanSequence = sequence
	}
	if err := d.removeUnfinishedFiles(); err != nil {
		return err
	}
	l.allocator = startAllocator(d, l.options, slices.Max(append(sequences, 0))+1, sumFileBytes(l.segments), unused)
	return nil
}

func (d *directory) removeUnfinishedFiles() error {
	files, err := d.listFiles()
	for _, extension := range []string{freeExtension, temporaryExtension, shrunkExtension} {
		for _, number := range files[extension] {
			err = errors.Join(err, d.fs.Remove(d.getPath(number, extension)))
		}
	}
	return err
}

// loadSegment reads a file's header, and reports whether the file starts with a valid record header.
func (d *directory) loadSegment(sequence uint64, extension string) (s *segment, started bool, err error) {
	s = &segment{path: d.getPath(sequence, extension)}
	reader, err := d.openReader(s.path, 2*blockBytes)
	if err != nil {
		return nil, false, err
	}
	defer reader.close()
	// After a failed sync the page cache can hold records that are on no disk, and that no later sync writes.
	if err := dropCleanPages(reader.file); err != nil {
		return nil, false, err
	}
	info, err := reader.file.Stat()
	if err != nil {
		return nil, false, err
	}
	block, err := reader.readBytes(0, blockBytes)
	if err == nil {
		err = d.correctHeader(s.path, block, 0, fileHeaderBytes, 0)
	}
	if err != nil {
		return nil, false, err
	}
	if s.fileHeader, err = parseFileHeader(block, sequence); err != nil {
		return nil, false, fmt.Errorf("%s: %w", s.path, err)
	}
	first, started, err := d.readCorrectedHeader(reader, s, blockBytes)
	s.allocatedBytes = s.end
	s.fileBytes = info.Size()
	s.base = first.before
	s.previousSequence = first.previousSequence
	return s, started, err
}

// recoverSegments follows the chain back from the newest started segment into l.segments. It returns
// the files outside the chain, oldest first.
func (l *Log) recoverSegments(sequences []uint64) (unused []*segment, err error) {
	var successor *segment
	for _, sequence := range slices.Backward(sequences) {
		s, started, err := l.directory.loadSegment(sequence, segmentExtension)
		if err != nil {
			return nil, err
		}
		switch {
		case successor == nil:
			if err := l.directory.recoverTail(s); err != nil {
				return nil, err
			}
		case sequence > successor.previousSequence:
			started = false
		case sequence < successor.previousSequence || !started || s.base.Index >= successor.base.Index:
			return nil, fmt.Errorf("%w: segment %d, which precedes %s, is missing or invalid", storage.ErrLogCorrupt,
				successor.previousSequence, successor.path)
		default:
			s.last = successor.base
			s.end = s.fileBytes
		}
		if started {
			l.segments = append(l.segments, s)
			successor = s
		} else {
			unused = append(unused, s)
		}
	}
	if successor == nil {
		l.segments = []*segment{{path: l.directory.getPath(0, segmentExtension)}} // An empty tail without a file.
	}
	slices.Reverse(l.segments)
	slices.Reverse(unused)
	return unused, nil
}

// recoverTail finds the end of the valid records of s. The first invalid record is a torn tail, unless
// a record of a later append follows it.
func (d *directory) recoverTail(s *segment) error {
	reader, err := d.openReader(s.path, s.fileBytes)
	if err != nil {
		return err
	}
	defer reader.close()
	// A process that was killed during a write can leave valid records that are not yet durable.
	if err := reader.file.SyncData(); err != nil {
		return err
	}
	s.end = blockBytes
	s.last = s.base
	for {
		frames, header, err := d.readCorrectedRecord(reader, s, s.end)
		if errors.Is(err, storage.ErrCorrupt) {
			if s.isCutAt(s.end, &header) {
				return fmt.Errorf("%w: %s is truncated to %d of %d bytes", storage.ErrLogCorrupt, s.path, s.fileBytes,
					s.allocatedBytes)
			}
			break
		}
		if err != nil {
			return err
		}
		s.recordAppend(frames, header.getPaddedBytes(), indexPoint{s.last.Index, s.end})
	}
	for offset := s.end + blockBytes; offset < s.fileBytes; offset += blockBytes {
		header, valid, err := reader.readRecordHeader(s.salt, offset)
		if err != nil {
			return err
		}
		s.hasDiscardedRecord = s.hasDiscardedRecord || valid
		if valid && header.appendOffset > s.end {
			return fmt.Errorf("%w: invalid record at offset %d of %s, which was synced up to offset %d", storage.ErrLogCorrupt,
				s.end, s.path, header.appendOffset)
		}
	}
	return nil
}

// isCutAt reports whether a truncation of the file has removed part of the invalid record at offset. header is
// zero if it is invalid too.
func (s *segment) isCutAt(offset int64, header *recordHeader) bool {
	return s.fileBytes < s.allocatedBytes && s.fileBytes < offset+int64(header.getPaddedBytes())
}
