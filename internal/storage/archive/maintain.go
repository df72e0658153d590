package archive

import (
	"context"
	"path"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/metadata"
)

// Extent describes the entries of an archive in (After, Last].
type Extent struct {
	After        api.Position `json:"after"`
	Last         api.Position `json:"last"`
	LastTime     time.Time    `json:"last_time,omitzero"`
	SegmentCount int          `json:"segment_count"`
	// CatalogGaps is ascending.
	CatalogGaps []CatalogGap `json:"catalog_gaps,omitempty"`
	// MissingDictionaries is ascending in position.
	MissingDictionaries []MissingDictionary `json:"missing_dictionaries,omitempty"`
}

// CatalogGap spans consecutive frames whose users, scopes and tables' settings the archive lacks.
type CatalogGap struct {
	First     api.Position `json:"first"`
	Last      api.Position `json:"last"`
	FirstTime time.Time    `json:"first_time"`
	LastTime  time.Time    `json:"last_time"`
}

// addCatalogGap takes the frames that lack their catalog, in order.
func (e *Extent) addCatalogGap(frame *logentry.Frame) {
	logTime := time.UnixMilli(frame.UnixMillis).UTC()
	if count := len(e.CatalogGaps); count == 0 || e.CatalogGaps[count-1].Last.Index+1 != frame.FirstIndex {
		first := api.Position{Epoch: frame.Epoch, Index: frame.FirstIndex}
		e.CatalogGaps = append(e.CatalogGaps, CatalogGap{First: first, FirstTime: logTime})
	}
	gap := &e.CatalogGaps[len(e.CatalogGaps)-1]
	gap.Last, gap.LastTime = frame.Last(), logTime
}

// Verify reads every object that a replay from after would read, given the catalogs up to that of known.
func (a *Archive) Verify(
	ctx context.Context, clusterID string, after api.Position, known *metadata.State, observe func(*Segment),
) (Extent, error) {
	extent := Extent{After: after, Last: after}
	afterVersion, isStored := known.Version, map[uint64]bool{}
	dictionaries := newDictionaryChecker(known)
	for segment, err := range a.ScanSegments(ctx, clusterID, after.Index) {
		if err != nil {
			return extent, err
		}
		catalogs, err := a.ListCatalogs(ctx, afterVersion, segment.CatalogVersion)
		if err != nil {
			return extent, err
		}
		for _, catalog := range catalogs {
			isStored[catalog.State.GetCatalogSequence()] = true
			dictionaries.addState(catalog.State)
		}
		for i := range segment.Frames {
			frame := &segment.Frames[i]
			if frame.LastIndex > after.Index {
				if err := dictionaries.addFrame(frame); err != nil {
					return extent, err
				}
			}
			lacksSequence := frame.CatalogSequence > known.GetCatalogSequence() && !isStored[frame.CatalogSequence]
			if lacksSequence || dictionaries.hasUndefinedTable() {
				extent.addCatalogGap(frame)
			}
		}
		observe(segment)
		afterVersion = max(afterVersion, segment.CatalogVersion)
		extent.Last, extent.LastTime = segment.GetLast(), segment.GetLastTime()
		extent.SegmentCount++
	}
	var err error
	extent.MissingDictionaries, err = dictionaries.listMissing(ctx, a)
	return extent, err
}

// Prune deletes the objects that no replay needs, after a backup at index with state. It deletes the oldest first, so
// an interruption leaves no gap. With isDryRun it only counts them.
func (a *Archive) Prune(
	ctx context.Context, index uint64, state *metadata.State, isDryRun bool,
) (objectCount int, err error) {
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
	objects, err := a.listCatalogObjects(ctx)
	if err != nil {
		return objectCount, err
	}
	dictionaryVersion, err := a.findOldestDictionaryVersion(ctx, objects, state)
	keptVersion := min(kept.CatalogVersion, dictionaryVersion)
	for i := 0; err == nil && i < len(objects) && objects[i].version < keptVersion; i++ {
		err = deleteObject(objects[i].formatName())
	}
	return objectCount, err
}
