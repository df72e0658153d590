package backup

import (
	"context"
	"fmt"
	"io"

	"filippo.io/age"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/storage/kvstore"
	"github.com/tervola/quorate/internal/storage/objectstore"
)

// storedBackup is a complete backup whose manifest has been verified.
type storedBackup struct {
	*Manifest
	store *objectstore.Store
	// base is set by openBases, unless the backup is full.
	base *storedBackup
	// identities is set by decryptManifests, if the backup is encrypted.
	identities []age.Identity
}

func openBackup(ctx context.Context, location string) (*storedBackup, error) {
	store, err := objectstore.Open(location)
	if err != nil {
		return nil, err
	}
	b := &storedBackup{store: store}
	if b.Manifest, err = readManifest(ctx, store); err != nil {
		return nil, err
	}
	return b, b.openBases(ctx)
}

// stateKey identifies the rows of a backup. A name does not: a link or a copy gives a backup several, and can move.
type stateKey struct {
	clusterID string
	position  api.Position
}

func (m *Manifest) getKey() stateKey { return stateKey{m.State.ClusterID, m.Checkpoint.Applied} }

// getBaseKey needs m.Base.
func (m *Manifest) getBaseKey() stateKey { return stateKey{m.State.ClusterID, m.Base.Position} }

// openBases reads the manifests down to the full backup.
func (b *storedBackup) openBases(ctx context.Context) (err error) {
	isVisited := map[uint64]bool{}
	for ; b.Base != nil; b = b.base {
		isVisited[b.Checkpoint.ID] = true
		isBase := func(other *storedBackup) bool {
			return other.getKey() == b.getBaseKey() && !isVisited[other.Checkpoint.ID]
		}
		if b.base, err = b.findBase(ctx, isBase); err != nil {
			return err
		}
	}
	return nil
}

// findBase tries Base.Name first, and then the other backups beside b and beside the target of b, if that is a link.
// The base may have been renamed, and release 0.3.0 recorded the name of a link.
func (b *storedBackup) findBase(ctx context.Context, isBase func(*storedBackup) bool) (*storedBackup, error) {
	named := &storedBackup{store: b.store.Resolve("../" + b.Base.Name)}
	var err error
	if named.Manifest, err = readManifest(ctx, named.store); err != nil {
		err = fmt.Errorf("open the base of %s: %w", b.store, err)
	} else if isBase(named) {
		return named, nil
	} else {
		err = newDamageError(named.store, manifestName, "is not the base of %s, at %v", b.store, b.Base.Position)
	}
	for _, parent := range []*objectstore.Store{b.store.Resolve(".."), b.store.ResolveLinks().Resolve("..")} {
		names, _ := parent.ListNames(ctx, "") // err already describes the failure of the search.
		for _, name := range names {
			other := &storedBackup{store: parent.Resolve(name)}
			if other.Manifest, _ = readManifest(ctx, other.store); other.Manifest != nil && isBase(other) {
				return other, nil
			}
		}
	}
	return nil, err
}

// getTotalBytes includes the bases. b may be nil.
func (b *storedBackup) getTotalBytes() int64 {
	if b == nil {
		return 0
	}
	return b.Checkpoint.GetSize() + b.base.getTotalBytes()
}

// scanPages yields the whole state. progress receives the bytes of every part, from several goroutines.
func (b *storedBackup) scanPages(ctx context.Context, progress io.Writer) kvstore.Pages {
	return b.scanChain(ctx, progress, objectstore.PrefetchCount)
}

// scanChain has every backup of the chain open at once. So only the first and the last read ahead, which would
// otherwise take five parts of memory for each increment.
func (b *storedBackup) scanChain(ctx context.Context, progress io.Writer, aheadCount int) kvstore.Pages {
	if b.base == nil {
		return b.scanOwnPages(ctx, progress, objectstore.PrefetchCount)
	}
	return kvstore.MergePages(b.scanOwnPages(ctx, progress, aheadCount), b.base.scanChain(ctx, progress, 0))
}

func (b *storedBackup) listPartNames(yield func(string, error) bool) {
	for _, file := range b.Checkpoint.Files {
		if !yield(file.Name, nil) {
			return
		}
	}
}

func (b *storedBackup) scanOwnPages(ctx context.Context, progress io.Writer, aheadCount int) kvstore.Pages {
	read := func(ctx context.Context, name string) (kvstore.Pages, error) {
		return readPart(ctx, b.store, name, b.identities, progress)
	}
	return func(yield func([]byte, error) bool) {
		for pages, err := range objectstore.Prefetch(ctx, b.listPartNames, aheadCount, read) {
			if err != nil {
				yield(nil, err)
				return
			}
			for page, err := range pages {
				if !yield(page, err) {
					return
				}
			}
		}
	}
}

// loadData copies the backup into data, which is empty.
func (b *storedBackup) loadData(
	ctx context.Context, data *kvstore.Store, tables kvstore.TableFilter, progress ProgressFunc,
) (err error) {
	if b.FormatVersion <= streamFormatVersion {
		err = b.loadDataFile(ctx, data, tables, progress)
	} else {
		err = data.Import(b.scanPages(ctx, progress.beginStep("Loading", b.getTotalBytes())), tables)
	}
	if expected := b.Checkpoint.Applied; err == nil && data.GetApplied() != expected {
		return newDamageError(b.store, "", "ends at position %v, expected %v", data.GetApplied(), expected)
	}
	return err
}

// verifyData reads everything that loadData would read. Before decryptManifests, it checks only the checksums of an
// encrypted backup.
func (b *storedBackup) verifyData(ctx context.Context, progress ProgressFunc) error {
	if b.Encrypted != nil {
		return b.verifyChecksums(ctx, progress)
	}
	if b.FormatVersion <= streamFormatVersion {
		return b.useDataFile(ctx, progress, func(io.Reader) error { return nil })
	}
	for _, err := range b.scanPages(ctx, progress.beginStep("Verifying", b.getTotalBytes())) {
		if err != nil {
			return err
		}
	}
	return nil
}
