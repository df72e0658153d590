package jsonl

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/api"
)

// cancelTimeout bounds the attempt to make an unknown outcome final, also after an interrupt.
const cancelTimeout = 10 * time.Second

// batch holds the rows of consecutive lines from ImportResult.NextLine.
type batch struct {
	rows      []row
	scope     string
	byteCount int
}

// commitBatch empties the batch, also if it fails.
func (i *importer) commitBatch(ctx context.Context) error {
	rows := i.batch.rows
	if len(rows) == 0 {
		return nil
	}
	i.batch = batch{}
	return i.commitRows(ctx, rows)
}

// commitRows bisects a transaction that an index rejects. The halves may be within api.MaxIndexChangeBytes, which only the
// leader can evaluate. Otherwise the bisection imports the lines before the rejected one, and names that line.
func (i *importer) commitRows(ctx context.Context, rows []row) error {
	lastLine := rows[len(rows)-1].lineNumber
	operations, err := i.listOperations(ctx, rows)
	if err == nil && len(operations) > 0 {
		err = i.commitOperations(ctx, lastLine, operations)
	}
	if half := len(rows) / 2; half > 0 && isIndexRejection(err) {
		if err := i.commitRows(ctx, rows[:half]); err != nil {
			return err
		}
		return i.commitRows(ctx, rows[half:])
	}
	if err != nil {
		return fmt.Errorf("lines %d to %d: %w", i.result.NextLine, lastLine, err)
	}
	i.result.NextLine = lastLine + 1
	i.result.ExpiredRowCount += len(rows) - len(operations)
	return nil
}

// isIndexRejection relies on the puts being unconditional, so that only an index causes a conflict.
func isIndexRejection(err error) bool {
	failure, isFailure := errors.AsType[*client.Error](err)
	return isFailure && (failure.Code == client.ErrConflict ||
		(failure.Code == client.ErrInvalid && failure.Reason == string(api.ErrorUnindexable)))
}

// listOperations omits the rows that have expired. It uses the cluster's time, since this machine's may be wrong.
func (i *importer) listOperations(ctx context.Context, rows []row) (operations []client.Operation, err error) {
	var now time.Time
	if slices.ContainsFunc(rows, func(r row) bool { return !r.expiresAt.IsZero() }) {
		now, err = i.destination.GetTime(ctx)
		if err != nil {
			return nil, err
		}
	}
	for _, row := range rows {
		put := client.Put(row.table, string(row.key), row.value)
		switch {
		case row.expiresAt.After(now):
			operations = append(operations, put.WithTTL(row.expiresAt.Sub(now)))
		case row.ttl != 0:
			operations = append(operations, put.WithTTL(row.ttl))
		case row.expiresAt.IsZero():
			operations = append(operations, put)
		}
	}
	return operations, nil
}

func (i *importer) commitOperations(ctx context.Context, lastLine int, operations []client.Operation) error {
	receipt, err := i.destination.Commit(ctx, client.WriteOptions{Scope: i.options.Scope}, operations...)
	failure, isFailure := errors.AsType[*client.Error](err)
	if isFailure && failure.Code == client.ErrUnknown {
		receipt.Rule, err = i.resolveOutcome(ctx, failure, lastLine)
	}
	if err != nil {
		return err
	}
	i.result.RowCount += len(operations)
	i.result.RowCountByRule[receipt.Rule] += len(operations)
	return nil
}

// resolveOutcome cancels a transaction whose outcome is unknown. Otherwise a delayed attempt could overwrite the
// rows of a resumed import. It returns the rule that the transaction has met, if it had committed.
func (i *importer) resolveOutcome(ctx context.Context, unknown *client.Error, lastLine int) (string, error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cancelTimeout)
	defer cancel()
	outcome, _ := i.destination.CancelSince(ctx, unknown.RequestID, unknown.Since) // A failure leaves no state.
	switch outcome.State {
	case api.OutcomeCommitted.String():
		return outcome.Rule, nil
	case api.OutcomeCancelled.String():
		return "", fmt.Errorf("the transaction was cancelled and had no effect, after: %s", unknown.Message)
	default:
		i.result.LastUnknownLine = lastLine
		i.result.UnknownID = unknown.RequestID
		i.result.UnknownSince = unknown.Since
		return "", unknown
	}
}
