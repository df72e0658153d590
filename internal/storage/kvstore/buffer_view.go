package kvstore

import (
	"bytes"
	"errors"
	"slices"

	"github.com/tervola/quorate/internal/storage"
)

// errStaleView reports that the underlying database may hold batches that are newer than a view.
var errStaleView = errors.New("write buffer view is stale")

// bufferView is the generations of the write buffer, the newest first. The second is nil unless it is being drained.
// Both are nil in a snapshot that needs neither.
type bufferView [2]*generation

func (v *bufferView) listGenerations() []*generation {
	count := 0
	for count < len(v) && v[count] != nil {
		count++
	}
	return v[:count]
}

// tryAcquire adds a reference to each generation, or to none if one has been released.
func (v *bufferView) tryAcquire() bool {
	if !v[0].tryAddReference() {
		return false
	}
	if v[1] != nil && !v[1].tryAddReference() {
		v[0].releaseReference()
		return false
	}
	return true
}

func (v *bufferView) release() {
	for _, current := range v.listGenerations() {
		current.releaseReference()
	}
}

// bufferState is the committed batches of an acquired view at one time.
type bufferState struct {
	view   *bufferView
	states [2]*generationState
}

func (v *bufferView) getState() bufferState {
	result := bufferState{view: v}
	for i, current := range v.listGenerations() {
		result.states[i] = current.committed.Load()
	}
	return result
}

// findValue returns the last record of key, whose hashKey is hash.
func (s bufferState) findValue(hash uint64, key []byte) (value []byte, isDelete, isFound bool) {
	for i, current := range s.view.listGenerations() {
		found := current.index.findRecord(&current.arena, hash, key, s.states[i].last)
		if s.states[i].deleted.isHidden(key, found) {
			return nil, true, true
		}
		if found != 0 {
			value, isDelete = current.arena.getValue(found)
			return value, isDelete, true
		}
	}
	return nil, false, false
}

// get reads key from the state or, if that has no record of it, from base.
func (s bufferState) get(base pointReader, key []byte, visit func(value []byte) error) error {
	value, isDelete, isFound := s.findValue(hashKey(key), key)
	switch {
	case !isFound:
		return base.get(key, visit)
	case isDelete:
		return nil
	default:
		return visit(value)
	}
}

// listRuns returns runs with every key of the state that is in keys, and no other. An earlier run overrides a later one. All
// states share the runs, so they may also have later and hidden records, which runCursor.findVisible skips.
func (s bufferState) listRuns(keys span) (runs []runCursor) {
	for i, current := range s.view.listGenerations() {
		hiding := s.listHidingSpans(i, keys)
		for part := range sectionCount {
			if !part.overlapsSpan(keys) {
				continue
			}
			order := current.getOrder(s.states[i], part, keys)
			for _, sorted := range slices.Backward(order) {
				if records := sorted.selectSpan(&current.arena, keys); len(records) > 0 {
					runs = append(runs, runCursor{current, records, s.states[i].last, hiding})
				}
			}
		}
	}
	return runs
}

// scanRuns visits base as overridden by runs, which it consumes. It returns errStaleView, having visited nothing,
// unless isCurrent still holds once the scan of base has begun.
func scanRuns(
	runs []runCursor, base scanner, isCurrent func() bool,
	keys span, order direction, visit func(key, value []byte) error,
) error {
	merge := runMerge{order: order, cursors: runs, maxStepCount: keys.maxStepCount}
	var hasBegun bool
	var visitErr error // Carries errStopScan out of the scan of base.
	visitThrough := func(key, value []byte) error {
		if !hasBegun && !isCurrent() {
			return errStaleView
		}
		hasBegun, visitErr = true, merge.visitThrough(key, value, visit)
		return visitErr
	}
	if err := base.scan(keys, order, visitThrough); err != nil || visitErr != nil {
		return err
	}
	return ignoreStop(visitThrough(nil, nil))
}

// runCursor is the records of a run that a scan has yet to visit.
type runCursor struct {
	source  *generation
	records run
	// last is the highest record of the scan's state.
	last   record
	hiding deletedSpans
}

// findVisible returns the record that the scan's state has for key, of which the run has r, or 0.
func (c *runCursor) findVisible(key []byte, r record) record {
	if r > c.last {
		r = c.source.index.findRecord(&c.source.arena, hashKey(key), key, c.last)
	}
	if c.hiding.isHidden(key, r) {
		return 0
	}
	return r
}

// runMerge iterates over runs, of which an earlier one overrides a later one.
type runMerge struct {
	order   direction
	cursors []runCursor
	// deleteCount is the number of deleted and invisible keys that the scan has passed. maxStepCount, if positive, bounds it.
	deleteCount, maxStepCount int
}

// visitThrough visits the records up to baseKey, and then that key of the underlying database unless a
// record overrides it. A nil baseKey visits all remaining records.
func (m *runMerge) visitThrough(baseKey, baseValue []byte, visit func(key, value []byte) error) error {
	for {
		key := baseKey
		for i := range m.cursors {
			if next := m.getNextKey(&m.cursors[i]); key == nil || m.order.isBefore(next, key) {
				key = next
			}
		}
		isBaseKey := bytes.Equal(key, baseKey)
		value, isDelete, isFound := m.takeKey(key)
		if !isFound {
			value, isDelete = baseValue, !isBaseKey
		}
		if isDelete {
			m.deleteCount++
			if m.maxStepCount > 0 && m.deleteCount > m.maxStepCount {
				return storage.ErrStepLimit
			}
		} else if key != nil {
			if err := visit(key, value); err != nil {
				return err
			}
		}
		if isBaseKey {
			return nil
		}
	}
}

func (d direction) isBefore(first, second []byte) bool {
	if d == descending {
		first, second = second, first
	}
	return bytes.Compare(first, second) < 0
}

func (m *runMerge) getNext(cursor *runCursor) record {
	if m.order == descending {
		return cursor.records[len(cursor.records)-1]
	}
	return cursor.records[0]
}

func (m *runMerge) getNextKey(cursor *runCursor) []byte {
	return cursor.source.arena.getKey(m.getNext(cursor))
}

// takeKey returns the first visible record of key. It advances the cursors that are at key, and removes the exhausted ones.
func (m *runMerge) takeKey(key []byte) (value []byte, isDelete, isFound bool) {
	hasExhausted := false
	for i := range m.cursors {
		cursor := &m.cursors[i]
		if !bytes.Equal(m.getNextKey(cursor), key) {
			continue
		}
		if !isFound {
			if visible := cursor.findVisible(key, m.getNext(cursor)); visible != 0 {
				value, isDelete = cursor.source.arena.getValue(visible)
				isFound = true
			}
		}
		if m.order == descending {
			cursor.records = cursor.records[:len(cursor.records)-1]
		} else {
			cursor.records = cursor.records[1:]
		}
		hasExhausted = hasExhausted || len(cursor.records) == 0
	}
	if hasExhausted {
		m.cursors = slices.DeleteFunc(m.cursors, func(cursor runCursor) bool { return len(cursor.records) == 0 })
	}
	return value, isDelete, isFound
}
