package store

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/entry"
	"github.com/tervola/quorate/internal/storage"
	"github.com/tervola/quorate/internal/wire"
)

// Key layout, format version 1. Integers in keys are big-endian; integers in values are varints.
//
//	key                                      value
//	'a' index:u64                            (empty) the entry was aborted
//	'c'                                      next table, live tables, fenced tables
//	'e' index:u64                            offsets of the merged entry's writes that had no effect
//	'm' epoch:u64 index:u64                  log index of the merged entry with that version
//	'p'                                      format version, applied position, frame time, retention clock
//	'q' last_index:u64                       retention clock, then a block of request records
//	'r' table:u32 key                        version, expiry time, data
//	't' table:u32 key                        as a row without data: a delete on a fenced table (tombstone)
//	'x' table:u32 expires_at:u64 key         (empty) stale unless the row has that expiry time
//
// The spill database is separate and temporary:
//
//	'i' request_id                           entry index, one request record
//	'r' table:u32 key                        entry index, then a row as above, or nothing for a delete
//	'u' index:u64                            the other spill keys that the entry wrote, then an empty key
const (
	formatVersion = 1

	prefixAborted        = 'a'
	prefixCatalog        = 'c'
	prefixSuperseded     = 'e'
	prefixSpilledRequest = 'i'
	prefixMerged         = 'm'
	prefixProgress       = 'p'
	prefixRequests       = 'q'
	prefixRow            = 'r'
	prefixTombstone      = 't'
	prefixSpilledKeys    = 'u'
	prefixExpiry         = 'x'

	tablePrefixBytes  = 5
	expiryPrefixBytes = tablePrefixBytes + 8
)

var (
	catalogKey  = []byte{prefixCatalog}
	progressKey = []byte{prefixProgress}
)

func appendTableKey(buffer []byte, prefix byte, table api.TableID, key []byte) []byte {
	return append(binary.BigEndian.AppendUint32(append(buffer, prefix), uint32(table)), key...)
}

func encodeTableKey(prefix byte, table api.TableID, key []byte) []byte {
	return appendTableKey(make([]byte, 0, tablePrefixBytes+len(key)), prefix, table, key)
}

func decodeTable(key []byte) api.TableID { return api.TableID(binary.BigEndian.Uint32(key[1:])) }

func encodeIndexKey(prefix byte, index uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefix}, index)
}

// decodeIndex returns the integer at the end of key.
func decodeIndex(key []byte) uint64 { return binary.BigEndian.Uint64(key[len(key)-8:]) }

func encodeMergedKey(version api.Position) []byte {
	return binary.BigEndian.AppendUint64(encodeIndexKey(prefixMerged, version.Epoch), version.Index)
}

func encodeExpiryKey(table api.TableID, expiresAt uint64, key []byte) []byte {
	return append(binary.BigEndian.AppendUint64(encodeTableKey(prefixExpiry, table, nil), expiresAt), key...)
}

func encodeSpilledRequestKey(id api.RequestID) []byte {
	return append([]byte{prefixSpilledRequest}, id[:]...)
}

// span is the keys in [lower, upper).
type span struct{ lower, upper []byte }

func (s span) contains(key []byte) bool {
	return bytes.Compare(s.lower, key) <= 0 && bytes.Compare(key, s.upper) < 0
}

// newPrefixSpan returns the keys that start with prefix, whose first byte is below 0xff.
func newPrefixSpan(prefix ...byte) span {
	length := len(prefix)
	for prefix[length-1] == 0xff {
		length--
	}
	return span{prefix, append(prefix[:length-1:length-1], prefix[length-1]+1)}
}

func newTableSpan(prefix byte, table api.TableID) span {
	return newPrefixSpan(encodeTableKey(prefix, table, nil)...)
}

// getSuccessor returns a new slice that holds the smallest key above key.
func getSuccessor(key []byte) []byte { return append(key[:len(key):len(key)], 0) }

