package kvstore

import (
	"bytes"
	"cmp"
	"errors"
	"math"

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
	// needsLargeRow says that the scan has ended at a row above MaxRowBytes, which belongs in the page.
	needsLargeRow bool
	// freeMemory is the unused end of the allocation that the last small row shares.
	freeMemory []byte
}

// allocateBytes returns an empty slice with a capacity of byteCount. Small rows, such as the entries of an index, are adjacent.
func (p *rangePage) allocateBytes(byteCount int) []byte {
	const maxSmallRowBytes, rowsPerAllocation = 128, 24
	if byteCount > maxSmallRowBytes {
		return make([]byte, 0, byteCount)
	}
	if byteCount > len(p.freeMemory) {
		p.freeMemory = make([]byte, byteCount*min(max(p.query.Limit-len(p.rows), 1), rowsPerAllocation))
	}
	allocated := p.freeMemory[:0:byteCount]
	p.freeMemory = p.freeMemory[byteCount:]
	return allocated
}

// addRow takes empty data for a row that the scan has not loaded.
func (p *rangePage) addRow(rowKey, data []byte) (err error) {
	key := rowKey[tablePrefixBytes:]
	isLarge := p.query.MaxRowBytes > 0 && (len(data) == 0 || len(data) > p.query.MaxRowBytes)
	var value storedvalue.Value
	rowBytes := len(key) + p.query.MaxRowBytes
	if !isLarge {
		if value, err = decodeRow(data); err != nil {
			return err
		}
		rowBytes = len(key) + storedvalue.GetSize(value.Data)
	}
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
	if isLarge {
		p.needsLargeRow = true
		return errStopScan
	}
	p.byteCount += rowBytes
	if p.rows == nil {
		p.rows = make([]api.Row, 0, min(max(p.query.Limit, 1), maxReservedRowCount))
	}
	row := append(append(p.allocateBytes(len(key)+len(value.Data)), key...), value.Data...)
	p.rows = append(p.rows, api.Row{
		Key: row[:len(key):len(key)], Value: row[len(key):], Version: value.Version, ExpiresAt: value.ExpiresAt,
	})
	return nil
}

func (p *rangePage) getResult() (rows []api.Row, next []byte, err error) {
	if p.needsLargeRow {
		return nil, nil, storage.ErrRowLimit
	}
	return p.rows, p.next, nil
}

func (p *rangePage) newSpan() span {
	query := &p.query
	keys := span{
		lower: encodeTableKey(prefixRow, query.Table, query.Start), upper: encodeTableKey(prefixRow, query.Table, query.End),
		maxValueBytes: query.MaxRowBytes,
	}
	// The row after the last one tells whether the range continues.
	keys.expected = scanSize{min(query.Limit-query.SpareCount, math.MaxInt-1) + 1, cmp.Or(query.StopBytes, api.MaxRangeBytes)}
	if len(query.End) == 0 {
		keys.upper = newTableSpan(prefixRow, query.Table).upper
	}
	return keys
}

func (p *rangePage) scanDatabase(source database, keys span) error {
	if buffer, isOnDisk := source.(*writeBuffer); isOnDisk && !p.query.Reverse {
		if fieldCount := keys.countPrefixFields(); fieldCount > 0 {
			return buffer.scanPrefix(keys, fieldCount, p)
		}
	}
	return source.scan(keys, direction(p.query.Reverse), p.addRow)
}

// ReadRange implements storage.Store.
func (s *Store) ReadRange(query storage.RangeQuery) (rows []api.Row, next []byte, err error) {
	page := &rangePage{query: query}
	keys, isStopped := page.newSpan(), false
	err = s.useDatabase(func() error {
		if !query.Spilled || s.spill == nil {
			keys.maxStepCount = query.MaxStepCount
			err := page.scanDatabase(s.database, keys)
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
	if err != nil {
		return nil, nil, err
	}
	return page.getResult()
}
