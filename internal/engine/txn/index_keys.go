package txn

import (
	"iter"
	"math"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
)

// A QUERY needs the overlay's entries within its bounds. A B-tree of all entries costs several cache misses for each, twice,
// although most leave the overlay within milliseconds and match no query. So the recent entries of an index are only
// queued, with their prefixes, and a query scans that array. Only the entries that stay long, or that a query cannot tell
// apart by their prefixes, move to a tree. See journal/documents-speed.md.

const (
	// A query scans up to maxScannedKeyCount prefixes, in about 3 µs, and reads the keys of up to maxCandidateCount.
	maxScannedKeyCount, maxCandidateCount = 4096, 64
	// maxUnsortedKeyCount bounds the keys that one query sorts, to about 10 ms, unless one transaction has more.
	maxUnsortedKeyCount = 32 << 10
)

// indexKeys holds the keys of pendingWrite.listIndexWrites by index.
type indexKeys map[api.TableID]*keysOfIndex

type keysOfIndex struct {
	// sorted has the keys of the writes up to sortedIndex. unsorted has the later ones, in index order.
	sorted      sortedKeys
	sortedIndex uint64
	unsorted    []unsortedKey
	// leadingWords has the first word of each prefix in unsorted, so that a scan of it reads a quarter of the memory.
	leadingWords []uint64
}

// unsortedKey belongs to the entry at logIndex.
type unsortedKey struct {
	prefix   keyPrefix
	logIndex uint64
	write    *logentry.Write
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
		// All keys of one entry are sorted together, so only a later entry makes room.
		for len(keys.unsorted) > maxUnsortedKeyCount && keys.unsorted[0].logIndex < pending.Index {
			keys.sortEntry()
		}
		for i := range writes {
			prefix := newKeyPrefix(writes[i].Key)
			keys.unsorted = append(keys.unsorted, unsortedKey{prefix, pending.Index, &writes[i]})
			keys.leadingWords = append(keys.leadingWords, prefix[0])
		}
	}
}

func (k indexKeys) removeWrite(pending *pendingWrite) {
	for writes := range splitByTable(pending.listIndexWrites()) {
		keys := k[writes[0].Table]
		if pending.Index <= keys.sortedIndex {
			keys.sorted.removeWrites(writes)
			continue
		}
		for keys.unsorted[0].logIndex < pending.Index { // An aborted or a suspended write stays longer.
			keys.sortEntry()
		}
		keys.removeUnsorted(len(writes))
	}
}

func (k *keysOfIndex) removeUnsorted(count int) {
	clear(k.unsorted[:count])
	k.unsorted, k.leadingWords = k.unsorted[count:], k.leadingWords[count:]
}

// sortEntry sorts the keys of the oldest unsorted entry.
func (k *keysOfIndex) sortEntry() {
	k.sortedIndex = k.unsorted[0].logIndex
	for len(k.unsorted) > 0 && k.unsorted[0].logIndex == k.sortedIndex {
		k.sorted.addWrite(k.unsorted[0].write)
		k.removeUnsorted(1)
	}
}

// appendCandidates appends the unsorted writes that may be in the span of selector. It sorts them all instead
// if there are more than maxCandidateCount.
func (k *keysOfIndex) appendCandidates(candidates []*logentry.Write, selector *keySelector) []*logentry.Write {
	for len(k.unsorted) > maxScannedKeyCount {
		k.sortEntry()
	}
	start, end := newKeyPrefix(selector.start), newKeyPrefix(selector.end)
	if len(selector.end) == 0 {
		end = keyPrefix{math.MaxUint64, math.MaxUint64}
	}
	firstWord, wordSpan := start[0], end[0]-start[0]
	for i, word := range k.leadingWords {
		if word-firstWord > wordSpan { // One comparison, whose result is predictable, rejects most keys.
			continue
		}
		if key := &k.unsorted[i]; !key.prefix.isLess(start) && !end.isLess(key.prefix) {
			if candidates = append(candidates, key.write); len(candidates) > maxCandidateCount {
				break
			}
		}
	}
	if len(candidates) <= maxCandidateCount {
		return candidates
	}
	for len(k.unsorted) > 0 {
		k.sortEntry()
	}
	return nil
}

// selectKeys offers selector the keys of its index.
func (k indexKeys) selectKeys(selector *keySelector) {
	if keys := k[selector.table]; keys != nil {
		var array [maxCandidateCount + 1]*logentry.Write
		for _, write := range keys.appendCandidates(array[:0], selector) {
			selector.addKey(write.Table, write.Key)
		}
		keys.sorted.selectKeys(selector)
	}
}

// countKeys returns at least the number of keys in the span of selector, up to maxCount.
func (k indexKeys) countKeys(selector *keySelector, maxCount int) (count int) {
	keys := k[selector.table]
	if keys == nil {
		return 0
	}
	var array [maxCandidateCount + 1]*logentry.Write
	for _, write := range keys.appendCandidates(array[:0], selector) {
		if selector.containsKey(write.Table, write.Key) {
			count++
		}
	}
	return min(count+keys.sorted.countKeys(selector, maxCount), maxCount)
}
