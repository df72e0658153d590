package kvstore

import (
	"bytes"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/storage"
)

const (
	// expiryPageKeyCount index keys are read with one iterator, which is closed before their rows are read.
	expiryPageKeyCount = 512
	// One goroutine reads the rows of expiryKeysPerReader index keys, so a page has 16 reads in flight.
	expiryKeysPerReader = 32
)

// expiryEntry is a key of the expiry index.
type expiryEntry struct {
	key []byte
	// row has no data. Its Found is false if key is stale.
	row storedvalue.Value
}

func (s *Store) readExpiringRows(entries []expiryEntry) error {
	for i, entry := range entries {
		rowKey := encodeTableKey(prefixRow, decodeTable(entry.key), entry.key[expiryPrefixBytes:])
		row, err := readRow(s.database, rowKey, storedvalue.ReadOptions{VersionOnly: true})
		if err != nil {
			return err
		}
		row.Found = row.Found && row.ExpiresAt == decodeExpiryTime(entry.key)
		entries[i].row = row
	}
	return nil
}

// readExpiryPage returns the first index keys in keys, at most limit, with their rows.
func (s *Store) readExpiryPage(keys span, limit int) ([]expiryEntry, error) {
	page, err := s.listExpiryKeys(keys, limit)
	if err != nil {
		return nil, err
	}
	return page, s.readExpiryRows(page)
}

// listExpiryKeys is readExpiryPage without the rows.
func (s *Store) listExpiryKeys(keys span, limit int) (page []expiryEntry, err error) {
	err = s.useDatabase(func() error {
		return s.database.scan(keys, ascending, func(key, _ []byte) error {
			page = append(page, expiryEntry{key: bytes.Clone(key)})
			if len(page) == limit {
				return errStopScan
			}
			return nil
		})
	})
	return page, err
}

// readExpiryRows sets the row of each entry of page.
func (s *Store) readExpiryRows(page []expiryEntry) error {
	return s.useDatabase(func() error {
		if _, isOnDisk := s.database.(*writeBuffer); !isOnDisk {
			return s.readExpiringRows(page)
		}
		var readers errgroup.Group
		for entries := range slices.Chunk(page, expiryKeysPerReader) {
			readers.Go(func() error { return s.readExpiringRows(entries) })
		}
		return readers.Wait()
	})
}

func decodeExpiryTime(expiryKey []byte) int64 {
	return int64(decodeIndex(expiryKey[:expiryPrefixBytes]))
}

// ScanExpired returns up to limit keys of table with 0 < ExpiresAt <= unixMillis, in order of expiry time.
// cursor is nil or the next of an earlier call for table; a key that is later written with an expiry time
// before the cursor is found only from nil.
func (s *Store) ScanExpired(
	table api.TableID, cursor []byte, unixMillis int64, limit int,
) (expired []storage.ExpiredKey, next []byte, err error) {
	keys := span{
		lower: encodeTableKey(prefixExpiry, table, cursor), upper: encodeExpiryKey(table, uint64(max(unixMillis, 0))+1, nil),
	}
	next = bytes.Clone(cursor)
	for hasMore := true; hasMore && len(expired) < limit; {
		pageLimit := min(limit-len(expired), expiryPageKeyCount)
		page, err := s.readExpiryPage(keys, pageLimit)
		if err != nil {
			return nil, nil, err
		}
		for _, entry := range page {
			keys.lower = getSuccessor(entry.key)
			next = keys.lower[tablePrefixBytes:]
			if entry.row.Found {
				expired = append(expired, storage.ExpiredKey{
					Key: entry.key[expiryPrefixBytes:], Version: entry.row.Version, ValueBytes: entry.row.OmittedBytes,
					ExpiresAt: entry.row.ExpiresAt,
				})
			}
		}
		hasMore = len(page) == pageLimit
	}
	return expired, next, nil
}
