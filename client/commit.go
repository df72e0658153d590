package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"time"

	"github.com/tervola/quorate/internal/api"
)

// maxGeneratedIDCount bounds the requests of one call. It allows for a cached position that is outdated, and for a
// failover right after its refresh.
const maxGeneratedIDCount = 3

// transaction is one call of Commit.
type transaction struct {
	client     *Client
	scope      string
	class      string
	operations []Operation
	startTime  time.Time
	// hasCallerID says that the caller chose the request ID, so other calls may have sent it.
	hasCallerID bool
	// requiresNoDelete is WriteOptions.Undeleted.
	requiresNoDelete bool
	// newResend is command.newResend.
	newResend func(ctx context.Context) *command
}

// Commit runs operations as one atomic transaction. Each operation observes the ones before it.
func (c *Client) Commit(ctx context.Context, options WriteOptions, operations ...Operation) (Receipt, error) {
	err := validateOperations(operations)
	if err != nil {
		return Receipt{}, err
	}
	t := transaction{
		client: c, scope: options.Scope, operations: operations, startTime: time.Now(), hasCallerID: options.RequestID != "",
		requiresNoDelete: options.Undeleted,
	}
	t.class = c.pendingKeys.addWrite(t.scope, operations)
	defer c.pendingKeys.removeWrite(t.class, operations)
	if options.RequestID == "" && options.Since == (Position{}) {
		return t.sendAsNewRequest(ctx)
	}
	if options.Since == (Position{}) {
		if err := t.prepareResend(ctx, options.RequestID); err != nil {
			return Receipt{}, err
		}
	}
	receipt, err := t.sendRequest(ctx, cmp.Or(options.RequestID, rand.Text()), options.Since)
	if failure, isFailure := errors.AsType[*Error](err); isFailure && failure.lastReply != nil {
		return Receipt{}, t.confirmFinalError(ctx, failure)
	}
	return receipt, err
}

func validateOperations(operations []Operation) error {
	if len(operations) == 0 || len(operations) > api.MaxOperations {
		return newInvalidError("transaction has %d operations; the limit is 1 to %d", len(operations), api.MaxOperations)
	}
	for i := range operations {
		switch {
		case operations[i].name == "":
			return newInvalidError("operation %d is the zero Operation: create it with Put, Patch, Delete, Add or Check", i+1)
		case operations[i].err != nil:
			return newInvalidError("operation %d %v", i+1, operations[i].err)
		}
	}
	return nil
}

// sendAsNewRequest generates the request ID, and sends a SINCE with it.
//
// Every attempt of an ID has the same SINCE, which the Client saw before the first. However long an attempt is
// delayed, the leader therefore either remembers the ID or refuses the attempt. Each receipt renews the cached
// position, so only an idle Client asks for one. The cache's age is a hint and no more: the clock may have stopped, the
// cluster may have been restored, and a fence needs a position of a later epoch. The leader then refuses the SINCE.
// If no attempt can have had an effect, the transaction starts again as another request, with a new position.
//
// It also starts again if a resend finds the ID cancelled. The reply to an earlier attempt was then a final error that
// has not arrived, and the caller needs either its cause or a receipt.
func (t *transaction) sendAsNewRequest(ctx context.Context) (receipt Receipt, err error) {
	since := t.client.recent.getPosition(t.startTime)
	for range maxGeneratedIDCount {
		if since == (Position{}) {
			since, err = t.client.fetchPosition(ctx, writeClass+t.scope, t.startTime)
			if err != nil {
				return Receipt{}, err
			}
		}
		receipt, err = t.sendRequest(ctx, rand.Text(), since)
		failure, isFailure := errors.AsType[*Error](err)
		if isFailure && failure.lastReply != nil {
			return t.resolveOutcome(ctx, failure)
		}
		switch {
		case isFailure && failure.needsNewerSince:
			since = Position{}
		case !isFailure || !failure.hasReason(api.ErrorCancelled) || t.hasTimedOut():
			return receipt, err
		}
	}
	return receipt, err
}

func (t *transaction) hasTimedOut() bool {
	return hasDeadlinePassed(t.startTime.Add(t.client.options.RetryTimeout))
}

// confirmFinalError returns the error of the last attempt if that has cancelled the ID, and otherwise unknown. The error
// itself does not show that, because a leader cancels nothing before its cluster's upgrade to 0.5.0 is finalized.
func (t *transaction) confirmFinalError(ctx context.Context, unknown *Error) *Error {
	last := unknown.lastReply
	if last.isAttemptOnly || (last.Code != ErrRefused && last.Code != ErrAborted) {
		return unknown
	}
	outcome, _ := t.fetchOutcome(ctx, unknown.RequestID) // A failure leaves no state.
	if outcome.State != api.OutcomeCancelled.String() {
		return unknown
	}
	return last
}

func (t *transaction) fetchOutcome(ctx context.Context, requestID string) (Outcome, error) {
	query := newCommand("OUTCOME", requestID)
	query.class, query.startTime = readClass, t.startTime
	return runAndDecode(ctx, t.client, query, (*decoder).decodeOutcome)
}

// resolveOutcome cancels a request whose last attempt failed while an earlier one is still open. It is only for
// generated IDs, since a caller may intend to use its own ID again. It returns unknown unless it learns more.
func (t *transaction) resolveOutcome(ctx context.Context, unknown *Error) (Receipt, error) {
	command := newCancelCommand(unknown.RequestID, unknown.Since)
	command.startTime = t.startTime
	outcome, _ := runAndDecode(ctx, t.client, command, (*decoder).decodeOutcome) // A failure leaves no state.
	switch outcome.State {
	case api.OutcomeCancelled.String():
		return Receipt{}, unknown.lastReply
	case api.OutcomeCommitted.String(), api.OutcomeConflict.String():
		receipt, err := t.sendRequest(ctx, unknown.RequestID, unknown.Since)
		if err == nil || errors.Is(err, ErrConflict) {
			return receipt, err
		}
	}
	return Receipt{}, unknown
}

func (t *transaction) newCommand(requestID string, since Position) *command {
	command := &command{
		class: t.class, hasEffect: true, requestID: requestID, since: since, startTime: t.startTime,
		hasCallerID: t.hasCallerID,
	}
	command.appendText("TXN", "ID", requestID)
	command.appendPosition("SINCE", since)
	command.appendOption("SCOPE", t.scope)
	if t.requiresNoDelete {
		command.appendText("UNDELETED")
	}
	for _, operation := range t.operations {
		command.appendText(operation.name, operation.table, operation.key)
		if operation.hasOperand {
			command.appendText(operation.operand)
		}
		command.appendText(operation.modifiers...)
	}
	return command
}

func (t *transaction) sendRequest(ctx context.Context, requestID string, since Position) (Receipt, error) {
	command := t.newCommand(requestID, since)
	command.newResend = t.newResend
	receipt, err := runAndDecode(ctx, t.client, command, (*decoder).decodeReceipt)
	if err == nil && !receipt.Replayed {
		t.client.recent.storePosition(receipt.Position)
	}
	return receipt, err
}
