package audit

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"

	"gopkg.in/natefinch/lumberjack.v2"

	"github.com/tervola/quorate/internal/base/strictjson"
)

// file is a rotating file that states its own gaps. It writes by itself, and leaves only the rotation to lumberjack, whose
// Write also rotates after any failure to open the file.
type file struct {
	path     string
	maxBytes int64
	// output is nil between batches. size is its length, without what another process has appended since it was opened.
	output *os.File
	size   int64
	// rotator belongs to the last target of path, which may be a symbolic link.
	rotator *lumberjack.Logger
	// lostLineCount lines have failed since the last one that was written.
	lostLineCount uint64
	// isTorn says that a full disk has taken only the start of a line.
	isTorn bool
}

func openFile(path string, mebibytes int) (*file, error) {
	f := &file{path: path, maxBytes: int64(mebibytes) << 20}
	return f, errors.Join(f.open(), f.close())
}

func (f *file) open() (err error) {
	if f.output != nil {
		return nil
	}
	if f.output, err = os.OpenFile(f.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600); err != nil {
		return err
	}
	info, err := f.output.Stat()
	if err == nil {
		f.size = info.Size()
	}
	return err
}

func (f *file) close() error {
	output := f.output
	if f.output = nil; output == nil {
		return nil
	}
	return output.Close()
}

func (f *file) rotate() error {
	target, err := filepath.EvalSymlinks(f.path)
	if err = errors.Join(err, f.close()); err != nil {
		return err
	}
	if f.rotator == nil || f.rotator.Filename != target {
		f.rotator = &lumberjack.Logger{Filename: target, MaxBackups: rotatedFileCount}
	}
	if err := errors.Join(f.rotator.Rotate(), f.rotator.Close()); err != nil {
		return err
	}
	return f.open()
}

func (f *file) write(encoded []byte) (byteCount int, err error) {
	if err = f.open(); err == nil && f.size+int64(len(encoded)) > f.maxBytes {
		err = f.rotate()
	}
	if err != nil {
		return 0, err
	}
	byteCount, err = f.output.Write(encoded)
	f.size += int64(byteCount)
	return byteCount, err
}

func (f *file) writeLine(next line) error {
	encoded, _ := json.Marshal(struct { // Every field has a JSON form.
		line
		LostLineCount uint64 `json:"lost_lines_before,omitempty"`
	}{next, f.lostLineCount})
	if f.isTorn {
		encoded = append([]byte{'\n'}, encoded...)
	}
	encoded = append(strictjson.EscapeUnprintable(encoded), '\n')
	byteCount, err := f.write(encoded)
	if byteCount > 0 {
		f.isTorn = encoded[byteCount-1] != '\n'
	}
	if err != nil {
		f.lostLineCount++
		return err
	}
	f.lostLineCount = 0
	return nil
}
