package kvstore

import (
	"cmp"
	"errors"
	"slices"
)

// backgroundSortRecordCount bounds the rows that a scan has to sort, once there has been one.
const backgroundSortRecordCount = 32 << 10

// bufferBatch implements batch. Its records are in the active generation, beyond the committed state.
type bufferBatch struct {
	buffer  *writeBuffer
	deleted []deletedSpan
}

// deletedSpan is a call of deleteSpan. It deletes the records up to last.
type deletedSpan struct {
	keys span
	last record
}

func (w *writeBuffer) update(build func(changes batch) error) error {
	w.writeMutex.Lock()
	defer w.writeMutex.Unlock()
	changes := &bufferBatch{buffer: w}
	if w.batchFailure == nil {
		w.batchFailure = errors.Join(build(changes), w.health.getFailure())
	}
	if w.batchFailure == nil && len(changes.deleted) > 0 {
		w.batchFailure = w.writeThrough(changes)
		return w.batchFailure
	}
	if w.batchFailure != nil {
		return w.batchFailure
	}
	previousCount := len(w.active.committed.Load().records[sectionRows])
	w.active.commitBatch()
	if w.active.arena.byteCount >= w.activeByteLimit {
		return w.startDrain()
	}
	rowCount := len(w.active.written.records[sectionRows])
	if rowCount/backgroundSortRecordCount > previousCount/backgroundSortRecordCount && w.hasScannedRows.Load() {
		sendRequest(w.sortRequests)
	}
	return nil
}

// sendRequest wakes the goroutine that receives from requests, unless a request is already waiting.
func sendRequest(requests chan<- struct{}) {
	select {
	case requests <- struct{}{}:
	default:
	}
}

// writeThrough commits a batch with span deletions, which a generation cannot represent, directly to Pebble.
func (w *writeBuffer) writeThrough(changes *bufferBatch) error {
	source := w.active
	source.referenceCount.Add(1)
	defer source.releaseReference()
	source.indexRecords()
	source.written.byteCount = source.arena.byteCount
	drained := newDrainedBatch(source, source.committed.Load(), &source.written)
	drained.records = slices.DeleteFunc(drained.records, func(r record) bool {
		return changes.isDeleted(source.arena.getKey(r), r)
	})
	for _, deleted := range changes.deleted {
		drained.spansBefore = append(drained.spansBefore, deleted.keys)
	}
	err := w.startDrain()
	err = cmp.Or(err, w.waitForDrain())
	if err != nil {
		return err
	}
	w.cache.suspend()
	defer w.cache.resume()
	return w.commitBatches([]drainedBatch{drained}, nil)
}

func (b *bufferBatch) set(key, header, data []byte) {
	b.buffer.active.addRecord(key, header, data, false)
}
func (b *bufferBatch) delete(key []byte) { b.buffer.active.addRecord(key, nil, nil, true) }

func (b *bufferBatch) deleteSpan(keys span) {
	b.deleted = append(b.deleted, deletedSpan{keys, b.buffer.active.written.last})
}

func (b *bufferBatch) discardSpan(keys span) {
	b.buffer.active.discarded = append(b.buffer.active.discarded, keys)
}

// isDeleted reports whether a span deletes r, the last record of key. r is 0 if the active generation has none.
func (b *bufferBatch) isDeleted(key []byte, r record) bool {
	return slices.ContainsFunc(b.deleted, func(deleted deletedSpan) bool {
		return r <= deleted.last && deleted.keys.contains(key)
	})
}

func (b *bufferBatch) get(key []byte, visit func(value []byte) error) error {
	found := b.buffer.active.findWritten(key)
	switch {
	case b.isDeleted(key, found):
		return nil
	case found != 0:
		return b.buffer.active.arena.visitValue(found, visit)
	default:
		return b.buffer.get(key, visit)
	}
}
