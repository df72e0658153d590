package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

// maxSavedBytes bounds the files of a CatalogFiles, beside maxRecordedCatalogs.
const maxSavedBytes = 256 << 20

// CatalogFiles keeps one catalog of each recent sequence on a node's disk, for an archiver that runs only after the node
// has restarted. The files are objects of an archive. They hold former password hashes and the dictionaries of dropped
// tables, so Source.ExpireCatalogs deletes them with the log that needs them.
type CatalogFiles struct {
	// Directory has one subdirectory, which is named after the cluster and the node's incarnation. The catalogs of an
	// earlier incarnation may be of a history that the cluster has discarded.
	Directory string
	files     atomic.Pointer[Archive]
	// The remaining fields belong to the one goroutine that opens, saves and expires the files. None has a sequence below
	// minSequence.
	saved       catalogRevision
	minSequence uint64
}

// catalogRevision orders the files. The end of an upgrade does not change the sequence, but needs a file of its own,
// because the earlier ones omit the content dictionaries. So does a table for lost writes, which no operator creates.
type catalogRevision struct {
	sequence       uint64
	clusterVersion int
	nextTable      api.TableID
}

func newCatalogRevision(state *metadata.State) catalogRevision {
	return catalogRevision{state.GetCatalogSequence(), state.GetClusterVersion(), state.NextTable}
}

func (r catalogRevision) isAfter(other catalogRevision) bool {
	return cmp.Or(cmp.Compare(r.sequence, other.sequence), cmp.Compare(r.clusterVersion, other.clusterVersion),
		cmp.Compare(r.nextTable, other.nextTable)) > 0
}

// OpenIncarnation deletes the files of other clusters and incarnations. It must precede SaveCatalogs.
func (f *CatalogFiles) OpenIncarnation(ctx context.Context, clusterID string, incarnation uint64) error {
	name := fmt.Sprintf("%x-%d", clusterID, incarnation)
	files, err := Open(filepath.Join(f.Directory, name))
	if err != nil {
		return err
	}
	f.files.Store(files)
	f.minSequence = 0
	versions, err := files.listCatalogVersions(ctx)
	if len(versions) > 0 {
		if last, err := files.readCatalog(ctx, versions[len(versions)-1]); err == nil {
			f.saved = newCatalogRevision(last.State)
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

// SaveCatalogs writes those of recorder whose revision is new, and deletes the oldest files beyond the limits.
func (f *CatalogFiles) SaveCatalogs(ctx context.Context, recorder *CatalogRecorder) error {
	files, previous := f.files.Load(), f.saved
	if files == nil || recorder.GetVersion() == 0 {
		return nil
	}
	catalogs, _ := recorder.listCatalogs(0)
	for _, catalog := range catalogs {
		revision := newCatalogRevision(catalog.State)
		if revision.sequence < max(f.minSequence, 1) || !revision.isAfter(f.saved) {
			continue
		}
		// The node may yet return to release 0.4.0, which would not expire a file with a content dictionary.
		if catalog.State.GetClusterVersion() < api.ClusterVersion5 {
			catalog.State = omitContentDictionaries(catalog.State)
		}
		data, err := catalog.encodeObject()
		if err == nil {
			err = files.store.CreateObject(ctx, formatCatalogName(catalog.State.Version), data)
		}
		if err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
		f.saved = revision
	}
	if f.saved == previous {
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

// scanCatalogs yields the readable ones with a version above afterVersion and below endVersion, in ascending order.
// Another node may have the rest, and an archiver reports what none has.
func (f *CatalogFiles) scanCatalogs(afterVersion, endVersion uint64) iter.Seq[Catalog] {
	return func(yield func(Catalog) bool) {
		files, ctx := f.files.Load(), context.Background()
		if files == nil {
			return
		}
		versions, _ := files.listCatalogVersions(ctx)
		for _, version := range versions {
			if version <= afterVersion || version >= endVersion {
				continue
			}
			if catalog, err := files.readCatalog(ctx, version); err == nil && !yield(catalog) {
				return
			}
		}
	}
}
