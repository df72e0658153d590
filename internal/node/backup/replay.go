package backup

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/storage/archive"
	"github.com/tervola/quorate/internal/storage/kvstore"
)

// ReplaySummary describes the entries that a restore has taken from an archive.
type ReplaySummary struct {
	EntryCount uint64  `json:"entry_count"`
	Seconds    float64 `json:"seconds"`
	// LogTime is the time of the last entry.
	LogTime time.Time `json:"log_time"`
	// OmittedTables existed at the restore point, but their rows need a dictionary that the archive lacks.
	OmittedTables []api.TableID `json:"omitted_tables,omitempty"`
	// lastPositions holds, for each dropped table of input.tables, the position before the drop.
	lastPositions map[api.TableID]api.Position
}

// replay applies an archive to a store that holds a backup.
type replay struct {
	*input
	data    *kvstore.Store
	summary ReplaySummary
	// catalogs starts with the backup's state, and covers the replayed frames.
	catalogs catalogHistory
	// isAborted holds the indexes that replayed frames have aborted.
	isAborted map[uint64]bool
	// last is the header of the last replayed frame.
	last logentry.Header
	// certainEnd is the last position that precedes point.Time by every clock.
	certainEnd api.Position
}

// replayArchive advances data and result from the backup to the restore point.
func (in *input) replayArchive(ctx context.Context, data *kvstore.Store, result *Result) error {
	startTime := time.Now()
	r := &replay{input: in, data: data, catalogs: catalogHistory{{State: result.State}}, isAborted: map[uint64]bool{}}
	r.summary.lastPositions = map[api.TableID]api.Position{}
	r.certainEnd = data.GetApplied()
	if err := in.checkStart(data.GetApplied(), r.getLogTime()); err != nil {
		return err
	}
	if err := r.applySegments(ctx); err != nil {
		return err
	}
	position := data.GetApplied()
	if r.point.Time != nil && r.certainEnd != position {
		return fmt.Errorf("%w by %v around the restore point. Position %v precedes it by every clock, and %v by the slower "+
			"one; select a position with --to-position", errClocksDisagreed,
			time.Duration(r.last.ClockOffsetMillis)*time.Millisecond, r.certainEnd, position)
	}
	if expected := in.point.Position; expected != nil && *expected != position {
		return fmt.Errorf("position %v is not in the archived log, which has %v at that index", expected, position)
	}
	if position.Index == 0 {
		return fmt.Errorf("%w: %s has no entry up to the restore point", archive.ErrGap, in.archive)
	}
	r.summary.EntryCount, r.summary.LogTime = position.Index-result.Position.Index, r.getLogTime()
	result.Position = position
	result.Replay, result.archive = &r.summary, in.archive
	if r.summary.EntryCount == 0 {
		return nil
	}
	result.State, result.UndefinedTables = r.catalogs.deriveState(data, r.precedesPoint)
	if err := result.removeUndefinedIndexes(func(id api.TableID) (bool, error) { return r.isIndexTable(ctx, id) }); err != nil {
		return err
	}
	result.LacksCatalog = !r.catalogs.hasSequence(r.last.CatalogSequence)
	if err := r.resolveSuspended(ctx, result); err != nil {
		return err
	}
	err := data.Flush()
	r.summary.Seconds = time.Since(startTime).Seconds()
	return err
}

func (r *replay) getLogTime() time.Time { return time.UnixMilli(r.data.GetAppliedMillis()).UTC() }

var errClocksDisagreed = errors.New("--to-time cannot tell which writes to include: the cluster's clocks disagreed")

// maxLogTimeDelay is how far the time of a frame may trail the clocks of a healthy cluster.
const maxLogTimeDelay = time.Second

// precedesPoint reports whether a catalog change happened before the restore point, which the store has reached.
func (r *replay) precedesPoint(catalog archive.Catalog) bool {
	switch {
	case r.last.CatalogSequence != 0 && r.point != Point{Archive: r.point.Archive}:
		return catalog.State.GetCatalogSequence() <= r.last.CatalogSequence
	case r.point.Time != nil:
		return !catalog.ObservedAt.After(*r.point.Time)
	case r.point.Position != nil:
		// The index alone would date a change too early if the node's log lagged.
		return catalog.LogIndex < r.point.Position.Index && catalog.ObservedAt.Before(r.getLogTime().Add(maxLogTimeDelay))
	}
	return true
}

