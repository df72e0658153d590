package store

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// writeBuffer implements database in front of Pebble, in place of Pebble's memtable. It keeps committed
// batches as sorted runs. A full generation is drained: the last record of each key goes to Pebble as
// one sorted batch, which is too large for a memtable and is flushed as it is. So a write costs no skip
// list insertion, and an overwritten one is never compressed. See journal/store-write-path.md.
type writeBuffer struct {
	// pebbleDatabase holds a prefix of the committed batches.
	*pebbleDatabase
	cache           *rowCache
	generationBytes int

	// writeMutex serializes changes of active and the start of drains. A batch holds it until it ends.
	writeMutex sync.Mutex
	active     generation
	// drainResult holds the outcome of the last drain, and is empty while one runs. An error is permanent.
	drainResult chan error

	viewMutex sync.Mutex
	// view holds every committed batch that Pebble or the row cache may lack.
	view bufferView

	closing chan struct{}
	flusher sync.WaitGroup
}

func newWriteBuffer(base *pebbleDatabase, options Options) *writeBuffer {
	w := &writeBuffer{
		pebbleDatabase: base, cache: newRowCache(base, options.RowCacheBytes), generationBytes: int(options.WriteBufferBytes),
		active: newGeneration(int(options.WriteBufferBytes)), drainResult: make(chan error, 1), closing: make(chan struct{}),
	}
	w.view = bufferView{w.active}
	w.drainResult <- nil
	w.flusher.Go(func() { w.flushPeriodically(options.FlushInterval) })
	return w
}

// acquireView returns the current view, which the caller releases.
func (w *writeBuffer) acquireView() bufferView {
	w.viewMutex.Lock()
	defer w.viewMutex.Unlock()
	return w.view.acquire()
}

func (w *writeBuffer) updateView(update func(current bufferView) bufferView) {
	w.viewMutex.Lock()
	defer w.viewMutex.Unlock()
	w.view = update(w.view)
}

// isCurrent reports whether no drain has started or ended since view was acquired, so that Pebble holds
// nothing newer: neither a later generation nor a write-through batch.
func (w *writeBuffer) isCurrent(view bufferView) bool {
	w.viewMutex.Lock()
	defer w.viewMutex.Unlock()
	return w.view[0].lifetime == view[0].lifetime && len(w.view) == len(view)
}

func (w *writeBuffer) get(key []byte, visit func(value []byte) error) error {
	view := w.acquireView()
	defer view.release()
	return view.get(w.cache, key, visit)
}

func (w *writeBuffer) scan(keys span, order direction, visit func(key, value []byte) error) error {
	for {
		view := w.acquireView()
		err := view.scan(w.pebbleDatabase, func() bool { return w.isCurrent(view) }, keys, order, visit)
		if view.release(); !errors.Is(err, errStaleView) {
			return err
		}
	}
}

func (w *writeBuffer) newSnapshot() snapshotReader {
	w.viewMutex.Lock()
	defer w.viewMutex.Unlock()
	return bufferSnapshot{w.view.acquire(), w.pebbleDatabase.newSnapshot()}
}

// startDrain waits for the previous drain, and replaces the active generation. It requires writeMutex.
func (w *writeBuffer) startDrain() error {
	if err := <-w.drainResult; err != nil {
		w.drainResult <- err
		return err
	}
	full := w.active
	full.lifetime.chunks, w.active = full.chunks, newGeneration(w.generationBytes)
	w.active.keys = make([]byte, 0, len(full.keys)*9/8)
	w.updateView(func(current bufferView) bufferView { return bufferView{w.active, current[0]} })
	go func() {
		records := full.mergeAllRuns()
		err := w.commitRecords(nil, &full.arena, records, full.discarded)
		if err == nil {
			w.cache.updateRecords(&full.arena, records)
			w.updateView(func(current bufferView) bufferView { return bufferView{current[0]} })
			full.releaseReference()
		}
		w.drainResult <- err
	}()
	return nil
}

// drainAll returns once Pebble holds every committed batch. It requires writeMutex.
func (w *writeBuffer) drainAll() error {
	if err := w.startDrain(); err != nil {
		return err
	}
	return w.waitForDrain()
}

func (w *writeBuffer) waitForDrain() error {
	err := <-w.drainResult
	w.drainResult <- err
	return err
}

