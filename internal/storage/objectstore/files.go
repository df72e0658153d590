package objectstore

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tervola/quorate/internal/storage/diskio"
)

// temporaryPrefix starts the name of a file that is being written, or that a crash has left.
const temporaryPrefix = ".incomplete-"

const syncStepBytes = 1 << 20

// fileBackend creates files that only their owner can read, since they hold password hashes.
type fileBackend struct{}

// createObject starts again if a concurrent deletion has removed its temporary file or its empty directory.
func (fileBackend) createObject(ctx context.Context, key string, data []byte) (err error) {
	for range maxAttemptCount {
		if err = ctx.Err(); err == nil {
			err = createFile(key, data)
		}
		if !errors.Is(err, fs.ErrNotExist) {
			break
		}
	}
	return err
}

func createFile(key string, data []byte) error {
	directory := filepath.Dir(key)
	if err := diskio.CreateDirectory(vfs.Default, directory); err != nil {
		return err
	}
	file, err := os.CreateTemp(directory, temporaryPrefix)
	if err != nil {
		return err
	}
	err = errors.Join(writeInSteps(file, data), file.Close())
	if err == nil {
		err = os.Link(file.Name(), key) // Unlike a rename, it fails if key exists.
	}
	return errors.Join(err, ignoreMissing(os.Remove(file.Name())), diskio.SyncDirectory(vfs.Default, directory))
}

// writeInSteps syncs after each step, because the sync of a log on the same device waits for every earlier byte.
func writeInSteps(file *os.File, data []byte) error {
	for step := range slices.Chunk(data, syncStepBytes) {
		if _, err := file.Write(step); err != nil {
			return err
		}
		if err := file.Sync(); err != nil {
			return err
		}
	}
	return nil
}

func (fileBackend) readObject(ctx context.Context, key string) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	data, err := os.ReadFile(key)
	if pathErr, isPathError := errors.AsType[*fs.PathError](err); isPathError {
		return nil, pathErr.Err // Store adds the path.
	}
	return data, err
}

func (fileBackend) hasObject(_ context.Context, key string) (bool, error) {
	_, err := os.Stat(key)
	return err == nil, ignoreMissing(err)
}

func (fileBackend) getWriteTime(key string) (time.Time, error) {
	info, err := os.Stat(key)
	if err != nil {
		return time.Time{}, ignoreMissing(err)
	}
	return info.ModTime(), nil
}

func (fileBackend) listNames(_ context.Context, key, after, through string) (names []string, err error) {
	entries, err := os.ReadDir(key)
	for _, entry := range entries {
		name := entry.Name()
		isInRange := name > after && (through == "" || name <= through)
		if isInRange && name != "lost+found" && !strings.HasPrefix(name, temporaryPrefix) {
			names = append(names, name)
		}
	}
	return names, ignoreMissing(err)
}

func (fileBackend) listTemporaryFiles(key string) (names []string, err error) {
	entries, err := os.ReadDir(key)
	for _, entry := range entries {
		if entry.Type().IsRegular() && strings.HasPrefix(entry.Name(), temporaryPrefix) {
			names = append(names, entry.Name())
		}
	}
	if errors.Is(err, syscall.ENOTDIR) {
		return nil, nil
	}
	return names, ignoreMissing(err)
}

func (fileBackend) deleteObject(ctx context.Context, key string) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	return ignoreMissing(os.Remove(key))
}

func (fileBackend) renameObject(ctx context.Context, key, newKey string) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if err := os.Rename(key, newKey); err != nil {
		return err
	}
	return diskio.SyncDirectory(vfs.Default, filepath.Dir(newKey))
}

// deleteEmptyDirectory does not use os.Remove, which would also delete a symbolic link to a directory that is in use.
func (fileBackend) deleteEmptyDirectory(key string) { _ = syscall.Rmdir(key) }

func (fileBackend) resolveLinks(key string) string {
	if resolved, err := filepath.EvalSymlinks(key); err == nil {
		return resolved
	}
	return key
}

func (fileBackend) formatKey(key string) string { return key }

func ignoreMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
