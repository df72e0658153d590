package client

import (
	"context"
	"slices"
	"strings"

	"github.com/tervola/quorate/internal/api"
)

// An earlier process may have used a caller's ID, so the Client knows no position before its first attempt, and sends
// none with its own first one. But it can vouch for this call: once an attempt may have had an effect, the resends
// carry a SINCE from before that attempt. They then cannot run as a new request after the cluster has forgotten the ID.

// prepareResend precedes the first attempt under a caller's requestID without a Since. Its error ends the call.
func (t *transaction) prepareResend(ctx context.Context, requestID string) (err error) {
	since := t.client.recent.getPosition(t.startTime)
	if since == (Position{}) {
		since, err = t.client.fetchPosition(ctx, writeClass+t.scope, t.startTime)
	}
	// After an earlier failure, the one attempt reports the cause in the terms of the request ID.
	if err != nil && t.hasTimedOut() {
		err = markAttemptOnly(err)
		return newCallError(ctx, err, t.newCommand(requestID, since), false)
	}
	t.newResend = func(ctx context.Context) *command {
		resendSince := t.chooseResendSince(ctx, requestID, since)
		if resendSince == (Position{}) {
			return nil
		}
		resend := t.newCommand(requestID, resendSince)
		resend.since = Position{} // The caller must not take it for one that precedes its earlier calls.
		return resend
	}
	return nil
}

// chooseResendSince takes a position from before this call. The leader takes a SINCE to precede the earlier calls too,
// so the result precedes each write that may be theirs. It is zero if the Client knows no such position.
func (t *transaction) chooseResendSince(ctx context.Context, requestID string, since Position) Position {
	if since == (Position{}) {
		return Position{}
	}
	// Only the leader is sure to know every fence.
	outcome, err := t.fetchOutcome(ctx, requestID)
	switch {
	case err != nil, outcome.State == api.OutcomeInDoubt.String() && t.mayPassFence(ctx, since):
		return Position{}
	case outcome.State == api.OutcomeCommitted.String() && !since.Less(outcome.Position):
		// The leader ignores a record of release 0.1 that precedes the SINCE.
		return Position{Epoch: outcome.Position.Epoch, Index: outcome.Position.Index - 1}
	default:
		return since
	}
}

// mayPassFence reports whether since could admit the write to a fenced table, whose missing writes may include an
// earlier call's.
func (t *transaction) mayPassFence(ctx context.Context, since Position) bool {
	// A node that lists a later fence knows the earlier ones too. A failure leaves the list empty.
	losses, _ := t.client.fetchLossElements(ctx, t.startTime)
	fences := slices.DeleteFunc(losses, func(loss lossElement) bool { return loss.State != api.OutcomeInDoubt.String() })
	return len(fences) == 0 || slices.ContainsFunc(fences, func(fence lossElement) bool {
		isWritten := func(operation Operation) bool { return slices.Contains(fence.Tables, operation.table) }
		// A dropped table is listed by its ID, so any table may be its namesake.
		hasDroppedTable := slices.ContainsFunc(fence.Tables, func(name string) bool { return strings.HasPrefix(name, "#") })
		return fence.Epoch < since.Epoch && (hasDroppedTable || slices.ContainsFunc(t.operations, isWritten))
	})
}
