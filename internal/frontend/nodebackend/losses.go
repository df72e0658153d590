package nodebackend

import (
	"context"
	"fmt"
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/frontend/service"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// lossCursorFormat takes the offset of a record in metadata.State.Losses, which only grows, and the index after which
// the page starts.
const lossCursorFormat = "%d-%d"

var errStoreLag = api.Errorf(api.CodeRefused, "this node has not yet applied the log that shows which writes are lost").
	WithReason(api.ErrorBehind)

// ListLosses implements service.Commands.
func (b *Backend) ListLosses(ctx context.Context, a service.Access, cursor string) ([]service.Loss, error) {
	state, err := b.fetchState(ctx, a)
	if err == nil {
		state, err = b.waitForMarkers(ctx, state)
	}
	if err != nil {
		return nil, err
	}
	names := auth.NewVisibility(state, a.GetIdentity().Name).MaskState()
	losses := []service.Loss{}
	if cursor != "" {
		offset, afterIndex, err := parseLossCursor(cursor, len(state.Losses))
		if err != nil {
			return nil, err
		}
		return b.appendLossPage(losses, state, names, offset, afterIndex)
	}
	for offset := range state.Losses {
		if losses, err = b.appendLossPage(losses, state, names, offset, 0); err != nil {
			return nil, err
		}
	}
	for _, fence := range state.Fences {
		losses = append(losses, service.Loss{
			Epoch: fence.Epoch, AfterIndex: fence.AfterIndex,
			Tables: names.GetTableNames(fence.GetTables()), State: "in_doubt", Time: fence.StartMicros / 1000,
		})
	}
	return losses, nil
}

// waitForMarkers returns state, or a later one, once the store has the markers that its loss records need.
func (b *Backend) waitForMarkers(ctx context.Context, state *metadata.State) (*metadata.State, error) {
	ctx, cancel := context.WithTimeout(ctx, stateLagTimeout)
	defer cancel()
	needsStore := func(loss metadata.Loss) bool { return loss.MayIncludeSurvivors() }
	for slices.ContainsFunc(state.Losses, needsStore) && !state.HasFinalMarkers(b.config.Store.GetApplied()) {
		if !sleep.For(ctx, statePollInterval) {
			return nil, errStoreLag
		}
		state = b.service.GetState()
	}
	return state, nil
}

func parseLossCursor(cursor string, recordCount int) (offset int, afterIndex uint64, err error) {
	_, err = fmt.Sscanf(cursor, lossCursorFormat, &offset, &afterIndex)
	if err != nil || offset < 0 || offset >= recordCount || cursor != fmt.Sprintf(lossCursorFormat, offset, afterIndex) {
		return 0, 0, api.Errorf(api.CodeErr, "invalid cursor %.64q: expected the next field of a reply to LOSSES", cursor)
	}
	return offset, afterIndex, nil
}

// appendLossPage appends an element for each run of one page of state.Losses[offset], and one for the rest of that
// record. So a client that follows no cursor still sees every lost write, and is told of no survivor that it is lost.
// names is state as auth.Visibility.MaskState returns it.
func (b *Backend) appendLossPage(
	losses []service.Loss, state, names *metadata.State, offset int, afterIndex uint64,
) ([]service.Loss, error) {
	loss := &state.Losses[offset]
	tables := state.ListLostTables(loss)
	if len(tables) == 0 && len(loss.Tables) > 0 {
		return losses, nil // The fence's element has these writes.
	}
	page, err := state.ReadLossPage(b.config.Store, loss, afterIndex)
	if err != nil {
		return nil, fmt.Errorf("cannot read which writes of epoch %d are lost: %w", loss.Epoch, err)
	}
	element := service.Loss{
		Epoch: loss.Epoch, LastEpoch: loss.LastEpoch, Tables: names.GetTableNames(tables), State: "lost",
		Time: loss.UnixMicros / 1000, Possible: loss.IsPossible, UndecidedCount: loss.Undecided.Count,
	}
	if loss.LastEpoch != 0 {
		element.ForeignEpochs = state.ListForeignEpochs(loss.LastEpoch)
	}
	for _, index := range loss.Undecided.Indexes {
		element.Undecided = append(element.Undecided, api.Position{Epoch: loss.Epoch, Index: index})
	}
	for _, run := range page.Runs {
		element.AfterIndex, element.LastIndex = run.AfterIndex, run.LastIndex
		losses = append(losses, element)
	}
	if page.NextAfterIndex != 0 {
		element.AfterIndex, element.LastIndex, element.State = page.NextAfterIndex, loss.LastIndex, "partly_lost"
		element.Next = fmt.Sprintf(lossCursorFormat, offset, page.NextAfterIndex)
		losses = append(losses, element)
	}
	return losses, nil
}
