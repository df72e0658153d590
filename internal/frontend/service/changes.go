package service

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// A page above api.SmallPageBytes holds a turn from before it is read until it has been encoded, and while the output
// budget is scarce until it has been sent. So any number of consumers of large changes wait, without memory or cores,
// and none is refused for the unsent replies of the others.

const (
	// A page from far behind the end of the log takes its turn among backlogPageSlotCount others. The pages of
	// groups of partitions have another pageSlotCount.
	pageSlotCount, backlogPageSlotCount, userPageSlotCount = 8, 4, 2
	// partitionSaveInterval is how often a blocked partition's cursor is saved.
	partitionSaveInterval = 5 * time.Second
	// A slow reader holds its turn for at most deliveryTimeout. That is long enough for the unsent pages of one user
	// to reach MinOutputAge before they fill the output pool.
	deliveryTimeout, deliveryPollInterval = 250 * time.Millisecond, time.Millisecond
)

// ReadChanges returns a page of the change feed. Unless it fails, the caller releases turn; see FinishTurn.
func (a Access) ReadChanges(
	ctx context.Context, request api.ChangesRequest,
) (page api.ChangesPage, turn *fairshare.Turn, err error) {
	ctx = context.WithValue(ctx, identityKey{}, a.identity)
	queue := a.service.pageQueue
	if request.PartitionMask != 0 {
		// It stands for many small pages, which must not wait behind the full ones of consumers that are catching up.
		queue = a.service.groupPageQueue
	}
	ctx, turn = fairshare.WithTurn(fairshare.WithOwner(ctx, a.GetOwner()), queue)
	turn.BacklogQueue = a.service.backlogPageQueue
	page, err = a.readPage(ctx, request)
	if err != nil {
		turn.Release()
		record := a.newAuditRecord("changes")
		record.Table = request.Table
		a.service.AuditDenial(record, err)
	}
	return page, turn, err
}

// FinishTurn releases the turn of an encoded page of pageBytes, once its pace and the output budget allow that.
func (a Access) FinishTurn(turn *fairshare.Turn, pageBytes int, isSent func() bool) {
	defer turn.Release()
	s, start := a.service, time.Now()
	if turn.HasWaiters(a.identity.Name) {
		time.Sleep(GetSlotTime(pageBytes, userPageSlotCount))
	}
	for ; turn.IsTaken() && time.Since(start) < deliveryTimeout; time.Sleep(deliveryPollInterval) {
		if !s.Output.IsScarce() || isSent() {
			return
		}
	}
}

// checkChangesNames bounds the size of a request, which is in no budget while it waits.
func checkChangesNames(request *api.ChangesRequest) error {
	if len(request.Table) > api.MaxTableNameBytes {
		return fmt.Errorf("the table name has %d bytes; the limit is %d", len(request.Table), api.MaxTableNameBytes)
	}
	if request.Consumer == "" {
		return nil
	}
	return metadata.ValidateConsumerName(request.Consumer)
}

func (a Access) readPage(parent context.Context, request api.ChangesRequest) (api.ChangesPage, error) {
	if err := checkChangesNames(&request); err != nil {
		return api.ChangesPage{}, err
	}
	authorizedState, err := a.service.backend.AuthorizeFeed(parent, a, request.Table)
	if err != nil {
		return api.ChangesPage{}, err
	}
	a.state = authorizedState
	ctx, stop := a.service.watchAccess(parent, nil, func(state *metadata.State) error {
		return a.CheckFeedAccess(state, request.Table)
	})
	defer stop()
	switch {
	case ctx.Err() != nil:
		return api.ChangesPage{}, a.reviewFeedDenial(parent, explainCancellation(ctx), request.Table)
	case request.Limit < 1 || request.Limit > api.MaxRangeRows:
		return api.ChangesPage{}, fmt.Errorf("LIMIT is %d; expected 1 to %d", request.Limit, api.MaxRangeRows)
	case request.Block > api.MaxChangesBlock:
		return api.ChangesPage{}, fmt.Errorf("BLOCK is %d ms; the limit is %d",
			request.Block.Milliseconds(), api.MaxChangesBlock.Milliseconds())
	}
	ctx = auth.WithRight(auth.WithAuthor(ctx, a.identity), auth.Read, cmp.Or(request.Table, auth.AllTables))
	page, err := a.service.readBackendPage(ctx, request)
	a.service.waitForLoop(ctx)
	if ctx.Err() != nil {
		return api.ChangesPage{}, a.reviewFeedDenial(parent, explainCancellation(ctx), request.Table)
	}
	return page, err
}

