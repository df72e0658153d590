package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage"
	"github.com/tervola/quorate/internal/storage/archive"
	"github.com/tervola/quorate/internal/storage/encryption"
	"github.com/tervola/quorate/internal/storage/kvstore"
	"github.com/tervola/quorate/internal/storage/objectstore"
)

// CreateOptions modifies Create.
type CreateOptions struct {
	// Base, if not empty, is the location of an earlier backup, whose unchanged rows the new one omits.
	Base string
	// AcceptsOutdated continues an interrupted backup even if the cluster has changed since that began.
	AcceptsOutdated bool
	// BytesPerSecond, if not 0, limits how fast the node reads its store.
	BytesPerSecond int64
	Progress       ProgressFunc
	// Release, if not zero, is reported to the node instead of this binary's.
	Release api.Release
	// Mounts, unless nil, refuses a location whose file system is not mounted.
	Mounts *objectstore.MountRecords
	// Recipients, unless empty, encrypts the backup. Its base must have the same recipients.
	Recipients encryption.Recipients
}

// Create writes a backup to location, which must be empty or hold an interrupted backup. runAdmin must always reach the
// same node, and options may be nil. The backup is the state at one position, and includes every write acknowledged
// before the call, except those behind a fence; with options.AcceptsOutdated, before the interrupted one. It holds no
// deleted row, and no dictionary that a table's setting excludes.
func Create(
	ctx context.Context, runAdmin archive.AdminFunc, location string, options *CreateOptions,
) (*Manifest, error) {
	options = cmp.Or(options, &CreateOptions{})
	store, err := objectstore.Open(location)
	if err != nil {
		return nil, err
	}
	d := &download{runAdmin: runAdmin, store: store, limiter: rate.NewLimiter(rate.Inf, kvstore.ExportPageBytes)}
	d.pin, d.recipients = store.PinLocation(), options.Recipients
	defer d.pin.Close()
	if err := options.Mounts.CheckMount(ctx, store); err != nil { // The pin notices every later change.
		return nil, err
	}
	if options.BytesPerSecond > 0 {
		d.limiter.SetLimit(rate.Limit(options.BytesPerSecond))
	}
	if err := d.findInterruptedRuns(ctx); err != nil {
		return nil, err
	}
	base, err := openBase(ctx, store, options.Base, options.Recipients)
	if err != nil {
		return nil, err
	}
	m, err := d.beginSnapshot(ctx, base, options)
	if err != nil {
		return nil, err
	}
	if err = d.checkStoredManifest(m); err == nil && base != nil {
		err = base.checkIncrement(m)
	}
	if err == nil {
		d.progress = options.Progress.beginStep("Backing up", unknownSize)
		err = d.copySnapshot(ctx, m)
	}
	if errors.Is(err, errBaseUnusable) {
		err = fmt.Errorf("%w\nrepeat the command with another --base or none, or delete %s", err, store)
	} else if err != nil && d.hasStoredPart.Load() {
		return nil, fmt.Errorf("%w\nrepeat the command with --resume within %s to resume the backup, or delete %s", err,
			resumeTimeout, store)
	}
	endContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
	defer cancel()
	_, _ = runAdmin(endContext, api.AdminBackupEnd, ChunkRequest{ID: d.snapshotID}) // Otherwise a timeout ends it.
	return m, err
}

// findInterruptedRuns fails if d.store holds anything but parts, and a manifest that lacks its checksums.
func (d *download) findInterruptedRuns(ctx context.Context) error {
	names, err := d.store.ListNames(ctx, "")
	if err != nil {
		return err
	}
	for _, name := range names {
		if name == manifestName {
			encoded, err := d.store.ReadObject(ctx, name)
			if err != nil {
				return err
			}
			if m := new(Manifest); json.Unmarshal(encoded, m) == nil && m.State != nil &&
				(m.FormatVersion == formatVersion || m.FormatVersion == encryptedFormatVersion) {
				d.storedManifest = m
				continue
			}
		}
		if name != partDirectory {
			return fmt.Errorf("%s is not empty: it holds %q", d.store, name)
		}
	}
	if d.storedParts, err = listParts(ctx, d.store); err != nil {
		return err
	}
	return d.checkStoredRecipients(ctx)
}

