package wal

import (
	"errors"

	"github.com/tervola/quorate/internal/storage/diskio"
)

// A start or a truncation seals a segment that is not full. Its unused bytes would either fill the disk or count toward the
// retention, so a copy without them replaces it. The records keep their offsets, and so their checksums. A truncation of
// the file would look like damage, unless its synced header were rewritten. See journal/bugs/f936-restarts-shorten-the-log.md.

const (
	// A segment is shrunk if more than 1/minUnusedDivisor of it is unused.
	minUnusedDivisor = 16
	shrinkStepBytes  = 256 << 10
)

// startShrink takes a segment that has just been sealed. Its caller holds l.mutex. After a failure the file stays as it is.
func (l *Log) startShrink(sealed *segment) {
	if sealed.usedBytes == 0 || sealed.fileBytes-sealed.usedBytes <= sealed.fileBytes/minUnusedDivisor {
		return
	}
	header := fileHeader{sequence: sealed.sequence, salt: sealed.salt, end: sealed.usedBytes}
	l.shrinks.Go(func() {
		l.shrinkMutex.Lock()
		defer l.shrinkMutex.Unlock()
		if l.options.GetUsableBytes() < 2*header.end {
			return
		}
		copyPath := l.directory.getPath(header.sequence, shrunkExtension)
		if l.copyUsedBytes(sealed.path, copyPath, header) != nil || !l.replaceSegment(sealed, copyPath, header.end) {
			_ = l.directory.fs.Remove(copyPath) // The next Open removes what is left.
		}
	})
}

func (l *Log) copyUsedBytes(sourcePath, copyPath string, header fileHeader) error {
	source, err := l.directory.openForReading(sourcePath)
	if err != nil {
		return err
	}
	target, err := l.directory.openForWriting(copyPath)
	if err != nil {
		return errors.Join(err, source.Close())
	}
	buffer := allocateAligned(shrinkStepBytes)
	task := diskio.Task{Budget: l.options.Budget, GetPressure: l.getShrinkPressure}
	for offset := int64(blockBytes); err == nil && offset < header.end; offset += shrinkStepBytes {
		err = task.RunStep(func() error {
			part := buffer[:min(shrinkStepBytes, header.end-offset)]
			if _, err := source.ReadAt(part, offset); err != nil {
				return err
			}
			_, err := target.WriteAt(part, offset)
			return err
		})
	}
	if err == nil {
		err = writeThenSync(target, encodeFileHeader(header), 0)
	}
	return errors.Join(err, source.Close(), target.Close())
}

func (l *Log) getShrinkPressure() float64 {
	if l.isClosing.Load() {
		return 1
	}
	return 0
}

// replaceSegment renames the copy to the segment's path, unless that has been released. A crash may undo the rename.
func (l *Log) replaceSegment(sealed *segment, copyPath string, fileBytes int64) (isReplaced bool) {
	l.allocator.recycleMutex.Lock()
	defer l.allocator.recycleMutex.Unlock()
	if _, isRetained := l.copyRetained(sealed); !isRetained || l.directory.fs.Rename(copyPath, sealed.path) != nil {
		return false
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	sealed.fileBytes = fileBytes
	return true
}
