package txn

import (
	"bytes"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/engine/storeread"
)

// A range prefetches spare rows beyond its limit, because unapplied deletes may remove some: minSpareRows,
// and one for each such delete up to one per spareRowBytes of its byte limit. If they are too few, the read
// is deferred, or at the maximum byte limit its page is short.
const minSpareRows, spareRowBytes = 4, 64

// countSpareRows counts only the keys in the bounds of a QUERY, because each spare entry costs the read of a row.
func (s *Sequencer) countSpareRows(r *prefetchedRequest) int {
	maxCount := r.ReplyByteLimit / spareRowBytes
	if r.Kind == api.KindQuery {
		selector := keySelector{table: r.tables.Index, start: r.Key, end: r.End, isReverse: r.Reverse}
		return 1 + s.overlay.indexKeys.countKeys(&selector, maxCount)
	}
	return minSpareRows + min(s.overlay.deleteCount, maxCount)
}

func (s *Sequencer) sequenceRead(r *prefetchedRequest) *api.Error {
	if r.requiredByteLimit > 0 {
		return nil
	}
	if r.checks.tableError != nil {
		return r.checks.tableError
	}
	key, t := &r.keys[0], r.checks.readTable
	if r.Kind == api.KindQuery {
		if tables, err := storeread.ResolveTables(s.state, t.Table, r.Request); err != nil {
			return err
		} else if tables != r.tables {
			return storeread.NewNotReadyError(r.Request) // The index is newer than the prefetch.
		}
	}
	if r.Consistency == api.AtSnapshot {
		s.sequenceSnapshotRead(r)
		return nil
	}
	if r.Consistency == api.After && r.Position != (api.Position{}) {
		if err := s.checkAfter(r); err != nil {
			return err
		}
	}
	if t.hasSynchronousFence && r.Consistency != api.Stale {
		return t.fenceError
	}
	response := api.Response{InDoubt: t.fenceError != nil}
	switch r.Kind {
	case api.KindGet:
		s.readKey(key, r.Key)
		response.Found = key.Value.Found
		response.Value = key.Value.Data
		response.Version = key.Value.Version
		response.ExpiresAt = key.Value.ExpiresAt
	case api.KindRange:
		response.Rows, response.Next = s.mergeRange(r, s.selectWrittenKeys(r, t.ID))
	default:
		if err := s.readQuery(r, t, &response); err != nil {
			return err
		}
	}
	if r.Kind != api.KindQuery {
		r.requiredByteLimit = forward.FindRequiredByteLimit(r.Request, &response)
	}
	if r.requiredByteLimit == 0 {
		s.tracker.AddRead(s.caller, &response, s.dependencies)
	}
	return nil
}

// selectWrittenKeys returns the overlay's first keys in the span that the prefetch covered.
func (s *Sequencer) selectWrittenKeys(r *prefetchedRequest, table api.TableID) keySelector {
	selector := keySelector{table: table, start: r.Key, end: r.End, isReverse: r.Reverse}
	selector.limit = forward.GetRowLimit(r.Request) + r.spareCount + 1
	if len(r.page.Next) > 0 && r.Reverse {
		selector.start = r.page.Next
	} else if len(r.page.Next) > 0 {
		selector.end = r.page.Next
	}
	if r.Kind == api.KindQuery {
		s.overlay.indexKeys.selectKeys(&selector)
	} else {
		s.overlay.selectRowKeys(&selector)
	}
	selector.compactKeys()
	return selector
}

// mergeRange applies a result of selectWrittenKeys to the prefetched rows, until the page reaches the request's limit or
// api.MaxRangeBytes. The read depends on the newest write to each key up to its cursor.
func (s *Sequencer) mergeRange(r *prefetchedRequest, selector keySelector) (page []api.Row, next []byte) {
	table, stored, written := selector.table, r.page.Rows, selector.keys
	// If the selection is truncated, the page must end before its last key.
	isTruncated := len(written) == selector.limit
	page = make([]api.Row, 0, min(r.Limit, len(stored)+len(written)))
	var previousKey []byte
	for size := 0; len(stored)+len(written) > 0; {
		row, isPresent := api.Row{}, false
		if len(written) == 0 || (len(stored) > 0 && selector.compareKeys(stored[0].Key, written[0]) <= 0) {
			row = stored[0]
			isPresent = true
			stored = stored[1:]
		}
		if len(written) > 0 && (!isPresent || bytes.Equal(row.Key, written[0])) {
			row.Key = written[0]
			written = written[1:]
			hash := s.catalog.seed.hashKey(table, row.Key)
			if link := s.overlay.find(hash, table, row.Key, &s.dependencies); link != nil {
				row.Value = link.write.Value
				row.Version = link.owner.Version
				isPresent = !link.write.Delete
				row.ExpiresAt = link.write.ExpiresAt
			}
		}
		if (isPresent && (len(page) == r.Limit || size >= api.MaxRangeBytes)) || (isTruncated && len(written) == 0) {
			if r.Reverse {
				return page, previousKey
			}
			return page, row.Key
		}
		previousKey = row.Key
		if isPresent {
			page = append(page, row)
			size = size + len(row.Key) + storedvalue.GetSize(row.Value)
		}
	}
	return page, r.page.Next
}
