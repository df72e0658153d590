package kvstore

import (
	"bytes"
	"fmt"
	"iter"
	"math"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/wire"
)

// A checkpoint's files keep overwritten and deleted rows until a compaction rewrites them. A backup must not, so
// it is an export: the live keys of a snapshot, in pages. A page is a sequence of length-prefixed keys and
// values in key order. It omits the two other kinds of key that can name a deleted row: tombstones, which only
// a merge needs, and the expiry index, which Import derives from the rows. It omits intents, which are not committed.
var exportedSpans = []span{
	{lower: []byte{0}, upper: []byte{prefixTombstone}},
	{lower: []byte{prefixTombstone + 1}, upper: []byte{prefixIntent}},
	{lower: []byte{prefixExpiry + 1}, upper: []byte{0xff}},
}

// Pages yields an export in key order. A consumer stops at the first error.
type Pages = iter.Seq2[[]byte, error]

// ExportPageBytes is about how much of the store one exported page covers.
const ExportPageBytes = 256 << 10

// ExportQuery selects the keys in (After, Through]. An empty bound is open.
type ExportQuery struct {
	After, Through []byte
	// A row whose version is below UnchangedBelow is exported with an empty value, which MergePages fills in.
	UnchangedBelow api.Position
}

// ExportPage returns the first page of query, which is empty if there is no key. Calls may run concurrently.
// scannedBytes includes unchanged values, and exceeds ExportPageBytes by up to one row.
func (s *Snapshot) ExportPage(query ExportQuery) (page []byte, scannedBytes int, err error) {
	page = make([]byte, 0, ExportPageBytes+ExportPageBytes/16)
	addKey := func(key, value []byte) error {
		scannedBytes += len(key) + len(value)
		if isRowKey(key) && wire.NewReader(value).Position().Less(query.UnchangedBelow) {
			value = nil
		}
		page = wire.AppendBytes(wire.AppendBytes(page, key), value)
		if scannedBytes >= ExportPageBytes {
			return errStopScan
		}
		return nil
	}
	err = s.useReader(func(source reader) (err error) {
		for i := 0; err == nil && i < len(exportedSpans) && scannedBytes < ExportPageBytes; i++ {
			keys := exportedSpans[i]
			keys.lower = []byte(max(string(getSuccessor(query.After)), string(keys.lower)))
			if len(query.Through) > 0 {
				keys.upper = []byte(min(string(getSuccessor(query.Through)), string(keys.upper)))
			}
			keys.expected = scanSize{math.MaxInt, ExportPageBytes - scannedBytes}
			err = source.scan(keys, ascending, addKey)
		}
		return err
	})
	return page, scannedBytes, err
}

// GetNextTable returns a table ID above every one that the applied log has used.
func (s *Store) GetNextTable() api.TableID { return s.nextCatalog.Load().NextTable }

func isRowKey(key []byte) bool { return len(key) >= tablePrefixBytes && key[0] == prefixRow }

func visitPage(page []byte, visit func(key, value []byte) error) error {
	reader := wire.NewReader(page)
	for reader.Len() > 0 {
		key := reader.Bytes()
		value := reader.Bytes()
		if len(key) == 0 {
			reader.Fail()
			break
		}
		if err := visit(key, value); err != nil {
			return err
		}
	}
	return checkRecord(reader, "exported page")
}

// ConvertPage replaces the data of each row in page with the result of convert, and keeps its version and
// expiry time. lastKey is the argument of the next ExportPage.
func ConvertPage(page []byte, convert func(data []byte) ([]byte, error)) (converted, lastKey []byte, err error) {
	converted = make([]byte, 0, len(page))
	var row []byte
	err = visitPage(page, func(key, value []byte) error {
		lastKey = key
		if isRowKey(key) && len(value) > 0 {
			decoded, err := decodeRow(value)
			if err != nil {
				return err
			}
			data, err := convert(decoded.Data)
			if err != nil {
				return err
			}
			row = append(appendRowHeader(row[:0], decoded.Version, decoded.ExpiresAt), data...)
			value = row
		}
		converted = wire.AppendBytes(wire.AppendBytes(converted, key), value)
		return nil
	})
	return converted, lastKey, err
}

// Import fills an empty store that is not otherwise in use. After an error or a
// crash the store must be discarded.
func (s *Store) Import(pages Pages, tables TableFilter) error {
	for page, err := range pages {
		if err != nil {
			return err
		}
		err = s.health.runUntilBlocked(s.runBackground, func() error { return s.importPage(page, tables) })
		if err != nil {
			return fmt.Errorf("import a page: %w", err)
		}
	}
	if err := s.Flush(); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.unload(); err != nil {
		return err
	}
	return s.load()
}

func (s *Store) importPage(page []byte, tables TableFilter) error {
	return s.useDatabase(func() error {
		return s.database.update(func(changes batch) error {
			return visitPage(page, func(key, value []byte) error {
				if isRowKey(key) && !tables.Includes(decodeTable(key)) {
					return nil
				}
				if bytes.Equal(key, progressKey) {
					return s.importProgress(changes, value)
				}
				changes.set(key, nil, value)
				if !isRowKey(key) {
					return nil
				}
				row, err := decodeRow(value)
				if row.ExpiresAt > 0 {
					changes.set(encodeExpiryKey(decodeTable(key), uint64(row.ExpiresAt), key[tablePrefixBytes:]), nil,
						nil)
				}
				return err
			})
		})
	})
}

// importProgress gives the record the format version of this store's layout, since an export has no pointers.
func (s *Store) importProgress(changes batch, encoded []byte) error {
	var imported progress
	if err := imported.decode(encoded); err != nil {
		return err
	}
	imported.mayHavePointers = s.mayWritePointers()
	changes.set(progressKey, imported.encode(), nil)
	return nil
}
