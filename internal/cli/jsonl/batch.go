package jsonl

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/api"
)

// cancelTimeout bounds the attempt to make an unknown outcome final, also after an interrupt.
const cancelTimeout = 10 * time.Second

// batch holds the rows of consecutive lines, and commits them in order.
type batch struct {
	rows      []row
	scope     string
	byteCount int
	// maxOperationCount bounds the operations of a transaction of rows.
	maxOperationCount int
	keyHashes         []uint64

	// window is shared by the import's batches, which use only its fields that are safe for that.
	window *window
	// The fields below belong to the batch's goroutine until ended is closed.
	ended chan struct{}
	progress
	// beforeDeferral is the progress at the first row that the batch has deferred, or nil.
	beforeDeferral *progress
	// isLast marks the batch of the deferred rows.
	isLast  bool
	unknown *UnknownTransaction
	err     error
}

type progress struct {
	// nextLine is the first line that has been neither imported nor deferred.
	nextLine                          int
	rowCountByRule                    map[string]int
	expiredRowCount, existingRowCount int
}

func (b *batch) getLastLine() int { return b.rows[len(b.rows)-1].lineNumber }

func (b *batch) start(ctx context.Context, w *window) {
	b.window, b.ended, b.rowCountByRule = w, make(chan struct{}), map[string]int{}
	go func() {
		defer close(b.ended)
		b.err = b.commitRows(ctx, b.rows)
	}()
}

func (b *batch) hasEnded() bool {
	select {
	case <-b.ended:
		return true
	default:
		return false
	}
}

// commitRows bisects a transaction that an index rejects, or whose rows another client keeps changing. The halves may be
// within api.MaxIndexChangeBytes, which only the leader can evaluate, and take less time between their reads and their
// write. Otherwise the bisection imports the lines before the rejected one, and names that line.
func (b *batch) commitRows(ctx context.Context, rows []row) error {
	lastLine := rows[len(rows)-1].lineNumber
	if b.isLast { // Its rows are out of order.
		b.nextLine, lastLine = slices.MinFunc(rows, compareLines).lineNumber, slices.MaxFunc(rows, compareLines).lineNumber
	}
	var converted, written []row
	var expiredCount int
	var rule string
	err := b.window.backoff.runAttempts(ctx, func() (err error) {
		if converted, expiredCount, err = b.convertExpiries(ctx, rows); err == nil {
			written, rule, err = b.writeRows(ctx, converted, lastLine)
		}
		return err
	})
	if half := len(rows) / 2; half > 0 && isRowRejection(err) {
		if err := b.commitRows(ctx, rows[:half]); err != nil {
			return err
		}
		return b.commitRows(ctx, rows[half:])
	}
	if isDuplicate(err) && b.deferRow(&rows[0]) {
		return nil
	}
	if err != nil {
		return fmt.Errorf("lines %d to %d: %w", b.nextLine, lastLine, err)
	}
	b.nextLine = lastLine + 1
	b.expiredRowCount += expiredCount
	b.existingRowCount += len(converted) - len(written)
	rowCount := len(rows) - expiredCount - (len(converted) - len(written))
	if rowCount += b.window.deferred.remove(rows); b.isLast {
		rowCount -= len(rows) // The deferred lines include these.
	}
	if rowCount > 0 {
		b.rowCountByRule[rule] += rowCount
	}
	return nil
}

func compareLines(a, b row) int { return cmp.Compare(a.lineNumber, b.lineNumber) }

// deferRow returns false if no later line can resolve the duplicate of r.
func (b *batch) deferRow(r *row) (isDeferred bool) {
	w := b.window
	if b.isLast || w.options.IfAbsent || w.uniqueIndexes[r.table] == nil || !w.deferred.add(r) {
		return false
	}
	if b.beforeDeferral == nil {
		b.beforeDeferral = new(b.progress)
		b.beforeDeferral.rowCountByRule = maps.Clone(b.rowCountByRule)
	}
	b.nextLine = r.lineNumber + 1
	return true
}

func isRowRejection(err error) bool {
	failure, isFailure := errors.AsType[*client.Error](err)
	return isFailure && (failure.Code == client.ErrConflict || isDeleteRefusal(err) ||
		(failure.Code == client.ErrInvalid && failure.Reason == string(api.ErrorUnindexable)))
}

// convertExpiries returns a copy, in which ttl replaces expiresAt. It uses the cluster's time, since this machine's may be
// wrong. An expired row has the effect of a put and its expiry: it deletes its key, whose older row would otherwise stay.
// With IfAbsent it has no effect, and is omitted.
func (b *batch) convertExpiries(ctx context.Context, rows []row) (converted []row, expiredCount int, err error) {
	var now time.Time
	if slices.ContainsFunc(rows, func(r row) bool { return !r.expiresAt.IsZero() }) {
		now, err = b.window.destination.GetTime(ctx)
		if err != nil {
			return nil, 0, err
		}
	}
	converted = make([]row, 0, len(rows))
	for _, row := range rows {
		if row.expiresAt.After(now) {
			row.ttl = row.expiresAt.Sub(now)
		} else if !row.expiresAt.IsZero() {
			expiredCount++
			if b.window.options.IfAbsent {
				continue
			}
			row.isDelete = true
		}
		converted = append(converted, row)
	}
	return converted, expiredCount, nil
}

func (b *batch) commitOperations(ctx context.Context, lastLine int, operations []client.Operation) (rule string, _ error) {
	options := client.WriteOptions{Scope: b.window.options.Scope, Undeleted: b.window.options.ClusterVersion >= api.ClusterVersion6}
	receipt, err := b.window.destination.Commit(ctx, options, operations...)
	failure, isFailure := errors.AsType[*client.Error](err)
	if isFailure && failure.Code == client.ErrUnknown {
		return b.resolveOutcome(ctx, failure, lastLine)
	}
	return receipt.Rule, err
}

// resolveOutcome cancels a transaction whose outcome is unknown. Otherwise a delayed attempt could overwrite the
// rows of a resumed import. It returns the rule that the transaction has met, if it had committed.
func (b *batch) resolveOutcome(ctx context.Context, unknown *client.Error, lastLine int) (string, error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cancelTimeout)
	defer cancel()
	outcome, _ := b.window.destination.CancelSince(ctx, unknown.RequestID, unknown.Since) // A failure leaves no state.
	switch outcome.State {
	case api.OutcomeCommitted.String():
		return outcome.Rule, nil
	case api.OutcomeCancelled.String():
		return "", fmt.Errorf("the transaction was cancelled and had no effect, after: %s", unknown.Message)
	case api.OutcomeConflict.String():
		return "", fmt.Errorf("the transaction had a conflict and no effect, after: %s", unknown.Message)
	default:
		b.unknown = &UnknownTransaction{b.nextLine, lastLine, unknown.RequestID, unknown.Since}
		return "", unknown
	}
}