// checkStoredManifest keeps a backup of another cluster, even if it is incomplete.
func (d *download) checkStoredManifest(m *Manifest) error {
	if stored := d.storedManifest; stored != nil && stored.State.ClusterID != m.State.ClusterID {
		return fmt.Errorf("%s is not empty: it holds %q of cluster %s", d.store, manifestName, stored.State.ClusterID)
	}
	return nil
}

// commitManifest completes the backup. While its file system is unmounted, writes succeed in the directory that it hides,
// so the backup must be at its location both before and after.
func (d *download) commitManifest(ctx context.Context, m *Manifest) error {
	created := &storedBackup{Manifest: m, store: d.store}
	if err := d.checkRestorable(ctx, created); err != nil {
		return err
	}
	stored, err := encryptManifest(m, d.recipients)
	if err != nil {
		return err
	}
	if err := d.deleteStoredManifest(ctx); err != nil {
		return err
	}
	if err := stored.save(ctx, d.store); err != nil {
		return err
	}
	// From here on Prune keeps the bases.
	if err := d.checkRestorable(ctx, created); err != nil {
		// Without its checksums the backup is incomplete, so Prune ignores it and the command can be repeated.
		return errors.Join(err, d.store.DeleteObject(context.WithoutCancel(ctx), checksumsName))
	}
	_, err = readManifest(ctx, d.store)
	return err
}

func (d *download) checkRestorable(ctx context.Context, created *storedBackup) error {
	if err := d.pin.CheckLocation(); err != nil {
		return err
	}
	err := created.openBases(ctx)
	if err == nil {
		err = created.base.checkChain(ctx)
	}
	if errors.Is(err, ErrDamaged) || errors.Is(err, errMarked) {
		return fmt.Errorf("%w: %w", errBaseUnusable, err)
	}
	if err != nil {
		return err
	}
	return created.checkObjects(ctx)
}

var errBaseUnusable = errors.New("the base has become unusable during the backup")

// deleteStoredManifest makes room for the manifest of this run, unless another run has completed the backup meanwhile.
func (d *download) deleteStoredManifest(ctx context.Context) error {
	if d.storedManifest == nil {
		return nil
	}
	if _, err := d.store.ReadObject(ctx, checksumsName); !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(err, fmt.Errorf("%s is not empty: it holds %q", d.store, checksumsName))
	}
	return d.store.DeleteObject(ctx, manifestName)
}

// openBase returns nil if location is empty.
func openBase(
	ctx context.Context, output *objectstore.Store, location string, recipients encryption.Recipients,
) (*storedBackup, error) {
	if location == "" {
		return nil, nil
	}
	base, err := openBackup(ctx, location)
	if err != nil {
		return nil, err
	}
	base.store = base.store.ResolveLinks() // The manifest must not name a link, which can move.
	switch {
	case base.store.Resolve("..").String() != output.Resolve("..").ResolveLinks().String():
		return nil, fmt.Errorf("the base %s and the new backup %s must have the same parent directory", base.store, output)
	case base.FormatVersion <= streamFormatVersion:
		return nil, fmt.Errorf("the base %s is of an earlier release; take a full backup", base.store)
	}
	if err := recipients.CheckMatch(base.Encrypted); err != nil {
		return nil, fmt.Errorf("cannot use the base %s: %w; repeat its options, or take a full backup", base.store, err)
	}
	return base, base.checkChain(ctx)
}

