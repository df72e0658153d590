package kvstore

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/storage"
)

// Get implements storage.Store.
func (s *Store) Get(
	table api.TableID, key []byte, options storedvalue.ReadOptions,
) (value storedvalue.Value, err error) {
	err = s.useDatabase(func() (err error) {
		value, err = s.readRowWithSpill(encodeTableKey(prefixRow, table, key), options)
		return err
	})
	return value, err
}

// readRowWithSpill requires s.mutex.
func (s *Store) readRowWithSpill(rowKey []byte, options storedvalue.ReadOptions) (storedvalue.Value, error) {
	if options.Spilled && s.spill != nil {
		if options.MemoryOnly {
			return storedvalue.Value{}, storage.ErrNotInMemory
		}
		var spilled storedvalue.Value
		isSpilled, err := s.visitSpilled(rowKey, func(row []byte) (err error) {
			if len(row) > 0 {
				spilled, err = copyRow(row, options)
			}
			return err
		})
		if isSpilled || err != nil {
			return spilled, err
		}
	}
	return readRow(s.database, rowKey, options)
}

// maxReservedRowCount bounds the allocation for a page that may have few rows.
const maxReservedRowCount = 32

// rangePage collects the result of ReadRange.
type rangePage struct {
	query storage.RangeQuery
	rows  []api.Row
	// byteCount is the size of the keys and decompressed values of rows.
	byteCount int
	next      []byte
	permit    largeRowPermit
}

func (p *rangePage) addRow(rowKey, data []byte) error {
	key := rowKey[tablePrefixBytes:]
	value, err := decodeRow(data)
	if err != nil {
		return err
	}
	rowBytes := len(key) + storedvalue.GetSize(value.Data)
	isFull := len(p.rows) >= p.query.Limit || (p.query.StopBytes > 0 && p.byteCount > p.query.StopBytes)
	if p.query.StopBytes > 0 && len(p.rows) >= p.query.Limit-p.query.SpareCount {
		isFull = isFull || p.byteCount+rowBytes > p.query.StopBytes
	}
	if len(p.rows) > 0 && (isFull || p.byteCount+rowBytes > api.MaxRangeBytes) {
		p.next = bytes.Clone(key)
		if p.query.Reverse {
			p.next = p.rows[len(p.rows)-1].Key
		}
		return errStopScan
	}
	p.byteCount += rowBytes
	if p.rows == nil {
		p.rows = make([]api.Row, 0, min(max(p.query.Limit, 1), maxReservedRowCount))
	}
	p.permit.acquireFor(len(data))
	row := slices.Concat(key, value.Data)
	p.rows = append(p.rows, api.Row{
		Key: row[:len(key):len(key)], Value: row[len(key):], Version: value.Version, ExpiresAt: value.ExpiresAt,
	})
	return nil
}

// newRangePage returns a page whose permit the caller releases.
func (s *Store) newRangePage(query storage.RangeQuery) *rangePage {
	return &rangePage{query: query, permit: largeRowPermit{semaphore: s.largeRanges}}
}

func (p *rangePage) newSpan() span {
	query := &p.query
	keys := span{
		lower: encodeTableKey(prefixRow, query.Table, query.Start), upper: encodeTableKey(prefixRow, query.Table, query.End),
		permit: &p.permit,
	}
	// The row after the last one tells whether the range continues.
	keys.expected = scanSize{min(query.Limit-query.SpareCount, math.MaxInt-1) + 1, cmp.Or(query.StopBytes, api.MaxRangeBytes)}
	if len(query.End) == 0 {
		keys.upper = newTableSpan(prefixRow, query.Table).upper
	}
	return keys
}

// ReadRange implements storage.Store.
func (s *Store) ReadRange(query storage.RangeQuery) (rows []api.Row, next []byte, err error) {
	page := s.newRangePage(query)
	defer page.permit.release()
	keys, isStopped := page.newSpan(), false
	err = s.useDatabase(func() error {
		if !query.Spilled || s.spill == nil {
			keys.maxStepCount = query.MaxStepCount
			err := s.database.scan(keys, direction(query.Reverse), page.addRow)
			isStopped = errors.Is(err, storage.ErrStepLimit)
			if isStopped {
				return nil // It is no failure of the store.
			}
			return err
		}
		// In this order, an entry that was pruned from the first snapshot is in the second.
		spilled := s.spill.database.newSnapshot()
		applied := s.database.newSnapshot()
		err := scanWithSpill(applied, spilled, keys, direction(query.Reverse), page.addRow)
		return errors.Join(err, applied.close(), spilled.close())
	})
	if isStopped {
		return nil, nil, storage.ErrStepLimit
	}
	return page.rows, page.next, err
}
