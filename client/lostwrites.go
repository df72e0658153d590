package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/lostlist"
)

type (
	// LostWrites holds the acknowledged writes of one epoch that are lost or in doubt, and says whether any is missing.
	LostWrites = lostlist.List
	// LostWrite is an element of LostWrites.Writes.
	LostWrite = lostlist.Write
	// LostOperation is an element of LostWrite.Operations.
	LostOperation = lostlist.Operation
	// ResubmissionResult says whether one lost write is resubmitted, already_committed or skipped.
	ResubmissionResult = lostlist.Result
)

// ListLostWrites returns the writes of an epoch that ListLosses names. Without the admin right on *, they are this
// user's own.
func (c *Client) ListLostWrites(ctx context.Context, epoch uint64) (LostWrites, error) {
	var list LostWrites
	for query := (lostlist.Query{Epoch: epoch}); ; {
		c.selectNode(ctx)
		page, err := runAdmin[LostWrites](ctx, c, &command{replyTimeout: adminTimeout}, api.AdminLossWrites, query)
		switch {
		case err != nil:
			return LostWrites{}, err
		case query.Cursor == "":
			list = page
		case page.State != list.State || page.AfterIndex != list.AfterIndex:
			query.Cursor = "" // The fence has lifted, and has merged some of the earlier pages.
			continue
		default:
			list.Writes = append(list.Writes, page.Writes...)
			list.Complete = list.Complete && page.Complete
			list.Gaps = append(list.Gaps, slices.DeleteFunc(page.Gaps, func(gap string) bool {
				return slices.Contains(list.Gaps, gap)
			})...)
		}
		query.Cursor = page.Next
		list.Next = ""
		if page.Next == "" {
			return list, nil
		}
	}
}

// ResubmitLostWrites repeats the lost writes of epoch in their order, each at most once and only if it overwrites
// nothing newer. The empty scope is majority. After an error it returns the results so far, and is safe to call again.
// The error is ErrUnknown if this call has resubmitted any write.
func (c *Client) ResubmitLostWrites(ctx context.Context, epoch uint64, scope string) ([]ResubmissionResult, error) {
	results := []ResubmissionResult{}
	for query := (lostlist.ResubmitQuery{Query: lostlist.Query{Epoch: epoch}, Scope: scope}); ; {
		page, err := runAdminChange[lostlist.Resubmission](ctx, c, api.AdminLossResubmit, query)
		results = append(results, page.Results...)
		if err != nil && !errors.Is(err, ErrUnknown) && lostlist.HasResubmitted(results) {
			// The result does not wrap the reply, which would still match its Code.
			failure := convertError(err)
			err = &Error{
				Code: ErrUnknown, Message: fmt.Sprintf(lostlist.PartialResubmissionFormat, err),
				Reason: failure.Reason, cause: failure.cause,
			}
		}
		query.Cursor = page.Next
		if err != nil || page.Next == "" {
			return results, err
		}
	}
}

// DeleteLostWrites is AcknowledgeLosses that also deletes the list of the epoch's writes, with their values.
func (c *Client) DeleteLostWrites(ctx context.Context, epoch uint64) (CatalogChange, error) {
	argument := api.EpochArgument{Epoch: epoch, DeleteWrites: true}
	return runAdminChange[CatalogChange](ctx, c, api.AdminLossAcknowledge, argument)
}
