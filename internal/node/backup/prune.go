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
	// Keep is how far before Now, which is by this machine's clock, a restore must stay possible.
	Keep time.Duration
	Now  time.Time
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

// Prune deletes the backups in the directory at location that no restore within options.Keep needs. For each
// history it keeps the anchor, which is its last backup before that span, all later ones, and their bases. It deletes
// nothing unless the anchors are intact, and nothing through a symbolic link in the directory.
func Prune(ctx context.Context, location string, options PruneOptions) (*PruneResult, error) {
	if options.Keep < 0 {
		return nil, fmt.Errorf("--keep is %v; expected 0 or more", options.Keep)
	}
	result := &PruneResult{Kept: []Summary{}, Deleted: []Summary{}, Ignored: []string{}, IsDryRun: options.IsDryRun}
	parent, err := objectstore.Open(location)
	if err != nil {
		return nil, err
	}
	parent = parent.ResolveLinks()
	backups, ignored, err := listBackups(ctx, parent)
	if err != nil {
		return nil, err
	}
	if len(backups) == 0 {
		return nil, fmt.Errorf("no subdirectory of %s is a complete backup", parent)
	}
	result.Ignored = append(result.Ignored, ignored...)
	earlier, recent := splitAtCutoff(backups, findLogCutoff(ctx, backups, options), options.Now.Add(-options.Keep))
	anchors := selectAnchors(earlier, recent)
	var pruned *archive.Archive
	var archiveAnchor *storedBackup
	if options.Archive != "" {
		if pruned, err = openArchiveSummaries(options.Archive); err == nil {
			archiveAnchor, err = findArchiveAnchor(ctx, pruned, earlier)
		}
		if err != nil {
			return nil, err
		}
	}
	if archiveAnchor != nil && !slices.Contains(anchors, archiveAnchor) {
		anchors = append(anchors, archiveAnchor)
	}
	obsolete := result.selectObsolete(backups, slices.Concat(anchors, recent))
	for i := 0; i < len(anchors) && !options.IsDryRun; i++ {
		if err = anchors[i].openBases(ctx); err == nil {
			err = anchors[i].verifyData(ctx, options.Progress)
		}
		if err != nil {
			return nil, fmt.Errorf("nothing was deleted: %w", err)
		}
	}
	if archiveAnchor != nil {
		index := archiveAnchor.Checkpoint.Applied.Index
		if result.ArchiveObjectCount, err = pruned.Prune(ctx, index, archiveAnchor.State, options.IsDryRun); err != nil {
			return nil, err
		}
	}
	if options.IsDryRun {
		return result, nil
	}
	if err := deleteBackups(ctx, parent, obsolete); err != nil {
		return nil, err
	}
	for _, b := range backups {
		if !slices.Contains(obsolete, b) && !isLink(b.store) {
			_ = cancelMarkers(ctx, b.store) // The next run tries again.
		}
	}
	for _, name := range ignored {
		if store := parent.Resolve(name); !isLink(store) {
			_ = deleteRemnants(ctx, store) // The entry may be another user's.
		}
	}
	return result, nil
}

// findLogCutoff returns the earliest log time that must stay restorable. The clock of this machine may be ahead, so
// options.Keep counts from the latest time that a backup or the archive shows, if that is earlier.
func findLogCutoff(ctx context.Context, backups []*storedBackup, options PruneOptions) time.Time {
	latest := backups[len(backups)-1].GetTime()
	// Without a readable segment Prune only keeps more. It reports an invalid archive later.
	if opened, err := openArchiveSummaries(options.Archive); err == nil {
		if last, err := opened.ReadLastSegment(ctx); err == nil && last != nil && last.GetLastTime().After(latest) {
			latest = last.GetLastTime()
		}
	}
	if options.Now.Before(latest) {
		latest = options.Now
	}
	return latest.Add(-options.Keep)
}

// listBackups returns the backups in parent, in order of time, and the names of other entries.
func listBackups(ctx context.Context, parent *objectstore.Store) (backups []*storedBackup, ignored []string, err error) {
	names, err := parent.ListNames(ctx, "")
	if err != nil {
		return nil, nil, err
	}
	for _, name := range names {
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
func (r *PruneResult) selectObsolete(backups, needed []*storedBackup) (obsolete []*storedBackup) {
	isKept := map[stateKey]bool{}
	for _, b := range needed {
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
	return obsolete
}

// openArchiveSummaries opens an archive that needs no identity, even if it is encrypted.
func openArchiveSummaries(location string) (*archive.Archive, error) {
	opened, err := archive.Open(location)
	if err == nil {
		opened.ReadsSummaries = true
	}
	return opened, err
}
