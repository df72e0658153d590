package kvstore

import (
	"cmp"
	"encoding/binary"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/wire"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/storage"
)

// maxRequestBlockBytes bounds the records that a lookup decodes.
const maxRequestBlockBytes = 8 << 10

// requestBlock collects the request records of consecutive entries, which are stored under one key.
type requestBlock struct {
	codec    requestCodec
	requests []indexedRequest
	records  []byte
}

func newRequestRecord(logEntry *logentry.Entry, position api.Position) storage.RequestRecord {
	return storage.RequestRecord{
		Cancelled: logEntry.Kind == logentry.KindCancel, Conflict: logEntry.Conflict,
		Fingerprint: logEntry.Fingerprint, Origin: logEntry.Origin,
		Index: position.Index, Version: cmp.Or(logEntry.Version, position), Results: logEntry.Results, ZeroBases: logEntry.ZeroBases,
	}
}

// deriveConflictKey returns the key of an ID's conflicts after the first. A client that retries with new operations
// can give one ID thousands of conflicts, and under the ID's own key every lookup would read them all.
func deriveConflictKey(key api.RequestID, fingerprint uint64) api.RequestID {
	binary.LittleEndian.PutUint64(key[:], binary.LittleEndian.Uint64(key[:])^fingerprint)
	return key
}

// addRequest remembers an entry that has an ID.
func (a *applier) addRequest(logEntry *logentry.Entry, position api.Position, isAborted bool) {
	if isAborted && logEntry.Kind != logentry.KindWrite {
		return // The conflict or cancellation was never announced, so it is no outcome.
	}
	id, record := logEntry.ID, newRequestRecord(logEntry, position)
	if isAborted {
		record.Aborted = true
		record.Results, record.ZeroBases = nil, ""
	}
	if logEntry.IsLaterConflict {
		id = deriveConflictKey(id, logEntry.Fingerprint)
		a.progress.retention.lastLaterConflictIndex = position.Index
	}
	if isLegacyRecord(record) {
		a.progress.retention.lastLegacyIndex = position.Index
	}
	block := &a.requestBlock
	block.records = block.codec.appendRecord(block.records, id, record)
	block.requests = append(block.requests, indexedRequest{id, record.Index})
	if len(block.records) >= maxRequestBlockBytes {
		a.writeRequestBlock()
	}
}

// writeRequestBlock indexes the IDs at once: a lookup ignores them until the batch has committed.
func (a *applier) writeRequestBlock() {
	block := &a.requestBlock
	if len(block.requests) == 0 {
		return
	}
	a.header = wire.AppendUint(wire.AppendInt(a.header[:0], a.progress.clockMillis), uint64(len(block.requests)))
	a.batch.set(encodeIndexKey(prefixRequests, block.codec.index), a.header, block.records)
	a.store.requests.insertBlock(block.requests, len(a.header)+len(block.records), a.progress.clockMillis)
	*block = requestBlock{requests: block.requests[:0], records: block.records[:0]}
}

// searchKey collects the applied records under key that accepts returns true for.
func (s *Store) searchKey(lookup *requestLookup, key api.RequestID, accepts func(storage.RequestRecord) bool) error {
	for _, indexes := range s.requests.findCandidates(key) {
		if lookup.avoidsDisk {
			return storage.ErrNotInMemory
		}
		var records []storage.RequestRecord // It escapes to the heap, which lookup must not.
		err := scanRequests(s.database, indexes, func(id api.RequestID, record storage.RequestRecord) {
			if id == key && accepts(record) {
				records = append(records, record)
			}
		})
		lookup.records = append(lookup.records, records...)
		if err != nil {
			return err
		}
	}
	return nil
}

func isAnyRecord(storage.RequestRecord) bool { return true }

func isConflictRecord(record storage.RequestRecord) bool { return record.Conflict != nil }

func isLegacyRecord(record storage.RequestRecord) bool {
	return record.Fingerprint == 0 && !record.Cancelled
}

// PrefetchRequests implements storage.Store.
func (s *Store) PrefetchRequests(keys []api.RequestID) {
	s.tryUseBuffer(func(*writeBuffer) { s.requests.prefetchIDs(keys) })
}

// GetRequest implements storage.Store.
func (s *Store) GetRequest(query storage.RequestQuery) (storage.RequestRecord, error) {
	var lookup requestLookup
	err := s.useDatabase(func() error {
		// A database in memory reads every candidate, so its result does not depend on the seed of the index.
		_, isOnDisk := s.database.(*writeBuffer)
		lookup.avoidsDisk = query.MemoryOnly && isOnDisk
		if lookup.avoidsDisk && s.spill != nil {
			return storage.ErrNotInMemory
		}
		// The spill is read first, because entries move from there to the database.
		spilled, err := s.readSpilledRequest(query.Key)
		if err == nil {
			err = s.searchKey(&lookup, query.Key, isAnyRecord)
		}
		if spilled.Found {
			lookup.records = append(lookup.records, spilled)
		}
		if err == nil && s.hasLaterConflicts.Load() {
			err = s.searchKey(&lookup, deriveConflictKey(query.Key, query.Fingerprint), isConflictRecord)
		}
		if err == nil && query.LegacyKey != query.Key && s.hasLegacyRequests.Load() {
			err = s.searchKey(&lookup, query.LegacyKey, isLegacyRecord)
		}
		return err
	})
	return lookup.selectRecord(query.Fingerprint), err
}

func (s *Store) readSpilledRequest(id api.RequestID) (storage.RequestRecord, error) {
	if s.spill == nil {
		return storage.RequestRecord{}, nil
	}
	payload, found, err := s.getSpilled(encodeSpilledRequestKey(id))
	if err != nil || !found {
		return storage.RequestRecord{}, err
	}
	reader := wire.NewReader(payload)
	_, record := new(requestCodec).readRecord(reader)
	readGrantNeeds(reader, &record)
	return record, checkRecord(reader, "spilled request")
}

// scanRequests visits the records of the entries in indexes, in order.
func scanRequests(source reader, indexes indexSpan, visit func(api.RequestID, storage.RequestRecord)) error {
	blocks := span{lower: encodeIndexKey(prefixRequests, indexes.first), upper: newPrefixSpan(prefixRequests).upper}
	return source.scan(blocks, ascending, func(key, block []byte) error {
		_, err := decodeRequestBlock(block, func(id api.RequestID, record storage.RequestRecord) {
			if indexes.first <= record.Index && record.Index <= indexes.last {
				visit(id, record)
			}
		})
		if err == nil && decodeIndex(key) >= indexes.last {
			return errStopScan
		}
		return err
	})
}
