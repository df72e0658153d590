package jsonl

import (
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"maps"
	"slices"
	"sync/atomic"

	"golang.org/x/time/rate"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/index"
	"github.com/tervola/quorate/internal/metadata"
)

// batchesPerSecond divides ImportOptions.RowsPerSecond, so that a low rate is not a few large transactions.
const batchesPerSecond = 20

// errEarlierBatch stops the reading of lines. window.finishBatches returns its cause.
var errEarlierBatch = errors.New("an earlier transaction has failed")

// window runs consecutive batches concurrently. A batch starts only after every earlier one with one of its keys has
// committed, which keeps the file's order for each key, also across resends and a resumed import. A unique index relates
// different keys, so a table with one counts as a single key. See journal/parallel-import.md.
type window struct {
	destination  Destination
	options      ImportOptions
	maxBatchRows int
	limiter      *rate.Limiter
	backoff      *overloadBackoff
	// uniqueIndexes is keyed by table.
	uniqueIndexes map[string][]*index.Definition
	seed          maphash.Seed
	// expectsRows says that the last batch to read its keys has found a row.
	expectsRows atomic.Bool
	deferred    deferredRows
	// running holds the batches that are not in result yet, oldest first. lastBatches has the last of them for each key.
	running     []*batch
	lastBatches map[uint64]*batch
	result      ImportResult
	// beforeDeferral is the result at the first deferred line, or nil. A failed import must resume there.
	beforeDeferral *ImportResult
	// err is that of the first batch that has failed.
	err error
}

func newWindow(destination Destination, options ImportOptions) *window {
	w := &window{
		destination: destination, options: options, maxBatchRows: api.MaxOperations, limiter: rate.NewLimiter(rate.Inf, 0),
		uniqueIndexes: map[string][]*index.Definition{}, seed: maphash.MakeSeed(), lastBatches: map[uint64]*batch{},
		backoff:  newOverloadBackoff(),
		deferred: deferredRows{rows: map[rowKey]deferredRow{}},
		result:   ImportResult{FirstLine: options.StartLine, NextLine: options.StartLine, RowCountByRule: map[string]int{}},
	}
	if options.RowsPerSecond > 0 {
		w.maxBatchRows = min(max(options.RowsPerSecond/batchesPerSecond, 1), api.MaxOperations)
		// A burst of two batches keeps the time that a timer or a slow transaction has lost.
		w.limiter = rate.NewLimiter(rate.Limit(options.RowsPerSecond), 2*w.maxBatchRows)
	}
	return w
}

func (w *window) loadUniqueIndexes(ctx context.Context) error {
	indexes, err := w.destination.ListIndexes(ctx, "")
	for _, status := range indexes {
		if status.Unique {
			definition := index.NewDefinition(&metadata.Table{Index: &metadata.Index{Fields: status.Fields, IsUnique: true}})
			w.uniqueIndexes[status.Table] = append(w.uniqueIndexes[status.Table], definition)
		}
	}
	return err
}

// startBatch returns once b is running, or cannot be started.
func (w *window) startBatch(ctx context.Context, b *batch) error {
	for j := range b.rows {
		row := &b.rows[j]
		keyHash := maphash.String(w.seed, row.table)
		if w.uniqueIndexes[row.table] == nil {
			keyHash += 3 * maphash.Bytes(w.seed, row.key) // A collision only delays the batch.
		}
		b.keyHashes = append(b.keyHashes, keyHash)
		for w.lastBatches[keyHash] != nil {
			w.finishOldest()
		}
	}
	if err := w.limiter.WaitN(ctx, len(b.rows)); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	for len(w.running) >= max(w.options.Concurrency, 1) || (len(w.running) > 0 && w.running[0].hasEnded()) {
		w.finishOldest()
	}
	if w.err != nil {
		return errEarlierBatch
	}
	for _, keyHash := range b.keyHashes {
		w.lastBatches[keyHash] = b
	}
	b.nextLine = w.result.NextLine
	if len(w.running) > 0 {
		b.nextLine = w.running[len(w.running)-1].getLastLine() + 1
	}
	w.running = append(w.running, b)
	b.start(ctx, w)
	return nil
}

// finishBatches waits for every batch, and returns the first error. inputErr is the one that has ended the input, or nil.
func (w *window) finishBatches(ctx context.Context, inputErr error) error {
	for len(w.running) > 0 {
		w.finishOldest()
	}
	// Rows from the failed line on are repeated anyway.
	maps.DeleteFunc(w.deferred.rows, func(_ rowKey, r deferredRow) bool { return w.err != nil && r.firstLine >= w.result.NextLine })
	if (w.err == nil || isRowRejection(w.err)) && ctx.Err() == nil && len(w.deferred.rows) > 0 {
		b := &batch{window: w, isLast: true, progress: progress{rowCountByRule: map[string]int{}}}
		if err := w.commitDeferred(ctx, b); err != nil {
			w.err = errors.Join(err, cmp.Or(w.err, inputErr)) // A line after the bad one might have freed the value.
		}
		b.nextLine = w.result.NextLine
		w.result.addProgress(&b.progress)
		if b.unknown != nil {
			w.result.LaterUnknown = append(w.result.LaterUnknown, *b.unknown)
		}
	}
	if len(w.deferred.rows) == 0 {
		return cmp.Or(w.err, inputErr)
	}
	w.resumeAtDeferral()
	return cmp.Or(w.err, inputErr, context.Cause(ctx))
}

// resumeAtDeferral counts all that has followed the first deferred line as later rows.
func (w *window) resumeAtDeferral() {
	last := w.result
	w.result = *w.beforeDeferral
	w.result.LaterRowCount = last.LaterRowCount + last.RowCount - w.result.RowCount + last.ExpiredRowCount - w.result.ExpiredRowCount
	w.result.LaterUnknown = last.LaterUnknown
	if last.LastUnknownLine != 0 {
		unknown := UnknownTransaction{last.NextLine, last.LastUnknownLine, last.UnknownID, last.UnknownSince}
		w.result.LaterUnknown = slices.Insert(last.LaterUnknown, 0, unknown)
	}
}

func (r *ImportResult) addProgress(p *progress) {
	r.NextLine = p.nextLine
	for rule, count := range p.rowCountByRule {
		r.RowCount += count
		r.RowCountByRule[rule] += count
	}
	r.ExpiredRowCount += p.expiredRowCount
	r.ExistingRowCount += p.existingRowCount
}

func (w *window) finishOldest() {
	b, result := w.running[0], &w.result
	<-b.ended
	w.running[0] = nil
	w.running = w.running[1:]
	for _, keyHash := range b.keyHashes {
		delete(w.lastBatches, keyHash)
	}
	if w.err != nil {
		for _, count := range b.rowCountByRule {
			result.LaterRowCount += count
		}
		if !w.options.IfAbsent {
			result.LaterRowCount += b.expiredRowCount // Their keys have been deleted.
		}
		if b.unknown != nil {
			result.LaterUnknown = append(result.LaterUnknown, *b.unknown)
		}
		return
	}
	if w.beforeDeferral == nil && b.beforeDeferral != nil {
		w.beforeDeferral = new(*result)
		w.beforeDeferral.RowCountByRule = maps.Clone(result.RowCountByRule)
		w.beforeDeferral.addProgress(b.beforeDeferral)
	}
	w.err = b.err
	result.addProgress(&b.progress)
	if b.unknown != nil {
		result.LastUnknownLine, result.UnknownID, result.UnknownSince = b.unknown.LastLine, b.unknown.ID, b.unknown.Since
	}
}
