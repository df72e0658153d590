package kvstore

import "errors"

// backgroundSortRecordCount bounds the rows that a scan has to sort, unless it is the first of its table and generation.
const backgroundSortRecordCount = 8 << 10

// bufferBatch implements batch. Its records are in the active generation, beyond the committed state.
type bufferBatch struct{ buffer *writeBuffer }

func (w *writeBuffer) update(build func(changes batch) error) error {
	w.writeMutex.Lock()
	defer w.writeMutex.Unlock()
	changes := &bufferBatch{buffer: w}
	if w.batchFailure == nil {
		w.batchFailure = errors.Join(build(changes), w.health.getFailure())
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
	if rowCount/backgroundSortRecordCount > previousCount/backgroundSortRecordCount && w.scannedTables.Load() != 0 {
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

func (b *bufferBatch) set(key, header, data []byte) {
	b.buffer.active.addRecord(key, header, data, false)
}
func (b *bufferBatch) delete(key []byte) { b.buffer.active.addRecord(key, nil, nil, true) }

func (b *bufferBatch) deleteSpan(keys span) {
	written := &b.buffer.active.written
	written.deleted = append(written.deleted, deletedSpan{keys, written.last})
}

func (b *bufferBatch) discardSpan(keys span) {
	b.buffer.active.discarded = append(b.buffer.active.discarded, keys)
}

func (b *bufferBatch) get(key []byte, visit func(value []byte) error) error {
	found := b.buffer.active.findWritten(key)
	switch {
	case b.buffer.active.written.deleted.isHidden(key, found):
		return nil
	case found != 0:
		return b.buffer.active.arena.visitValue(found, visit)
	default:
		return b.buffer.get(key, visit)
	}
}
