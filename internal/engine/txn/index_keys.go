package txn

import (
	"bytes"
	"iter"
	"math"
	"slices"
	"sync"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/index"
	"github.com/tervola/quorate/internal/codec/logentry"
)

// A QUERY needs the overlay's entries within its bounds. A B-tree of all entries costs several cache misses for each, twice,
// although most leave the overlay within milliseconds and match no query. So the entries of an index are only queued. A query
// that fixes the first field follows the chain of that field's hash, and any other scans an array of prefixes. Entries move to
// a tree only once the queries have spent on them what that costs. See journal/documents-speed.md and leader-reads.md.

const (
	// A query scans up to maxScannedKeyCount prefixes, in about 3 µs.
	maxScannedKeyCount = 4096
	// A key's insertion into the tree and its removal cost about as much as visitsPerKey visits by queries. One query makes at
	// most maxVisitCount.
	visitsPerKey, maxVisitCount = 32, 8192
	// maxUnsortedKeyCount bounds the keys that one query sorts, to about 10 ms, unless one transaction has more.
	maxUnsortedKeyCount = 32 << 10
	chainCount          = 4096
	// maxDistinctCount keys are told apart by their hashes, before a selector reads them.
	maxDistinctCount = 16
)

// indexKeys holds the keys of pendingWrite.listIndexWrites by index.
type indexKeys struct {
	// byTable has only the indexes with a key.
	byTable map[api.TableID]*keysOfIndex
	// queuing lists those whose queue is not empty.
	queuing []*keysOfIndex
	// candidates is the result of listCandidates.
	candidates []uint64
}

func newIndexKeys() indexKeys { return indexKeys{byTable: map[api.TableID]*keysOfIndex{}} }

type keysOfIndex struct {
	table api.TableID
	// queue is in log order, and has consecutive numbers from baseNumber on. The keys below firstNumber have been evicted.
	queue                   []queuedKey
	baseNumber, firstNumber uint64
	// leadingWords has the first word of each prefix in queue, so that a scan reads a sixth of the memory.
	leadingWords []uint64
	// sorted has the keys from firstNumber to below unsortedNumber, and those of retained writes.
	sorted         sortedKeys
	unsortedNumber uint64
	// chains has the number of the newest key with each hash of a first field. It is built on demand, and has the keys below
	// unchainedNumber.
	chains          []uint64
	unchainedNumber uint64
	// visitBudget is how many more keys the queries may visit before the unsorted ones are sorted.
	visitBudget int
}

// keysOfIndexPool reuses the memory of indexes without a key. Their numbers continue, so that their chains need no reset.
var keysOfIndexPool = sync.Pool{New: func() any {
	// The number 0 ends a chain.
	return &keysOfIndex{sorted: newSortedKeys(), baseNumber: 1, firstNumber: 1, unsortedNumber: 1}
}}

// queuedKey belongs to the entry at logIndex.
type queuedKey struct {
	prefix keyPrefix
	// hash is that of the whole key. olderNumber continues the key's chain.
	logIndex, hash, olderNumber uint64
	write                       *logentry.Write
}

// splitByTable yields the offsets and the writes of the longest sequences of consecutive writes to one table.
func splitByTable(writes []logentry.Write) iter.Seq2[int, []logentry.Write] {
	return func(yield func(int, []logentry.Write) bool) {
		for start, end := 0, 1; start < len(writes); end++ {
			if end < len(writes) && writes[end].Table == writes[start].Table {
				continue
			}
			if !yield(start, writes[start:end]) {
				return
			}
			start = end
		}
	}
}

// addWrite takes the writes in index order.
func (k *indexKeys) addWrite(pending *pendingWrite) {
	indexWrites := pending.listIndexWrites()
	hashes := pending.hashes[len(pending.hashes)-len(indexWrites):]
	for offset, writes := range splitByTable(indexWrites) {
		keys := k.getQueuingIndex(writes[0].Table)
		// A large entry may leave before any query, so only a later entry makes room.
		for keys.countUnsorted() > maxUnsortedKeyCount && keys.getKey(keys.unsortedNumber).logIndex < pending.Index {
			keys.sortOldest()
		}
		for i := range writes {
			prefix := newKeyPrefix(writes[i].Key)
			keys.queue = append(keys.queue, queuedKey{prefix: prefix, logIndex: pending.Index, hash: hashes[offset+i], write: &writes[i]})
			keys.leadingWords = append(keys.leadingWords, prefix[0])
		}
		keys.visitBudget = min(keys.visitBudget+visitsPerKey*len(writes), maxVisitCount)
	}
}

