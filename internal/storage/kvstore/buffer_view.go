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

// listRuns returns runs with every key of the state that is in keys. An earlier run overrides a later one.
func (s bufferState) listRuns(keys span) (runs []runCursor) {
	for i, current := range s.view.listGenerations() {
		for part := range sectionCount {
			if !part.overlapsSpan(keys) {
				continue
			}
			order := current.getOrder(s.states[i], part, keys)
			for _, sorted := range slices.Backward(order) {
				runs = append(runs, runCursor{&current.arena, s.removeHidden(i, sorted.records, keys)})
			}
		}
	}
	return runs
}

// scanRuns visits base as overridden by runs. It returns errStaleView, having visited nothing, unless
// isCurrent still holds once the scan of base has begun.
func scanRuns(
	runs []runCursor, base scanner, isCurrent func() bool,
	keys span, order direction, visit func(key, value []byte) error,
) error {
	merge := runMerge{order: order, maxStepCount: keys.maxStepCount}
	for _, cursor := range runs {
		if records := cursor.selectSpan(cursor.records, keys); len(records) > 0 {
			merge.cursors = append(merge.cursors, runCursor{cursor.arena, records})
		}
	}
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
	*arena
	records run
}

// runMerge iterates over runs, of which an earlier one overrides a later one.
type runMerge struct {
	order   direction
	cursors []runCursor
	// deleteCount is the number of deletes that the scan has passed. maxStepCount, if positive, bounds it.
	deleteCount, maxStepCount int
}

// visitThrough visits the records up to baseKey, and then that key of the underlying database unless a
// record overrides it. A nil baseKey visits all remaining records.
func (m *runMerge) visitThrough(baseKey, baseValue []byte, visit func(key, value []byte) error) error {
	for {
		key, value, isDelete := baseKey, baseValue, false
		for _, cursor := range slices.Backward(m.cursors) {
			if next := m.getNext(cursor); key == nil || !m.order.isBefore(key, cursor.getKey(next)) {
				key = cursor.getKey(next)
				value, isDelete = cursor.getValue(next)
			}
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
		m.skipKey(key)
		if bytes.Equal(key, baseKey) {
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

func (m *runMerge) getNext(cursor runCursor) record {
	if m.order == descending {
		return cursor.records[len(cursor.records)-1]
	}
	return cursor.records[0]
}

// skipKey advances the cursors that are at key, and removes the exhausted ones.
func (m *runMerge) skipKey(key []byte) {
	for i, cursor := range m.cursors {
		switch {
		case !bytes.Equal(cursor.getKey(m.getNext(cursor)), key):
		case m.order == descending:
			m.cursors[i].records = cursor.records[:len(cursor.records)-1]
		default:
			m.cursors[i].records = cursor.records[1:]
		}
	}
	m.cursors = slices.DeleteFunc(m.cursors, func(cursor runCursor) bool { return len(cursor.records) == 0 })
}
