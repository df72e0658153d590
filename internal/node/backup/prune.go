package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/storage/archive"
	"github.com/tervola/quorate/internal/storage/objectstore"
)

// PruneOptions modifies Prune.
type PruneOptions struct {
	// Cutoff is the earliest time that must stay restorable.
	Cutoff time.Time
	// Archive, if not empty, is the location of an archive that is pruned too.
	Archive  string
	IsDryRun bool
	Progress ProgressFunc
}

// Summary describes a stored backup.
type Summary struct {
	Name     string       `json:"name"`
	Time     time.Time    `json:"time"`
	Position api.Position `json:"position"`
	Bytes    int64        `json:"bytes"`
	Base     string       `json:"base,omitempty"`
}

func (b *storedBackup) getSummary() Summary {
	base := cmp.Or(b.Base, &BaseReference{})
	return Summary{b.store.GetBaseName(), b.GetTime(), b.Checkpoint.Applied, b.Checkpoint.GetSize(), base.Name}
}

// PruneResult lists backups in order of time.
type PruneResult struct {
	Kept    []Summary `json:"kept"`
	Deleted []Summary `json:"deleted"`
	// Ignored names other files, running, interrupted or damaged backups, and symbolic links that are not kept.
	Ignored            []string `json:"ignored"`
	ArchiveObjectCount int      `json:"archive_object_count"`
	IsDryRun           bool     `json:"dry_run"`
}

// Prune deletes the backups in the directory at location that no restore to options.Cutoff or later needs. For each
// cluster it keeps the anchor, which is its last backup before the cutoff, all later ones, and their bases. It deletes
// nothing unless the anchors are intact, and nothing through a symbolic link in the directory.
func Prune(ctx context.Context, location string, options PruneOptions) (*PruneResult, error) {
	result := &PruneResult{Kept: []Summary{}, Deleted: []Summary{}, Ignored: []string{}, IsDryRun: options.IsDryRun}
	parent, err := objectstore.Open(location)
	if err != nil {
		return nil, err
	}
	parent = parent.ResolveLinks()
	backups, ignored, err := listBackups(ctx, parent, nil)
	if err != nil {
		return nil, err
	}
	if len(backups) == 0 {
		return nil, fmt.Errorf("no subdirectory of %s is a complete backup", parent)
	}
	result.Ignored = append(result.Ignored, ignored...)
	anchors, obsolete := result.selectObsolete(backups, options.Cutoff)
	for i := 0; i < len(anchors) && !options.IsDryRun; i++ {
		if err = anchors[i].openBases(ctx); err == nil {
			err = anchors[i].verifyData(ctx, options.Progress)
		}
		if err != nil {
			return nil, fmt.Errorf("nothing was deleted: %w", err)
		}
	}
	if options.Archive != "" {
		if result.ArchiveObjectCount, err = pruneArchive(ctx, anchors, options); err != nil {
			return nil, err
		}
	}
	// An increment goes before its base, so an interruption leaves none without it.
	for i := len(obsolete) - 1; i >= 0 && !options.IsDryRun; i-- {
		if err = checkNoNewIncrement(ctx, parent, backups, obsolete[i]); err == nil {
			err = obsolete[i].deleteObjects(ctx)
		}
		if err != nil {
			return nil, err
		}
	}
	// Release 0.3.0 left the temporary files of a backup that it pruned, which is now an ignored entry.
	for i := 0; i < len(ignored) && !options.IsDryRun; i++ {
		if store := parent.Resolve(ignored[i]); !isLink(store) {
			_ = deleteTemporaryFiles(ctx, store) // The entry may be another user's.
		}
	}
	return result, nil
}

// deleteTemporaryFiles deletes what killed runs of Create have left in store, which includes rows.
func deleteTemporaryFiles(ctx context.Context, store *objectstore.Store) error {
	return errors.Join(store.DeleteTemporaryFiles(ctx, partDirectory), store.DeleteTemporaryFiles(ctx, ""))
}

