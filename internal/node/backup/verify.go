package backup

import (
	"context"
	"fmt"

	"filippo.io/age"

	"github.com/tervola/quorate/internal/storage/archive"
)

// Verification describes what Verify has found intact. Each field is nil if its location was empty.
type Verification struct {
	Backup  *Summary        `json:"backup,omitempty"`
	Archive *archive.Extent `json:"archive,omitempty"`
}

// Verify reads a backup with its bases, and the archive that follows it. Without a backup it reads the whole archive.
func Verify(
	ctx context.Context, location, archiveLocation string, progress ProgressFunc, identities ...age.Identity,
) (*Verification, error) {
	in, err := openInput(ctx, location, Point{Archive: archiveLocation}, identities, progress)
	if err != nil {
		return nil, err
	}
	verification := &Verification{}
	if in.backup != nil {
		if err := in.backup.verifyData(ctx, progress); err != nil {
			return nil, err
		}
		verification.Backup = new(in.backup.getSummary())
	}
	if in.archive != nil {
		verification.Archive, err = in.verifyArchive(ctx)
	}
	return verification, err
}

func (in *input) verifyArchive(ctx context.Context) (*archive.Extent, error) {
	state, after := in.manifest.State, in.manifest.Checkpoint.Applied
	first, err := in.archive.ReadFirstSegment(ctx)
	switch {
	case first == nil && err == nil:
		return nil, fmt.Errorf("%w: %s has no segment", archive.ErrGap, in.archive)
	case in.backup != nil: // The first segment may precede it.
	case err != nil:
		return nil, err
	case first.After.Index > 0:
		// A restore from here needs a backup, which has the catalog of the first segment or a later one.
		catalogs, err := in.archive.ListCatalogs(ctx, first.CatalogVersion-1, first.CatalogVersion)
		if err != nil {
			return nil, err
		}
		after, state = first.After, catalogs[0].State
	}
	extent, err := in.archive.Verify(ctx, state.ClusterID, after, state, observeSegments(in.progress, "Verifying"))
	return &extent, err
}
