package kvstore

import (
	"math/rand/v2"
	"slices"
)

// The write buffer's free memory is unmapped once a generation needs less than one part in idleMemoryDivisor of it.
// Otherwise it stays, because the kernel can take longer to provide a page than the writer takes to fill it.
const idleMemoryDivisor = 8

// startDrain waits for the previous drain, and replaces the active generation. It requires writeMutex.
func (w *writeBuffer) startDrain() error {
	if err := <-w.drainResult; err != nil {
		w.drainResult <- err
		return err
	}
	full := w.active
	if full.arena.chunkCount < len(w.chunks)/idleMemoryDivisor {
		w.chunks.trimChunks(full.arena.chunkCount)
	}
	next := newGeneration(w.chunks, full)
	w.active = next
	w.activeByteLimit = w.generationBytes - rand.N(w.generationBytes/4)
	w.flushTimer.Reset(w.flushInterval)
	w.setView(&bufferView{next, full})
	go func() { w.drainResult <- w.drainGeneration(full, next) }()
	return nil
}

// drainGeneration moves full to Pebble, in one batch unless it has open snapshots.
func (w *writeBuffer) drainGeneration(full, next *generation) error {
	update := w.cache.beginUpdate()
	drainedState := new(generationState)
	drainThrough := func(state *generationState, discarded []span) error {
		records := full.sortBetween(drainedState, state)
		drainedState = state
		return w.commitRecords(drainedBatch{source: &full.arena, records: records, spansAfter: discarded}, update)
	}
	for _, snapshot := range full.snapshots {
		if snapshot.isClosed() {
			continue
		}
		err := drainThrough(snapshot.drainedState, nil)
		if err == nil {
			err = snapshot.replaceContents(w.pebbleDatabase.newSnapshot())
		}
		if err != nil {
			return err
		}
	}
	err := drainThrough(full.committed.Load(), full.discarded)
	if err != nil {
		return err
	}
	w.setView(&bufferView{next})
	full.releaseReference()
	sendRequest(w.filter.buildRequests)
	return nil
}

func (w *writeBuffer) waitForDrain() error {
	err := <-w.drainResult
	w.drainResult <- err
	return err
}

// drainedBatch is the deletion of spansBefore, then records, then the deletion of spansAfter.
type drainedBatch struct {
	source                  *arena
	records                 run
	spansBefore, spansAfter []span
}

// commitRecords writes one Pebble batch, and starts its flush. It updates the filter and, unless update is nil, the row
// cache from each few records while they are in the CPU's cache.
func (w *writeBuffer) commitRecords(drained drainedBatch, update *cacheUpdate) error {
	source := drained.source
	// Pebble's encoding of a record is shorter than the arena's.
	changes := w.newBatchIn(w.batchMemory.reuseMemory(source.byteCount))
	w.filter.commitMutex.Lock()
	defer w.filter.commitMutex.Unlock()
	for _, keys := range drained.spansBefore {
		changes.deleteSpan(keys)
	}
	var rows run
	var rowHashes, addedHashes []uint64
	for records := range slices.Chunk(drained.records, prefetchCount) {
		source.prefetchValues(records)
		rows, rowHashes, addedHashes = rows[:0], rowHashes[:0], addedHashes[:0]
		for _, r := range records {
			key := source.getKey(r)
			value, isDelete := source.getValue(r)
			if isDelete {
				changes.delete(key)
			} else {
				changes.set(key, nil, value)
			}
			if getSection(key) != sectionRows {
				continue
			}
			hash := hashKey(key)
			rows = append(rows, r)
			rowHashes = append(rowHashes, hash)
			if !isDelete {
				addedHashes = append(addedHashes, hash)
			}
		}
		w.filter.addKeys(addedHashes)
		if update != nil {
			update.updateRows(source, rows, rowHashes)
		}
	}
	for _, keys := range drained.spansAfter {
		changes.deleteSpan(keys)
	}
	err := changes.commit()
	if err != nil {
		return err
	}
	w.batchMemory.flushed, err = w.db.AsyncFlush()
	return classifyError(err)
}
