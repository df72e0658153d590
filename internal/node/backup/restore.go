package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"filippo.io/age"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage/archive"
	"github.com/tervola/quorate/internal/storage/kvstore"
)

// Point selects a state after a backup. The zero value is the backup's own.
type Point struct {
	// Archive is the location of the log that follows the backup.
	Archive string
	// At most one of Time and Position is set, and the entries up to it are included. The default is the archive's end.
	Time     *time.Time
	Position *api.Position
}

// Restore makes target the first node of a new cluster, from the backup at location and target.Point. location may be
// empty if the archive has the whole log.
func Restore(ctx context.Context, location string, target *Target) (*Result, error) {
	in, err := openInput(ctx, location, target.Point, target.Identities, target.Progress)
	if err != nil {
		return nil, err
	}
	// This derivation validates target before the copy.
	if err := (&Result{Position: in.manifest.Checkpoint.Applied}).deriveState(in.manifest.State, target); err != nil {
		return nil, err
	}
	result := &Result{}
	return result, target.createNode(ctx, result, func(data *kvstore.Store) error {
		if err := in.loadState(ctx, data, result); err != nil {
			return err
		}
		result.log = in.manifest.Log.Extend(result.State, data.GetApplied(), data.GetLastWriteIndex)
		return result.deriveState(result.State, target)
	})
}

// input is a backup, an archive, or both.
type input struct {
	backup *storedBackup
	// manifest describes backup, or else an empty store.
	manifest *Manifest
	archive  *archive.Archive
	point    Point
	// tables holds the values of tableIDs, which maps each selected name to the tables that have had it, oldest first.
	tables   kvstore.TableFilter
	tableIDs map[string][]api.TableID
	progress ProgressFunc
}

func openInput(
	ctx context.Context, location string, point Point, identities []age.Identity, progress ProgressFunc,
) (in *input, err error) {
	switch {
	case location == "" && point.Archive == "":
		return nil, errors.New("neither a backup nor an archive was given")
	case point.Time != nil && point.Position != nil:
		return nil, errors.New("--to-time and --to-position are mutually exclusive")
	case point.Archive == "" && point != Point{}:
		return nil, errors.New("--to-time and --to-position need --archive")
	}
	in = &input{point: point, progress: progress}
	in.manifest = &Manifest{Description: Description{State: &metadata.State{}, Suspended: &SuspendedWrites{}}}
	if location != "" {
		if in.backup, err = openBackup(ctx, location); err != nil {
			return nil, err
		}
		if err := in.backup.decryptManifests(identities); err != nil {
			return nil, err
		}
		in.manifest = in.backup.Manifest
	}
	if point.Archive != "" {
		err = in.openArchive(ctx, identities)
	}
	return in, err
}

// openArchive refuses what it can before the backup is loaded, which may take hours.
func (in *input) openArchive(ctx context.Context, identities []age.Identity) (err error) {
	if in.archive, err = archive.Open(in.point.Archive); err != nil {
		return err
	}
	in.archive.Identities = identities
	clusterID, err := in.archive.ReadClusterID(ctx)
	if err != nil {
		return err
	}
	m := in.manifest
	if in.backup == nil {
		m.State.ClusterID = clusterID
	}
	if m.State.ClusterID != clusterID {
		return fmt.Errorf("%w: %s is of cluster %s, but the backup is of cluster %s",
			archive.ErrOtherCluster, in.archive, clusterID, m.State.ClusterID)
	}
	if in.backup != nil {
		if err := in.archive.CheckHistory(ctx, m.Checkpoint.Applied, m.State.History); err != nil {
			return err
		}
	}
	if err := in.checkStart(m.Checkpoint.Applied, m.LogTime); err != nil {
		return err
	}
	// Damage to the last segment matters only if the replay reaches it.
	if last, err := in.archive.ReadLastSegment(ctx); err == nil && last != nil &&
		m.Checkpoint.Applied.Less(last.GetLast()) {
		return in.checkEnd(last.GetLast(), last.GetLastTime())
	}
	return nil
}

// checkStart fails if the point precedes the backup's last entry.
func (in *input) checkStart(position api.Position, logTime time.Time) error {
	p := in.point
	if (p.Position != nil && p.Position.Index < position.Index) || (p.Time != nil && p.Time.Before(logTime)) {
		return fmt.Errorf("the backup is at %s, after the restore point; use an earlier backup",
			formatPoint(position, logTime))
	}
	return nil
}

// checkEnd fails if the point follows the last available entry.
func (in *input) checkEnd(position api.Position, logTime time.Time) error {
	p := in.point
	if (p.Position != nil && p.Position.Index > position.Index) || (p.Time != nil && p.Time.After(logTime)) {
		return fmt.Errorf("%w: %s has nothing after %s, which precedes the restore point",
			archive.ErrGap, in.archive, formatPoint(position, logTime))
	}
	return nil
}

func formatPoint(position api.Position, logTime time.Time) string {
	return fmt.Sprintf("position %v (%s)", position, logTime.UTC().Format(time.RFC3339Nano))
}

// loadState fills data, which is empty, and describes it in result. result.State is of the old cluster.
func (in *input) loadState(ctx context.Context, data *kvstore.Store, result *Result) error {
	if in.backup != nil {
		if err := in.backup.loadData(ctx, data, in.tables, in.progress); err != nil {
			return err
		}
	}
	result.State = in.manifest.State
	result.Position = data.GetApplied()
	if err := result.addSuspendedLosses(data, in.manifest); err != nil {
		return err
	}
	if in.archive != nil {
		if err := in.replayArchive(ctx, data, result); err != nil {
			return err
		}
	}
	tailLosses := listTailLosses(result.State, result.Position)
	result.addPendingLosses(tailLosses)
	losses, err := listFenceLosses(data, result.State.Fences)
	result.Losses = slices.Concat(losses, tailLosses, result.Losses)
	return err
}
