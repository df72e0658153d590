package kvstore

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tervola/quorate/internal/api"
)

// A write does not read the row that it replaces, so no counter can know a table's size. It is measured on request:
//
//	size = Pebble's rows: for each of a few key ranges, its scanned ends, scaled by the file bytes
//	     + the write buffer's changes: a sample of its keys, each compared with Pebble's row
//
// A pointer states the size of its row, so the value log is not read. See journal/table-sizes.md.

const (
	// minSampleBytes of Pebble's files are scanned at each end of a range. Pebble measures ranges in whole blocks.
	minSampleBytes = 256 << 10
	// A table has up to maxRangeCount ranges, and fewer if all tables together would exceed totalRangeCount.
	maxRangeCount, totalRangeCount = 16, 256
	// maxLookupCount bounds the reads of Pebble for one table's buffered keys.
	maxLookupCount = 1024
)

// rowTotals may be a negative difference.
type rowTotals struct{ rowCount, byteCount float64 }

func (t *rowTotals) addScaled(other rowTotals, factor float64) {
	t.rowCount += factor * other.rowCount
	t.byteCount += factor * other.byteCount
}

// measureRow takes a row or its pointer.
func measureRow(key, value []byte) rowTotals {
	return rowTotals{1, float64(len(key) - tablePrefixBytes + max(decodePointer(key, value).size, len(value)))}
}

// EstimateTableSizes returns an element without a name for each of tables. Calls run one at a time. A store in memory
// reports no rows.
func (s *Store) EstimateTableSizes(ctx context.Context, tables []api.TableID) ([]api.TableSize, error) {
	s.estimateMutex.Lock()
	defer s.estimateMutex.Unlock()
	sizes := make([]api.TableSize, len(tables))
	return sizes, s.useDatabase(func() error {
		if buffer, isOnDisk := s.database.(*writeBuffer); isOnDisk {
			return buffer.estimateTableSizes(ctx, tables, sizes)
		}
		return nil
	})
}

func (w *writeBuffer) estimateTableSizes(ctx context.Context, tables []api.TableID, sizes []api.TableSize) (err error) {
	// Both parts use one state of Pebble, so the rows of a drain that ends meanwhile count once.
	view := w.acquireView()
	base := w.newPebbleSnapshot()
	defer func() { err = errors.Join(err, base.close()) }()
	changes := view.getState().sampleChanges()
	view.release()
	for i, table := range tables {
		if err := ctx.Err(); err != nil {
			return err
		}
		rangeCount := min(max(totalRangeCount/len(tables), 1), maxRangeCount)
		totals, err := w.estimateRows(base, newTableSpan(prefixRow, table), rangeCount)
		if err != nil {
			return err
		}
		for _, change := range changes[table] {
			totals.addScaled(change.row, change.weight)
			if err := base.get(change.key, func(value []byte) error {
				totals.addScaled(measureRow(change.key, value), -change.weight)
				return nil
			}); err != nil {
				return err
			}
		}
		sizes[i] = api.TableSize{RowCount: uint64(max(totals.rowCount+0.5, 0)), ByteCount: uint64(max(totals.byteCount, 0))}
	}
	return nil
}

// sampledChange stands for weight keys of the write buffer. row is zero for a delete.
type sampledChange struct {
	key    []byte
	row    rowTotals
	weight float64
}

type bufferedRecord struct {
	arena  *arena
	record record
}

// keySample holds the last record of each key whose hash has no bit of mask. So a key's chance does not depend on how
// often it was written.
type keySample struct {
	mask    uint64
	records map[uint64]bufferedRecord
}

func (s *keySample) addRecord(hash uint64, added bufferedRecord) {
	if hash&s.mask != 0 {
		return
	}
	if s.records[hash] = added; len(s.records) > maxLookupCount {
		s.mask = s.mask<<1 | 1
		maps.DeleteFunc(s.records, func(hash uint64, _ bufferedRecord) bool { return hash&s.mask != 0 })
	}
}

