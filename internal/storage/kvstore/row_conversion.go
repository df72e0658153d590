package kvstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tervola/quorate/internal/base/batchthread"
	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/base/wire"
	"github.com/tervola/quorate/internal/storage"
	"github.com/tervola/quorate/internal/storage/diskio"
)

// The rows that a store received before pointerFormatVersion are in Pebble. The converter reads them in key order, and
// writes each to the write buffer again, unchanged. The next drain moves it to the value log like any other row. So the
// conversion changes no state that a reader, a snapshot or a crash can see, and has no write path of its own.
//
// It takes only what the writer leaves: it adds rows only while no drain runs and no backlog builds. A drain thus still
// starts with an empty generation for the writer, and is no larger than without a conversion. So all replicas can convert
// at once. See journal/value-log-conversion.md.

// conversionCursorKey holds the row key below which all rows are converted, and their old space is released. The drain that
// raises the format version sets it, and the converter deletes it at the end.
var conversionCursorKey = []byte{0xff, 'c'}

const (
	// conversionSpanBuffers write buffers of rows are converted before their old copies are released.
	conversionSpanBuffers = 4
	// maxConversionPressure is half of the pressure at which writes begin to slow.
	maxConversionPressure  = 0.25
	conversionPollInterval = 10 * time.Millisecond
	conversionRetryDelay   = time.Second
)

// rowConverter moves the rows of an older format version to the value log.
type rowConverter struct {
	buffer *writeBuffer
	// requests has room for one request, which says that conversionCursorKey is set.
	requests chan struct{}
	// remainingBytes is Metrics.UnconvertedBytes.
	remainingBytes atomic.Uint64
}

func (c *rowConverter) initialize(w *writeBuffer) {
	c.buffer, c.requests = w, make(chan struct{}, 1)
	if w.separated.wasConverting || w.hasOldFormat() {
		c.remainingBytes.Store(1)
	}
	if w.separated.wasConverting {
		sendRequest(c.requests)
	}
}

func (p *pebbleDatabase) hasOldFormat() bool {
	version := p.storedFormat.Load()
	return version != 0 && version != pointerFormatVersion
}

func (c *rowConverter) estimateRemainingBytes(rows span) {
	c.remainingBytes.Store(max(c.buffer.estimateBytes(rows), 1))
}

// GetUnconvertedBytes returns Metrics.UnconvertedBytes, or 0 while the store is being replaced. It does not block.
func (s *Store) GetUnconvertedBytes() (byteCount uint64) {
	s.tryUseBuffer(func(buffer *writeBuffer) { byteCount = buffer.converter.remainingBytes.Load() })
	return byteCount
}

// convertOnRequest returns once the conversion is complete, ctx ends or the store has failed.
func (c *rowConverter) convertOnRequest(ctx context.Context) {
	w := c.buffer
	select {
	case <-ctx.Done():
		return
	case <-c.requests:
	}
	batchthread.BindGoroutine()
	w.logger.Info("converting the store's rows to the value log")
	for ctx.Err() == nil && w.health.getFailure() == nil {
		isComplete, err := c.convertSpan(ctx)
		switch {
		case isComplete:
			c.remainingBytes.Store(0)
			w.logger.Info("converted the store's rows to the value log")
			return
		case errors.Is(err, storage.ErrCorrupt):
			w.health.setFailure(err)
		case err != nil && ctx.Err() == nil:
			w.spaceWarnings.Do(func() { w.logger.Warn("the conversion of the store's rows will try again", "error", err) })
			sleep.For(ctx, conversionRetryDelay)
		}
	}
}

// convertSpan converts the rows that follow the cursor, and advances it. After a crash or an error it repeats the span, in
// which it then skips the converted rows.
func (c *rowConverter) convertSpan(ctx context.Context) (isComplete bool, err error) {
	w, rows := c.buffer, newPrefixSpan(prefixRow)
	err = w.get(conversionCursorKey, func(cursor []byte) error {
		rows.lower = bytes.Clone(cursor)
		return nil
	})
	c.estimateRemainingBytes(rows)
	converted, task := span{lower: rows.lower, upper: rows.lower}, diskio.Task{Budget: w.fs.budget}
	for byteCount := 0; err == nil && !isComplete && byteCount < conversionSpanBuffers*w.generationBytes; {
		remaining := span{lower: converted.upper, upper: rows.upper}
		w.fs.space.measureSpace(w.fs)
		isScarce, view := w.fs.space.isScarce.Load(), w.view.Load()
		switch {
		case ctx.Err() != nil:
			return false, ctx.Err()
		case isScarce && byteCount > 0:
			return false, c.finishSpan(ctx, converted, false)
		case isScarce || view[1] != nil || w.getPressure() >= maxConversionPressure:
			sendRequest(w.fs.gauge.requests)
			sleep.For(ctx, conversionPollInterval)
			err = w.health.getFailure()
			continue
		}
		var page oldRowPage
		if err = task.RunStep(func() error { return page.readRows(w.pebbleReader, remaining) }); err != nil {
			break
		}
		var isWritten bool
		if isWritten, err = c.writeRows(view, page.rows); isWritten {
			converted.upper, isComplete = page.end, bytes.Equal(page.end, rows.upper)
			byteCount += page.scannedBytes
		}
	}
	if err == nil {
		err = c.finishSpan(ctx, converted, isComplete)
	}
	return isComplete && err == nil, err
}

