package kvstore

import (
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/wire"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/storage"
)

// An expiry is no client's write, so a resubmission must know which row it has deleted. The data of its tombstone holds
// that row's version, followed by its value if storage.Tombstone.HasExpiredValue. No digest or backup covers it.

// applyExpiry is applyWrite for an expiry on a table that keeps tombstones.
func (a *applier) applyExpiry(write *logentry.Write, version api.Position) error {
	tombstone := storage.Tombstone{Version: version}
	err := a.batch.get(encodeTableKey(prefixRow, write.Table, write.Key), func(data []byte) error {
		row, err := decodeRow(data)
		tombstone.ExpiredVersion = row.Version
		return err
	})
	a.applyWrite(write, version)
	if err != nil || tombstone.ExpiredVersion == (api.Position{}) {
		return err
	}
	data := wire.AppendPosition(nil, tombstone.ExpiredVersion)
	if tombstone.HasExpiredValue() {
		data = append(data, write.Value...)
	}
	a.batch.set(encodeTableKey(prefixTombstone, write.Table, write.Key), appendRowHeader(nil, version, write.ExpiresAt), data)
	return nil
}

// ReadTombstone is GetTombstone with the expired row.
func (s *Store) ReadTombstone(table api.TableID, key []byte) (tombstone storage.Tombstone, err error) {
	err = s.useDatabase(func() error {
		return s.database.get(encodeTableKey(prefixTombstone, table, key), func(data []byte) error {
			row, err := decodeRow(data)
			if tombstone.Version = row.Version; err != nil || len(row.Data) == 0 {
				return err
			}
			reader := wire.NewReader(row.Data)
			tombstone.ExpiredVersion, tombstone.ExpiredValue = reader.Position(), slices.Clone(reader.Rest())
			return checkRecord(reader, "tombstone")
		})
	})
	return tombstone, err
}

// GetTombstone implements storage.Store.
func (s *Store) GetTombstone(table api.TableID, key []byte) (api.Position, error) {
	tombstone, err := s.ReadTombstone(table, key)
	return tombstone.Version, err
}
