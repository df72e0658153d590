package kvstore

import (
	"bytes"
	"math"
	"slices"
	"sync/atomic"
)

// section is a range of keys whose records are sorted together. Rows have their own, so the frequent scans of the
// expiry index and of request records sort no rows.
type section int

const (
	sectionBeforeRows section = iota
	sectionRows
	sectionAfterRows
	sectionCount
)

func getSection(key []byte) section {
	switch {
	case len(key) == 0 || key[0] < prefixRow:
		return sectionBeforeRows
	case key[0] == prefixRow:
		return sectionRows
	default:
		return sectionAfterRows
	}
}

// overlapsSpan reports whether the section may have a key in keys.
func (s section) overlapsSpan(keys span) bool {
	lowerBounds := [sectionCount]string{"", string(prefixRow), string(prefixRow + 1)}
	return getSection(keys.lower) <= s && bytes.Compare([]byte(lowerBounds[s]), keys.upper) < 0
}

// generationState is the contents of a generation at one time. A copy is immutable, because the lists only grow.
type generationState struct {
	// records lists each section's records in ascending order of address.
	records [sectionCount][]record
	deleted deletedSpans
	// last is the highest record, or 0.
	last record
	// byteCount is the size of the arena.
	byteCount int
}

// generation is a sequence of batches that reach the underlying database together. It has one writer. A reader holds
// a reference, and ignores the records beyond a committed state.
type generation struct {
	committed atomic.Pointer[generationState]
	index     keyIndex
	arena     arena
	// orders serves the scans that are not within the rows of one table.
	orders      [sectionCount]orderCache
	tableOrders tableOrders

	// Only the writer uses the next fields, and the drain once the generation is full.

	// written includes the open batch.
	written generationState
	// unindexed holds the last records, which enter the index together so that their cache misses overlap.
	unindexed []hashedRecord
	// discarded holds the arguments of batch.discardSpan.
	discarded []span

	// snapshots lists, oldest first, those that began while the generation was active. writeBuffer.viewMutex guards it
	// during that time.
	snapshots []*bufferSnapshot

	referenceCount atomic.Int32
}

// newGeneration returns a generation with one reference, and with room for as many records as previous, if any, has.
func newGeneration(pool chunkPool, previous *generation) *generation {
	created := &generation{arena: arena{pool: pool}}
	created.referenceCount.Store(1)
	created.commitBatch()
	if previous != nil {
		created.index.reserveKeys(previous.index.keyCount)
		for i, records := range previous.written.records {
			created.written.records[i] = make([]record, 0, len(records)*9/8)
		}
	}
	return created
}

// tryAddReference fails if the generation has been released.
func (g *generation) tryAddReference() bool {
	for {
		count := g.referenceCount.Load()
		if count == 0 {
			return false
		}
		if g.referenceCount.CompareAndSwap(count, count+1) {
			return true
		}
	}
}

func (g *generation) releaseReference() {
	if g.referenceCount.Add(-1) == 0 {
		g.arena.releaseChunks()
	}
}

func (g *generation) addRecord(key, header, data []byte, isDelete bool) {
	added := g.arena.addRecord(key, header, data, isDelete)
	records := &g.written.records[getSection(key)]
	*records = append(*records, added)
	g.written.last = added
	g.unindexed = append(g.unindexed, hashedRecord{hashKey(key), added})
}

func (g *generation) indexRecords() {
	g.index.insertRecords(&g.arena, g.unindexed)
	g.unindexed = g.unindexed[:0]
}

// commitBatch makes the written records visible, all at once.
func (g *generation) commitBatch() {
	g.indexRecords()
	g.written.byteCount = g.arena.byteCount
	g.committed.Store(new(g.written))
}

// findWritten returns the last record of key, including those of the open batch, or 0.
func (g *generation) findWritten(key []byte) record {
	g.indexRecords()
	return g.index.findRecord(&g.arena, hashKey(key), key, math.MaxUint32)
}

// sortBetween returns the last record of each key that was written after state start and up to state end.
func (g *generation) sortBetween(start, end *generationState) run {
	var runs [sectionCount]run
	for i := range runs {
		runs[i] = g.arena.sortRecords(end.records[i][len(start.records[i]):])
	}
	return slices.Concat(runs[:]...)
}
