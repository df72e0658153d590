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
	epoch  uint64
	file   vfs.File
	target *segment
	err    error
}

// writeFile atomically creates the file of target, with the records that fill writes.
func (l *Log) writeFile(target *segment, extension string, fill func(*fileWriter)) error {
	d := l.directory
	target.path = d.getPath(target.sequence, extension)
	temporaryPath := d.getPath(target.sequence, temporaryExtension)
	file, err := d.openForWriting(temporaryPath)
	if err != nil {
		return err
	}
	writer := &fileWriter{log: l, file: file, target: target}
	fill(writer)
	if writer.err == nil {
		writer.err = writeThenSync(file, encodeFileHeader(target.fileHeader), 0)
	}
	if err := errors.Join(writer.err, file.Close()); err != nil {
		return errors.Join(err, d.fs.Remove(temporaryPath))
	}
	return d.renameDurably(temporaryPath, target.path)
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
