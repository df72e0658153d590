package kvstore

import (
	"bytes"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/storage"
)

const (
	// sweepIntervalMillis is the pause between two passes over the expiry index.
	sweepIntervalMillis = 1000
	// minSweepKeys is the number of index keys that one Apply may examine even if it added none.
	minSweepKeys = 128
)

// readExpiringRow returns the row that an expiry key refers to. Found is false if the key is stale.
func readExpiringRow(source reader, expiryKey []byte) (storedvalue.Value, error) {
	rowKey := encodeTableKey(prefixRow, decodeTable(expiryKey), expiryKey[expiryPrefixBytes:])
	value, err := readRow(source, rowKey, storedvalue.ReadOptions{VersionOnly: true})
	value.Found = value.Found && value.ExpiresAt == decodeExpiryTime(expiryKey)
	return value, err
}

func decodeExpiryTime(expiryKey []byte) int64 {
	return int64(decodeIndex(expiryKey[:expiryPrefixBytes]))
}

// ScanExpired returns up to limit keys of table with 0 < ExpiresAt <= unixMillis, in order of expiry time.
// cursor is nil or the next of an earlier call for table; a key that is later written with an expiry time
// before the cursor is found only from nil.
func (s *Store) ScanExpired(table api.TableID, cursor []byte, unixMillis int64, limit int) (expired []storage.ExpiredKey, next []byte, err error) {
	keys := span{lower: encodeTableKey(prefixExpiry, table, cursor), upper: encodeExpiryKey(table, uint64(max(unixMillis, 0))+1, nil)}
	next = bytes.Clone(cursor)
	err = s.useDatabase(func() error {
		return s.database.scan(keys, ascending, func(key, _ []byte) error {
			if len(expired) >= limit {
				return errStopScan
			}
			next = append(append(next[:0], key[tablePrefixBytes:]...), 0)
			value, err := readExpiringRow(s.database, key)
			if value.Found {
				expired = append(expired, storage.ExpiredKey{Key: bytes.Clone(key[expiryPrefixBytes:]), Version: value.Version})
			}
			return err
		})
	})
	return expired, next, err
}

// expirySweep deletes stale keys of the expiry index. Apply does not read the row that it overwrites or
// deletes, so that row's index key stays until its time has passed and the sweep has examined it.
type expirySweep struct {
	// resumeKey is where the current pass continues; nil between passes.
	resumeKey []byte
	// nextPassMillis is on the retention clock.
	nextPassMillis int64
	// addedCount counts the index keys added since the last call of advance.
	addedCount int
}

// advance examines a bounded number of index keys, and more than were added.
func (s *expirySweep) advance(target database, now progress) error {
	budget := minSweepKeys + 4*s.addedCount
	s.addedCount = 0
	if s.resumeKey == nil {
		if now.clockMillis < s.nextPassMillis {
			return nil
		}
		s.resumeKey = []byte{prefixExpiry}
	}
	s.nextPassMillis = now.clockMillis + sweepIntervalMillis
	return target.update(func(changes batch) error { return s.deleteStaleKeys(target, changes, now.frameMillis, budget) })
}

func (s *expirySweep) deleteStaleKeys(target reader, changes batch, unixMillis int64, budget int) error {
	index := newPrefixSpan(prefixExpiry)
	for s.resumeKey != nil && budget > 0 {
		index.lower, s.resumeKey = s.resumeKey, nil
		err := target.scan(index, ascending, func(key, _ []byte) error {
			if budget--; budget < 0 {
				s.resumeKey = bytes.Clone(key)
				return errStopScan
			}
			if decodeExpiryTime(key) > unixMillis {
				s.resumeKey = newTableSpan(prefixExpiry, decodeTable(key)).upper
				return errStopScan
			}
			value, err := readExpiringRow(target, key)
			if !value.Found {
				changes.delete(key)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}
