package feed

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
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
	// needsTurn says that the next entry would make the page large.
	needsTurn bool
	// latestIndex is the last write that was logged but not applied at latestFoundAt, or 0.
	latestIndex   uint64
	latestFoundAt time.Time
	// isBehind says that the last readApplied had a valid cursor, but could not reach the applied position.
	isBehind bool
}

func (r *pageReader) isFull() bool {
	return len(r.page.Changes) >= r.request.Limit || r.byteCount >= api.MaxRangeBytes
}

func (r *pageReader) canGrow() bool { return !r.isFull() && !r.needsTurn }

// readApplied extends the page until it is full or reaches the position that is applied at the call.
func (r *pageReader) readApplied(ctx context.Context) error {
	applied, state := r.store.GetApplied(), r.cluster.GetState()
	r.isBehind = false
	if err := r.checkTableOfCursor(state); err != nil {
		return err
	}
	if next := r.page.Next; !state.History.Contains(next) {
		isAhead := len(state.History) == 0 || next.Epoch > state.History[len(state.History)-1].Epoch
		if isAhead {
			return r.checkNotForeign(ctx, state, next) // Otherwise the node has yet to learn of that epoch.
		}
		return newHistoryError(next)
	}
	lastWriteIndex := uint64(math.MaxUint64)
	if r.namesAllTables(state) {
		lastWriteIndex = r.store.GetLastWriteIndex(findTableID(state, r.request.Table))
	}
	for hasMore := true; hasMore && r.page.Next.Index < min(applied.Index, lastWriteIndex); {
		var err error
		hasMore, err = r.visitFrames(ctx, r.page.Next.Index+1, !r.selectsOldest(), func(frame *sharedFrame) (bool, error) {
			if frame.LastIndex > applied.Index || !state.History.Contains(frame.Last()) {
				return false, nil
			}
			return r.addFrame(state, frame)
		})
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
			// The node applies the latest writes while the page waits, and not while it holds the turn.
			if err := cmp.Or(r.findLatestWrite(), r.turn.Take(ctx)); err != nil {
				return err
			}
			r.needsTurn = false
			hasMore = true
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

// addFrame adds whole entries, and reports whether the page can continue with the next frame.
func (r *pageReader) addFrame(state *metadata.State, frame *sharedFrame) (bool, error) {
	entries, err := frame.decode()
	if err != nil {
		return false, diskError{err}
	}
	aborted, err := frame.effects.ListAborted(frame.FirstIndex, frame.LastIndex)
	if err != nil {
		return false, diskError{err}
	}
	isTableUnknown := func(write logentry.Write) bool { return write.Table >= state.NextTable }
	for index := r.page.Next.Index + 1; err == nil && index <= frame.LastIndex && r.canGrow(); index++ {
		logged := &entries[index-frame.FirstIndex]
		if slices.ContainsFunc(logged.Writes, isTableUnknown) {
			return false, nil // The control state lags the log. A later read names the table.
		}
		r.needsTurn = !r.turn.IsTaken() && r.estimateSizeWith(state, logged) > api.SmallPageBytes
		if r.needsTurn {
			break
		}
		r.page.Next = api.Position{Epoch: frame.Epoch, Index: index}
		if _, isAborted := slices.BinarySearch(aborted, index); !isAborted {
			err = r.addEntry(state, frame, logged)
		}
	}
	return r.canGrow(), err
}

// findSelectedTable returns the table of write, or nil if the request does not select it.
func (r *pageReader) findSelectedTable(state *metadata.State, write *logentry.Write) *metadata.Table {
	table := state.GetTable(write.Table)
	if table == nil || metadata.IsInternalTable(table.Name) {
		return nil
	}
	if r.request.Table != "" && table.Name != r.request.Table {
		return nil
	}
	return table
}

// estimateSizeWith returns the size that the page would have with logged, without decompressing its values.
func (r *pageReader) estimateSizeWith(state *metadata.State, logged *logentry.Entry) int {
	size := r.byteCount + api.ChangeOverheadBytes*len(r.page.Changes)
	for i := range logged.Writes {
		if write := &logged.Writes[i]; r.findSelectedTable(state, write) != nil {
			size += api.ChangeOverheadBytes + len(write.Key) + storedvalue.GetSize(write.Value)
		}
	}
	return size
}

// addEntry adds logged, the entry of frame at page.Next.
func (r *pageReader) addEntry(state *metadata.State, frame *sharedFrame, logged *logentry.Entry) (err error) {
	position := r.page.Next
	version, superseded := position, []uint32(nil)
	if logged.Kind == logentry.KindMerged || logged.Kind == logentry.KindResumed {
		version = logged.Version
		if superseded, err = frame.effects.ListSuperseded(position.Index); err != nil {
			return diskError{err}
		}
	}
	for offset := range logged.Writes {
		write := &logged.Writes[offset]
		table := r.findSelectedTable(state, write)
		if table == nil || slices.Contains(superseded, uint32(offset)) {
			continue
		}
		row, err := r.loadRow(frame, write)
		if err != nil {
			return err
		}
		r.byteCount += len(row.key) + storedvalue.GetSize(write.Value)
		r.page.Changes = append(r.page.Changes, api.Change{
			Position: position, Version: version, Table: table.Name, Delete: write.Delete, Key: row.key, Value: row.value,
			UnixMillis: frame.UnixMillis, User: logged.User, ExpiresAt: write.ExpiresAt, Error: row.errorText,
		})
	}
	return nil
}
