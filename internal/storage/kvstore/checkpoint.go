package kvstore

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strconv"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/storage"
	"github.com/tervola/quorate/internal/storage/diskio"
)

// checkpoint implements storage.Checkpoint over a directory of immutable files.
type checkpoint struct {
	fs        diskio.PacedReadFS
	directory string
	manifest  storage.Manifest
	// endOffsets holds the stream offset of the end of each file.
	endOffsets []int64
	// verifyOnce checks each file's block checksums before its last byte is read, so that damage on this
	// disk never reaches another node.
	verifyOnce []func() error
	// readMutex keeps the transfer to one read of the disk at a time, wherever it is ahead of the check.
	readMutex sync.Mutex
	// The first releasedCount files are deleted.
	releasedCount int
}

// transferPressure gives the copy of a checkpoint over half of the disk's time, however many tasks run. The cluster
// lacks a replica meanwhile, and two others accumulate the log.
const transferPressure = 0.75

func (s *Store) newTransferTask() diskio.Task {
	return diskio.Task{Budget: s.budget, GetPressure: func() float64 { return transferPressure }}
}

// CreateCheckpoint implements storage.Checkpointer.
func (s *Store) CreateCheckpoint(id uint64) (storage.Checkpoint, error) {
	applied := s.GetApplied()
	if err := s.Flush(); err != nil {
		return nil, fmt.Errorf("create checkpoint: %w", err)
	}
	return s.linkCheckpoint(id, applied)
}

// linkCheckpoint makes a checkpoint of the files, which must have flushed applied.
func (s *Store) linkCheckpoint(id uint64, applied api.Position) (storage.Checkpoint, error) {
	files := diskio.PacedReadFS{FS: s.root.fs, Task: s.newTransferTask()}
	result := &checkpoint{fs: files, directory: s.root.getPath(checkpointsName, strconv.FormatUint(id, 16))}
	result.manifest.ID = id
	err := s.useDatabase(func() error { return s.database.writeCheckpoint(result.directory) })
	if err == nil {
		err = result.listFiles()
	}
	if err == nil {
		result.manifest.Applied, err = s.readCheckpointPosition(result.directory)
	}
	if err == nil && result.manifest.Applied.Index < applied.Index {
		err = fmt.Errorf("%w: the manifest ends at %v, but the store has flushed %v",
			storage.ErrCorrupt, result.manifest.Applied, applied)
	}
	if err != nil {
		return nil, fmt.Errorf("create checkpoint: %w", errors.Join(err, result.Close()))
	}
	return result, nil
}

func (s *Store) readCheckpointPosition(directory string) (api.Position, error) {
	source, err := s.openDatabase(directory, modeReadOnly)
	if err != nil {
		return api.Position{}, err
	}
	state, err := readProgress(source)
	return state.applied, errors.Join(err, source.close())
}

// compareLifetimes puts first the files that a compaction will replace soonest, because the checkpoint keeps their
// space until they are copied: tables before blob files, and the newest of each first.
func compareLifetimes(firstName, secondName string) int {
	// tableExtension sorts after blobExtension.
	return cmp.Or(cmp.Compare(filepath.Ext(secondName), filepath.Ext(firstName)),
		cmp.Compare(len(secondName), len(firstName)), cmp.Compare(secondName, firstName))
}

func (c *checkpoint) listFiles() error {
	names, err := c.fs.List(c.directory)
	if err != nil {
		return err
	}
	slices.SortFunc(names, compareLifetimes)
	var offset int64
	for _, name := range names {
		path := c.fs.PathJoin(c.directory, name)
		info, err := c.fs.Stat(path)
		if err != nil {
			return err
		}
		offset += info.Size()
		file := storage.CheckpointFile{Name: name, Size: info.Size()}
		if isDataFile(name) {
			file.ModifiedUnixNanos = info.ModTime().UnixNano()
		}
		c.manifest.Files = append(c.manifest.Files, file)
		c.endOffsets = append(c.endOffsets, offset)
		c.verifyOnce = append(c.verifyOnce, sync.OnceValue(func() error { return verifyFile(c.fs, path) }))
	}
	return nil
}

func (c *checkpoint) GetManifest() storage.Manifest { return c.manifest }

func (c *checkpoint) ReadAt(buffer []byte, offset int64) (readCount int, err error) {
	for readCount < len(buffer) {
		i, _ := slices.BinarySearch(c.endOffsets, offset+1)
		if i == len(c.endOffsets) {
			return readCount, io.EOF
		}
		remaining := c.endOffsets[i] - offset
		size := int(min(remaining, int64(len(buffer)-readCount)))
		if err := c.readFileAt(i, buffer[readCount:readCount+size], c.manifest.Files[i].Size-remaining); err != nil {
			return readCount, fmt.Errorf("read checkpoint file %s: %w", c.manifest.Files[i].Name, err)
		}
		readCount = readCount + size
		offset = offset + int64(size)
	}
	return readCount, nil
}

func (c *checkpoint) readFileAt(fileIndex int, buffer []byte, offset int64) error {
	verify := c.verifyOnce[fileIndex]
	if offset+int64(len(buffer)) == c.manifest.Files[fileIndex].Size {
		if err := verify(); err != nil {
			return err
		}
	} else if offset == 0 {
		// The check runs ahead of the transfer, so that the disk reads each byte once and the last chunk does not wait.
		go func() { _ = verify() }() // The read of the last byte returns the error.
	}
	// The check's reads are the paced ones. A pause here would look like a queue to the target, and shrink its window.
	file, err := c.fs.FS.Open(c.fs.PathJoin(c.directory, c.manifest.Files[fileIndex].Name), vfs.RandomReadsOption)
	if err != nil {
		return err
	}
	c.readMutex.Lock()
	defer c.readMutex.Unlock()
	_, err = file.ReadAt(buffer, offset)
	return errors.Join(err, file.Close())
}

func (c *checkpoint) ReleaseFiles(fileCount int) error {
	task := c.fs.Task
	for ; c.releasedCount < fileCount; c.releasedCount++ {
		path := c.fs.PathJoin(c.directory, c.manifest.Files[c.releasedCount].Name)
		if err := diskio.RemoveFile(c.fs.FS, path, &task); ignoreNotExist(err) != nil {
			return err
		}
	}
	return nil
}

func (c *checkpoint) Close() error { return c.fs.RemoveAll(c.directory) }
