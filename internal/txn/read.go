package txn

import (
	"bytes"
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/forward"
	"github.com/tervola/quorate/internal/values"
)

// rangeSpareRows is how many rows a range prefetches beyond its limit. If unapplied deletes remove more,
// the page is short and its cursor continues it.
const rangeSpareRows = 16

func (s *Sequencer) sequenceRead(r *prefetchedRequest) *api.Error {
	if r.requiredAllowance > 0 {
		return nil
	}
	key := &r.keys[0]
	t, err := s.catalog.resolve(r.Table, key.table)
	if err != nil {
		return err
	}
	if r.Consistency == api.After && r.Position != (api.Position{}) {
		if _, err := s.resolvePosition(r); err != nil {
			return err
		}
	}
	if t.hasSynchronousFence && r.Consistency != api.Stale {
		return t.fenceError
	}
	response := api.Response{InDoubt: t.fenceError != nil}
	if r.Kind == api.KindGet {
		s.readKey(key, r.Key)
		response.Found, response.Value, response.Version = key.value.Found, key.value.Data, key.value.Version
	} else {
		response.Rows, response.Next = cutPage(r, s.mergeRange(r, t.ID))
	}
	if r.requiredAllowance = forward.FindRequiredAllowance(r.Request, &response); r.requiredAllowance == 0 {
		s.tracker.AddRead(s.caller, &response, s.dependencies)
	}
	return nil
}

// mergeRange applies the overlay to the span that the prefetch covered.
func (s *Sequencer) mergeRange(r *prefetchedRequest, table api.TableID) []api.Row {
	start, end := r.Key, r.End
	if len(r.next) > 0 && r.Reverse {
		start = r.next
	} else if len(r.next) > 0 {
		end = r.next
	}
	newest := map[string]*keyLink{}
	for link := range s.overlay.iterateSpan(table, start, end) {
		if s.dependencies.observe(link.owner) {
			newest[string(link.write.Key)] = link
		}
	}
	if len(newest) == 0 {
		return r.rows
	}
	rows := slices.DeleteFunc(r.rows, func(row api.Row) bool { return newest[string(row.Key)] != nil })
	for _, link := range newest {
		if !link.write.Delete {
			rows = append(rows, api.Row{Key: link.write.Key, Value: link.write.Value, Version: link.owner.Version})
		}
	}
	slices.SortFunc(rows, func(left, right api.Row) int { return bytes.Compare(left.Key, right.Key) })
	if r.Reverse {
		slices.Reverse(rows)
	}
	return rows
}

// cutPage ends rows at the request's limit or at api.MaxRangeBytes.
func cutPage(r *prefetchedRequest, rows []api.Row) (page []api.Row, next []byte) {
	count := 0
	for size := 0; count < min(len(rows), r.Limit) && size < api.MaxRangeBytes; count++ {
		size += len(rows[count].Key) + values.GetSize(rows[count].Value)
	}
	switch {
	case count == len(rows):
		return rows, r.next
	case r.Reverse:
		return rows[:count], rows[count-1].Key
	default:
		return rows[:count], rows[count].Key
	}
}