// getQueuingIndex precedes the addition of a key.
func (k *indexKeys) getQueuingIndex(table api.TableID) *keysOfIndex {
	const maxSearchedCount = 8 // A search of that many is faster than the map.
	for _, keys := range k.queuing[:min(len(k.queuing), maxSearchedCount)] {
		if keys.table == table {
			return keys
		}
	}
	keys := k.byTable[table]
	if keys == nil {
		keys = keysOfIndexPool.Get().(*keysOfIndex)
		keys.table, keys.visitBudget = table, 0
		k.byTable[table] = keys
	}
	if len(keys.queue) == 0 {
		k.queuing = append(k.queuing, keys)
	}
	return keys
}

// evict drops the keys of the entries up to lastIndex, except for retainWrite.
func (k *indexKeys) evict(lastIndex uint64) {
	k.queuing = slices.DeleteFunc(k.queuing, func(keys *keysOfIndex) bool {
		keys.evict(lastIndex)
		isQueueEmpty := len(keys.queue) == 0
		k.removeIfEmpty(keys)
		return isQueueEmpty
	})
}

// removeIfEmpty may give keys to another goroutine.
func (k *indexKeys) removeIfEmpty(keys *keysOfIndex) {
	if len(keys.queue) == 0 && keys.sorted.tree.Len() == 0 {
		delete(k.byTable, keys.table)
		keysOfIndexPool.Put(keys)
	}
}

// retainWrite keeps the keys of pending beyond their eviction, until releaseWrite.
func (k *indexKeys) retainWrite(pending *pendingWrite) {
	for _, writes := range splitByTable(pending.listIndexWrites()) {
		k.byTable[writes[0].Table].sorted.addWrites(writes)
	}
}

func (k *indexKeys) releaseWrite(pending *pendingWrite) {
	for _, writes := range splitByTable(pending.listIndexWrites()) {
		keys := k.byTable[writes[0].Table]
		keys.sorted.removeWrites(writes)
		k.removeIfEmpty(keys)
	}
}

func (k *keysOfIndex) getKey(number uint64) *queuedKey { return &k.queue[number-k.baseNumber] }

func (k *keysOfIndex) getEndNumber() uint64 { return k.baseNumber + uint64(len(k.queue)) }

func (k *keysOfIndex) countUnsorted() int { return int(k.getEndNumber() - k.unsortedNumber) }

// evict reads no write of an unsorted key, which has left the processor's cache by then.
func (k *keysOfIndex) evict(lastIndex uint64) {
	for ; k.firstNumber < k.getEndNumber() && k.getKey(k.firstNumber).logIndex <= lastIndex; k.firstNumber++ {
		key := k.getKey(k.firstNumber)
		if k.firstNumber < k.unsortedNumber {
			k.sorted.removeWrite(key.write)
		}
		key.write = nil
	}
	k.unsortedNumber = max(k.unsortedNumber, k.firstNumber)
	evictedCount := int(k.firstNumber - k.baseNumber)
	if 2*evictedCount < len(k.queue) {
		return
	}
	k.queue, k.leadingWords = slices.Delete(k.queue, 0, evictedCount), slices.Delete(k.leadingWords, 0, evictedCount)
	k.baseNumber = k.firstNumber
	if cap(k.queue) > max(8*len(k.queue), chainCount) { // A backlog has ended.
		k.queue, k.leadingWords = append([]queuedKey(nil), k.queue...), append([]uint64(nil), k.leadingWords...)
	}
}

func (k *keysOfIndex) sortOldest() {
	k.sorted.addWrite(k.getKey(k.unsortedNumber).write)
	k.unsortedNumber++
}

// getChain hashes the first field of a key as far as its prefix has that, so that it need not read the key.
func (k *keysOfIndex) getChain(prefix keyPrefix) *uint64 {
	const oddMultiplier = 0x9e3779b97f4a7c15
	field := prefix.encode()
	if length := index.MeasureFields(field[:], 1); length > 0 {
		prefix = newKeyPrefix(field[:length])
	}
	hash := (prefix[0] ^ prefix[0]>>32) * oddMultiplier
	hash = (hash ^ prefix[1] ^ prefix[1]>>32) * oddMultiplier
	return &k.chains[hash>>40%chainCount]
}