// readBackendPage divides the BLOCK of a named partition among several requests, each of which saves the cursor. Otherwise
// an idle partition of a busy table would seem to lag, and the log could be trimmed past its cursor.
func (s *Service) readBackendPage(ctx context.Context, request api.ChangesRequest) (api.ChangesPage, error) {
	deadline := time.Now().Add(request.Block)
	for request.Consumer != "" && request.Partition.Count > 0 && request.Block > partitionSaveInterval {
		request.Block = partitionSaveInterval
		startTime := time.Now()
		page, err := s.backend.ReadChanges(ctx, request)
		if err != nil || len(page.Changes) > 0 || time.Since(startTime) < request.Block {
			return page, err // The backend ends a BLOCK early at a shutdown.
		}
		request.After, request.StartsNow, request.Block = page.Next, false, max(time.Until(deadline), 0)
	}
	return s.backend.ReadChanges(ctx, request)
}

// CheckFeedAccess checks that state lets the user follow the table that was called tableName when the request came.
func (a Access) CheckFeedAccess(state *metadata.State, tableName string) error {
	if err := a.service.authenticator.CheckIdentity(state, a.identity); err != nil {
		return err
	}
	if err := auth.Authorize(state, a.identity.Name, auth.Read, cmp.Or(tableName, auth.AllTables)); err != nil {
		return err
	}
	return a.checkFeedTable(state, tableName)
}

// checkFeedTable checks that state still has the table that was called tableName when the request came.
func (a Access) checkFeedTable(state *metadata.State, tableName string) error {
	if !a.service.backend.HasAllTables() && state.FindTable(tableName) == nil {
		return nil // A table also leaves a router's state when a right on it ends. The node says which has happened.
	}
	if table := a.state.FindTable(tableName); table == nil || state.GetTable(table.ID) != nil {
		return nil
	}
	if later := state.FindTable(tableName); later != nil && later.ReplacesAfter != (api.Position{}) {
		return errFeedStateChanged // The cursor may be the later table's, and the next command checks that.
	}
	return api.Errorf(api.CodeErr, "table %q was dropped", tableName)
}

var errFeedStateChanged = api.Errorf(api.CodeRefused,
	"the table or the user's right has changed since this node's control state at the command's arrival").
	WithReason(api.ErrorBehind)

// reviewFeedDenial returns the reply to a command that cause has ended. The state behind it may precede the command.
func (a Access) reviewFeedDenial(ctx context.Context, cause *api.Error, tableName string) error {
	if cause.Code != api.CodeNoPerm && cause.Code != api.CodeErr {
		return cause
	}
	if err := a.service.backend.ConfirmDenial(ctx, a.service.ReadClock(), cause); err != nil {
		return err
	}
	return cmp.Or(a.CheckFeedAccess(a.service.GetState(), tableName), error(errFeedStateChanged))
}

// waitForLoop returns once the loop has applied every view that was posted before the call, or ctx has ended.
func (s *Service) waitForLoop(ctx context.Context) {
	reached := make(chan struct{})
	s.config.Post(func() { close(reached) })
	select {
	case <-reached:
	case <-s.lifetime.abortContext.Done():
	case <-ctx.Done():
	}
}

type identityKey struct{}

// GetIdentity returns the login for which Backend.ReadChanges is called with ctx.
func GetIdentity(ctx context.Context) auth.Identity {
	identity, _ := ctx.Value(identityKey{}).(auth.Identity)
	return identity
}