// commitRecords writes one Pebble batch: the deletion of spansBefore, records, and the deletion of spansAfter.
func (w *writeBuffer) commitRecords(spansBefore []span, source *arena, records run, spansAfter []span) error {
	byteCount := 4096
	for _, r := range records {
		value, _ := source.getValue(r)
		byteCount += recordHeaderBytes + len(source.getKey(r)) + len(value)
	}
	changes := w.newSizedBatch(byteCount)
	for _, keys := range spansBefore {
		changes.deleteSpan(keys)
	}
	for _, r := range records {
		if value, isDelete := source.getValue(r); isDelete {
			changes.delete(source.getKey(r))
		} else {
			changes.set(source.getKey(r), nil, value)
		}
	}
	for _, keys := range spansAfter {
		changes.deleteSpan(keys)
	}
	return changes.commit()
}

func (w *writeBuffer) flush() error {
	w.writeMutex.Lock()
	err := w.startDrain()
	w.writeMutex.Unlock()
	if err = errors.Join(err, w.waitForDrain()); err != nil {
		return err
	}
	return w.pebbleDatabase.flush()
}

// flushPeriodically has a random phase, which also offsets the drains between its flushes. All nodes apply the
// same log, so they would otherwise drain at the same index and delay every rule at once (journal/degrade-policy.md).
func (w *writeBuffer) flushPeriodically(interval time.Duration) {
	ticker := time.NewTicker(interval - rand.N(interval/2+1))
	defer ticker.Stop()
	for {
		select {
		case <-w.closing:
			return
		case <-ticker.C:
			ticker.Reset(interval)
			if err := w.flush(); err != nil {
				w.health.setFailure(err)
			}
		}
	}
}

func (w *writeBuffer) close() error {
	close(w.closing)
	w.flusher.Wait()
	defer w.cache.suspend() // The garbage collector does not release its memory.
	return errors.Join(w.waitForDrain(), w.pebbleDatabase.close())
}

// bufferBatch implements batch. Its records are in the active generation's arena but in none of its runs.
type bufferBatch struct {
	buffer  *writeBuffer
	records []record
	// lastRecords indexes records by key. Few batches are read, so it is nil until the first get.
	lastRecords map[string]record
	// deleted precedes records: deleteSpan removes the earlier records that it covers.
	deleted []span
}

func (w *writeBuffer) update(build func(changes batch) error) error {
	w.writeMutex.Lock()
	defer w.writeMutex.Unlock()
	changes := &bufferBatch{buffer: w}
	if err := errors.Join(build(changes), w.health.getFailure()); err != nil {
		return err
	}
	records := w.active.sortRecords(changes.records)
	if len(changes.deleted) > 0 {
		return w.writeThrough(changes.deleted, records)
	}
	if len(records) > 0 {
		w.active.addRun(records)
		w.updateView(func(current bufferView) bufferView { return append(bufferView{w.active}, current[1:]...) })
	}
	if w.active.byteCount >= w.generationBytes {
		return w.startDrain()
	}
	return nil
}

// writeThrough commits a batch with span deletions, which runs cannot represent, directly to Pebble.
func (w *writeBuffer) writeThrough(deleted []span, records run) error {
	source := w.active
	source.addReference()
	defer source.releaseReference()
	if err := w.drainAll(); err != nil {
		return err
	}
	w.cache.suspend()
	defer w.cache.resume()
	return w.commitRecords(deleted, &source.arena, records, nil)
}

func (b *bufferBatch) addRecord(key, header, data []byte, isDelete bool) {
	added := b.buffer.active.addRecord(key, header, data, isDelete)
	if b.records = append(b.records, added); b.lastRecords != nil {
		b.lastRecords[string(key)] = added
	}
}

func (b *bufferBatch) set(key, header, data []byte) { b.addRecord(key, header, data, false) }
func (b *bufferBatch) delete(key []byte)            { b.addRecord(key, nil, nil, true) }

func (b *bufferBatch) deleteSpan(keys span) {
	b.deleted, b.lastRecords = append(b.deleted, keys), nil
	b.records = slices.DeleteFunc(b.records, func(r record) bool { return keys.contains(b.buffer.active.getKey(r)) })
}

func (b *bufferBatch) discardSpan(keys span) {
	b.buffer.active.discarded = append(b.buffer.active.discarded, keys)
}

func (b *bufferBatch) get(key []byte, visit func(value []byte) error) error {
	if b.lastRecords == nil {
		b.lastRecords = map[string]record{}
		for _, r := range b.records {
			b.lastRecords[string(b.buffer.active.getKey(r))] = r
		}
	}
	if last, found := b.lastRecords[string(key)]; found {
		return b.buffer.active.visitValue(last, visit)
	}
	if slices.ContainsFunc(b.deleted, func(keys span) bool { return keys.contains(key) }) {
		return nil
	}
	return b.buffer.get(key, visit)
}
