package evaluate

import (
	"slices"
	"sync"

	"github.com/tervola/quorate/internal/codec/document"
	"github.com/tervola/quorate/internal/codec/index"
)

// editScratch has the temporary memory of a usual edit. New memory would be a cache miss for each line, and then garbage.
// Nothing in an edit may refer to it.
type editScratch struct {
	// The arrays without pointers are last, so that the collector does not scan them.
	referring struct {
		oldMembers, newMembers [8]document.Value
		removed, added         [16]index.Entry
		changes                [16]indexChange
	}
	keyBytes         [2 << 10]byte
	oldText, newText [6 << 10]byte
}

var scratchPool = sync.Pool{New: func() any { return new(editScratch) }}

func (s *editScratch) reset() { s.referring = editScratch{}.referring }

// scratchLease gives one editScratch to all edits of a transaction, and takes none if they are all valid already.
type scratchLease struct{ scratch *editScratch }

func (l *scratchLease) get() *editScratch {
	if l.scratch == nil {
		l.scratch = scratchPool.Get().(*editScratch)
	}
	return l.scratch
}

func (l *scratchLease) release() {
	if l.scratch != nil {
		scratchPool.Put(l.scratch)
	}
}

// copyChanges returns changes in two allocations, which are all that the sequencer reads of them.
func copyChanges(changes []indexChange) (copies []indexChange, memory []byte) {
	if len(changes) == 0 {
		return nil, nil
	}
	byteCount := 0
	for i := range changes {
		byteCount += len(changes[i].Key) + len(changes[i].Value)
	}
	copies, memory = slices.Clone(changes), make([]byte, 0, byteCount)
	copyBytes := func(data []byte) []byte {
		if data == nil {
			return nil
		}
		memory = append(memory, data...)
		return memory[len(memory)-len(data) : len(memory) : len(memory)]
	}
	for i := range copies {
		copies[i].Key, copies[i].Value = copyBytes(copies[i].Key), copyBytes(copies[i].Value)
	}
	return copies, memory
}
