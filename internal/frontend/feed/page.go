package feed

import (
	"cmp"
	"context"
	"errors"
	"math"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/background"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/frontend/feed/cursor"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage"
)

// pageReader fills one page.
type pageReader struct {
	*Feed
	request api.ChangesRequest
	// page.Changes holds every selected change in (request.After, page.Next].
	page      api.ChangesPage
	byteCount int
	// turn is taken only while the page has a change, so no blocked consumer holds one.
	turn *fairshare.Turn
	// hasReachedLeader says that the lagMark has had a position of the leader since the command began.
	hasReachedLeader bool
	// needsTurn says that the next entry would make the page large.
	needsTurn bool
	// latestIndex is the last write that was logged but not applied at latestFoundAt, or 0.
	latestIndex   uint64
	latestFoundAt time.Time
	// isBehind says that the last readApplied had a valid cursor, but could not reach the applied position.
	// hasTimedOut says that it has stopped at scanTimeout.
	isBehind, hasTimedOut bool
	unitsUntilYield       int
}

func (r *pageReader) isFull() bool {
	return len(r.page.Changes) >= r.request.Limit || r.byteCount >= api.MaxRangeBytes
}

// recordWork yields before the first step, and then about every 100 µs. A unit is about 50 ns. On a saturated node, each
// yield waits behind every other consumer's, so one for each step would multiply the delay of a small page.
func (r *pageReader) recordWork(unitCount int) {
	const unitsPerYield = 2000
	if r.unitsUntilYield -= unitCount; r.unitsUntilYield < 0 {
		r.unitsUntilYield = unitsPerYield
		background.Yield()
	}
}

func (r *pageReader) canGrow() bool { return !r.isFull() && !r.needsTurn }

// readApplied extends the page until it is full, reaches the position that is applied at the call, or has taken
// scanTimeout. It reads at least one chunk.
func (r *pageReader) readApplied(ctx context.Context) error {
	return r.readThrough(ctx, r.store.GetApplied())
}

// readThrough is readApplied for a position that was applied earlier.
func (r *pageReader) readThrough(ctx context.Context, applied api.Position) error {
	tables := r.getTables()
	state := tables.State
	r.isBehind, r.hasTimedOut = false, false
	if err := r.checkTableOfCursor(tables); err != nil {
		return err
	}
	if next := r.page.Next; !state.History.Contains(next) {
		isAhead := len(state.History) == 0 || next.Epoch > state.History[len(state.History)-1].Epoch
		if isAhead {
			return r.checkNotForeign(ctx, state, next) // Otherwise the node has yet to learn of that epoch.
		}
		return newHistoryError(next)
	}
	for inherited := &state.InheritedLog; inherited != nil; inherited = inherited.BeforeCopies {
		if next := r.page.Next.Index; next < inherited.End.Index && inherited.End.Index <= applied.Index &&
			next >= inherited.GetLastWriteIndex(tables.findTableID(r.request.Table)) {
			r.skipTo(inherited.End)
		}
	}
	lastWriteIndex := uint64(math.MaxUint64)
	if r.namesAllTables(state) {
		lastWriteIndex = r.store.GetLastWriteIndex(tables.findTableID(r.request.Table))
	}
	var deadline time.Time
	for hasMore := true; hasMore && r.page.Next.Index < min(applied.Index, lastWriteIndex); {
		if deadline.IsZero() {
			deadline = time.Now().Add(scanTimeout)
		} else if r.hasTimedOut = time.Now().After(deadline); r.hasTimedOut {
			break
		}
		loaded, chunkTier, err := r.loadChunks(ctx, r.page.Next.Index+1, !r.selectsOldest())
		hasMore = loaded != nil
		for i := 0; hasMore && i < len(loaded) && r.page.Next.Index < applied.Index; i++ {
			r.recordWork(len(loaded[i].writes)/16 + 1)
			hasMore, err = r.addChunk(tables, loaded[i], applied.Index)
		}
		if errors.Is(err, storage.ErrTrimmed) {
			hasMore, err = true, r.skipTrimmed()
		}
		if failure, isArchiveError := errors.AsType[archiveError](err); isArchiveError {
			return cursor.NewArchiveError(r.page.Next, failure)
		}
		if err != nil {
			return err
		}
		if r.needsTurn {
			r.turn.IsBacklog = chunkTier == tierBacklog
			// The node applies the latest writes while the page waits, and not while it holds the turn.
			if err := cmp.Or(r.findLatestWrite(), r.turn.Take(ctx)); err != nil {
				return err
			}
			r.needsTurn = false
			hasMore, deadline = true, time.Time{}
		}
	}
	if len(r.page.Changes) == 0 {
		r.turn.Release()
	}
	if r.page.Next.Index >= lastWriteIndex {
		r.skipTo(applied)
	}
	r.isBehind = r.page.Next.Index < applied.Index
	return nil
}

