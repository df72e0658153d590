package txn

import (
	"bytes"
	"encoding/binary"

	"github.com/tidwall/btree"

	"github.com/tervola/quorate/internal/codec/logentry"
)

// sortedKeys holds written keys in order, so that a range visits only its own.
type sortedKeys struct{ tree *btree.BTreeG[countedKey] }

// keyPrefix is a key's first bytes, padded with zeros. It decides most comparisons, without a cache miss on the key.
type keyPrefix [2]uint64

func newKeyPrefix(key []byte) keyPrefix {
	var padded [16]byte
	copy(padded[:], key)
	return keyPrefix{binary.BigEndian.Uint64(padded[:]), binary.BigEndian.Uint64(padded[8:])}
}

func (p keyPrefix) encode() (padded [16]byte) {
	binary.BigEndian.PutUint64(padded[:], p[0])
	binary.BigEndian.PutUint64(padded[8:], p[1])
	return padded
}

func (p keyPrefix) isLess(other keyPrefix) bool {
	return p[0] < other[0] || (p[0] == other[0] && p[1] < other[1])
}

type countedKey struct {
	prefix keyPrefix
	tableKey
	writeCount int
}

func newCountedKey(key tableKey, writeCount int) countedKey {
	return countedKey{newKeyPrefix(key.key), key, writeCount}
}

func isKeyLess(left, right countedKey) bool {
	switch {
	case left.table != right.table:
		return left.table < right.table
	case left.prefix != right.prefix:
		return left.prefix.isLess(right.prefix)
	default:
		return bytes.Compare(left.key, right.key) < 0
	}
}

func newSortedKeys() sortedKeys {
	return sortedKeys{btree.NewBTreeGOptions(isKeyLess, btree.Options{NoLocks: true})}
}

func (s sortedKeys) addWrites(writes []logentry.Write) {
	for i := range writes {
		s.addWrite(&writes[i])
	}
}

// addWrite and removeWrite search once for a key that has a single write.
func (s sortedKeys) addWrite(write *logentry.Write) {
	key := tableKey{write.Table, write.Key}
	if previous, isReplaced := s.tree.Set(newCountedKey(key, 1)); isReplaced {
		s.tree.Set(newCountedKey(key, previous.writeCount+1))
	}
}

func (s sortedKeys) removeWrites(writes []logentry.Write) {
	for i := range writes {
		s.removeWrite(&writes[i])
	}
}

func (s sortedKeys) removeWrite(write *logentry.Write) {
	if previous, _ := s.tree.Delete(newCountedKey(tableKey{write.Table, write.Key}, 0)); previous.writeCount > 1 {
		s.tree.Set(newCountedKey(previous.tableKey, previous.writeCount-1))
	}
}

// visitKeys visits the keys from the bound of selector on, in its direction, until isInSpan returns false.
func (s sortedKeys) visitKeys(selector *keySelector, isInSpan func(key tableKey) bool) {
	bound, _ := selector.findBound()
	scan := s.tree.Ascend
	if selector.isReverse {
		scan = s.tree.Descend
	}
	scan(newCountedKey(bound, 0), func(written countedKey) bool {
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