// checkRecord reports a stored record that reader could not decode as corruption.
func checkRecord(reader *wire.Reader, recordName string) error {
	if err := reader.Err(); err != nil {
		return fmt.Errorf("%w: store %s: %w", storage.ErrCorrupt, recordName, err)
	}
	return nil
}

func appendRowHeader(buffer []byte, version api.Position, expiresAt int64) []byte {
	return wire.AppendInt(wire.AppendPosition(buffer, version), expiresAt)
}

// decodeRow decodes a row or a tombstone. The result aliases data.
func decodeRow(data []byte) (storage.Value, error) {
	reader := wire.NewReader(data)
	value := storage.Value{Found: true, Version: reader.Position(), ExpiresAt: reader.Int(), Data: reader.Rest()}
	return value, checkRecord(reader, "row")
}

// progress is written with every group of applied frames.
type progress struct {
	applied api.Position
	// frameMillis is the wall-clock time of the last applied frame.
	frameMillis int64
	// clockMillis is the retention clock: the time that has passed according to the frames, without
	// wall-clock jumps and differences between leaders' clocks.
	clockMillis int64
}

func (p *progress) encode() []byte {
	return wire.AppendInt(wire.AppendInt(wire.AppendPosition([]byte{formatVersion}, p.applied), p.frameMillis), p.clockMillis)
}

func (p *progress) decode(data []byte) error {
	reader := wire.NewReader(data)
	if version := reader.Byte(); version != formatVersion {
		return fmt.Errorf("store has format version %d, expected %d", version, formatVersion)
	}
	*p = progress{reader.Position(), reader.Int(), reader.Int()}
	return checkRecord(reader, "progress record")
}

func readProgress(source reader) (result progress, err error) {
	err = source.get(progressKey, result.decode)
	return result, err
}

// catalog is an entry.Catalog whose lists are sorted.
type catalog entry.Catalog

func (c *catalog) encode() []byte {
	return wire.AppendList(wire.AppendList(wire.AppendUint(nil, uint64(c.NextTable)), c.Live), c.Fenced)
}

func (c *catalog) decode(data []byte) error {
	reader := wire.NewReader(data)
	c.NextTable, c.Live, c.Fenced = api.TableID(reader.Uint()), wire.ReadList[api.TableID](reader), wire.ReadList[api.TableID](reader)
	return checkRecord(reader, "catalog")
}

// Flags of a request record: id[16] | flags u8 | index - previous record's index | [version] | [results].
// A record without a version has the previous record's epoch and its own index.
const (
	requestAborted = 1 << iota
	requestHasVersion
	requestHasResults
)

// requestCodec encodes or decodes consecutive request records. The zero value starts a block.
type requestCodec struct{ index, epoch uint64 }

func (c *requestCodec) appendRecord(buffer []byte, id api.RequestID, record storage.RequestRecord) []byte {
	flagsOffset := len(buffer) + len(id)
	buffer = wire.AppendUint(append(append(buffer, id[:]...), 0), record.Index-c.index)
	if record.Aborted {
		buffer[flagsOffset] |= requestAborted
	}
	if record.Version != (api.Position{Epoch: c.epoch, Index: record.Index}) {
		buffer[flagsOffset] |= requestHasVersion
		buffer = wire.AppendPosition(buffer, record.Version)
	}
	if len(record.Results) > 0 {
		buffer[flagsOffset] |= requestHasResults
		buffer = wire.AppendList(buffer, record.Results)
	}
	c.index, c.epoch = record.Index, record.Version.Epoch
	return buffer
}

func (c *requestCodec) readRecord(reader *wire.Reader) (id api.RequestID, record storage.RequestRecord) {
	copy(id[:], reader.Fixed(len(id)))
	flags := reader.Byte()
	c.index += reader.Uint()
	record = storage.RequestRecord{
		Found: true, Aborted: flags&requestAborted != 0, Index: c.index, Version: api.Position{Epoch: c.epoch, Index: c.index},
	}
	if flags&requestHasVersion != 0 {
		record.Version = reader.Position()
		c.epoch = record.Version.Epoch
	}
	if flags&requestHasResults != 0 {
		record.Results = wire.ReadList[int64](reader)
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