// listBackups returns the backups in parent that are not in known, in order of time, and the names of other entries.
func listBackups(
	ctx context.Context, parent *objectstore.Store, known []*storedBackup,
) (backups []*storedBackup, ignored []string, err error) {
	names, err := parent.ListNames(ctx, "")
	if err != nil {
		return nil, nil, err
	}
	for _, name := range names {
		if slices.ContainsFunc(known, func(b *storedBackup) bool { return b.store.GetBaseName() == name }) {
			continue
		}
		b := &storedBackup{store: parent.Resolve(name)}
		switch b.Manifest, err = readManifest(ctx, b.store); {
		case errors.Is(err, ErrDamaged), errors.Is(err, syscall.ENOTDIR):
			ignored = append(ignored, name)
		case err != nil:
			return nil, nil, err
		default:
			backups = append(backups, b)
		}
	}
	slices.SortStableFunc(backups, func(left, right *storedBackup) int {
		leftIndex, rightIndex := left.Checkpoint.Applied.Index, right.Checkpoint.Applied.Index
		return cmp.Or(left.GetTime().Compare(right.GetTime()), cmp.Compare(leftIndex, rightIndex))
	})
	return backups, ignored, nil
}

// isLink takes a store whose parent has a path without symbolic links.
func isLink(store *objectstore.Store) bool { return store.ResolveLinks().String() != store.String() }

// collectChain adds key to keys, with the bases of all backups that have it.
func collectChain(key stateKey, backups []*storedBackup, keys map[stateKey]bool) {
	if keys[key] {
		return
	}
	keys[key] = true
	for _, b := range backups {
		if b.getKey() == key && b.Base != nil {
			collectChain(b.getBaseKey(), backups, keys)
		}
	}
}

// selectObsolete sets r.Kept and r.Deleted, and adds links to r.Ignored.
func (r *PruneResult) selectObsolete(backups []*storedBackup, cutoff time.Time) (anchors, obsolete []*storedBackup) {
	isKept, hasAnchor := map[stateKey]bool{}, map[string]bool{}
	for _, b := range slices.Backward(backups) {
		if hasAnchor[b.State.ClusterID] {
			continue
		}
		// The log's time trails while the members' clocks disagree, so the clock of the backup's command must agree.
		if !b.GetTime().After(cutoff) && !b.CreatedAt.After(cutoff) {
			hasAnchor[b.State.ClusterID] = true
			anchors = append(anchors, b)
		}
		collectChain(b.getKey(), backups, isKept)
	}
	for _, b := range backups {
		switch summary := b.getSummary(); {
		case isKept[b.getKey()]:
			r.Kept = append(r.Kept, summary)
		case isLink(b.store):
			r.Ignored = append(r.Ignored, summary.Name)
		default:
			r.Deleted = append(r.Deleted, summary)
			obsolete = append(obsolete, b)
		}
	}
	return anchors, obsolete
}

// checkNoNewIncrement fails if a backup that was completed after the listing of known needs obsolete. The verification
// in between can take hours.
func checkNoNewIncrement(
	ctx context.Context, parent *objectstore.Store, known []*storedBackup, obsolete *storedBackup,
) error {
	added, _, err := listBackups(ctx, parent, known)
	for _, b := range added {
		isNeeded := map[stateKey]bool{}
		if collectChain(b.getKey(), slices.Concat(known, added), isNeeded); isNeeded[obsolete.getKey()] {
			return fmt.Errorf("%s was not deleted, because the new backup %s needs it; repeat the command",
				obsolete.store, b.store)
		}
	}
	return err
}

// pruneArchive deletes nothing unless the archive's cluster has an anchor.
func pruneArchive(ctx context.Context, anchors []*storedBackup, options PruneOptions) (objectCount int, err error) {
	pruned, err := archive.Open(options.Archive)
	if err != nil {
		return 0, err
	}
	clusterID, err := pruned.ReadClusterID(ctx)
	if err != nil {
		return 0, err
	}
	for _, anchor := range anchors {
		if anchor.State.ClusterID == clusterID {
			return pruned.Prune(ctx, anchor.Checkpoint.Applied.Index, anchor.State.Version, options.IsDryRun)
		}
	}
	return 0, nil
}

// deleteObjects deletes the manifest last, so that the next Prune completes an interrupted one.
func (b *storedBackup) deleteObjects(ctx context.Context) error {
	if err := deleteTemporaryFiles(ctx, b.store); err != nil {
		return err
	}
	parts, err := b.store.ListNames(ctx, partDirectory)
	var names []string
	for _, part := range parts {
		if parsed, isValid := parsePartName(partDirectory + "/" + part); isValid {
			names = append(names, parsed.String())
		}
	}
	for _, name := range append(names, dataName, checksumsName, manifestName) {
		if err == nil {
			err = b.store.DeleteObject(ctx, name)
		}
	}
	return err
}
