package txn

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/tervola/quorate/internal/api"
)

// sortedRunKeyCount is the number of written keys that a range sorts at once, which takes about 1 ms.
const sortedRunKeyCount = 4096

// sortedRun holds the distinct keys of the consecutive elements of overlay.writes from firstIndex to
// lastIndex. Only ranges build runs, and only of a large overlay, so writes pay nothing for them.
type sortedRun struct {
	firstIndex, lastIndex uint64
	keys                  []tableKey
}

type tableKey struct {
	table api.TableID
	key   []byte
}

func compareTableKeys(left, right tableKey) int {
	if left.table != right.table {
		return cmp.Compare(left.table, right.table)
	}
	return bytes.Compare(left.key, right.key)
}

// keySelector collects the first limit distinct keys of [start, end), in the direction of a range.
type keySelector struct {
	table api.TableID
	// An empty end is open. The span narrows once limit keys are known.
	start, end []byte
	isReverse  bool
	limit      int
	keys       [][]byte
}

func (s *keySelector) compareKeys(left, right []byte) int {
	if s.isReverse {
		return bytes.Compare(right, left)
	}
	return bytes.Compare(left, right)
}

func (s *keySelector) containsKey(table api.TableID, key []byte) bool {
	return table == s.table && bytes.Compare(key, s.start) >= 0 && (len(s.end) == 0 || bytes.Compare(key, s.end) < 0)
}

// addKey reports whether the key is in the span.
func (s *keySelector) addKey(table api.TableID, key []byte) bool {
	if !s.containsKey(table, key) {
		return false
	}
	s.keys = append(s.keys, key)
	if len(s.keys) >= 2*s.limit {
		s.compactKeys()
	}
	return true
}

func (s *keySelector) compactKeys() {
	slices.SortFunc(s.keys, s.compareKeys)
	s.keys = slices.CompactFunc(s.keys, bytes.Equal)
	if len(s.keys) < s.limit {
		return
	}
	s.keys = s.keys[:s.limit]
	if s.isReverse {
		s.start = s.keys[s.limit-1]
	} else {
		s.end = s.keys[s.limit-1]
	}
}

func (s *keySelector) addWrite(pending *pendingWrite) {
	for i := range pending.entry.ListRowWrites() {
		s.addKey(pending.entry.Writes[i].Table, pending.entry.Writes[i].Key)
	}
}

// findBound returns where the range begins, and its direction. A reverse range excludes its bound.
func (s *keySelector) findBound() (bound tableKey, step int) {
	switch {
	case !s.isReverse:
		return tableKey{s.table, s.start}, 1
	case len(s.end) == 0:
		return tableKey{table: s.table + 1}, -1
	default:
		return tableKey{s.table, s.end}, -1
	}
}

func (s *keySelector) addRun(run sortedRun) {
	bound, step := s.findBound()
	offset, _ := slices.BinarySearchFunc(run.keys, bound, compareTableKeys)
	offset += min(step, 0)
	for offset >= 0 && offset < len(run.keys) && s.addKey(run.keys[offset].table, run.keys[offset].key) {
		offset += step
	}
}

// selectRowKeys offers selector the keys that the overlay's writes name, without those of indexes.
func (o *overlay) selectRowKeys(selector *keySelector) {
	o.extendRuns()
	for run := range o.runs.Iter() {
		selector.addRun(run)
	}
	for pending := range o.pinned.Iter() {
		selector.addWrite(pending)
	}
	o.suspended.keys.selectKeys(selector)
	sortedStart, sortedEnd := o.findSortedOffsets()
	for offset := range sortedStart {
		selector.addWrite(o.writes.At(offset).pending)
	}
	for offset := sortedEnd; offset < o.writes.Len(); offset++ {
		selector.addWrite(o.writes.At(offset).pending)
	}
}

// findSortedOffsets returns the part of writes that runs covers.
func (o *overlay) findSortedOffsets() (start, end int) {
	if o.runs.Len() == 0 {
		return 0, 0
	}
	return o.findWriteOffset(o.runs.Front().firstIndex), o.findWriteOffset(o.runs.Back().lastIndex + 1)
}

// extendRuns adds one run, if enough writes follow the last.
func (o *overlay) extendRuns() {
	_, start := o.findSortedOffsets()
	end, keyCount := start, 0
	for ; keyCount < o.runKeyCount; end++ {
		if end == o.writes.Len() {
			return
		}
		keyCount += len(o.writes.At(end).pending.entry.ListRowWrites())
	}
	keys := make([]tableKey, 0, keyCount)
	for offset := start; offset < end; offset++ {
		for _, write := range o.writes.At(offset).pending.entry.ListRowWrites() {
			keys = append(keys, tableKey{write.Table, write.Key})
		}
	}
	slices.SortFunc(keys, compareTableKeys)
	keys = slices.CompactFunc(keys, func(left, right tableKey) bool { return compareTableKeys(left, right) == 0 })
	o.runs.PushBack(sortedRun{o.writes.At(start).index, o.writes.At(end - 1).index, keys})
}
