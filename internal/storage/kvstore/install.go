package kvstore

import (
	"errors"
	"fmt"
	"regexp"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tervola/quorate/internal/storage"
	"github.com/tervola/quorate/internal/storage/diskio"
)

const (
	// partialName is the staged file that is being written. It gets its own name once it is complete and
	// synced, so after a crash every file with a name from the manifest is valid.
	partialName = ".partial"
	// maxFileBytes keeps the sum of a manifest's sizes from overflowing.
	maxFileBytes = 1 << 38
)

// fileNamePattern excludes separators, "." and "..", and partialName.
var fileNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,127}$`)

// installer implements storage.Installer.
type installer struct {
	store    *Store
	manifest storage.Manifest
	// missing holds the incomplete files in order. partial, if not nil, holds fileOffset bytes of the first.
	missing    []missingFile
	partial    vfs.File
	fileOffset int64
	buffer     []byte
}

type missingFile struct {
	name string
	storage.ByteRange
}

func validateManifest(manifest *storage.Manifest) error {
	seenNames := map[string]bool{}
	for _, file := range manifest.Files {
		switch {
		case !fileNamePattern.MatchString(file.Name):
			return fmt.Errorf("invalid checkpoint file name %.140q", file.Name)
		case seenNames[file.Name]:
			return fmt.Errorf("checkpoint file %q is repeated", file.Name)
		case file.Size < 0 || file.Size > maxFileBytes:
			return fmt.Errorf("checkpoint file %q has invalid size %d", file.Name, file.Size)
		}
		seenNames[file.Name] = true
	}
	return nil
}

// BeginInstall implements storage.Checkpointer.
func (s *Store) BeginInstall(manifest storage.Manifest) (storage.Installer, error) {
	if err := validateManifest(&manifest); err != nil {
		return nil, err
	}
	s.stagedIndex.Store(manifest.Applied.Index)
	err := s.root.prepareStaging(manifest)
	if err == nil {
		err = s.loadStaging()
	}
	if err != nil {
		return nil, fmt.Errorf("prepare staging directory: %w", markDiskFull(err))
	}
	result := &installer{store: s, manifest: manifest}
	var offset int64
	for _, file := range manifest.Files {
		if info, err := s.root.fs.Stat(s.root.getPath(stagingName, file.Name)); err != nil || info.Size() != file.Size {
			result.missing = append(result.missing, missingFile{file.Name, storage.ByteRange{Offset: offset, Size: file.Size}})
		}
		offset += file.Size
	}
	return result, nil
}

// markDiskFull is classifyError for staged files, whose damage is not that of the store.
func markDiskFull(err error) error {
	if diskio.IsOutOfSpace(err) {
		return fmt.Errorf("%w: %w", storage.ErrDiskFull, err)
	}
	return err
}

func (i *installer) ListMissing() (ranges []storage.ByteRange) {
	stagedBytes := i.fileOffset
	for _, file := range i.missing {
		next := storage.ByteRange{Offset: file.Offset + stagedBytes, Size: file.Size - stagedBytes}
		if last := len(ranges) - 1; last >= 0 && ranges[last].Offset+ranges[last].Size == next.Offset {
			ranges[last].Size += next.Size
		} else if next.Size > 0 {
			ranges = append(ranges, next)
		}
		stagedBytes = 0
	}
	return ranges
}

// Write also creates the empty files that follow data in the stream.
func (i *installer) Write(data []byte) (writtenCount int, err error) {
	for len(i.missing) > 0 {
		file := i.missing[0]
		size := int(min(file.Size-i.fileOffset, int64(len(data)-writtenCount)))
		if size == 0 && file.Size > 0 {
			break
		}
		if err := i.appendToFile(file, data[writtenCount:writtenCount+size]); err != nil {
			return writtenCount, fmt.Errorf("stage checkpoint file %s: %w", file.name, markDiskFull(err))
		}
		writtenCount += size
	}
	if writtenCount < len(data) {
		return writtenCount, fmt.Errorf("checkpoint stream exceeds its size of %d bytes", i.manifest.GetSize())
	}
	return writtenCount, nil
}

func (i *installer) appendToFile(file missingFile, data []byte) error {
	root := i.store.root
	partialPath := root.getPath(stagingName, partialName)
	if i.partial == nil {
		created, err := root.fs.Create(partialPath, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		i.partial = diskio.PaceWrites(created, i.store.newTransferTask())
	}
	i.buffer = append(i.buffer[:0], data...) // vfs.File.Write may modify its argument.
	if _, err := i.partial.Write(i.buffer); err != nil {
		return err
	}
	i.fileOffset += int64(len(data))
	if i.fileOffset < file.Size {
		return nil
	}
	if err := errors.Join(i.partial.Sync(), i.Close()); err != nil {
		return err
	}
	i.missing = i.missing[1:]
	i.fileOffset = 0
	i.store.stagedBytes.Add(file.Size)
	return root.fs.Rename(partialPath, root.getPath(stagingName, file.name))
}

func (i *installer) Close() error {
	partial := i.partial
	if partial == nil {
		return nil
	}
	i.partial = nil
	return partial.Close()
}

func (i *installer) Commit() error {
	root := i.store.root
	if _, err := i.Write(nil); err != nil {
		return err
	}
	if len(i.missing) > 0 {
		return fmt.Errorf("checkpoint is incomplete: %d of %d files are missing", len(i.missing), len(i.manifest.Files))
	}
	if err := diskio.SyncDirectory(root.fs, root.getPath(stagingName)); err != nil {
		return err
	}
	applied, err := i.store.readCheckpointPosition(root.getPath(stagingName))
	if err == nil && applied != i.manifest.Applied {
		err = fmt.Errorf("applied position is %v, expected %v", applied, i.manifest.Applied)
	}
	if err != nil {
		i.store.stagedBytes.Store(0)
		// The cause is not wrapped: damage to the staged files is not damage to this store.
		return errors.Join(errors.New("staged checkpoint is invalid: "+err.Error()),
			root.remove(stagingIdentityName, stagingName))
	}
	if err := i.store.replaceDatabase(); err != nil {
		return fmt.Errorf("%w: install checkpoint at %v: %w", storage.ErrCorrupt, applied, err)
	}
	return nil
}

// replaceDatabase makes the staging directory the database. Readers wait, and then see the new contents.
func (s *Store) replaceDatabase() error {
	s.mutex.Lock()
	err := ErrClosed
	if s.database != nil {
		err = errors.Join(s.unload(), s.root.rename(stagingName, installingName))
	}
	if err == nil {
		if err = s.load(); err != nil {
			err = errors.Join(err, s.unload())
		}
	}
	s.mutex.Unlock()
	if err != nil {
		return err
	}
	s.stagedIndex.Store(0)
	return s.root.remove(stagingIdentityName, obsoleteName)
}
