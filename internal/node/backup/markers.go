package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/tervola/quorate/internal/storage/objectstore"
)

// Prune and Create share no lock, so each publishes first and checks afterwards. Prune puts a deletion marker in each
// obsolete backup, and then looks for increments that need one. Create saves its manifest, and then looks for markers in
// its bases. At least one of them sees the other, and fails. A restore ignores markers, so a killed Prune damages no
// backup that an increment needs.
//
// A later Prune that keeps a marked backup cannot tell a killed run from a paused one. So the fate of a marker is one
// decision object, which only one of them can create: its owner before it deletes, or another run to cancel it.
const (
	// markerPrefix and decisionPrefix precede the ID of one run of Prune.
	markerPrefix   = "deleting-"
	decisionPrefix = "decision-"
	// cancelDecision is the content of a decision that cancels the marker. One to delete is empty, as the marker is.
	cancelDecision = "keep"
	// renamedSuffix ends the name of a marker that is the backup's renamed checksums. It cannot be cancelled.
	renamedSuffix = "." + checksumsName
)

func listWithPrefix(ctx context.Context, store *objectstore.Store, prefix string) ([]string, error) {
	names, err := store.ListNames(ctx, "")
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, prefix) }), err
}

// deletionMarker is the marker of one run of Prune in one backup.
type deletionMarker interface {
	publishMarker(ctx context.Context) error
	// confirmDeletion fails if another run has cancelled the marker.
	confirmDeletion(ctx context.Context) error
	// withdrawMarker may follow a failure of the other methods.
	withdrawMarker(ctx context.Context) error
}

// createdMarker is a new, empty object.
type createdMarker struct {
	store *objectstore.Store
	runID string
}

func (m *createdMarker) publishMarker(ctx context.Context) error {
	return ensureObject(ctx, m.store, markerPrefix+m.runID, nil)
}

func (m *createdMarker) confirmDeletion(ctx context.Context) error {
	err := ensureObject(ctx, m.store, decisionPrefix+m.runID, nil)
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s was not deleted, because another 'backup prune' keeps it", m.store)
	}
	return err
}

func (m *createdMarker) withdrawMarker(ctx context.Context) error {
	return errors.Join(m.store.DeleteObject(ctx, markerPrefix+m.runID), m.store.DeleteObject(ctx, decisionPrefix+m.runID))
}

// cancelMarkers removes the markers of other runs from a kept backup, unless they have decided to delete it. Each
// decision stays until the backup is deleted, since the marker's owner may be paused.
func cancelMarkers(ctx context.Context, store *objectstore.Store) error {
	markers, err := listWithPrefix(ctx, store, markerPrefix)
	for _, marker := range markers {
		decision := decisionPrefix + strings.TrimPrefix(marker, markerPrefix)
		if !strings.HasSuffix(marker, renamedSuffix) && ensureObject(ctx, store, decision, []byte(cancelDecision)) == nil {
			err = errors.Join(err, store.DeleteObject(ctx, marker))
		}
	}
	return err
}

// renamedMarker serves a full file system, where no object can be created.
type renamedMarker struct {
	store *objectstore.Store
	runID string
	// previousName is checksumsName, or the marker of another run, which may still rely on it.
	previousName string
}

func (m *renamedMarker) getName() string { return markerPrefix + m.runID + renamedSuffix }

func (m *renamedMarker) publishMarker(ctx context.Context) (err error) {
	if m.previousName, err = findChecksumsName(ctx, m.store); err != nil {
		return err
	}
	return m.store.RenameObject(ctx, m.previousName, m.getName())
}

func (*renamedMarker) confirmDeletion(context.Context) error { return nil }

func (m *renamedMarker) withdrawMarker(ctx context.Context) error {
	if isPresent, err := m.store.HasObject(ctx, m.getName()); !isPresent {
		return err
	}
	return m.store.RenameObject(ctx, m.getName(), m.previousName)
}

// findChecksumsName returns checksumsName unless a renamedMarker has the checksums.
func findChecksumsName(ctx context.Context, store *objectstore.Store) (string, error) {
	markers, err := listWithPrefix(ctx, store, markerPrefix)
	for _, marker := range markers {
		if strings.HasSuffix(marker, renamedSuffix) {
			return marker, err
		}
	}
	return checksumsName, err
}