// checkIncrement fails unless the rows of b can complete m.
func (b *storedBackup) checkIncrement(m *Manifest) error {
	position := b.Checkpoint.Applied
	isEarlier := m.State.History.Contains(position) && position.Index <= m.Checkpoint.Applied.Index
	if b.State.ClusterID != m.State.ClusterID || !isEarlier {
		return fmt.Errorf("the base %s is no earlier backup of cluster %s; take a full backup", b.store, m.State.ClusterID)
	}
	for _, old := range b.State.Tables {
		table := m.State.GetTable(old.ID)
		isExcluded := func(dictionary metadata.Dictionary) bool { return !table.DictionaryMode.Allows(dictionary) }
		if table != nil && slices.ContainsFunc(old.Dictionaries, isExcluded) {
			return fmt.Errorf("the base %s uses a dictionary that table %q now excludes; take a full backup", b.store, table.Name)
		}
	}
	return nil
}

// beginSnapshot opens a snapshot on the node, or finds the one of d.storedParts. base may be nil.
func (d *download) beginSnapshot(ctx context.Context, base *storedBackup, options *CreateOptions) (*Manifest, error) {
	m := &Manifest{FormatVersion: formatVersion, CreatedAt: time.Now().UTC()}
	request := BeginRequest{FormatVersion: formatVersion, Release: cmp.Or(options.Release, api.GetRelease())}
	if base != nil {
		request.Base = base.Checkpoint.Applied
		m.Base = &BaseReference{base.store.GetBaseName(), request.Base}
	}
	for _, part := range d.storedParts {
		request.ResumeIDs = append(request.ResumeIDs, part.snapshotID)
	}
	request.ResumeIDs = slices.Compact(request.ResumeIDs)
	var err error
	m.Description, err = d.fetchDescription(ctx, request)
	if err == nil && slices.Contains(request.ResumeIDs, m.Checkpoint.ID) && !options.AcceptsOutdated {
		if request.NeedsCurrent = m.Log.End.Index > 0; !request.NeedsCurrent { // A node of release 0.5.0 cannot tell.
			request.ResumeIDs = nil
			_, _ = d.runAdmin(ctx, api.AdminBackupEnd, ChunkRequest{ID: m.Checkpoint.ID}) // Otherwise a timeout ends it.
		}
		m.Description, err = d.fetchDescription(ctx, request)
	}
	if err != nil {
		return nil, err
	}
	m.IsResumed = slices.Contains(request.ResumeIDs, m.Checkpoint.ID)
	d.snapshotID, d.purger = m.Checkpoint.ID, storedvalue.NewPurger(m.State)
	d.hasStoredPart.Store(m.IsResumed)
	m.State = d.purger.State
	d.hasScannedBytes, m.CountsScannedBytes = m.CountsScannedBytes, false
	d.resumeIdentity, err = parseResumeIdentity(m.ResumeIdentity)
	m.ResumeIdentity = ""
	return m, err
}

func (d *download) fetchDescription(ctx context.Context, request BeginRequest) (description Description, _ error) {
	reply, err := d.runAdmin(ctx, api.AdminBackupBegin, request)
	if err != nil {
		return description, err
	}
	if err := json.Unmarshal(reply, &description); err != nil {
		return description, fmt.Errorf("invalid reply to %s: %w", api.AdminBackupBegin, err)
	}
	return description, nil
}

func (d *download) copySnapshot(ctx context.Context, m *Manifest) error {
	rangeParts := make([][]partName, m.RangeCount)
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return d.finishLogSearch(groupContext, &m.LogSearch) })
	for keyRange := range rangeParts {
		group.Go(func() (err error) {
			rangeParts[keyRange], err = d.copyRange(groupContext, keyRange)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	isUsed := map[string]bool{} // Two runs that encrypt the same pages store different parts.
	for _, part := range slices.Concat(rangeParts...) {
		isUsed[part.String()] = true
		m.Checkpoint.Files = append(m.Checkpoint.Files, storage.CheckpointFile{Name: part.String(), Size: part.size})
	}
	if err := d.commitManifest(ctx, m); err != nil {
		return err
	}
	// Only the run that has saved the manifest deletes, so concurrent runs cannot damage each other's backup.
	for _, part := range d.storedParts {
		if !isUsed[part.String()] {
			_ = d.store.DeleteObject(ctx, part.String()) // The backup is complete without this.
		}
	}
	_ = deleteTemporaryFiles(ctx, d.store) // Prune tries again.
	return nil
}
