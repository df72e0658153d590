package jsonl

import (
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"sync/atomic"

	"golang.org/x/time/rate"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/api"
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
	// hasUniqueIndex is keyed by table.
	hasUniqueIndex map[string]bool
	seed           maphash.Seed
	expectsRows    atomic.Bool
	// running holds the batches that are not in result yet, oldest first. lastBatches has the last of them for each key.
	running     []*batch
	lastBatches map[uint64]*batch
	result      ImportResult
	// err is that of the first batch that has failed.
	err error
}

func newWindow(destination Destination, options ImportOptions) *window {
	w := &window{
		destination: destination, options: options, maxBatchRows: api.MaxOperations, limiter: rate.NewLimiter(rate.Inf, 0),
		hasUniqueIndex: map[string]bool{}, seed: maphash.MakeSeed(), lastBatches: map[uint64]*batch{},
		result: ImportResult{FirstLine: options.StartLine, NextLine: options.StartLine, RowCountByRule: map[string]int{}},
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
	if errors.Is(err, client.ErrInvalid) {
		return nil // A node of release 0.4.0 lacks the operation, and its cluster has no index.
	}
	for _, index := range indexes {
		w.hasUniqueIndex[index.Table] = w.hasUniqueIndex[index.Table] || index.Unique
	}
	return err
}

// startBatch returns once b is running, or cannot be started.
func (w *window) startBatch(ctx context.Context, b *batch) error {
	for j := range b.rows {
		row := &b.rows[j]
		keyHash := maphash.String(w.seed, row.table)
		if !w.hasUniqueIndex[row.table] {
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

// finishBatches waits for every batch, and returns the first error.
func (w *window) finishBatches() error {
	for len(w.running) > 0 {
		w.finishOldest()
	}
	return w.err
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
	w.err, result.NextLine = b.err, b.nextLine
	for rule, count := range b.rowCountByRule {
		result.RowCount += count
		result.RowCountByRule[rule] += count
	}
	result.ExpiredRowCount += b.expiredRowCount
	result.ExistingRowCount += b.existingRowCount
	if b.unknown != nil {
		result.LastUnknownLine, result.UnknownID, result.UnknownSince = b.unknown.LastLine, b.unknown.ID, b.unknown.Since
	}
}
