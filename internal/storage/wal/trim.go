package wal

import (
	"slices"

	"github.com/tervola/quorate/internal/api"
)

// Each start and each truncation leaves the rest of a segment unused. Those bytes hold no frames, so they do not count
// toward the retention, up to the size of maxUnusedSegmentCount segments. That limit keeps a node that restarts in a
// loop from filling its disk. See journal/bugs/f413-restart-shortens-the-log.md.
const maxUnusedSegmentCount = 8

func (l *Log) getMaxUnusedBytes() int64 { return maxUnusedSegmentCount * l.options.SegmentBytes }

// Trim implements storage.Log. It releases whole segments, never the tail, and does no I/O: after a
// crash the log may start earlier again.
func (l *Log) Trim(maxIndex uint64, retainBytes int64) (api.Position, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	sealed := l.segments[:len(l.segments)-1]
	count, usedBytes, fileBytes := len(sealed), l.getTail().end, l.getTail().end
	for count > 0 &&
		(sealed[count-1].last.Index > maxIndex || max(usedBytes, fileBytes-l.getMaxUnusedBytes()) < retainBytes) {
		count--
		usedBytes += sealed[count].usedBytes
		fileBytes += sealed[count].fileBytes
	}
	l.allocator.releaseSegments(sealed[:count]...) // Even with none, it checks the free space.
	l.segments = slices.Delete(l.segments, 0, count)
	return l.segments[0].base, nil
}

// measureSealedSegments sets usedBytes after recovery, because no header stores it. It starts with the newest segment,
// and stops where further unused bytes would count toward the retention anyway, which bounds its reads.
func (l *Log) measureSealedSegments() error {
	var unusedBytes int64
	for _, s := range slices.Backward(l.segments[:len(l.segments)-1]) {
		s.usedBytes = s.fileBytes
		if unusedBytes < l.getMaxUnusedBytes() {
			var err error
			if s.usedBytes, err = l.directory.findLastRecordEnd(s); err != nil {
				return err
			}
			unusedBytes += s.fileBytes - s.usedBytes
		}
	}
	return nil
}

// findLastRecordEnd returns the end of the last record of s that has a valid header. It reads the file backward, one
// window at a time, so a full segment costs little more than its last record.
func (d *directory) findLastRecordEnd(s *segment) (int64, error) {
	reader, err := d.openReader(s.path, s.fileBytes&^(blockBytes-1))
	if err != nil {
		return 0, err
	}
	defer reader.close()
	var end int64
	for end == 0 && reader.limit > blockBytes {
		start := max(reader.limit-minReadBytes, blockBytes)
		for offset := start; offset < reader.limit; offset += blockBytes {
			header, valid, err := reader.readRecordHeader(s.salt, offset)
			if err != nil {
				return 0, err
			}
			if valid {
				end = offset + int64(header.getPaddedBytes())
			}
		}
		reader.limit = start
	}
	return min(end, s.fileBytes), nil
}
