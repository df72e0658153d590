package jsonl

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tervola/quorate/internal/storage/diskio"
)

// ExportFile runs export on a new file, which gets the name path only once it is complete and durable.
func ExportFile(path string, export func(io.Writer) (ExportResult, error)) (ExportResult, error) {
	if err := checkAbsent(path); err != nil {
		return ExportResult{}, err
	}
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".incomplete-")
	if err != nil {
		return ExportResult{}, err
	}
	result, err := export(file)
	if err = errors.Join(err, file.Sync(), file.Close(), checkAbsent(path)); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return result, errors.Join(err, os.Remove(file.Name()))
	}
	return result, diskio.SyncDirectory(vfs.Default, filepath.Dir(path))
}

func checkAbsent(path string) error {
	_, err := os.Lstat(path)
	if err == nil {
		return &fs.PathError{Op: "create", Path: path, Err: syscall.EEXIST}
	} else if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
