package client

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/tervola/quorate/internal/api"
)

// An earlier process may have used a caller's ID, so the Client knows no position before its first attempt, and sends
// none with its own first one. But it can vouch for this call: once an attempt may have had an effect, the resends
// carry a SINCE from before that attempt. They then cannot run as a new request after the cluster has forgotten the ID.

// prepareResend precedes the first attempt under a caller's requestID without a Since.
func (t *transaction) prepareResend(ctx context.Context, requestID string) error {
	since := t.client.recent.getPosition(t.startTime)
	if since == (Position{}) {
		// After an earlier failure, the one attempt reports the cause in the terms of the request ID.
		var err error
		since, err = t.client.fetchPosition(ctx, writeClass+t.scope, t.startTime)
		if time.Since(t.startTime) > t.client.options.RetryTimeout && err != nil {
			return newCallError(ctx, markAttemptOnly(err), t.newCommand(requestID, Position{}), false)
		}
	}
	t.newResend = func(ctx context.Context) *command {
		if since == (Position{}) || t.mayPassFence(ctx, requestID, since) {
			return nil
		}
		resend := t.newCommand(requestID, since)
		resend.since = Position{} // The caller must not take it for one that precedes its earlier calls.
		return resend
	}
	return nil
}

// mayPassFence reports whether since could admit the write to a fenced table, whose missing writes may include an
// earlier call's.
func (t *transaction) mayPassFence(ctx context.Context, requestID string, since Position) bool {
	// Only the leader is sure to know every fence.
	query := newCommand("OUTCOME", requestID)
	query.class, query.startTime = readClass, t.startTime
	outcome, err := runAndDecode(ctx, t.client, query, (*decoder).decodeOutcome)
	if err != nil || outcome.State != api.OutcomeInDoubt.String() {
		return err != nil
	}
	// A node that lists a later fence knows the earlier ones too. A failure leaves the list empty.
	losses, _ := t.client.ListLosses(ctx)
	fences := slices.DeleteFunc(losses, func(loss Loss) bool { return loss.State != api.OutcomeInDoubt.String() })
	return len(fences) == 0 || slices.ContainsFunc(fences, func(fence Loss) bool {
		isWritten := func(operation Operation) bool { return slices.Contains(fence.Tables, operation.table) }
		// A dropped table is listed by its ID, so any table may be its namesake.
		hasDroppedTable := slices.ContainsFunc(fence.Tables, func(name string) bool { return strings.HasPrefix(name, "#") })
		return fence.Epoch < since.Epoch && (hasDroppedTable || slices.ContainsFunc(t.operations, isWritten))
	})
}
