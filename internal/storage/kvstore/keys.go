package kvstore

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/wire"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/storage"
)

// Key layout, format versions 2 and 3. Integers in keys are big-endian; integers in values are varints.
//
//	key                                      value
//	'a' index:u64                            (empty) the entry was aborted or suspended
//	'c'                                      next table, live tables, fenced tables, [resubmittable tables]
//	'e' index:u64                            offsets of a copy's or an intent's writes that have no effect
//	'm' epoch:u64 index:u64                  log index of the copy with that version
//	'p'                                      format version, applied position, frame time, retention clock,
//	                                         retention state (not in version 1, which is upgraded in place)
//	'q' last_index:u64                       retention clock, then a block of request records
//	'r' table:u32 key                        version, expiry time, data; or, in version 3, a rowPointer to that
//	't' table:u32 key                        as a row: a tombstone; see logentry.Catalog, and tombstones.go for its data
//	'w' index:u64                            a frame with the undecided write at that index (intent)
//	'x' table:u32 expires_at:u64 key         (empty) stale unless the row has that expiry time
//	0xff 'c'                                 the row key below which the conversion is complete; absent afterwards
//	0xff 'v'                                 the end of the value log
//
// The spill database is separate and temporary:
//
//	'i' request_id                           entry index, one request record
//	'r' table:u32 key                        entry index, then a row as above, or nothing for a delete
//	'u' index:u64                            the other spill keys that the entry wrote, then an empty key
const (
	firstFormatVersion = 1
	formatVersion      = 2
	// pointerFormatVersion is written once rows may be in the value log.
	pointerFormatVersion = 3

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
	prefixIntent         = 'w'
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
type span struct {
	lower, upper []byte
	// maxStepCount is storage.RangeQuery.MaxStepCount for a scan. It applies to each layer that keeps tombstones.
	maxStepCount int
	// expected lets a scan read its rows together.
	expected scanSize
	// maxValueBytes, if positive, allows a scan to visit a longer value as nil, without loading it.
	maxValueBytes int
}

func (s span) contains(key []byte) bool {
	return bytes.Compare(s.lower, key) <= 0 && bytes.Compare(key, s.upper) < 0
}

// newPrefixSpan returns the keys that start with prefix, whose first byte is below 0xff.
func newPrefixSpan(prefix ...byte) span {
	length := len(prefix)
	for prefix[length-1] == 0xff {
		length--
	}
	return span{lower: prefix, upper: append(prefix[:length-1:length-1], prefix[length-1]+1)}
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
func decodeRow(data []byte) (storedvalue.Value, error) {
	reader := wire.NewReader(data)
	value := storedvalue.Value{Found: true, Version: reader.Position(), ExpiresAt: reader.Int(), Data: reader.Rest()}
	return value, checkRecord(reader, "row")
}

// progress is written with every group of applied frames.
type progress struct {
	applied api.Position
	// frameMillis is the cluster time of the last applied frame.
	frameMillis int64
	// clockMillis is the retention clock: the time that has passed according to the frames, without
	// wall-clock jumps and differences between leaders' clocks.
	clockMillis     int64
	retention       retentionState
	mayHavePointers bool
}

func (p *progress) encode() []byte {
	buffer := []byte{formatVersion}
	if p.mayHavePointers {
		buffer[0] = pointerFormatVersion
	}
	buffer = wire.AppendPosition(buffer, p.applied)
	buffer = wire.AppendInt(wire.AppendInt(buffer, p.frameMillis), p.clockMillis)
	return p.retention.appendTo(buffer)
}

func (p *progress) decode(data []byte) error {
	reader := wire.NewReader(data)
	version := reader.Byte()
	if version < firstFormatVersion || version > pointerFormatVersion {
		return fmt.Errorf("store has format version %d, expected at most %d", version, pointerFormatVersion)
	}
	*p = progress{applied: reader.Position(), frameMillis: reader.Int(), clockMillis: reader.Int()}
	p.mayHavePointers = version == pointerFormatVersion
	if version == firstFormatVersion {
		p.retention = newLegacyRetentionState(p.applied.Index)
	} else {
		p.retention.readFrom(reader)
	}
	return checkRecord(reader, "progress record")
}

// getFormatVersion takes an encoded progress record.
func getFormatVersion(encoded []byte) byte { return wire.NewReader(encoded).Byte() }

func readProgress(source reader) (result progress, err error) {
	err = source.get(progressKey, result.decode)
	return result, err
}

// catalog is an entry.Catalog whose lists are sorted.
type catalog logentry.Catalog

func (c *catalog) encode() []byte {
	return (*logentry.Catalog)(c).AppendTo(nil)
}

func (c *catalog) decode(data []byte) error {
	reader := wire.NewReader(data)
	*c = catalog(logentry.ReadCatalog(reader))
	if reader.Len() > 0 {
		c.Resubmittable = wire.ReadList[api.TableID](reader)
	}
	return checkRecord(reader, "catalog")
}