// namesAllTables is false if the applied log may have a later table with the name of one in state.
func (r *pageReader) namesAllTables(state *metadata.State) bool {
	return r.store.GetNextTable() <= state.NextTable
}

// skipTo moves the cursor over a part of the log that has no selected write.
func (r *pageReader) skipTo(position api.Position) {
	history := r.cluster.GetState().History
	if position.Index > r.page.Next.Index && history.Contains(r.page.Next) && history.Contains(position) {
		r.page.Next = position
	}
}

// selectsOldest reports whether the page may start at the oldest entry of the node's log.
func (r *pageReader) selectsOldest() bool {
	return r.request.After == api.Position{} && len(r.page.Changes) == 0
}

// skipTrimmed moves to the oldest retained entry, if that is what the request asks for.
func (r *pageReader) skipTrimmed() error {
	log, err := r.log.LoadState(math.MaxUint64)
	if err == nil && !r.selectsOldest() {
		return cursor.NewTrimmedError(r.page.Next, log.Base)
	}
	r.page.Next = log.Base
	return markDiskError(err)
}

// addChunk adds whole entries of c, up to appliedIndex, and reports whether the page can continue with the next chunk.
func (r *pageReader) addChunk(tables *tableIndex, c *chunk, appliedIndex uint64) (bool, error) {
	afterIndex, partitions := r.page.Next.Index, r.request.GetPartitions()
	// If the control state lags the log, a later read names the table.
	end := api.Position{Epoch: c.last.Epoch, Index: min(appliedIndex, c.findLastNamedIndex(afterIndex, tables.NextTable))}
	if end.Index == afterIndex || !tables.History.Contains(end) {
		return false, nil
	}
	selected := make([]*effectiveWrite, 0, 8)
	for _, reference := range c.listReferences(tables.findTableID(r.request.Table), afterIndex, end.Index) {
		if !partitions.ContainsHash(reference.keyHash) || tables.clientTableNames[reference.table] == "" {
			continue
		}
		write := &c.writes[reference.offset]
		if len(selected) > 0 && selected[0].index != write.index {
			if err := r.addEntry(tables, c, selected); err != nil || !r.canGrow() {
				return false, err
			}
			selected = selected[:0]
		}
		selected = append(selected, write)
	}
	if len(selected) > 0 {
		if err := r.addEntry(tables, c, selected); err != nil || !r.canGrow() {
			return false, err
		}
	}
	r.page.Next = end
	return end == c.last, nil
}

// addEntry adds the selected writes of one entry of c, unless that sets needsTurn.
func (r *pageReader) addEntry(tables *tableIndex, c *chunk, selected []*effectiveWrite) error {
	byteCount := r.byteCount
	for _, write := range selected {
		byteCount += len(write.Key) + storedvalue.GetSize(write.Value)
	}
	r.recordWork(16*len(selected) + (byteCount-r.byteCount)/64)
	estimatedSize := byteCount + api.ChangeOverheadBytes*(len(r.page.Changes)+len(selected))
	if r.needsTurn = !r.turn.IsTaken() && estimatedSize > api.SmallPageBytes; r.needsTurn {
		return nil
	}
	entry, position := selected[0].entry, api.Position{Epoch: c.last.Epoch, Index: selected[0].index}
	version := position
	if isCopy(entry) {
		version = entry.Version
	}
	r.page.Next, r.byteCount = position, byteCount
	for _, write := range selected {
		row, err := r.loadRow(c, write)
		if err != nil {
			return err
		}
		r.page.Changes = append(r.page.Changes, api.Change{
			Position: position, Version: version, Table: tables.clientTableNames[write.Table], Delete: write.Delete,
			Key: row.key, Value: row.value, UnixMillis: write.unixMillis, User: entry.User, ExpiresAt: write.ExpiresAt,
			Error: row.errorText,
		})
	}
	return nil
}
