package txn

import (
	"iter"

	"github.com/gammazero/deque"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
)

// A QUERY needs the overlay's entries of its index in key order. Most entries leave the overlay within milliseconds, and
// no query of their index arrives meanwhile. So an entry is only queued, and a query sorts the queue of its index first.
// See journal/documents-speed.md.

// maxUnsortedKeyCount bounds the keys that one query sorts, to about 2 ms.
const maxUnsortedKeyCount = 8192

// indexKeys holds the keys of pendingWrite.listIndexWrites by index.
type indexKeys map[api.TableID]*keysOfIndex

type keysOfIndex struct {
	// sorted has the keys of the writes up to sortedIndex. unsorted has the later writes, in index order.
	sorted           sortedKeys
	sortedIndex      uint64
	unsorted         deque.Deque[unsortedWrites]
	unsortedKeyCount int
}

// unsortedWrites is consecutive writes to one index, of the entry at logIndex.
type unsortedWrites struct {
	logIndex uint64
	writes   []logentry.Write
}

// splitByTable yields the longest sequences of consecutive writes to one table.
func splitByTable(writes []logentry.Write) iter.Seq[[]logentry.Write] {
	return func(yield func([]logentry.Write) bool) {
		for start, end := 0, 1; start < len(writes); end++ {
			if end < len(writes) && writes[end].Table == writes[start].Table {
				continue
			}
			if !yield(writes[start:end]) {
				return
			}
			start = end
		}
	}
}

// addWrite takes the writes in index order.
func (k indexKeys) addWrite(pending *pendingWrite) {
	for writes := range splitByTable(pending.listIndexWrites()) {
		keys := k[writes[0].Table]
		if keys == nil {
			keys = &keysOfIndex{sorted: newSortedKeys()}
			k[writes[0].Table] = keys
		}
		// All writes of one entry are sorted together, so only a later entry makes room.
		for keys.unsortedKeyCount > maxUnsortedKeyCount && keys.unsorted.Front().logIndex < pending.Index {
			keys.sortEntry()
		}
		keys.unsorted.PushBack(unsortedWrites{pending.Index, writes})
		keys.unsortedKeyCount += len(writes)
	}
}

func (k indexKeys) removeWrite(pending *pendingWrite) {
	for writes := range splitByTable(pending.listIndexWrites()) {
		keys := k[writes[0].Table]
		if pending.Index <= keys.sortedIndex {
			keys.sorted.removeWrites(writes)
			continue
		}
		for keys.unsorted.Front().logIndex < pending.Index { // An aborted or a suspended write stays longer.
			keys.sortEntry()
		}
		keys.unsortedKeyCount -= len(keys.unsorted.PopFront().writes)
	}
}

// sortEntry sorts the writes of the oldest unsorted entry.
func (k *keysOfIndex) sortEntry() {
	k.sortedIndex = k.unsorted.Front().logIndex
	for k.unsorted.Len() > 0 && k.unsorted.Front().logIndex == k.sortedIndex {
		writes := k.unsorted.PopFront().writes
		k.sorted.addWrites(writes)
		k.unsortedKeyCount -= len(writes)
	}
}

// sortKeys returns all keys of an index.
func (k indexKeys) sortKeys(index api.TableID) sortedKeys {
	keys := k[index]
	if keys == nil {
		return noKeys
	}
	for keys.unsorted.Len() > 0 {
		keys.sortEntry()
	}
	return keys.sorted
}

// noKeys is never changed.
var noKeys = newSortedKeys()