func (r *replay) applySegments(ctx context.Context) error {
	isAtPosition := func() bool { return r.point.Position != nil && r.point.Position.Index == r.data.GetApplied().Index }
	if isAtPosition() {
		return nil
	}
	observe := observeSegments(r.progress, "Replaying")
	for segment, err := range r.archive.ScanSegments(ctx, r.manifest.State.ClusterID, r.data.GetApplied().Index) {
		if err == nil {
			err = r.applySegment(ctx, segment)
		}
		if err != nil {
			return fmt.Errorf("replay after %s: %w", formatPoint(r.data.GetApplied(), r.getLogTime()), err)
		}
		observe(segment)
		if isAtPosition() || r.data.GetApplied() != segment.GetLast() {
			return nil
		}
	}
	return r.checkEnd(r.data.GetApplied(), r.getLogTime())
}

func observeSegments(progress ProgressFunc, step string) func(*archive.Segment) {
	counter := progress.beginStep(step, unknownSize)
	return func(segment *archive.Segment) {
		for i := range segment.Frames {
			_, _ = counter.Write(segment.Frames[i].Data)
		}
	}
}

func (r *replay) applySegment(ctx context.Context, segment *archive.Segment) error {
	catalogs, err := r.archive.ListCatalogs(ctx, r.catalogs.getLatest().Version, segment.CatalogVersion)
	if err != nil {
		return err
	}
	r.catalogs = append(r.catalogs, catalogs...)
	frames, err := r.selectFrames(segment.Frames)
	if err != nil {
		return err
	}
	for i := range frames {
		r.last = frames[i].Header
		if r.point.Time != nil && r.last.UnixMillis+r.last.ClockOffsetMillis <= r.point.Time.UnixMilli() {
			r.certainEnd = r.last.Last()
		}
		for _, index := range frames[i].Aborted {
			r.isAborted[index] = true
		}
	}
	start := r.data.GetApplied()
	options := kvstore.ReplayOptions{Superseded: segment.Superseded, Tables: r.tables}
	if err := r.data.Replay(frames, segment.Aborted, options); err != nil {
		return err
	}
	for _, table := range r.tables {
		if _, isKnown := r.summary.lastPositions[table]; !isKnown && r.data.IsDropped(table) {
			r.summary.lastPositions[table] = findLastPosition(table, start, frames)
		}
	}
	return nil
}

// selectFrames returns the entries that the store lacks, up to the restore point.
func (r *replay) selectFrames(frames []logentry.Frame) (selected []logentry.Frame, err error) {
	appliedIndex, lastIndex := r.data.GetApplied().Index, uint64(math.MaxUint64)
	if r.point.Position != nil {
		lastIndex = r.point.Position.Index
	}
	for _, frame := range frames {
		switch {
		case frame.LastIndex <= appliedIndex:
		case frame.FirstIndex > lastIndex:
			return selected, nil
		case r.point.Time != nil && frame.UnixMillis > r.point.Time.UnixMilli():
			if frame.UnixMillis+frame.ClockOffsetMillis <= r.point.Time.UnixMilli() {
				return nil, fmt.Errorf("%w with the log's time at %v, which was %v ahead; select a position with --to-position",
					errClocksDisagreed, frame.Last(), time.Duration(-frame.ClockOffsetMillis)*time.Millisecond)
			}
			return selected, nil
		case frame.LastIndex > lastIndex:
			frame, err = frame.CutAfter(lastIndex)
			return append(selected, frame), err
		default:
			selected = append(selected, frame)
		}
	}
	return selected, nil
}

// findLastPosition returns the position before the entry that drops table. frames follow start, and have been applied.
func findLastPosition(table api.TableID, start api.Position, frames []logentry.Frame) api.Position {
	last := start
	for _, frame := range frames {
		entries, _ := frame.DecodeEntries()
		for _, logged := range entries {
			if catalog := logged.Catalog; catalog != nil && table < catalog.NextTable && !slices.Contains(catalog.Live, table) {
				return last
			}
			last = api.Position{Epoch: frame.Epoch, Index: last.Index + 1}
		}
	}
	return last
}
