package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"

	"github.com/tervola/quorate/internal/storage/objectstore"
)

// Prune and Create share no lock, so each publishes first and checks afterwards. Prune creates a deletion marker in each
// obsolete backup, and then looks for increments that need one. Create saves its manifest, and then looks for markers in
// its bases. At least one of them sees the other, and fails. A restore ignores markers, so a killed Prune damages no
// backup that an increment needs.

// markerPrefix starts the name of a deletion marker, which is an empty object. The rest is unique to one run of Prune.
const markerPrefix = "deleting-"

func listMarkers(ctx context.Context, store *objectstore.Store) ([]string, error) {
	names, err := store.ListNames(ctx, "")
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, markerPrefix) }), err
}

// checkChain fails if b or one of its opened bases lacks a part, or has a deletion marker.
func (b *storedBackup) checkChain(ctx context.Context) error {
	for ; b != nil; b = b.base {
		// A deletion removes the parts before the markers, so the markers must be listed first.
		markers, err := listMarkers(ctx, b.store)
		if err != nil {
			return err
		}
		if len(markers) > 0 {
			return fmt.Errorf("'backup prune' has begun to delete %s; take a full backup", b.store)
		}
		if err := b.checkParts(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (b *storedBackup) checkParts(ctx context.Context) error {
	parts, err := b.store.ListNames(ctx, partDirectory)
	for i := 0; err == nil && i < len(b.Checkpoint.Files); i++ {
		name := b.Checkpoint.Files[i].Name
		if _, isPresent := slices.BinarySearch(parts, path.Base(name)); !isPresent {
			return newDamageError(b.store, name, "has disappeared")
		}
	}
	return err
}

// deleteBackups takes backups of parent in order of time. It deletes none if another backup needs one of them.
func deleteBackups(ctx context.Context, parent *objectstore.Store, obsolete []*storedBackup) (err error) {
	marker := fmt.Sprintf("%s%016x", markerPrefix, rand.Uint64())
	var intact []*storedBackup
	defer func() {
		for _, b := range intact {
			err = errors.Join(err, b.store.DeleteObject(context.WithoutCancel(ctx), marker))
		}
	}()
	for _, b := range obsolete {
		intact = append(intact, b)
		if err := ensureObject(ctx, b.store, marker, nil); err != nil {
			return err
		}
	}
	if err := checkStillObsolete(ctx, parent, obsolete); err != nil {
		return err
	}
	// An increment goes before its base, so an interruption leaves none without it.
	for i, b := range slices.Backward(obsolete) {
		intact = intact[:i]
		if err := deleteObjects(ctx, b.store); err != nil {
			return err
		}
	}
	return nil
}

// checkStillObsolete lists parent again, because the verification that follows the first listing can take hours.
func checkStillObsolete(ctx context.Context, parent *objectstore.Store, obsolete []*storedBackup) error {
	backups, _, err := listBackups(ctx, parent)
	if err != nil {
		return err
	}
	expectedIDs := map[string]uint64{}
	isObsolete := map[stateKey]bool{}
	for _, b := range obsolete {
		expectedIDs[b.store.String()], isObsolete[b.getKey()] = b.Checkpoint.ID, true
	}
	for _, b := range backups {
		if id, isListed := expectedIDs[b.store.String()]; isListed && id == b.Checkpoint.ID {
			delete(expectedIDs, b.store.String())
		} else if b.Base != nil && isObsolete[b.getBaseKey()] && !isLink(b.store) {
			return fmt.Errorf("no backup was deleted: %s is obsolete, but the new backup %s needs it; repeat the command",
				b.Base.Name, b.store)
		}
	}
	if len(expectedIDs) > 0 {
		return fmt.Errorf("no backup was deleted, because %s has changed; repeat the command",
			slices.Min(slices.Collect(maps.Keys(expectedIDs))))
	}
	return nil
}

// deleteObjects deletes the manifest and the markers last, so that the next Prune completes an interrupted one.
func deleteObjects(ctx context.Context, store *objectstore.Store) error {
	if err := deleteTemporaryFiles(ctx, store); err != nil {
		return err
	}
	markers, err := listMarkers(ctx, store)
	if err != nil {
		return err
	}
	parts, err := store.ListNames(ctx, partDirectory)
	var names []string
	for _, part := range parts {
		if parsed, isValid := parsePartName(partDirectory + "/" + part); isValid {
			names = append(names, parsed.String())
		}
	}
	for _, name := range slices.Concat(names, []string{dataName, checksumsName, manifestName}, markers) {
		if err == nil {
			err = store.DeleteObject(ctx, name)
		}
	}
	return err
}

// deleteRemnants deletes what a killed Create or Prune has left in store, which is no complete backup.
func deleteRemnants(ctx context.Context, store *objectstore.Store) error {
	markers, err := listMarkers(ctx, store)
	if err != nil {
		return err
	}
	if parts, err := store.ListNames(ctx, partDirectory); err == nil && len(parts) == 0 && len(markers) > 0 {
		return deleteObjects(ctx, store)
	}
	return deleteTemporaryFiles(ctx, store)
}

// deleteTemporaryFiles deletes what killed runs of Create have left in store, which includes rows.
func deleteTemporaryFiles(ctx context.Context, store *objectstore.Store) error {
	return errors.Join(store.DeleteTemporaryFiles(ctx, partDirectory), store.DeleteTemporaryFiles(ctx, ""))
}
