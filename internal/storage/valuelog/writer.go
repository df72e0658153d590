package valuelog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tervola/quorate/internal/base/wire"
	"github.com/tervola/quorate/internal/storage/diskio"
)

// ErrNaming reports that a finished file may or may not have its name. The next Open may find it, so no other file may be
// written for its range. It says nothing about the stored data.
var ErrNaming = errors.New("cannot name the file")

// fileWriter writes one file under a temporary name, and gives it its own once it is durable. So after a crash every
// file with a valid name is complete.
type fileWriter struct {
	log  *Log
	info fileInfo
	path string
	// err is the first failure, after which nothing is written.
	err    error
	output vfs.File
	index  []byte
	// block is the open block. It starts with the record of firstID and firstKey, and ends with that of lastID.
	block, firstKey []byte
	firstID, lastID uint64
}

func (l *Log) newFileWriter(first uint64, generation int, category vfs.DiskWriteCategory) *fileWriter {
	w := &fileWriter{
		log: l, info: fileInfo{first: first, generation: generation}, path: l.getPath(string(category) + Extension),
	}
	w.output, w.err = l.options.FS.Create(w.path, category)
	return w
}

func (w *fileWriter) addRecord(id uint64, key, value []byte) {
	w.info.recordCount++
	if len(w.block) > 0 {
		sharedLength := 0
		for limit := min(len(key), len(w.firstKey)); sharedLength < limit && key[sharedLength] == w.firstKey[sharedLength]; {
			sharedLength++
		}
		extended := appendRecordHeader(w.block, id-w.lastID, sharedLength, key, len(value))
		if int(w.info.byteCount%pageBytes)+len(extended)+len(value)+checksumBytes <= pageBytes {
			w.block, w.lastID = append(extended, value...), id
			return
		}
		w.finishBlock()
	}
	w.firstID, w.lastID, w.firstKey = id, id, append(w.firstKey[:0], key...)
	w.block = append(appendRecordHeader(w.block, 0, 0, key, len(value)), value...)
}

// appendRecordHeader appends all of a record but the bytes of its value.
func appendRecordHeader(buffer []byte, idStep uint64, sharedLength int, key []byte, valueBytes int) []byte {
	buffer = wire.AppendUint(wire.AppendUint(buffer, idStep), uint64(sharedLength))
	return wire.AppendUint(wire.AppendBytes(buffer, key[sharedLength:]), uint64(valueBytes))
}

func (w *fileWriter) finishBlock() {
	if len(w.block) == 0 {
		return
	}
	w.block = appendChecksum(w.block, w.firstID)
	w.writeBytes(w.block)
	w.block = w.block[:0]
	w.index = binary.LittleEndian.AppendUint32(w.index, uint32(w.firstID-w.info.first))
	w.index = binary.LittleEndian.AppendUint32(w.index, uint32(w.info.byteCount))
}

func (w *fileWriter) writeBytes(data []byte) {
	if w.info.byteCount += int64(len(data)); w.info.byteCount > math.MaxUint32 && w.err == nil {
		w.err = fmt.Errorf("%s has %d bytes, which exceeds its 32-bit offsets", w.path, w.info.byteCount)
	}
	if w.err == nil {
		_, w.err = w.output.Write(data)
	}
}

// finishFile publishes the file as the one for the IDs below end, or removes it after a failure. Only a lack of space
// that has left no trace satisfies diskio.IsOutOfSpace.
func (w *fileWriter) finishFile(end uint64) error {
	if w.output == nil {
		return w.err
	}
	w.info.end = end
	if w.finishBlock(); w.info.recordCount > 0 {
		// vfs.File.Write may change its argument, and setIndex still needs the entries.
		w.writeBytes(appendChecksum(binary.LittleEndian.AppendUint32(slices.Clone(w.index), uint32(len(w.index)/entryBytes)), w.info.first))
	}
	if w.err == nil {
		w.err = w.output.Sync()
	}
	fs := w.log.options.FS
	if err := errors.Join(w.err, w.output.Close()); err != nil {
		return errors.Join(err, fs.Remove(w.path))
	}
	err := fs.Rename(w.path, w.log.getPath(w.info.formatName()))
	if err == nil {
		err = diskio.SyncDirectory(fs, w.log.options.Directory)
	}
	if err != nil {
		return fmt.Errorf("%w %s: %s", ErrNaming, w.info.formatName(), err.Error())
	}
	finished := &file{fileInfo: w.info}
	w.log.setIndex(finished, w.index)
	w.log.publishFile(finished)
	return nil
}

// Appender adds records to the end of a log. After an error, the log takes no more.
type Appender struct {
	log    *Log
	nextID uint64
	// writer is nil while no file is open.
	writer *fileWriter
	err    error
}

// NewAppender returns an Appender, whose Commit must precede the next call.
func (l *Log) NewAppender() *Appender { return &Appender{log: l, nextID: l.GetEnd()} }

// Append gives a record the next ID. Commit reports its errors.
func (a *Appender) Append(key, value []byte) {
	if a.err != nil {
		return
	}
	if a.writer == nil {
		a.writer = a.log.newFileWriter(a.nextID, 0, AppendCategory)
	}
	a.writer.addRecord(a.nextID, key, value)
	if a.nextID++; a.writer.info.byteCount >= maxFileBytes {
		a.err = a.Commit()
	}
}

// Commit makes the records durable and readable.
func (a *Appender) Commit() error {
	if a.writer != nil {
		a.err = a.writer.finishFile(a.nextID)
		a.writer = nil
	}
	return a.err
}
