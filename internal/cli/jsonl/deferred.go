package jsonl

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/api"
)

// A file of final states can give a row a unique value that another row gives up only in a later line. So a row that
// meets a duplicate waits until the end of the input, and is a bad line only if it meets one then too. See
// journal/bugs/f917-import-of-moved-unique-values.md.

// maxDeferredBytes bounds the memory of those rows, each of which counts deferredOverheadBytes too.
const maxDeferredBytes, deferredOverheadBytes = 256 << 20, 256

// maxCycleBytes ends a transaction of a cycle. With one more row it is still below api.MaxTransactionBytes.
const maxCycleBytes = api.MaxTransactionBytes - 2*api.MaxValueBytes

type rowKey struct{ table, key string }

func (r *row) getKey() rowKey { return rowKey{r.table, string(r.key)} }

// deferredRow is the last line of a key that no later line has written.
type deferredRow struct {
	row
	// firstLine and lineCount include the earlier lines of the key that it replaces.
	firstLine, lineCount int
}

// deferredRows is shared by the batches. Those of one table with a unique index run one at a time.
type deferredRows struct {
	mutex     sync.Mutex
	rows      map[rowKey]deferredRow
	byteCount int
}

func (r *row) getDeferredBytes() int { return len(r.key) + len(r.value) + deferredOverheadBytes }

// add returns false if the rows would exceed maxDeferredBytes.
func (d *deferredRows) add(r *row) (isAdded bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	replaced, isFound := d.rows[r.getKey()]
	if isFound {
		d.byteCount -= replaced.getDeferredBytes()
	}
	d.rows[r.getKey()] = deferredRow{*r, cmp.Or(replaced.firstLine, r.lineNumber), replaced.lineCount + 1}
	d.byteCount += r.getDeferredBytes()
	return d.byteCount <= maxDeferredBytes
}

// remove drops the rows with the keys of written, and returns the number of their lines.
func (d *deferredRows) remove(written []row) (lineCount int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for j := 0; j < len(written) && len(d.rows) > 0; j++ {
		if replaced, isFound := d.rows[written[j].getKey()]; isFound && !written[j].isTemporary {
			delete(d.rows, written[j].getKey())
			d.byteCount -= replaced.getDeferredBytes()
			lineCount += replaced.lineCount
		}
	}
	return lineCount
}

func isDuplicate(err error) bool {
	failure, isFailure := errors.AsType[*client.Error](err)
	return isFailure && failure.Code == client.ErrConflict && failure.Reason == api.ConflictDuplicate.String()
}

// commitDeferred writes the deferred rows, after every batch has ended. b receives their counts.
func (w *window) commitDeferred(ctx context.Context, b *batch) error {
	w.expectsRows.Store(true)
	rowsByTable := map[string][]row{}
	for _, deferred := range w.deferred.rows {
		rowsByTable[deferred.table] = append(rowsByTable[deferred.table], deferred.row)
	}
	// No value moves between tables, and their default scopes may differ.
	for _, table := range slices.Sorted(maps.Keys(rowsByTable)) {
		rows := rowsByTable[table]
		slices.SortFunc(rows, compareLines)
		graph, err := newMoveGraph(ctx, w.destination, w.uniqueIndexes[table], rows)
		if err != nil {
			return err
		}
		for _, step := range graph.listSteps() {
			if err := b.commitStep(ctx, step); err != nil {
				return err
			}
		}
	}
	return nil
}

// commitStep uses one transaction for a cycle that fits, so that no reader misses the row that makes room for the others.
func (b *batch) commitStep(ctx context.Context, step moveStep) error {
	if step.isCycle {
		if err := b.probeValues(ctx, step); err != nil {
			return err
		}
	}
	for rows := step.rows; len(rows) > 0; {
		count, byteCount, operationCount := 0, 0, 0
		for ; count < len(rows) && byteCount < maxCycleBytes && operationCount+2 <= api.MaxOperations; count++ {
			byteCount += len(rows[count].key) + len(rows[count].value)
			operationCount += rows[count].getMaxOperationCount()
		}
		if err := b.commitRows(ctx, rows[:count]); err != nil && step.isCycle {
			return fmt.Errorf("%w; the row of line %d exchanges unique values, and may be absent until the import is resumed", err,
				step.rows[0].lineNumber)
		} else if err != nil {
			return err
		}
		rows = rows[count:]
	}
	return nil
}

// probeValues finds a true duplicate before a cycle deletes a row. Only the leader knows who else has a value, so it gets
// each of step.probes in a transaction that cannot commit.
func (b *batch) probeValues(ctx context.Context, step moveStep) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(b.window.options.Concurrency, 1))
	for _, rows := range step.probes {
		group.Go(func() error {
			var operations []client.Operation
			for _, holder := range rows[1:] {
				operations = append(operations, client.Delete(holder.table, string(holder.key)))
			}
			table, key := rows[0].table, string(rows[0].key)
			operations = append(operations, client.Put(table, key, rows[0].value), client.Check(table, key).IfAbsent())
			err := b.window.backoff.runAttempts(ctx, func() error {
				_, err := b.window.destination.Commit(ctx, client.WriteOptions{Scope: b.window.options.Scope}, operations...)
				return err
			})
			if findFailedCondition(err) != nil {
				return nil
			}
			return fmt.Errorf("lines %d to %[1]d: %w", rows[0].lineNumber, err)
		})
	}
	return group.Wait()
}
