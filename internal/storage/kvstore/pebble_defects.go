package kvstore

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tervola/quorate/internal/storage"
	"github.com/tervola/quorate/internal/storage/diskio"
)

// This file works around two defects of Pebble v2.1.7. disk_fault_test.go and install_test.go reproduce them.
//
// First, Pebble panics, also in background goroutines, when a blob file is missing, has a damaged footer,
// or has a damaged block and is rewritten. The node would crash at every start and never be rebuilt, so
// these cases are detected here before Pebble meets them.
//
// Second, Pebble creates a manifest and then the marker that names it, with no directory sync in
// between. A power loss could keep the marker alone, and the store would not open.

const manifestMarkerPrefix = "marker.manifest."

// Open verifies the footer of a blob file.
func (f *pebbleFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if !strings.HasSuffix(name, blobExtension) {
		return f.FS.Open(name, options...)
	}
	if err := verifyFileWith(f.FS, name, verifyBlobFooter); err != nil {
		return nil, f.reportBlobError(name, err)
	}
	file, err := f.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return &readaheadFile{File: file}, nil
}

func (f *pebbleFS) prepareCreate(name string, category vfs.DiskWriteCategory) error {
	if strings.HasSuffix(name, blobExtension) {
		f.hasCreatedBlobFile.Store(true)
	}
	if input := f.rewriteInput.Load(); input != nil && category == rewriteCategory {
		return f.reportBlobError(*input, verifyFile(f.FS, *input))
	}
	if strings.HasPrefix(f.PathBase(name), manifestMarkerPrefix) {
		return diskio.SyncDirectory(f.FS, f.PathDir(name))
	}
	return nil
}

// reportBlobError records damage, and returns an error that Pebble does not recognize as corruption.
func (f *pebbleFS) reportBlobError(name string, err error) error {
	if errors.Is(err, storage.ErrCorrupt) || errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w: %s: %s", storage.ErrCorrupt, name, err.Error())
		f.health.setFailure(err)
	}
	return err
}

// checkBlobFileCount detects a missing blob file. names lists the directory as it was before Pebble opened it.
func (p *pebbleDatabase) checkBlobFileCount(names []string) error {
	fileCount := len(slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, blobExtension) }))
	if metrics := p.db.Metrics(); !p.fs.hasCreatedBlobFile.Load() && uint64(fileCount) < metrics.BlobFiles.LiveCount {
		return fmt.Errorf("%w: found %d blob files, expected %d", storage.ErrCorrupt, fileCount, metrics.BlobFiles.LiveCount)
	}
	return nil
}

// prepareDirectory examines the files, listed in names, of a database that Pebble is about to open for writing.
//
// Without the marker that names its manifest, Pebble would start an empty database and delete the tables. An
// OPTIONS file has no checksum and holds nothing that the code does not set, so it is deleted for Pebble to rewrite.
func prepareDirectory(fileSystem vfs.FS, directory string, names []string) error {
	hasTables := slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, tableExtension) })
	if hasTables && !slices.ContainsFunc(names, isManifestMarker) {
		return fmt.Errorf("%w: %s has tables, but no %s* file", storage.ErrCorrupt, directory, manifestMarkerPrefix)
	}
	for _, name := range names {
		if !strings.HasPrefix(name, "OPTIONS-") {
			continue
		}
		if err := fileSystem.Remove(fileSystem.PathJoin(directory, name)); ignoreNotExist(err) != nil {
			return err
		}
	}
	return nil
}

func isManifestMarker(name string) bool { return strings.HasPrefix(name, manifestMarkerPrefix) }

// checkAppliedIndex reads the database at directory without changing it. Pebble takes damage at the end of its manifest
// for a torn write, and a writable database deletes the tables that the lost records named.
func checkAppliedIndex(directory string, options Options) error {
	if options.MinAppliedIndex == 0 {
		return nil
	}
	source, err := openPebble(directory, modeReadOnly, options, nil)
	if err != nil {
		return err
	}
	stored, err := readProgress(source)
	if err == nil && stored.applied.Index < options.MinAppliedIndex {
		err = fmt.Errorf("%w: %s ends at %v, but had flushed index %d",
			storage.ErrCorrupt, directory, stored.applied, options.MinAppliedIndex)
	}
	return errors.Join(err, source.close())
}
