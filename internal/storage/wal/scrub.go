package wal

import (
	"maps"
	"slices"

	"github.com/tervola/quorate/internal/storage/diskio"
)

// Scrub reads the file headers and the frames of the log and the orphan logs, as of the call. It returns
// storage.ErrLogCorrupt for damage. It calls throttle with the size of each part that it has read, and returns
// throttle's first error. It may run concurrently with every other method but Close.
func (l *Log) Scrub(throttle func(byteCount int) error) error {
	l.mutex.Lock()
	files := slices.Concat(l.segments, slices.Collect(maps.Values(l.orphans)))
	l.mutex.Unlock()
	paced := *l.directory
	paced.fs = diskio.PacedReadFS{FS: paced.fs, Task: diskio.Task{Budget: l.options.Budget}, IsDirect: paced.direct}
	for _, file := range files {
		snapshot, isRetained := l.copyRetained(file)
		if !isRetained || snapshot.sequence == 0 {
			continue
		}
		err := paced.scrubFile(&snapshot, throttle)
		// A file that was released meanwhile may have been recycled or deleted.
		_, isRetained = l.copyRetained(file)
		if err != nil && isRetained {
			return classifyReadError(err)
		}
	}
	return nil
}

func (l *Log) copyRetained(file *segment) (snapshot segment, isRetained bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	snapshot = *file
	snapshot.points = nil
	return snapshot, slices.Contains(l.segments, file) || l.orphans[file.last.Epoch] == file
}

func (d *directory) scrubFile(file *segment, throttle func(byteCount int) error) error {
	reader, err := d.openReader(file.path, file.end)
	if err != nil {
		return err
	}
	defer reader.close()
	block, err := reader.readBytes(0, blockBytes)
	if err == nil {
		_, err = parseFileHeader(block, file.sequence)
	}
	offset, lastIndex := int64(blockBytes), uint64(0)
	for err == nil && (offset == blockBytes || lastIndex < file.last.Index) {
		frames, header, readErr := reader.readRecord(file, offset)
		if readErr != nil {
			return readErr
		}
		lastIndex = header.before.Index
		if len(frames) > 0 {
			lastIndex = frames[len(frames)-1].LastIndex
		}
		offset += int64(header.getPaddedBytes())
		err = throttle(header.getPaddedBytes())
	}
	return err
}
