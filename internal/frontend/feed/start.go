package feed

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/frontend/feed/consumers"
	"github.com/tervola/quorate/internal/frontend/feed/cursor"
	"github.com/tervola/quorate/internal/metadata"
)

// findStart returns the position after which request's page starts.
func (f *Feed) findStart(ctx context.Context, request *api.ChangesRequest) (api.Position, error) {
	table := f.getTables().findTable(request.Table)
	if request.Table != "" && (table == nil || f.store.IsDropped(table.ID)) {
		// This node may have missed the table's creation.
		if _, err := f.cluster.FetchState(ctx); err != nil {
			return api.Position{}, err
		}
	}
	switch {
	case request.Consumer != "":
		return f.advanceConsumer(ctx, request)
	case request.StartsNow:
		return f.findPresentPosition(ctx)
	default:
		return request.After, nil
	}
}

// fetchLeaderPosition returns the end of the log of a leader whose epoch had no successor at the call.
func (f *Feed) fetchLeaderPosition(ctx context.Context) (api.Position, error) {
	// A deposed leader whose clocks have stopped still answers KindPosition, but not this. The gateway never returns to
	// an earlier epoch, so the position is from the confirmed leader or a successor.
	if _, err := f.cluster.Execute(ctx, &api.Request{Kind: api.KindStateVersion}); err != nil {
		return api.Position{}, err
	}
	response, err := f.cluster.Execute(ctx, &api.Request{Kind: api.KindPosition})
	return response.Version, err
}

// checkNotForeign returns an error if position belongs to another cluster. If its epoch is after that of state, only the
// leader can tell, because this node may have missed a metadata.SkipEpochs.
func (f *Feed) checkNotForeign(ctx context.Context, state *metadata.State, position api.Position) error {
	if !state.IsForeign(position) {
		return nil
	}
	if position.Epoch > state.Epoch {
		if leaderPosition, err := f.fetchLeaderPosition(ctx); err != nil || position.Epoch <= leaderPosition.Epoch {
			return err
		}
	}
	return newHistoryError(position)
}

// findPresentPosition returns an applied position that follows every write that was acknowledged before the call, and
// precedes every write that is sent after it. The node's applied position alone may precede the former.
func (f *Feed) findPresentPosition(ctx context.Context) (api.Position, error) {
	position, err := f.fetchLeaderPosition(ctx)
	if err != nil {
		return api.Position{}, err
	}
	history, err := f.waitUntilApplied(ctx, position, lagTimeout)
	if err != nil {
		return api.Position{}, err
	}
	// A failover may have discarded the end of the leader's log. Then the page starts at the fork.
	for i := len(history) - 1; i > 0 && !history.Contains(position); i-- {
		if history[i-1].Epoch <= position.Epoch {
			return api.Position{Epoch: history[i-1].Epoch, Index: history[i].FirstIndex - 1}, nil
		}
	}
	return position, nil
}

// waitUntilApplied waits until the node has applied position or a later one, and returns a history that holds the
// latter.
func (f *Feed) waitUntilApplied(
	ctx context.Context, position api.Position, timeout time.Duration,
) (metadata.History, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for interval := time.Millisecond; ; interval = min(2*interval, 10*pollInterval) {
		applied, history := f.store.GetApplied(), f.cluster.GetState().History
		if !applied.Less(position) && history.Contains(applied) {
			return history, nil
		}
		if !sleep.For(ctx, interval) {
			return nil, f.store.newBehindError(position, applied)
		}
	}
}

// checkSavable returns nil once the node has applied position. Only such a position is saved, because no failover can
// remove it from the history.
func (f *Feed) checkSavable(ctx context.Context, tableName string, position api.Position) error {
	tables := f.getTables()
	if err := tables.checkTable(tableName); err != nil {
		return err
	}
	if err := f.checkNotForeign(ctx, tables.State, position); err != nil {
		return err
	}
	history, err := f.waitUntilApplied(ctx, position, applyTimeout)
	if err == nil && !history.Contains(position) {
		return newHistoryError(position)
	}
	return err
}

