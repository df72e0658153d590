package kvstore

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/wire"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/storage"
)

// spill holds the newest spilled write of each key. It is a separate database, so that it enters no
// checkpoint and can be deleted as a whole.
type spill struct {
	database database
	// lastIndex is the highest spilled index.
	lastIndex uint64
	// The entries up to prunedIndex have been deleted.
	prunedIndex uint64
}

// Spill implements storage.Store.
func (s *Store) Spill(entries []storage.SpilledEntry) error {
	if err := s.openSpill(); err != nil {
		return fmt.Errorf("open spill database: %w", err)
	}
	return s.useDatabase(func() error {
		return s.spill.database.update(func(changes batch) error {
			for _, spilled := range entries {
				if err := s.spill.addEntry(changes, spilled); err != nil {
					return err
				}
			}
			return nil
		})
	})
}

func (s *Store) openSpill() error {
	var opened database
	err := s.useDatabase(func() (err error) {
		if s.spill == nil {
			opened, err = s.openDatabase(s.root.getPath(spillName), modeSpill)
		}
		return err
	})
	if opened == nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.database == nil {
		return errors.Join(ErrClosed, opened.close())
	}
	s.spill = &spill{database: opened}
	return nil
}

// DropSpill implements storage.Store.
func (s *Store) DropSpill() error {
	s.mutex.RLock()
	dropped := s.spill
	s.mutex.RUnlock()
	if dropped == nil {
		return nil
	}
	s.mutex.Lock()
	dropped = s.spill
	s.spill = nil
	s.mutex.Unlock()
	return s.deleteSpill(dropped)
}

// deleteSpill closes and deletes a spill, which may be nil, that no reader can reach.
func (s *Store) deleteSpill(dropped *spill) error {
	if dropped == nil {
		return nil
	}
	return errors.Join(dropped.database.close(), s.root.remove(spillName))
}

// pruneSpill deletes the spilled entries that have been applied.
func (s *Store) pruneSpill() error {
	appliedIndex, isObsolete := s.GetApplied().Index, false
	err := s.useDatabase(func() error {
		if s.spill == nil {
			return nil
		}
		isObsolete = s.spill.lastIndex <= appliedIndex
		if isObsolete {
			return nil
		}
		return s.spill.database.update(func(changes batch) error { return s.spill.deleteThrough(changes, appliedIndex) })
	})
	if isObsolete {
		return s.DropSpill()
	}
	return err
}

// splitSpilled splits a spilled value into the index of its entry and the rest.
func splitSpilled(data []byte) (index uint64, payload []byte, err error) {
	reader := wire.NewReader(data)
	index = reader.Uint()
	payload = reader.Rest()
	return index, payload, checkRecord(reader, "spilled write")
}

// readSpilledIndex returns the index of the entry that last wrote a spill key, or 0.
func readSpilledIndex(source batch, key []byte) (index uint64, err error) {
	err = source.get(key, func(data []byte) (err error) {
		index, _, err = splitSpilled(data)
		return err
	})
	return index, err
}

func (s *spill) addEntry(changes batch, spilled storage.SpilledEntry) (err error) {
	index := spilled.Position.Index
	var keyList []byte
	setIfNewer := func(key, header, data []byte) {
		if index < s.lastIndex { // Entries commit, and so may be spilled, out of order.
			currentIndex, readErr := readSpilledIndex(changes, key)
			if err = errors.Join(err, readErr); currentIndex > index {
				return
			}
		}
		changes.set(key, append(wire.AppendUint(nil, index), header...), data)
		keyList = wire.AppendBytes(keyList, key)
	}
	for _, write := range spilled.Entry.Writes {
		if key := encodeTableKey(prefixRow, write.Table, write.Key); write.Delete {
			setIfNewer(key, nil, nil)
		} else {
			setIfNewer(key, appendRowHeader(nil, spilled.Position, write.ExpiresAt), write.Value)
		}
	}
	if id := spilled.Entry.ID; id != (api.RequestID{}) {
		record := newRequestRecord(spilled.Entry, spilled.Position)
		setIfNewer(encodeSpilledRequestKey(id), new(requestCodec).appendRecord(nil, id, record),
			encodeGrantNeeds(spilled.Entry))
	}
	changes.set(encodeIndexKey(prefixSpilledKeys, index), wire.AppendBytes(keyList, ""), nil)
	s.lastIndex = max(s.lastIndex, index)
	return err
}