// iterateChain yields the numbers of the unsorted keys that may have the first field of prefix.
func (k *keysOfIndex) iterateChain(prefix keyPrefix) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		if k.chains == nil {
			k.chains = make([]uint64, chainCount)
		}
		for number := max(k.unchainedNumber, k.unsortedNumber); number < k.getEndNumber(); number++ {
			key := k.getKey(number)
			chain := k.getChain(key.prefix)
			key.olderNumber, *chain = *chain, number
		}
		k.unchainedNumber = k.getEndNumber()
		for number := *k.getChain(prefix); number >= k.unsortedNumber && yield(number); {
			number = k.getKey(number).olderNumber
		}
	}
}

// iterateScan yields the numbers of the unsorted keys whose first word is within those of start and end.
func (k *keysOfIndex) iterateScan(start, end keyPrefix) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for k.countUnsorted() > maxScannedKeyCount {
			k.sortOldest()
		}
		firstWord, wordSpan, firstOffset := start[0], end[0]-start[0], k.unsortedNumber-k.baseNumber
		for i, word := range k.leadingWords[firstOffset:] {
			// One comparison, whose result is predictable, rejects most keys.
			if word-firstWord <= wordSpan && !yield(k.unsortedNumber+uint64(i)) {
				return
			}
		}
	}
}

// fixesFirstField reports whether all keys in the span of s begin with the same whole field.
func (s *keySelector) fixesFirstField() bool {
	length := index.MeasureFields(s.start, 1)
	return length > 0 && bytes.HasPrefix(s.end, s.start[:length])
}

// listCandidates returns the numbers of the unsorted keys that may be in the span of selector, until the next call. It sorts
// them all instead if that has become cheaper.
func (k *indexKeys) listCandidates(keys *keysOfIndex, selector *keySelector) []uint64 {
	start, end := newKeyPrefix(selector.start), newKeyPrefix(selector.end)
	if len(selector.end) == 0 {
		end = keyPrefix{math.MaxUint64, math.MaxUint64}
	}
	k.candidates = k.candidates[:0]
	visit := func(number uint64) bool {
		if key := keys.getKey(number); !key.prefix.isLess(start) && !end.isLess(key.prefix) {
			k.candidates = append(k.candidates, number)
		}
		keys.visitBudget--
		return keys.visitBudget >= 0
	}
	if selector.fixesFirstField() {
		keys.iterateChain(start)(visit)
	} else {
		keys.iterateScan(start, end)(visit)
	}
	if keys.visitBudget >= 0 {
		return k.candidates
	}
	for keys.visitBudget = 0; keys.countUnsorted() > 0; {
		keys.sortOldest()
	}
	return nil
}

// distinctKeys holds the first keys of a query with different hashes. The entries of a hot row have few keys.
type distinctKeys struct {
	count  int
	hashes [maxDistinctCount]uint64
	keys   [maxDistinctCount]*queuedKey
}

// addKey returns an earlier key with the hash of key, or nil.
func (d *distinctKeys) addKey(key *queuedKey) *queuedKey {
	if offset := slices.Index(d.hashes[:d.count], key.hash); offset >= 0 {
		return d.keys[offset]
	}
	if d.count < maxDistinctCount {
		d.hashes[d.count], d.keys[d.count] = key.hash, key
		d.count++
	}
	return nil
}

// selectKeys offers selector the keys of its index.
func (k *indexKeys) selectKeys(selector *keySelector) {
	keys := k.byTable[selector.table]
	if keys == nil {
		return
	}
	var distinct distinctKeys
	for _, number := range k.listCandidates(keys, selector) {
		key := keys.getKey(number)
		if earlier := distinct.addKey(key); earlier == nil || !bytes.Equal(earlier.write.Key, key.write.Key) {
			selector.addKey(keys.table, key.write.Key)
		}
	}
	keys.sorted.selectKeys(selector)
}

// countKeys returns at least the number of distinct hashes of the keys in the span of selector, up to maxCount.
func (k *indexKeys) countKeys(selector *keySelector, maxCount int) (count int) {
	keys := k.byTable[selector.table]
	if keys == nil {
		return 0
	}
	var distinct distinctKeys
	for _, number := range k.listCandidates(keys, selector) {
		key := keys.getKey(number)
		if distinct.addKey(key) == nil && selector.containsKey(keys.table, key.write.Key) {
			count++
		}
	}
	return min(count+keys.sorted.countKeys(selector, maxCount), maxCount)
}