func newConsumer(ctx context.Context, request *api.ChangesRequest) consumers.Consumer {
	return consumers.Consumer{
		Name: request.Consumer, User: fairshare.GetOwner(ctx).User, Table: request.Table,
		PartitionIndex: request.Partition.Index, PartitionCount: request.Partition.Count,
	}
}

// advancePartitions saves request.Acknowledged.
func (f *Feed) advancePartitions(ctx context.Context, request *api.ChangesRequest) error {
	var updates []consumers.Consumer
	for offset := range request.GetPartitions().ListOffsets {
		update, position := newConsumer(ctx, request), request.Acknowledged[offset]
		if err := f.checkSavable(ctx, request.Table, position); err != nil {
			return err
		}
		update.PartitionIndex, update.Cursor = update.PartitionIndex+offset, f.newCursor(ctx, position)
		updates = append(updates, update)
	}
	return f.consumers.AdvancePartitions(ctx, updates)
}

// advanceConsumer saves request.After as the cursor of request.Consumer, unless the saved one is later.
func (f *Feed) advanceConsumer(ctx context.Context, request *api.ChangesRequest) (api.Position, error) {
	if err := f.checkSavable(ctx, request.Table, request.After); err != nil {
		return api.Position{}, err
	}
	update := newConsumer(ctx, request)
	update.Cursor = f.newCursor(ctx, request.After)
	position, err := f.consumers.AdvanceCursor(ctx, update, func() (consumers.Cursor, error) {
		findPosition := f.findOldestPosition
		if request.StartsNow {
			findPosition = f.findPresentPosition
		} else if request.After != (api.Position{}) {
			return update.Cursor, nil
		}
		position, err := findPosition(ctx)
		if err == nil {
			position, err = f.skipReplacedTable(ctx, position, request.Table)
		}
		return f.newCursor(ctx, position), err
	})
	if err == nil && position == (api.Position{}) {
		return f.findFirstPosition(ctx) // Release 0.3.0 has saved it.
	}
	return position, err
}

// findOldestPosition returns the position that 0:0 stands for now. A consumer cannot keep 0:0, whose meaning moves as
// the log is trimmed.
func (f *Feed) findOldestPosition(ctx context.Context) (api.Position, error) {
	log, err := f.log.LoadState(math.MaxUint64)
	if err != nil || log.Base.Index > 0 {
		return log.Base, markDiskError(err)
	}
	return f.findFirstPosition(ctx)
}

// findFirstPosition returns the position of the cluster's first entry, which precedes every change: an epoch starts
// with its catalog.
func (f *Feed) findFirstPosition(ctx context.Context) (api.Position, error) {
	history, err := f.waitUntilApplied(ctx, api.Position{Index: 1}, applyTimeout)
	if err != nil {
		return api.Position{}, err
	}
	return api.Position{Epoch: history[0].Epoch, Index: 1}, nil
}

// newCursor timestamps an applied position by the entry that follows it, which is the oldest that a consumer has yet to
// process. Without a readable one, it takes the time of the node's last applied entry.
func (f *Feed) newCursor(ctx context.Context, position api.Position) consumers.Cursor {
	// A frame has the time 0 if it precedes the cluster's time.
	result := consumers.Cursor{Position: position, UnixMillis: cmp.Or(f.store.GetAppliedMillis(), time.Now().UnixMilli())}
	deadline := time.Now().Add(scanTimeout)
	for index := position.Index; index < f.store.GetApplied().Index && time.Now().Before(deadline); {
		loaded, _, _ := f.loadChunks(ctx, index+1, position.Index > 0) // The page's own read reports any error.
		if loaded == nil {
			break
		}
		if unixMillis := loaded[0].findTime(index); unixMillis != 0 {
			result.UnixMillis = unixMillis
			break
		}
		index = loaded[0].last.Index
	}
	return result
}

func newHistoryError(position api.Position) error {
	return fmt.Errorf("position %v is not in the log's history: "+
		"resume from the `next` of a CHANGES reply, or else %s", position, cursor.ReloadAdvice)
}
