package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/tervola/quorate/internal/metadata"
)

// maxSavedBytes bounds the files of a CatalogFiles, beside maxRecordedCatalogs.
const maxSavedBytes = 256 << 20

// CatalogFiles keeps one catalog of each recent sequence on a node's disk, for an archiver that runs only after the node
// has restarted. The files are objects of an archive. They omit content dictionaries, which must leave the disk when their
// table is dropped; a later catalog has those of the other tables. See journal/bugs/f5-catalog-of-a-restore-point.md.
type CatalogFiles struct {
	// Directory has one subdirectory, which is named after the cluster and the node's incarnation. The catalogs of an
	// earlier incarnation may be of a history that the cluster has discarded.
	Directory string
	files     atomic.Pointer[Archive]
	// savedSequence belongs to the caller of OpenIncarnation and SaveCatalogs.
	savedSequence uint64
}

// OpenIncarnation deletes the files of other clusters and incarnations. It must precede SaveCatalogs.
func (f *CatalogFiles) OpenIncarnation(ctx context.Context, clusterID string, incarnation uint64) error {
	name := fmt.Sprintf("%x-%d", clusterID, incarnation)
	files, err := Open(filepath.Join(f.Directory, name))
	if err != nil {
		return err
	}
	f.files.Store(files)
	versions, err := files.listCatalogVersions(ctx)
	if len(versions) > 0 {
		if last, err := files.readCatalog(ctx, versions[len(versions)-1]); err == nil {
			f.savedSequence = last.State.GetCatalogSequence()
		}
	}
	entries, _ := os.ReadDir(f.Directory) // The listing of the versions has reported any failure.
	for _, entry := range entries {
		if entry.Name() != name {
			err = errors.Join(err, os.RemoveAll(filepath.Join(f.Directory, entry.Name())))
		}
	}
	return errors.Join(err, files.store.DeleteTemporaryFiles(ctx, catalogDirectory))
}

// SaveCatalogs writes those of recorder whose sequence is new, and deletes the oldest files beyond the limits.
func (f *CatalogFiles) SaveCatalogs(ctx context.Context, recorder *CatalogRecorder) error {
	files, previousSequence := f.files.Load(), f.savedSequence
	if files == nil || recorder.GetVersion() == 0 {
		return nil
	}
	catalogs, _ := recorder.listCatalogs(0)
	for _, catalog := range catalogs {
		sequence := catalog.State.GetCatalogSequence()
		if sequence <= f.savedSequence {
			continue
		}
		catalog.State = omitContentDictionaries(catalog.State)
		data, err := catalog.encodeObject()
		if err == nil {
			err = files.store.CreateObject(ctx, formatCatalogName(catalog.State.Version), data)
		}
		if err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
		f.savedSequence = sequence
	}
	if f.savedSequence == previousSequence {
		return nil
	}
	return deleteOldCatalogs(ctx, files)
}

func omitContentDictionaries(state *metadata.State) *metadata.State {
	result := *state
	result.Tables = slices.Clone(state.Tables)
	for i := range result.Tables {
		table := &result.Tables[i]
		isContent := func(dictionary metadata.Dictionary) bool { return !dictionary.IsStructure }
		table.Dictionaries = slices.DeleteFunc(slices.Clone(table.Dictionaries), isContent)
	}
	return &result
}

func deleteOldCatalogs(ctx context.Context, files *Archive) error {
	versions, err := files.listCatalogVersions(ctx)
	var totalBytes int64
	for i, version := range slices.Backward(versions) {
		name := formatCatalogName(version)
		if info, err := os.Stat(files.store.FormatName(name)); err == nil {
			totalBytes += info.Size()
		}
		if len(versions)-i > maxRecordedCatalogs || totalBytes > maxSavedBytes {
			err = errors.Join(err, files.store.DeleteObject(ctx, name))
		}
	}
	return err
}

// listCatalogs returns the first maxBatchCatalogs readable ones with a version above afterVersion and below endVersion.
// Another node may have the rest, and an archiver reports what none has.
func (f *CatalogFiles) listCatalogs(afterVersion, endVersion uint64) (catalogs []Catalog) {
	files, ctx := f.files.Load(), context.Background()
	if files == nil {
		return nil
	}
	versions, _ := files.listCatalogVersions(ctx)
	for _, version := range versions {
		if version <= afterVersion || version >= endVersion || len(catalogs) == maxBatchCatalogs {
			continue
		}
		if catalog, err := files.readCatalog(ctx, version); err == nil {
			catalogs = append(catalogs, catalog)
		}
	}
	return catalogs
}
