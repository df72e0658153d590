package txn

import (
	"github.com/tidwall/btree"

	"github.com/tervola/quorate/internal/codec/logentry"
)

// sortedKeys holds written keys in order, so that a range visits only its own.
type sortedKeys struct{ tree *btree.BTreeG[countedKey] }

type countedKey struct {
	tableKey
	writeCount int
}

func newSortedKeys() sortedKeys {
	isLess := func(left, right countedKey) bool { return compareTableKeys(left.tableKey, right.tableKey) < 0 }
	return sortedKeys{btree.NewBTreeGOptions(isLess, btree.Options{NoLocks: true})}
}

// addWrites and removeWrites search once for a key that has a single write.
func (s sortedKeys) addWrites(writes []logentry.Write) {
	for i := range writes {
		key := tableKey{writes[i].Table, writes[i].Key}
		if previous, isReplaced := s.tree.Set(countedKey{key, 1}); isReplaced {
			s.tree.Set(countedKey{key, previous.writeCount + 1})
		}
	}
}

func (s sortedKeys) removeWrites(writes []logentry.Write) {
	for i := range writes {
		if previous, _ := s.tree.Delete(countedKey{tableKey: tableKey{writes[i].Table, writes[i].Key}}); previous.writeCount > 1 {
			s.tree.Set(countedKey{previous.tableKey, previous.writeCount - 1})
		}
	}
}

// visitKeys visits the keys from the bound of selector on, in its direction, until isInSpan returns false.
func (s sortedKeys) visitKeys(selector *keySelector, isInSpan func(key tableKey) bool) {
	bound, _ := selector.findBound()
	scan := s.tree.Ascend
	if selector.isReverse {
		scan = s.tree.Descend
	}
	scan(countedKey{tableKey: bound}, func(written countedKey) bool {
		return isInSpan(written.tableKey) || compareTableKeys(written.tableKey, bound) == 0
	})
}

func (s sortedKeys) selectKeys(selector *keySelector) {
	s.visitKeys(selector, func(key tableKey) bool { return selector.addKey(key.table, key.key) })
}

// countKeys returns the number of keys in the span of selector, up to maxCount.
func (s sortedKeys) countKeys(selector *keySelector, maxCount int) (count int) {
	s.visitKeys(selector, func(key tableKey) bool {
		if count == maxCount || !selector.containsKey(key.table, key.key) {
			return false
		}
		count++
		return true
	})
	return count
}
