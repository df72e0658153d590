package kvstore

import (
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/wire"
	"github.com/tervola/quorate/internal/codec/logentry"
)

// applyMerged applies the writes of a merged entry that are newer than their keys. An entry that was
// merged before changes nothing.
func (a *applier) applyMerged(merged *logentry.Entry, index uint64) error {
	isRepeated, err := a.markCopied(merged.Version, index)
	if err != nil {
		return err
	}
	var superseded []uint32
	for i := range merged.Writes {
		write := &merged.Writes[i]
		current, err := a.readLastVersion(write.Table, write.Key)
		if err != nil {
			return err
		}
		if isRepeated || !current.Less(merged.Version) || a.catalog.isDropped(write.Table) {
			superseded = append(superseded, uint32(i))
		}
	}
	a.applyCopy(merged, index, superseded)
	return nil
}

// markCopied records that the entry at index is the copy of the transaction with version, unless it already has one.
func (a *applier) markCopied(version api.Position, index uint64) (isRepeated bool, err error) {
	markerKey := encodeMergedKey(version)
	err = a.batch.get(markerKey, func([]byte) error { isRepeated = true; return nil })
	if err == nil && !isRepeated {
		a.batch.set(markerKey, wire.AppendUint(nil, index), nil)
	}
	return isRepeated, err
}

// applyCopy applies the writes of the copy at index, except those at the offsets superseded.
func (a *applier) applyCopy(copied *logentry.Entry, index uint64, superseded []uint32) {
	if len(superseded) > 0 {
		a.batch.set(encodeIndexKey(prefixSuperseded, index), wire.AppendList(nil, superseded), nil)
	}
	for offset := range copied.Writes {
		if !slices.Contains(superseded, uint32(offset)) {
			a.applyWrite(&copied.Writes[offset], copied.Version)
		}
	}
}

// readLastVersion returns the newer of the versions of a key's row and tombstone.
func (a *applier) readLastVersion(table api.TableID, key []byte) (version api.Position, err error) {
	for _, prefix := range []byte{prefixRow, prefixTombstone} {
		err = a.batch.get(encodeTableKey(prefix, table, key), func(data []byte) error {
			value, err := decodeRow(data)
			if version.Less(value.Version) {
				version = value.Version
			}
			return err
		})
		if err != nil {
			break
		}
	}
	return version, err
}

// readMarker calls decode if key exists.
func (s *Store) readMarker(key []byte, decode func(*wire.Reader)) error {
	return s.useDatabase(func() error {
		return s.database.get(key, func(data []byte) error {
			reader := wire.NewReader(data)
			decode(reader)
			return checkRecord(reader, "merge marker")
		})
	})
}

// ListSuperseded returns, for the applied logentry.KindMerged entry at index, the ascending offsets in
// its Writes of the writes that had no effect. The change feed omits them.
func (s *Store) ListSuperseded(index uint64) (offsets []uint32, err error) {
	err = s.readMarker(encodeIndexKey(prefixSuperseded, index), func(reader *wire.Reader) {
		offsets = wire.ReadList[uint32](reader)
	})
	return offsets, err
}

// GetMergedIndex implements storage.Store.
func (s *Store) GetMergedIndex(version api.Position) (index uint64, err error) {
	err = s.readMarker(encodeMergedKey(version), func(reader *wire.Reader) { index = reader.Uint() })
	return index, err
}

// GetLastMerged implements storage.Store.
func (s *Store) GetLastMerged(epoch uint64) (index uint64, err error) {
	err = s.useDatabase(func() error {
		return s.database.scan(newPrefixSpan(encodeIndexKey(prefixMerged, epoch)...), descending, func(key, _ []byte) error {
			index = decodeIndex(key)
			return errStopScan
		})
	})
	return index, err
}

// ListAborted implements storage.Store.
func (s *Store) ListAborted(firstIndex, lastIndex uint64) (indexes []uint64, err error) {
	keys := span{
		lower: encodeIndexKey(prefixAborted, firstIndex), upper: getSuccessor(encodeIndexKey(prefixAborted, lastIndex)),
	}
	err = s.useDatabase(func() error {
		return s.database.scan(keys, ascending, func(key, _ []byte) error {
			indexes = append(indexes, decodeIndex(key))
			return nil
		})
	})
	return indexes, err
}
