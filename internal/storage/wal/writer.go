package wal

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tervola/quorate/internal/codec/logentry"
)

// copyBytes bounds the memory that copying frames of any total size needs.
const copyBytes = 4 << 20

// fileWriter fills a new file. After the first failure it does nothing, and err is set.
type fileWriter struct {
	log *Log
	// epoch, if not 0, selects the frames that are copied.
	epoch         uint64
	file          vfs.File
	temporaryPath string
	target        *segment
	err           error
}

// writeFile atomically creates the file of target, with the records that fill writes.
func (l *Log) writeFile(target *segment, extension string, fill func(*fileWriter)) error {
	writer, err := l.createFile(target, extension)
	if err != nil {
		return err
	}
	fill(writer)
	return writer.commitFile()
}

// createFile starts the file of target under a temporary name, which recovery removes.
func (l *Log) createFile(target *segment, extension string) (*fileWriter, error) {
	target.path = l.directory.getPath(target.sequence, extension)
	writer := &fileWriter{log: l, target: target, temporaryPath: l.directory.getPath(target.sequence, temporaryExtension)}
	var err error
	writer.file, err = l.directory.openForWriting(writer.temporaryPath)
	return writer, err
}

// commitFile makes the file durable under target.path, or removes it after a failure.
func (w *fileWriter) commitFile() error {
	if w.err == nil {
		w.err = writeThenSync(w.file, encodeFileHeader(w.target.fileHeader), 0)
	}
	if err := errors.Join(w.err, w.file.Close()); err != nil {
		return errors.Join(err, w.log.directory.fs.Remove(w.temporaryPath))
	}
	return w.log.directory.renameDurably(w.temporaryPath, w.target.path)
}

// discardFile replaces commitFile.
func (w *fileWriter) discardFile() error {
	_ = w.file.Close() // Its content is not needed.
	return w.log.directory.fs.Remove(w.temporaryPath)
}

// copyFrames copies the selected frames that end in [index, endIndex).
func (w *fileWriter) copyFrames(find segmentFinder, index, endIndex uint64) {
	for w.err == nil {
		var frames []logentry.Frame
		frames, w.err = w.log.readFrames(find, index, copyBytes)
		frames = slices.DeleteFunc(frames, func(frame logentry.Frame) bool {
			return (w.epoch != 0 && frame.Epoch != w.epoch) || frame.LastIndex >= endIndex
		})
		if len(frames) == 0 {
			return
		}
		w.writeFrames(frames)
		index = w.target.last.Index + 1
	}
}

// writeFrames appends frames, or one empty record.
func (w *fileWriter) writeFrames(frames []logentry.Frame) {
	if w.err == nil {
		data, points := w.log.encoder.encode(w.target, frames)
		_, w.err = w.file.WriteAt(data, w.target.end)
		w.target.recordAppend(frames, len(data), points...)
	}
}
