package kvstore

import (
	"bytes"
	"errors"
	"slices"
	"sync"

	"github.com/tidwall/btree"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/storage"
)

// Values of intent.outcome.
const (
	intentUndecided uint32 = iota
	intentCommitted
	intentAborted
)

// leasedSnapshot implements storage.Snapshot.
type leasedSnapshot struct {
	id               api.SnapshotID
	catalog          *catalog
	incompleteTables []api.TableID
	// intentKeys is immutable. rows holds the values of those intents.
	intentKeys *btree.BTreeG[intentKey]
	expiresAt  int64
	// clockLeadMillis is how far id.UnixMillis, the upper bound of the time, was ahead of the snapshot's frame.
	clockLeadMillis int64
	// evictableAt is expiresAt without clockLeadMillis. It only orders the evictions beyond maxLeasedSnapshots.
	evictableAt int64

	// mutex is held for reading during each use of rows, and for writing to close it.
	mutex sync.RWMutex
	rows  *Snapshot
}

func (s *leasedSnapshot) close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.rows.Close()
}

func (s *leasedSnapshot) useRows(use func(rows *resolvedRows) error) error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	err := s.rows.useReader(func(source reader) error {
		return use(&resolvedRows{applied: source, intentKeys: s.intentKeys, epoch: s.id.Position.Epoch})
	})
	if errors.Is(err, ErrClosed) {
		return storage.ErrSnapshotClosed
	}
	return err
}

// GetTableStatus implements storage.Snapshot.
func (s *leasedSnapshot) GetTableStatus(table api.TableID) storage.TableStatus {
	switch {
	case table >= s.catalog.NextTable || s.catalog.isDropped(table):
		return storage.TableAbsent
	case slices.Contains(s.incompleteTables, table):
		return storage.TableIncomplete
	case s.catalog.isFenced(table):
		return storage.TableInDoubt
	default:
		return storage.TableComplete
	}
}

// Get implements storage.Snapshot.
func (s *leasedSnapshot) Get(
	table api.TableID, key []byte, options storedvalue.ReadOptions,
) (value storedvalue.Value, err error) {
	err = s.useRows(func(rows *resolvedRows) error {
		return rows.get(encodeTableKey(prefixRow, table, key), func(row []byte) (err error) {
			value, err = copyRow(row, options)
			return err
		})
	})
	return value, err
}

// GetRows implements storage.Snapshot.
func (s *leasedSnapshot) GetRows(reads []storage.RowRead) (err error) {
	for i := 0; i < len(reads) && err == nil; i++ {
		reads[i].Value, err = s.Get(reads[i].Table, reads[i].Key, reads[i].Options)
	}
	return err
}

// ReadRange implements storage.Snapshot.
func (s *leasedSnapshot) ReadRange(query storage.RangeQuery) (rows []api.Row, next []byte, err error) {
	page := &rangePage{query: query}
	keys := page.newSpan()
	keys.maxStepCount = query.MaxStepCount
	err = s.useRows(func(rows *resolvedRows) error { return rows.scan(keys, direction(query.Reverse), page.addRow) })
	if err != nil {
		return nil, nil, err
	}
	return page.getResult()
}

// resolvedRows serves one read. It overrides the applied rows by the intents that have since committed.
type resolvedRows struct {
	applied    reader
	intentKeys *btree.BTreeG[intentKey]
	// An intent of an earlier epoch is behind a fence, and is omitted like the other writes that the fence waits for.
	epoch uint64
	// decoded caches the writes of intents by index.
	decoded map[uint64][]logentry.Write
}

func (r *resolvedRows) get(rowKey []byte, visit func(row []byte) error) error {
	row, isOverridden, err := r.resolveKey(rowKey)
	switch {
	case err != nil:
		return err
	case !isOverridden:
		return r.applied.get(rowKey, visit)
	case row == nil:
		return nil
	default:
		return visit(row)
	}
}

// resolveKey returns the row of the last committed intent on rowKey, which is nil for a delete.
func (r *resolvedRows) resolveKey(rowKey []byte) (row []byte, isOverridden bool, err error) {
	var last intentKey
	r.intentKeys.Descend(intentKey{rowKey: string(getSuccessor(rowKey))}, func(key intentKey) bool {
		if key.rowKey != string(rowKey) || key.owner.version.Epoch < r.epoch {
			return false
		}
		switch key.owner.outcome.Load() {
		case intentAborted:
			return true
		case intentCommitted:
			last = key
		case intentUndecided:
			err = &storage.UndecidedError{Version: key.owner.version}
		}
		return false
	})
	if last.owner == nil {
		return nil, false, err
	}
	writes, err := r.loadWrites(last.index)
	if err != nil || writes[last.offset].Delete {
		return nil, true, err
	}
	write := &writes[last.offset]
	return append(appendRowHeader(nil, last.owner.version, write.ExpiresAt), write.Value...), true, nil
}

func (r *resolvedRows) loadWrites(index uint64) ([]logentry.Write, error) {
	if writes := r.decoded[index]; writes != nil {
		return writes, nil
	}
	if r.decoded == nil {
		r.decoded = map[uint64][]logentry.Write{}
	}
	err := r.applied.get(encodeIndexKey(prefixIntent, index), func(data []byte) error {
		return visitIntent(data, func(write *logentry.Entry, _ api.Position) error {
			r.decoded[index] = write.Writes
			return nil
		})
	})
	return r.decoded[index], err
}

// takeIntentKey returns the first row key in keys that has an intent, or nil, and removes it from keys.
func (r *resolvedRows) takeIntentKey(keys *span, order direction) (rowKey []byte) {
	take := func(key intentKey) bool {
		if keys.contains([]byte(key.rowKey)) {
			rowKey = []byte(key.rowKey)
		}
		return false
	}
	if order == descending {
		r.intentKeys.Descend(intentKey{rowKey: string(keys.upper)}, take)
		keys.upper = rowKey
	} else {
		r.intentKeys.Ascend(intentKey{rowKey: string(keys.lower)}, take)
		keys.lower = getSuccessor(rowKey)
	}
	return rowKey
}

func (r *resolvedRows) scan(keys span, order direction, visit func(rowKey, row []byte) error) error {
	remaining := keys
	nextIntentKey := r.takeIntentKey(&remaining, order)
	// visitThrough visits the intents up to appliedKey, and then that key. A nil appliedKey visits all remaining intents.
	visitThrough := func(appliedKey, appliedRow []byte) error {
		for nextIntentKey != nil && (appliedKey == nil || !order.isBefore(appliedKey, nextIntentKey)) {
			rowKey := nextIntentKey
			nextIntentKey = r.takeIntentKey(&remaining, order)
			row, isOverridden, err := r.resolveKey(rowKey)
			if err == nil && row != nil {
				err = visit(rowKey, row)
			}
			if err != nil || (isOverridden && bytes.Equal(rowKey, appliedKey)) {
				return err
			}
		}
		if appliedKey == nil {
			return nil
		}
		return visit(appliedKey, appliedRow)
	}
	var visitErr error // Carries errStopScan out of the scan of applied.
	err := r.applied.scan(keys, order, func(rowKey, row []byte) error {
		visitErr = visitThrough(rowKey, row)
		return visitErr
	})
	if err != nil || visitErr != nil {
		return err
	}
	return ignoreStop(visitThrough(nil, nil))
}
