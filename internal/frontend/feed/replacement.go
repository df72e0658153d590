package feed

import (
	"context"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/frontend/feed/cursor"
	"github.com/tervola/quorate/internal/metadata"
)

// The feed has no deletes for the rows of a dropped table, so a consumer must not pass from it to a later table of the
// same name. No cursor of the former reaches its drop in the log, and every cursor of the latter has reached its
// metadata.Table.ReplacesAfter, which lies between the two.

// getReplacementPosition returns zero unless there is a table called name that replaces another.
func (t *tableIndex) getReplacementPosition(name string) api.Position {
	if table := t.findTable(name); table != nil {
		return table.ReplacesAfter
	}
	return api.Position{}
}

// checkTableOfCursor returns an error unless the request's cursor is one of the present table of its name.
func (r *pageReader) checkTableOfCursor(tables *tableIndex) error {
	name, after := r.request.Table, r.request.After
	if err := tables.checkTable(name); err != nil || after == (api.Position{}) {
		return err
	}
	if after.Less(tables.getReplacementPosition(name)) {
		advice := cursor.ReloadAdvice
		if r.request.Consumer != "" {
			advice = cursor.ConsumerReloadAdvice
		}
		return api.Errorf(api.CodeErr, "table %q was dropped and created again after position %v: %s", name, after, advice).
			WithReason(api.ErrorCursorExpired)
	}
	return nil
}

// checkNextCursor returns an error unless the finished page's cursor is one of table, which the request selected at its
// start.
func (r *pageReader) checkNextCursor(ctx context.Context, table *metadata.Table) error {
	switch {
	case table == nil:
		return nil
	case r.store.IsDropped(table.ID):
		return r.explainDrop(ctx, table.Name)
	case r.page.Next.Less(table.ReplacesAfter):
		return cursor.NewBehindError(table.ReplacesAfter, r.page.Next)
	}
	return nil
}

// explainDrop returns the error for a page whose table the log has dropped. The cursor may be one of a later table, which
// this node's control state lacked.
func (r *pageReader) explainDrop(ctx context.Context, name string) error {
	state, err := r.cluster.FetchState(ctx)
	switch {
	case err != nil:
		return err
	case state.FindTable(name) == nil:
		return api.Errorf(api.CodeErr, "table %q was dropped", name)
	}
	if err := r.checkTableOfCursor(newTableIndex(state)); err != nil {
		return err
	}
	return api.Errorf(api.CodeRefused, "this node has read an earlier table called %q", name).WithReason(api.ErrorBehind)
}

// skipReplacedTable returns position, or else the first cursor of the table called name.
func (f *Feed) skipReplacedTable(ctx context.Context, position api.Position, name string) (api.Position, error) {
	first := f.getTables().getReplacementPosition(name)
	if !position.Less(first) {
		return position, nil
	}
	history, err := f.waitUntilApplied(ctx, first, applyTimeout)
	if err != nil || history.Contains(first) {
		return first, err
	}
	// A failover has discarded it. The next epoch starts with a catalog.
	for _, start := range history {
		if position = (api.Position{Epoch: start.Epoch, Index: start.FirstIndex}); first.Less(position) {
			break
		}
	}
	return position, nil
}
