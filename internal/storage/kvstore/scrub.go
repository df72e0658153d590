package kvstore

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/storage"
	"github.com/tervola/quorate/internal/storage/diskio"
)

// scrubCursorIntervalBytes bounds the reads that a scrub repeats after a crash.
const scrubCursorIntervalBytes = 1 << 30

// Scrub checks the manifest, and every block of the tables and blob files that are live at the call. It returns
// storage.ErrCorrupt for damage. It calls throttle with the size of each read, and returns throttle's first error.
// It starts where an interrupted scrub ended, so restarts that are more frequent than passes leave no file unread.
func (s *Store) Scrub(throttle func(byteCount int) error) error {
	scrubbed, applied := s.getDatabase(), s.GetApplied()
	// Only a failed read of the files can prove damage, so a failed write stays clear of classifyOpenError.
	if err := s.Flush(); err != nil {
		return err
	}
	names, err := s.listLiveFiles(applied)
	if err == nil {
		err = s.useDatabase(s.checkManifestMarker)
	}
	files := &throttledFS{FS: diskio.PacedReadFS{FS: s.root.fs, Task: diskio.Task{Budget: s.budget}}, throttle: throttle}
	if err == nil {
		err = s.verifyFromCursor(files, names)
	}
	switch {
	case files.throttleErr != nil:
		return files.throttleErr
	case err == nil || s.getDatabase() != scrubbed: // An installed checkpoint reuses the names.
		return nil
	case errors.Is(err, storage.ErrCorrupt) || errors.Is(err, storage.ErrDiskFull):
		return err
	}
	return classifyOpenError(err)
}

// verifyFromCursor verifies each of the sorted names once. The cursor only rotates their order, so a missing, damaged
// or unwritable one is no error.
func (s *Store) verifyFromCursor(files *throttledFS, names []string) error {
	cursorPath := s.root.getPath(scrubCursorName)
	cursor, _ := readFile(s.root.fs, cursorPath)
	start, _ := slices.BinarySearch(names, string(getSuccessor(cursor)))
	savedReadBytes := 0
	for _, name := range slices.Concat(names[start:], names[:start]) {
		err := verifyUnlessRemoved(files, s.root.getPath(dataName, name))
		if err == nil {
			cursor = []byte(name)
		}
		if files.throttleErr != nil || files.readBytes-savedReadBytes >= scrubCursorIntervalBytes {
			_ = writeFile(s.root.fs, cursorPath, cursor)
			savedReadBytes = files.readBytes
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// verifyUnlessRemoved accepts a file that is gone, and so may have been truncated during the reads: it has been
// compacted. If it was deleted instead, the next scrub notices.
func verifyUnlessRemoved(files vfs.FS, path string) error {
	err := verifyFile(files, path)
	if err == nil {
		return nil
	}
	_, statErr := files.Stat(path)
	if errors.Is(statErr, fs.ErrNotExist) {
		return nil
	}
	return ignoreNotExist(err)
}

func (s *Store) getDatabase() database {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.database
}

// listLiveFiles makes a checkpoint, which reads the manifest and omits the files that are still being written.
// It does not keep it, since its links would pin the space of compacted files for the whole scrub.
func (s *Store) listLiveFiles(applied api.Position) (names []string, err error) {
	live, err := s.linkCheckpoint(rand.Uint64(), applied)
	if err != nil {
		return nil, err
	}
	for _, file := range live.GetManifest().Files {
		names = append(names, file.Name)
	}
	slices.Sort(names)
	return names, live.Close()
}

// checkManifestMarker looks for the file that only the next Open would read. A listing can miss a marker that Pebble
// is replacing, which it does too seldom to affect two.
func (s *Store) checkManifestMarker() error {
	directory := s.root.getPath(dataName)
	for range 2 {
		names, err := s.root.fs.List(directory)
		if err != nil || slices.ContainsFunc(names, isManifestMarker) {
			return err
		}
	}
	return fmt.Errorf("%w: %s has no %s* file", storage.ErrCorrupt, directory, manifestMarkerPrefix)
}

// throttledFS calls throttle before each read of a file. It serves one goroutine.
type throttledFS struct {
	vfs.FS
	throttle    func(byteCount int) error
	throttleErr error
	readBytes   int
}

func (f *throttledFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return throttledFile{file, f}, nil
}

type throttledFile struct {
	vfs.File
	fs *throttledFS
}

func (f throttledFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if f.fs.throttleErr == nil {
		f.fs.throttleErr = f.fs.throttle(len(buffer))
	}
	if f.fs.throttleErr != nil {
		return 0, f.fs.throttleErr
	}
	f.fs.readBytes += len(buffer)
	return f.File.ReadAt(buffer, offset)
}
