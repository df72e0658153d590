package kvstore

import (
	"bytes"
	"math"
	"slices"
)

// deletedSpan is a call of batch.deleteSpan. It hides its generation's records up to last, the older generation and
// Pebble, until the drain makes it a range deletion.
type deletedSpan struct {
	keys span
	last record
}

type deletedSpans []deletedSpan

// isHidden reports whether a span deletes r, a record of key. r is 0 for anything older than the spans' generation.
func (d deletedSpans) isHidden(key []byte, r record) bool {
	for _, deleted := range d {
		if r <= deleted.last && deleted.keys.contains(key) {
			return true
		}
	}
	return false
}

func (d deletedSpans) overlapsSpan(keys span) bool {
	return slices.ContainsFunc(d, func(deleted deletedSpan) bool { return deleted.keys.overlapsSpan(keys) })
}

func (s span) overlapsSpan(other span) bool {
	return bytes.Compare(s.lower, other.upper) < 0 && bytes.Compare(other.lower, s.upper) < 0
}

// listHidingSpans returns the spans that may hide records in keys, of the generation at generationIndex.
func (s bufferState) listHidingSpans(generationIndex int, keys span) (hiding deletedSpans) {
	for i, state := range s.states[:generationIndex+1] {
		for _, deleted := range state.deleted {
			if i < generationIndex {
				deleted.last = math.MaxUint32
			}
			if deleted.keys.overlapsSpan(keys) {
				hiding = append(hiding, deleted)
			}
		}
	}
	return hiding
}

// maskBase returns base without the state's deleted spans.
func (s bufferState) maskBase(base scanner) scanner {
	for i := range s.view.listGenerations() {
		for _, deleted := range s.states[i].deleted {
			base = maskedScanner{base, deleted.keys}
		}
	}
	return base
}

// maskedScanner scans each side of hidden separately. So a consistent scan across tables needs a snapshot as base.
type maskedScanner struct {
	base   scanner
	hidden span
}

func (m maskedScanner) scan(keys span, order direction, visit func(key, value []byte) error) error {
	if !m.hidden.overlapsSpan(keys) {
		return m.base.scan(keys, order, visit)
	}
	parts := []span{keys, keys}
	parts[0].upper, parts[1].lower = m.hidden.lower, m.hidden.upper
	if order == descending {
		slices.Reverse(parts)
	}
	var visitErr error // Carries errStopScan out of the scan of base.
	for _, part := range parts {
		err := m.base.scan(part, order, func(key, value []byte) error {
			visitErr = visit(key, value)
			return visitErr
		})
		if err != nil || visitErr != nil {
			return err
		}
	}
	return nil
}
