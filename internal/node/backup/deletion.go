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
	"syscall"

	"github.com/tervola/quorate/internal/storage/objectstore"
)

var errMarked = errors.New("'backup prune' has begun to delete")

// checkChain fails if b or one of its opened bases lacks a part, or has a deletion marker.
func (b *storedBackup) checkChain(ctx context.Context) error {
	for ; b != nil; b = b.base {
		if err := b.checkObjects(ctx); err != nil {
			return err
		}
	}
	return nil
}

// checkObjects is checkChain without the bases.
func (b *storedBackup) checkObjects(ctx context.Context) error {
	// A deletion removes the parts before the markers, so the markers must be listed first.
	markers, err := listWithPrefix(ctx, b.store, markerPrefix)
	if err != nil {
		return err
	}
	if len(markers) > 0 {
		return fmt.Errorf("%w %s; take a full backup", errMarked, b.store)
	}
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
func deleteBackups(ctx context.Context, parent *objectstore.Store, obsolete []*storedBackup) error {
	runID := fmt.Sprintf("%016x", rand.Uint64())
	remaining, err := deleteWithMarkers(ctx, parent, obsolete, func(store *objectstore.Store) deletionMarker {
		return &createdMarker{store, runID}
	})
	if len(remaining) > 0 && (errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)) {
		_, err = deleteWithMarkers(ctx, parent, remaining, func(store *objectstore.Store) deletionMarker {
			return &renamedMarker{store: store, runID: runID}
		})
	}
	return err
}

// deleteWithMarkers returns the prefix of obsolete that it has not begun to delete.
func deleteWithMarkers(
	ctx context.Context, parent *objectstore.Store, obsolete []*storedBackup,
	newMarker func(*objectstore.Store) deletionMarker,
) (_ []*storedBackup, err error) {
	var markers []deletionMarker
	defer func() {
		for _, marker := range markers {
			err = errors.Join(err, marker.withdrawMarker(context.WithoutCancel(ctx)))
		}
	}()
	for i, b := range obsolete {
		markers = append(markers, newMarker(b.store))
		if err := markers[i].publishMarker(ctx); err != nil {
			return obsolete, err
		}
	}
	if err := checkStillObsolete(ctx, parent, obsolete); err != nil {
		return obsolete, err
	}
	// An increment goes before its base, so an interruption leaves none without it.
	for i, b := range slices.Backward(obsolete) {
		if err := markers[i].confirmDeletion(ctx); err != nil {
			return obsolete[:i+1], err
		}
		markers = markers[:i]
		if err := deleteObjects(ctx, b.store); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// listDeletionObjects returns the decisions and the markers in store.
func listDeletionObjects(ctx context.Context, store *objectstore.Store) ([]string, error) {
	names, err := store.ListNames(ctx, "")
	return slices.DeleteFunc(names, func(name string) bool {
		return !strings.HasPrefix(name, decisionPrefix) && !strings.HasPrefix(name, markerPrefix)
	}), err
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
	markers, err := listDeletionObjects(ctx, store)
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
	markers, err := listDeletionObjects(ctx, store)
	if err != nil {
		return err
	}
	if hasManifest, err := store.HasObject(ctx, manifestName); hasManifest || err != nil {
		// A cancelled marker leaves its decision in a backup that stays.
		markers = slices.DeleteFunc(markers, func(name string) bool { return strings.HasPrefix(name, decisionPrefix) })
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
