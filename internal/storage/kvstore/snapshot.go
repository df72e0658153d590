package kvstore

import (
	"errors"
	"math"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/wire"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/storage/diskio"
)

// scanPageBytes is the amount that a snapshot scan reads before it calls its visitor.
const scanPageBytes = diskio.StepBytes

// Snapshot is the store's rows at one applied position. It retains disk space until it is closed. Its
// scans fail with ErrClosed once the store is closed or rebuilt. It is not safe for concurrent use.
type Snapshot struct {
	// Position is the end of the last frame that the snapshot includes.
	Position api.Position
	store    *Store
	reader   snapshotReader // nil once released.
	// task paces the reads of the scans. The zero value never pauses.
	task diskio.Task
}

// OpenSnapshot returns a snapshot of the applied state.
func (s *Store) OpenSnapshot() (snapshot *Snapshot, err error) {
	err = s.useDatabase(func() (err error) {
		snapshot, err = s.newSnapshot()
		return err
	})
	return snapshot, err
}

// newSnapshot requires s.mutex.
func (s *Store) newSnapshot() (*Snapshot, error) {
	source := s.database.newSnapshot()
	state, err := readProgress(source)
	if err != nil {
		return nil, errors.Join(err, source.close())
	}
	snapshot := &Snapshot{Position: state.applied, store: s, reader: source}
	s.snapshots.Store(snapshot, nil)
	return snapshot, nil
}

// Scan visits the rows of table in key order, and returns the first error of visit. key and value.Data
// are valid only during the call. visit may block: it delays neither Apply nor a rebuild.
func (s *Snapshot) Scan(table api.TableID, visit func(key []byte, value storedvalue.Value) error) error {
	return s.scanRows(newTableSpan(prefixRow, table), func(rowKey []byte, value storedvalue.Value) error {
		return visit(rowKey[tablePrefixBytes:], value)
	})
}

func (s *Snapshot) scanRows(keys span, visit func(rowKey []byte, value storedvalue.Value) error) error {
	var page []byte
	keys.expected = scanSize{math.MaxInt, scanPageBytes}
	for hasMore := true; hasMore; {
		page = page[:0]
		hasMore = false
		rowCount, byteCount := 0, 0
		err := s.runReadStep(func(source reader) error {
			return source.scan(keys, ascending, func(key, row []byte) error {
				page = wire.AppendBytes(wire.AppendBytes(page, key), row)
				rowCount++
				if byteCount += len(key) + len(row); byteCount < scanPageBytes {
					return nil
				}
				keys.lower = getSuccessor(key)
				hasMore = true
				return errStopScan
			})
		})
		for reader := wire.NewReader(page); err == nil && rowCount > 0; rowCount-- {
			key := reader.Bytes()
			var value storedvalue.Value
			if value, err = decodeRow(reader.Bytes()); err == nil {
				err = visit(key, value)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// runReadStep pauses after it has released the store's mutex.
func (s *Snapshot) runReadStep(read func(source reader) error) error {
	return s.task.RunStep(func() error { return s.useReader(read) })
}

// useReader calls use under the store's mutex, or returns ErrClosed if the snapshot has been released.
func (s *Snapshot) useReader(use func(source reader) error) error {
	return s.store.useDatabase(func() error {
		if s.reader == nil {
			return ErrClosed
		}
		return use(s.reader)
	})
}

// Close releases the snapshot. It may be called more than once.
func (s *Snapshot) Close() error {
	s.store.mutex.RLock()
	defer s.store.mutex.RUnlock()
	return s.release()
}

// release requires the store's mutex.
func (s *Snapshot) release() error {
	source := s.reader
	if source == nil {
		return nil
	}
	s.reader = nil
	s.store.snapshots.Delete(s)
	return source.close()
}