// oldRowPage holds the rows below end that belong in the value log, as length-prefixed keys and values.
type oldRowPage struct {
	rows, end []byte
	// scannedBytes includes the other rows, so a span ends at about the same key after a restart.
	scannedBytes int
}

func (p *oldRowPage) readRows(source pebbleReader, keys span) error {
	p.rows, p.end = make([]byte, 0, scanPageBytes+scanPageBytes/16), keys.upper
	keyCount := 0
	return source.scan(keys, ascending, func(key, value []byte) error {
		p.scannedBytes += len(key) + cmp.Or(decodePointer(key, value).size, len(value))
		if isSeparable(key, value) {
			p.rows = wire.AppendBytes(wire.AppendBytes(p.rows, key), value)
		}
		if keyCount++; keyCount < rowPageKeyCount && len(p.rows) < scanPageBytes {
			return nil
		}
		p.end = getSuccessor(key)
		return errStopScan
	})
}

// writeRows takes rows that were read from Pebble after view, which has one generation, was current. If it still is, every
// later change of a row is in that generation, and such a row is skipped. Otherwise nothing is written.
func (c *rowConverter) writeRows(view *bufferView, rows []byte) (isWritten bool, err error) {
	err = c.buffer.update(func(changes batch) error {
		if isWritten = c.buffer.isCurrent(view); !isWritten {
			return nil
		}
		state := view.getState()
		return visitPage(rows, func(key, value []byte) error {
			if _, _, isChanged := state.findValue(hashKey(key), key); !isChanged {
				changes.set(key, nil, value)
			}
			return nil
		})
	})
	return isWritten, err
}

// finishSpan releases the old copies of the converted rows, and then stores the cursor. Pebble would leave the pointers in
// its upper levels, which are small beside the blob files, so the store would double. A compaction keeps what a snapshot
// can read, and may never return to it. So the conversion waits for the older snapshots.
func (c *rowConverter) finishSpan(ctx context.Context, converted span, isLast bool) error {
	w := c.buffer
	if err := w.drainAndFlush(); err != nil {
		return err
	}
	for _, snapshot := range w.separated.listSnapshots() {
		for snapshot.isOpen() {
			if !sleep.For(ctx, conversionPollInterval) {
				return ctx.Err()
			}
		}
	}
	result := make(chan error, 1)
	w.manualCompactions.Go(func() { result <- w.compactToLastLevel(converted) })
	select {
	case <-ctx.Done():
		return ctx.Err()
	case err := <-result:
		if err != nil {
			return classifyError(err)
		}
	}
	return w.update(func(changes batch) error {
		if isLast {
			changes.delete(conversionCursorKey)
		} else {
			changes.set(conversionCursorKey, nil, converted.upper)
		}
		return nil
	})
}

// compactToLastLevel merges all flushed versions of keys. Compact ends one level below the deepest that overlapped keys at
// its start, and another compaction may take the old versions further down meanwhile. So it is repeated until a call has
// begun with files in one of the last two levels, which it then passes all.
//
// Pebble v2.1.7 can panic after the context of a waiting Compact has ended. pebbleDatabase.close ends the call instead.
func (p *pebbleDatabase) compactToLastLevel(keys span) error {
	for {
		levels, err := p.db.SSTables(pebble.WithKeyRangeFilter(keys.lower, keys.upper))
		if err == nil {
			err = p.db.Compact(context.Background(), keys.lower, keys.upper, false)
		}
		if err != nil || len(slices.Concat(levels[len(levels)-2:]...)) > 0 || len(slices.Concat(levels...)) == 0 {
			return err
		}
	}
}