// sampleChanges returns a sample of each table's keys.
func (s bufferState) sampleChanges() map[api.TableID][]sampledChange {
	samples := map[api.TableID]*keySample{}
	for i, current := range slices.Backward(s.view.listGenerations()) {
		for _, r := range s.states[i].records[sectionRows] {
			key := current.arena.getKey(r)
			sample := samples[decodeTable(key)]
			if sample == nil {
				sample = &keySample{records: map[uint64]bufferedRecord{}}
				samples[decodeTable(key)] = sample
			}
			sample.addRecord(hashKey(key), bufferedRecord{&current.arena, r})
		}
	}
	changes := map[api.TableID][]sampledChange{}
	for table, sample := range samples {
		for _, last := range sample.records {
			change := sampledChange{key: bytes.Clone(last.arena.getKey(last.record)), weight: float64(sample.mask + 1)}
			if value, isDelete := last.arena.getValue(last.record); !isDelete {
				change.row = measureRow(change.key, value)
			}
			changes[table] = append(changes[table], change)
		}
	}
	return changes
}

// estimateRows scans about 2*rangeCount times minSampleBytes of base.
func (p *pebbleDatabase) estimateRows(base pebbleReader, keys span, rangeCount int) (totals rowTotals, err error) {
	flushed, err := p.findFlushedSpan(keys)
	if err != nil {
		return totals, err
	}
	splitKeys, err := p.listSplitKeys(flushed, rangeCount)
	if err != nil {
		return totals, classifyError(err)
	}
	sampleBytes, start := float64(minSampleBytes*rangeCount/(len(splitKeys)+1)), keys.lower
	for _, end := range slices.Concat([][]byte{flushed.lower}, splitKeys, [][]byte{flushed.upper, keys.upper}) {
		part := span{lower: start, upper: end}
		estimate, isExact, err := p.extrapolateRows(base, part, ascending, sampleBytes)
		weight := 1.0
		if err == nil && !isExact {
			// Rows whose keys follow the time may grow or shrink along the range, so both ends count equally.
			weight = 0.5
			totals.addScaled(estimate, weight)
			estimate, _, err = p.extrapolateRows(base, part, descending, sampleBytes)
		}
		if err != nil {
			return totals, err
		}
		totals.addScaled(estimate, weight)
		start = end
	}
	return totals, nil
}

// findFlushedSpan returns the part of keys from the first to the last one in Pebble's files. The rows outside it get ranges
// of their own: they have no file bytes yet, so in a sample they would seem dense, and be multiplied.
func (p *pebbleDatabase) findFlushedSpan(keys span) (flushed span, err error) {
	flushed = span{lower: keys.lower, upper: keys.lower}
	findEnd := func(order direction, visit func(key []byte)) error {
		options := &pebble.IterOptions{LowerBound: keys.lower, UpperBound: keys.upper, OnlyReadGuaranteedDurable: true}
		return p.iterate(options, pebbleCursor{order: order}, func(key, _ []byte) error {
			visit(key)
			return errStopScan
		})
	}
	if err := findEnd(descending, func(key []byte) { flushed.upper = getSuccessor(key) }); err != nil {
		return flushed, err
	}
	keys.upper = flushed.upper
	err = findEnd(ascending, func(key []byte) { flushed.lower = bytes.Clone(key) })
	return flushed, err
}

// extrapolateRows scans sampleBytes of Pebble's files from one end of keys.
func (p *pebbleDatabase) extrapolateRows(
	base pebbleReader, keys span, order direction, sampleBytes float64,
) (totals rowTotals, isExact bool, err error) {
	isExact = true
	uncheckedBytes := 0
	err = base.scan(keys, order, func(key, value []byte) error {
		totals.addScaled(measureRow(key, value), 1)
		if uncheckedBytes += len(key) + len(value); uncheckedBytes < minSampleBytes/2 {
			return nil
		}
		uncheckedBytes = 0
		scanned := span{lower: keys.lower, upper: key}
		if order == descending {
			scanned = span{lower: key, upper: keys.upper}
		}
		scannedBytes := p.estimateDistance(scanned)
		if scannedBytes < sampleBytes {
			return nil
		}
		totals.addScaled(totals, max(p.estimateDistance(keys)/scannedBytes-1, 0))
		isExact = false
		return errStopScan
	})
	return totals, isExact, err
}

// estimateDistance returns the file bytes of keys. Pebble's own figure includes the whole blocks at both
// borders in every level, of which half lie outside on average.
func (p *pebbleDatabase) estimateDistance(keys span) float64 {
	getBytes := func(lower, upper []byte) float64 { return float64(p.estimateBytes(span{lower: lower, upper: upper})) }
	return getBytes(keys.lower, keys.upper) - (getBytes(keys.lower, keys.lower)+getBytes(keys.upper, keys.upper))/2
}
