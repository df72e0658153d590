package store

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	// valueChunkBytes exceeds the largest stored value.
	valueChunkBytes = 2 << 20
	// recordHeaderBytes precede a record's key: key size u16 | value size u32 | chunk index u16 | chunk offset u32.
	recordHeaderBytes = 12
	// deletedSize is the value size of a delete.
	deletedSize = 1<<32 - 1
)

var valueChunkPool = sync.Pool{New: func() any { return new([valueChunkBytes]byte) }}

// record is a set or a delete, as an offset in arena.keys. A later record has a higher offset.
type record uint32

// run is an immutable list of records in ascending key order, one per key.
type run []record

// arena holds records. It is append-only, so a copy of the struct is an immutable view. Keys are apart
// from values so that searches and merges stay within the CPU caches.
type arena struct {
	keys   []byte
	chunks [][]byte
	// chunkOffset is the number of used bytes in the last chunk.
	chunkOffset int
	byteCount   int
}

func (a *arena) addRecord(key, header, data []byte, isDelete bool) record {
	size := len(header) + len(data)
	if size > valueChunkBytes {
		a.chunks, a.chunkOffset = append(a.chunks, make([]byte, size)), 0
	} else if len(a.chunks) == 0 || a.chunkOffset+size > valueChunkBytes {
		a.chunks, a.chunkOffset = append(a.chunks, valueChunkPool.Get().(*[valueChunkBytes]byte)[:]), 0
	}
	value := a.chunks[len(a.chunks)-1][a.chunkOffset:]
	copy(value[copy(value, header):], data)

	added, encodedSize := record(len(a.keys)), uint32(size)
	if isDelete {
		encodedSize = deletedSize
	}
	order := binary.LittleEndian
	a.keys = order.AppendUint32(order.AppendUint16(a.keys, uint16(len(key))), encodedSize)
	a.keys = append(order.AppendUint32(order.AppendUint16(a.keys, uint16(len(a.chunks)-1)), uint32(a.chunkOffset)), key...)
	a.chunkOffset += size
	a.byteCount += recordHeaderBytes + len(key) + size
	return added
}

func (a *arena) getKey(r record) []byte {
	return a.keys[r+recordHeaderBytes:][:binary.LittleEndian.Uint16(a.keys[r:])]
}

func (a *arena) getValue(r record) (value []byte, isDelete bool) {
	header, order := a.keys[r:r+recordHeaderBytes], binary.LittleEndian
	size := order.Uint32(header[2:])
	if size == deletedSize {
		return nil, true
	}
	return a.chunks[order.Uint16(header[6:])][order.Uint32(header[8:]):][:size], false
}

// visitValue calls visit unless r is a delete.
func (a *arena) visitValue(r record, visit func(value []byte) error) error {
	if value, isDelete := a.getValue(r); !isDelete {
		return visit(value)
	}
	return nil
}

// findKey returns the offset in records of the first key that is not below key.
func (a *arena) findKey(records run, key []byte) (offset int, found bool) {
	return slices.BinarySearchFunc(records, key, func(r record, key []byte) int { return bytes.Compare(a.getKey(r), key) })
}

// sortRecords sorts in place and keeps the last record of each key.
func (a *arena) sortRecords(records []record) run {
	slices.SortFunc(records, func(first, second record) int {
		if order := bytes.Compare(a.getKey(first), a.getKey(second)); order != 0 {
			return order
		}
		return int(second) - int(first)
	})
	return slices.CompactFunc(records, func(first, second record) bool { return bytes.Equal(a.getKey(first), a.getKey(second)) })
}

func (a *arena) mergeRuns(older, newer run) run {
	merged := make(run, 0, len(older)+len(newer))
	for len(older) > 0 && len(newer) > 0 {
		switch order := bytes.Compare(a.getKey(older[0]), a.getKey(newer[0])); {
		case order < 0:
			merged, older = append(merged, older[0]), older[1:]
		case order > 0:
			merged, newer = append(merged, newer[0]), newer[1:]
		default:
			older = older[1:]
		}
	}
	return append(append(merged, older...), newer...)
}

// generation is a sequence of batches that reach the underlying database together. A copy of the struct
// is an immutable view, valid while it holds a reference.
type generation struct {
	arena
	// runs is ordered from old to new. Each is more than twice as long as the next.
	runs []run
	// filter has every key of runs, and possibly keys that were added after this copy was made.
	filter keyFilter
	// discarded holds the arguments of batch.discardSpan.
	discarded []span
	lifetime  *chunkLifetime
}

// chunkLifetime recycles a generation's value chunks once nothing reads them.
type chunkLifetime struct {
	referenceCount atomic.Int32
	// chunks is set when the generation is complete.
	chunks [][]byte
}

func newGeneration(maxBytes int) generation {
	created := generation{filter: make(keyFilter, 1+maxBytes/generationBytesPerWord), lifetime: new(chunkLifetime)}
	created.addReference()
	return created
}

func (g *generation) addReference() { g.lifetime.referenceCount.Add(1) }

func (g *generation) releaseReference() {
	if g.lifetime.referenceCount.Add(-1) == 0 {
		for _, chunk := range g.lifetime.chunks {
			valueChunkPool.Put((*[valueChunkBytes]byte)(chunk))
		}
	}
}

// addRun adds the newest records. A record takes part in a logarithmic number of merges.
func (g *generation) addRun(records run) {
	for _, r := range records {
		g.filter.addKey(g.getKey(r))
	}
	count := len(g.runs)
	for ; count > 0 && len(g.runs[count-1]) <= 2*len(records); count-- {
		records = g.mergeRuns(g.runs[count-1], records)
	}
	g.runs = append(g.runs[:count:count], records)
}

// mergeAllRuns returns the last record of every key.
func (g *generation) mergeAllRuns() (merged run) {
	for _, records := range slices.Backward(g.runs) {
		merged = g.mergeRuns(records, merged)
	}
	return merged
}
