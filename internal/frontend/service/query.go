package service

import (
	"errors"
	"fmt"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/document"
	"github.com/tervola/quorate/internal/codec/index"
)

// CompleteQuery applies bounds and the default limit to a QUERY, whose other fields a protocol has set.
func CompleteQuery(request *api.Request, bounds *index.Bounds, hasLimit bool) error {
	query := request.Query
	query.IsCount = query.IsCount || query.SumPointer != nil
	switch {
	case query.IsCount && request.Fields != nil:
		return errors.New("COUNT returns no rows, so it does not allow FIELDS")
	case hasLimit:
	case query.IsCount:
		request.Limit = api.MaxRangeRows
	default:
		request.Limit = api.DefaultPageLimit
	}
	if _, err := document.ParsePointer(string(query.SumPointer)); err != nil {
		return fmt.Errorf("SUM: %w", err)
	}
	return bounds.ApplyTo(request)
}

// SumRows returns the exact sum of the numbers at pointer in rows, which are decoded, or nil if pointer is. It runs where
// the reply is encoded, so the leader and the replicas do no more than for any read.
func SumRows(pointer []byte, rows []api.Row) (document.Value, error) {
	if pointer == nil {
		return nil, nil
	}
	parsed, err := document.ParsePointer(string(pointer))
	var sum document.Sum
	for i := 0; i < len(rows) && err == nil; i++ {
		row, parseErr := document.Parse(rows[i].Value)
		if parseErr != nil {
			continue
		}
		if field, _ := row.Lookup(parsed); field.GetKind() == document.KindNumber {
			if err = sum.Add(field); err != nil {
				err = api.Errorf(api.CodeErr, "SUM cannot add the field of key %.128q: %v", rows[i].Key, err)
			}
		}
	}
	return sum.GetValue(), err
}
