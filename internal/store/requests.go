package store

import (
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/entry"
	"github.com/tervola/quorate/internal/storage"
	"github.com/tervola/quorate/internal/wire"
)

const (
	// retentionMillis exceeds the promised retention by the tolerated clock rate error of 10%, and by
	// ten forward wall-clock jumps.
	retentionMillis = int64(api.RequestIDRetention/time.Millisecond)*11/10 + 10*maxClockStepMillis
	// maxClockStepMillis bounds the retention clock's advance from one frame to the next.
	maxClockStepMillis = 1000
	// maxRequestBlockBytes bounds the records that a lookup decodes.
	maxRequestBlockBytes = 8 << 10
)

// advance moves the progress to the end of a frame.
func (p *progress) advance(frame *entry.Header) {
	if frame.Epoch == p.applied.Epoch {
		p.clockMillis += min(max(frame.UnixMillis-p.frameMillis, 0), maxClockStepMillis)
	}
	p.applied, p.frameMillis = frame.Last(), frame.UnixMillis
}

// requestBlock collects the request records of consecutive entries, which are stored under one key.
type requestBlock struct {
	codec    requestCodec
	requests []indexedRequest
	records  []byte
}

func (a *applier) addRequest(id api.RequestID, record storage.RequestRecord) {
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
	a.store.requests.insertBlock(block.requests, a.progress.clockMillis)
	*block = requestBlock{requests: block.requests[:0], records: block.records[:0]}
}

func (a *applier) expireRequests() {
	if firstIndex, endIndex := a.store.requests.expireBefore(a.progress.clockMillis - retentionMillis); firstIndex < endIndex {
		a.batch.discardSpan(span{encodeIndexKey(prefixRequests, firstIndex), encodeIndexKey(prefixRequests, endIndex)})
	}
}

// GetRequest implements storage.Store. It returns the first committed attempt, or else the last aborted one.
func (s *Store) GetRequest(id api.RequestID) (result storage.RequestRecord, err error) {
	err = s.useDatabase(func() error {
		// The spill is read first, because entries move from there to the database.
		spilled, err := s.readSpilledRequest(id)
		if err != nil {
			return err
		}
		for _, index := range s.requests.findCandidates(id) {
			record, err := readRequest(s.database, id, index)
			if record.Found {
				result = record
			}
			if err != nil || record.Found && !record.Aborted {
				return err
			}
		}
		if spilled.Found {
			result = spilled
		}
		return nil
	})
	return result, err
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
	return record, checkRecord(reader, "spilled request")
}

// readRequest returns the record of the entry at index, if that entry has the given id.
func readRequest(source reader, id api.RequestID, index uint64) (result storage.RequestRecord, err error) {
	blocks := span{encodeIndexKey(prefixRequests, index), newPrefixSpan(prefixRequests).upper}
	err = source.scan(blocks, ascending, func(_, block []byte) error {
		_, err := decodeRequestBlock(block, func(recordID api.RequestID, record storage.RequestRecord) {
			if recordID == id && record.Index == index {
				result = record
			}
		})
		if err != nil {
			return err
		}
		return errStopScan
	})
	return result, err
}