// encodeGrantNeeds encodes what decides whether a table grant covers logged. It follows a spilled request record.
func encodeGrantNeeds(logged *logentry.Entry) []byte {
	buffer := wire.AppendUint(nil, uint64(len(logged.WeakRules)))
	for _, fingerprint := range logged.WeakRules {
		buffer = wire.AppendFixed64(buffer, fingerprint)
	}
	rowWrites := logged.ListRowWrites()
	buffer = wire.AppendUint(buffer, uint64(len(rowWrites)))
	for i := range rowWrites {
		buffer = wire.AppendUint(buffer, uint64(rowWrites[i].Table))
	}
	return buffer
}

func readGrantNeeds(reader *wire.Reader, record *storage.RequestRecord) {
	for range reader.Count(8) {
		record.WeakRules = append(record.WeakRules, reader.Fixed64())
	}
	for range reader.Count(1) {
		record.Tables = append(record.Tables, api.TableID(reader.Uint()))
	}
	slices.Sort(record.Tables)
	record.Tables = slices.Compact(record.Tables)
}

func (s *spill) deleteThrough(changes batch, appliedIndex uint64) error {
	keyLists := span{
		lower: encodeIndexKey(prefixSpilledKeys, s.prunedIndex+1), upper: encodeIndexKey(prefixSpilledKeys, appliedIndex+1),
	}
	s.prunedIndex = appliedIndex
	return s.database.scan(keyLists, ascending, func(listKey, keyList []byte) error {
		changes.delete(listKey)
		reader := wire.NewReader(keyList)
		for key := reader.Bytes(); len(key) > 0; key = reader.Bytes() {
			index, err := readSpilledIndex(changes, key)
			if err != nil {
				return err
			}
			if index <= appliedIndex {
				changes.delete(key)
			}
		}
		return checkRecord(reader, "spilled key list")
	})
}

// visitSpilled visits the payload of a spill key, if an entry that is not yet applied wrote it.
func (s *Store) visitSpilled(key []byte, visit func(payload []byte) error) (found bool, err error) {
	err = s.spill.database.get(key, func(data []byte) error {
		index, payload, err := splitSpilled(data)
		found = index > s.GetApplied().Index
		if err != nil || !found {
			return err
		}
		return visit(payload)
	})
	return found, err
}

// getSpilled returns a copy of the payload that visitSpilled visits.
func (s *Store) getSpilled(key []byte) (payload []byte, found bool, err error) {
	found, err = s.visitSpilled(key, func(data []byte) error {
		payload = bytes.Clone(data)
		return nil
	})
	return payload, found, err
}

// scanWithSpill visits the rows of applied, overridden by the writes in spilled that it does not include.
func scanWithSpill(applied, spilled reader, keys span, order direction, visit func(key, row []byte) error) error {
	state, err := readProgress(applied)
	if err != nil {
		return err
	}
	var visitErr error // Carries errStopScan out of the inner scans.
	visitRow := func(key, row []byte) error {
		visitErr = visit(key, row)
		return visitErr
	}
	remaining := keys
	keys.maxValueBytes = 0 // A spilled row begins with its index.
	err = spilled.scan(keys, order, func(key, data []byte) error {
		index, row, err := splitSpilled(data)
		if err != nil || index <= state.applied.Index {
			return err
		}
		preceding := remaining
		if order == ascending {
			preceding.upper = key
			remaining.lower = getSuccessor(key)
		} else {
			preceding.lower = getSuccessor(key)
			remaining.upper = bytes.Clone(key)
		}
		if err := applied.scan(preceding, order, visitRow); err != nil {
			return err
		}
		if visitErr != nil || len(row) == 0 {
			return visitErr
		}
		return visitRow(key, row)
	})
	if err != nil || visitErr != nil {
		return err
	}
	return applied.scan(remaining, order, visit)
}
