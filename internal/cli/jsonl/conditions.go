package jsonl

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/api"
)

// A killed import cannot cancel its transactions, and a paused node or a proxy may deliver one much later. So each
// transaction requires every key to be in the state that the import expects, and has no effect once any client has
// written a newer row of one, or deleted one. See journal/bugs/f701-killed-import-overwrites-later-row.md and
// f771-killed-import-creates-deleted-row.md.

const (
	// maxConcurrentReads bounds a batch's reads of its keys.
	maxConcurrentReads = 128
	// maxAttemptCount bounds the transactions of a single row that another client keeps changing.
	maxAttemptCount = 1000
)

// writeRows commits one transaction, and overwrites rows. It expects absent keys until a conflict or an earlier batch
// shows otherwise. A conflict names only one key, so it then reads all: a repetition for each would be quadratic.
func (b *batch) writeRows(ctx context.Context, rows []row, lastLine int) (written []row, rule string, err error) {
	markRepeatedKeys(rows)
	mustRead := b.window.expectsRows.Load()
	for attemptCount := 1; ; attemptCount++ {
		if mustRead {
			if rows, err = b.readVersions(ctx, rows); err != nil {
				return nil, "", err
			}
		}
		if len(rows) == 0 {
			return nil, "", nil
		}
		rule, err = b.commitOperations(ctx, lastLine, buildOperations(rows, b.window.options.IfAbsent))
		switch failure := findFailedCondition(err); {
		case isDeleteRefusal(err) && len(rows) == 1 && attemptCount < maxAttemptCount:
			continue // The refusal does not say that the row exists. Several rows are bisected.
		case failure == nil:
			return rows, rule, err
		case b.window.options.IfAbsent:
			// The reads may miss a row that another client keeps creating and deleting.
			rows = slices.Delete(rows, failure.Operation-1, failure.Operation)
		case mustRead && (len(rows) > 1 || attemptCount == maxAttemptCount):
			return nil, "", fmt.Errorf("another client changed the row before each of %d attempts: %w", attemptCount, err)
		}
		mustRead = true
	}
}

// findFailedCondition returns nil for the conflicts of an index, which no read of the keys can resolve.
func findFailedCondition(err error) *client.Error {
	reasons := []string{api.ConflictExists.String(), api.ConflictAbsent.String(), api.ConflictVersion.String()}
	failure, isFailure := errors.AsType[*client.Error](err)
	if isFailure && failure.Code == client.ErrConflict && slices.Contains(reasons, failure.Reason) {
		return failure
	}
	return nil
}

// isDeleteRefusal reports whether a transaction has had no effect because one of its keys may just have been deleted.
func isDeleteRefusal(err error) bool {
	failure, isFailure := errors.AsType[*client.Error](err)
	return isFailure && failure.Code == client.ErrRefused && failure.Reason == string(api.ErrorDeletedSince)
}

// readVersions sets the version of each key's first row. With IfAbsent, it keeps only those of absent keys.
func (b *batch) readVersions(ctx context.Context, rows []row) ([]row, error) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentReads)
	for j := range rows {
		if row := &rows[j]; !row.isRepeated {
			group.Go(func() error {
				item, err := b.window.destination.Get(ctx, row.table, string(row.key), client.ReadOptions{})
				row.exists, row.version = item.Found, item.Version
				return err
			})
		}
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	b.window.expectsRows.Store(slices.ContainsFunc(rows, func(r row) bool { return r.exists }))
	return slices.DeleteFunc(rows, func(r row) bool { return b.window.options.IfAbsent && (r.exists || r.isRepeated) }), nil
}

// markRepeatedKeys sets isRepeated in each row whose key is that of an earlier one.
func markRepeatedKeys(rows []row) {
	isUsed := make(map[[2]string]bool, len(rows))
	for j := range rows {
		key := [2]string{rows[j].table, string(rows[j].key)}
		rows[j].isRepeated, isUsed[key] = isUsed[key], true
	}
}

// getMaxOperationCount bounds the row's share of buildOperations. An expired row becomes a deletion.
func (r *row) getMaxOperationCount() int {
	if r.isDelete || !r.expiresAt.IsZero() {
		return 2
	}
	return 1
}

func buildOperations(rows []row, ifAbsent bool) []client.Operation {
	operations := make([]client.Operation, 0, len(rows))
	for j := range rows {
		row, key := &rows[j], string(rows[j].key)
		operation := client.Put(row.table, key, row.value)
		if row.isDelete {
			operation = client.Delete(row.table, key)
		} else if row.ttl != 0 {
			operation = operation.WithTTL(row.ttl)
		}
		switch {
		case row.isRepeated && !ifAbsent: // The key's first row has the condition.
		case row.exists:
			operation = operation.IfVersion(row.version)
		case row.isDelete:
			// The deletion of an absent key still keeps a lost write from being resubmitted.
			operations = append(operations, client.Check(row.table, key).IfAbsent())
		default:
			operation = operation.IfAbsent()
		}
		operations = append(operations, operation)
	}
	return operations
}
