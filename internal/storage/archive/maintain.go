package archive

import (
	"context"
	"path"
	"time"

	"github.com/tervola/quorate/internal/api"
)

// Extent describes the entries of an archive in (After, Last].
type Extent struct {
	After        api.Position `json:"after"`
	Last         api.Position `json:"last"`
	LastTime     time.Time    `json:"last_time,omitzero"`
	SegmentCount int          `json:"segment_count"`
}

// Verify reads every object that a replay from after would read, given the catalogs up to afterVersion.
func (a *Archive) Verify(
	ctx context.Context, clusterID string, after api.Position, afterVersion uint64, observe func(*Segment),
) (Extent, error) {
	extent := Extent{After: after, Last: after}
	for segment, err := range a.ScanSegments(ctx, clusterID, after.Index) {
		if err != nil {
			return extent, err
		}
		if _, err := a.ListCatalogs(ctx, afterVersion, segment.CatalogVersion); err != nil {
			return extent, err
		}
		observe(segment)
		afterVersion = max(afterVersion, segment.CatalogVersion)
		extent.Last, extent.LastTime = segment.GetLast(), segment.GetLastTime()
		extent.SegmentCount++
	}
	return extent, nil
}

// Prune deletes the objects that no replay needs, after a backup at index with a state of stateVersion. It deletes the
// oldest first, so an interruption leaves no gap. With isDryRun it only counts them.
func (a *Archive) Prune(ctx context.Context, index, stateVersion uint64, isDryRun bool) (objectCount int, err error) {
	keptIndex, err := a.findReplayStart(ctx, index+1)
	if keptIndex == index+1 { // The segment that ends at the backup stays.
		keptIndex, err = a.findReplayStart(ctx, index)
	}
	if keptIndex == 0 || err != nil {
		return 0, err
	}
	kept, err := a.readSegment(ctx, keptIndex)
	if err != nil {
		return 0, err
	}
	isCleaned := map[string]bool{}
	deleteObject := func(name string) error {
		objectCount++
		if isDryRun {
			return nil
		}
		if directory := path.Dir(name); !isCleaned[directory] { // A killed archiver may have left entries there.
			isCleaned[directory] = true
			if err := a.store.DeleteTemporaryFiles(ctx, directory); err != nil {
				return err
			}
		}
		return a.store.DeleteObject(ctx, name)
	}
	for firstIndex, err := range a.listSegments(ctx, 0, ascending) {
		if err != nil {
			return objectCount, err
		}
		if firstIndex > kept.After.Index {
			break
		}
		if err := deleteObject(formatSegmentName(firstIndex)); err != nil {
			return objectCount, err
		}
	}
	versions, err := a.listCatalogVersions(ctx)
	for i := 0; err == nil && i < len(versions) && versions[i] < min(kept.CatalogVersion, stateVersion); i++ {
		err = deleteObject(formatCatalogName(versions[i]))
	}
	return objectCount, err
}
