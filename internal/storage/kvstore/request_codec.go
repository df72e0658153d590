package kvstore

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/wire"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/storage"
)

// Flags of a request record:
//
//	key[16] | flags u8 | index - previous index | [version] | [results] | [fingerprint u64] | [origin] | [conflict] |
//	[zero bases]
//
// A record without a version has the previous record's epoch and its own index. Format version 1 has only the
// first three flags.
const (
	requestAborted = 1 << iota
	requestHasVersion
	requestHasResults
	requestHasFingerprint
	requestHasOrigin
	requestHasConflict
	requestCancelled
	requestHasZeroBases
)

// requestCodec encodes or decodes consecutive request records. The zero value starts a block.
type requestCodec struct{ index, epoch uint64 }

func (c *requestCodec) appendRecord(buffer []byte, id api.RequestID, record storage.RequestRecord) []byte {
	flagsOffset := len(buffer) + len(id)
	buffer = wire.AppendUint(append(append(buffer, id[:]...), 0), record.Index-c.index)
	var flags byte
	if record.Aborted {
		flags |= requestAborted
	}
	if record.Cancelled {
		flags |= requestCancelled
	}
	if record.Version != (api.Position{Epoch: c.epoch, Index: record.Index}) {
		flags |= requestHasVersion
		buffer = wire.AppendPosition(buffer, record.Version)
	}
	if len(record.Results) > 0 {
		flags |= requestHasResults
		buffer = wire.AppendList(buffer, record.Results)
	}
	if record.Fingerprint != 0 {
		flags |= requestHasFingerprint
		buffer = wire.AppendFixed64(buffer, record.Fingerprint)
	}
	if record.Origin != 0 {
		flags |= requestHasOrigin
		buffer = wire.AppendUint(buffer, uint64(record.Origin))
	}
	if record.Conflict != nil {
		flags |= requestHasConflict
		buffer = logentry.AppendConflict(buffer, record.Conflict)
	}
	if record.ZeroBases != "" {
		flags |= requestHasZeroBases
		buffer = wire.AppendBytes(buffer, string(record.ZeroBases))
	}
	buffer[flagsOffset] = flags
	c.index = record.Index
	c.epoch = record.Version.Epoch
	return buffer
}

func (c *requestCodec) readRecord(reader *wire.Reader) (id api.RequestID, record storage.RequestRecord) {
	copy(id[:], reader.Fixed(len(id)))
	flags := reader.Byte()
	c.index += reader.Uint()
	record = storage.RequestRecord{
		Found: true, Aborted: flags&requestAborted != 0, Cancelled: flags&requestCancelled != 0,
		Index: c.index, Version: api.Position{Epoch: c.epoch, Index: c.index},
	}
	if flags&requestHasVersion != 0 {
		record.Version = reader.Position()
		c.epoch = record.Version.Epoch
	}
	if flags&requestHasResults != 0 {
		record.Results = wire.ReadList[int64](reader)
	}
	if flags&requestHasFingerprint != 0 {
		record.Fingerprint = reader.Fixed64()
	}
	if flags&requestHasOrigin != 0 {
		record.Origin = uint32(reader.Uint())
	}
	if flags&requestHasConflict != 0 {
		record.Conflict = logentry.ReadConflict(reader)
	}
	if flags&requestHasZeroBases != 0 {
		record.ZeroBases = api.ZeroBases(reader.Bytes())
	}
	return id, record
}

// decodeRequestBlock decodes: retention clock | record count | records.
func decodeRequestBlock(data []byte, visit func(api.RequestID, storage.RequestRecord)) (clockMillis int64, err error) {
	reader := wire.NewReader(data)
	clockMillis = reader.Int()
	var codec requestCodec
	for range reader.Count(len(api.RequestID{})) {
		visit(codec.readRecord(reader))
	}
	return clockMillis, checkRecord(reader, "request block")
}
