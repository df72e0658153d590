// Package lostwrite defines the values of a lost-write table, whose keys package metadata defines.
//
//	report       = version omitted_index
//	id           = version index [is_unused]
//	resubmission = version index newer_key_hashes:list changed_sum_key_hashes:list [run:u64 [newer_version...]]
//	write chunk  = version part                 the key's suffix is record_hash:u64 chunk_number:u8
//	receipt      = version                      a chunk's key without a suffix
//	record       = unix_millis id[16] id_text is_generated fingerprint:u64 scope rule operation_count operation... results:list
//	               [table_ids:list [is_abridged [zero_bases]]]
//
// An operation is encoded as in package forward, with its value uncompressed. The fields in brackets are written from
// cluster version 4 on, is_abridged from version 5 on, and zero_bases and newer_version, a position for each newer key,
// from version 6 on.
package lostwrite

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/wire"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/metadata"
)

const (
	formatVersion     = 1
	minOperationBytes = 4
	// chunkBytes keeps a row below api.MaxValueBytes. maxRecordBytes fits the largest transaction.
	chunkBytes     = 512 << 10
	maxRecordBytes = 2 * api.MaxTransactionBytes
	suffixBytes    = 9
)

// Record is an acknowledged write. Its user and its index are in the key.
type Record struct {
	// UnixMillis is the gateway's wall time at the receipt.
	UnixMillis int64
	ID         api.RequestID
	IDText     []byte
	// IsGenerated says that the gateway chose the ID, so no client can repeat it.
	IsGenerated bool
	Fingerprint uint64
	Scope       []byte
	// Rule is what the receipt names.
	Rule       string
	Operations []api.Operation
	// Results holds the sum of each ADD, as in the receipt.
	Results   []int64
	ZeroBases api.ZeroBases
	// IsAbridged says that the operations lack their values, patches and IF conditions, or that only an OUTCOME or a CANCEL has acknowledged the write,
	// and there are no Operations.
	IsAbridged bool
}

// IsOfQuery reports whether the record comes from an OUTCOME or a CANCEL.
func (r *Record) IsOfQuery() bool { return r.IsAbridged && len(r.Operations) == 0 }

// Encode returns the record with one allocation.
func (r *Record) Encode() []byte {
	size := 64 + len(r.IDText) + len(r.Scope) + len(r.Rule) + len(r.ZeroBases) + binary.MaxVarintLen64*len(r.Results)
	for i := range r.Operations {
		size += forward.EstimateOperationSize(&r.Operations[i])
	}
	buffer := append(wire.AppendInt(make([]byte, 0, size), r.UnixMillis), r.ID[:]...)
	buffer = wire.AppendFixed64(wire.AppendBool(wire.AppendBytes(buffer, r.IDText), r.IsGenerated), r.Fingerprint)
	buffer = wire.AppendUint(wire.AppendBytes(wire.AppendBytes(buffer, r.Scope), r.Rule), uint64(len(r.Operations)))
	for i := range r.Operations {
		buffer = forward.AppendOperation(buffer, &r.Operations[i])
	}
	buffer = wire.AppendList(buffer, r.Results)
	if r.IsAbridged || r.ZeroBases != "" {
		buffer = wire.AppendBool(wire.AppendList[api.TableID](buffer, nil), r.IsAbridged)
	}
	if r.ZeroBases != "" {
		buffer = wire.AppendBytes(buffer, string(r.ZeroBases))
	}
	return buffer
}

// AbridgeRecord returns an encoded record without its values, and without spare capacity. It returns data itself if
// that has no value or is invalid.
func AbridgeRecord(data []byte) []byte {
	record, err := DecodeRecord(data)
	if err != nil || !slices.ContainsFunc(record.Operations, hasValues) {
		return data
	}
	for i := range record.Operations {
		record.Operations[i].Value, record.Operations[i].FieldConditions = nil, nil
	}
	record.IsAbridged = true
	return bytes.Clone(record.Encode())
}

func hasValues(operation api.Operation) bool {
	return len(operation.Value)+len(operation.FieldConditions) > 0
}

// DecodeRecord decodes and validates a record. The result aliases data.
func DecodeRecord(data []byte) (record Record, err error) {
	reader := wire.NewReader(data)
	record.UnixMillis = reader.Int()
	copy(record.ID[:], reader.Fixed(len(record.ID)))
	record.IDText = reader.OptionalBytes()
	record.IsGenerated = reader.Bool()
	record.Fingerprint = reader.Fixed64()
	record.Scope = reader.OptionalBytes()
	record.Rule = string(reader.Bytes())
	record.Operations = make([]api.Operation, min(reader.Count(minOperationBytes), api.MaxOperations))
	for i := range record.Operations {
		forward.ReadOperation(reader, &record.Operations[i])
	}
	record.Results = wire.ReadList[int64](reader)
	if reader.Len() > 0 {
		wire.ReadList[api.TableID](reader) // A stored record may end with its tables' IDs, which nothing uses.
	}
	record.IsAbridged = reader.Len() > 0 && reader.Bool()
	if reader.Len() > 0 {
		record.ZeroBases = api.ZeroBases(reader.Bytes())
	}
	request := api.Request{Kind: api.KindWrite, Scope: record.Scope, Operations: record.Operations}
	isValid := record.IsOfQuery() || (request.ValidateStored() == nil && record.Fingerprint != 0)
	if !isValid || record.ID == (api.RequestID{}) {
		reader.Fail()
	}
	return record, reader.Err()
}

// AppendRows appends the puts that store the write of user at index. Their Table is not set.
func AppendRows(puts []api.Operation, index uint64, user string, record *Record) []api.Operation {
	// A report can end after any row, and OUTCOME must find every write that is listed.
	idKey := metadata.EncodeLostIDKey(metadata.LostKindID, record.ID, user)
	puts = append(puts, api.Operation{Key: idKey, Value: EncodeIndex(index)})
	data := record.Encode()
	prefix := binary.BigEndian.AppendUint64(metadata.EncodeLostWritePrefix(index, user), xxh3.Hash(data))
	number := byte(0)
	for chunk := range slices.Chunk(data, chunkBytes) {
		key, value := append(slices.Clip(prefix), number), append([]byte{formatVersion}, chunk...)
		puts = append(puts, api.Operation{Key: key, Value: value})
		number++
	}
	return puts
}

// FindOperations returns the operations of the write whose rows of AppendRows begin puts, or nil if puts lacks a part
// of its record.
func FindOperations(puts []api.Operation) []api.Operation {
	var assembler Assembler
	for _, put := range puts[1:] {
		key, isValid := metadata.DecodeLostKey(put.Key)
		if !isValid || key.Kind == metadata.LostKindID {
			break
		}
		if data := assembler.AddChunk(key.Suffix, put.Value); data != nil {
			if record, err := DecodeRecord(data); err == nil && record.ID == api.RequestID(puts[0].Key[1:]) {
				return record.Operations
			}
			break
		}
	}
	return nil
}

// NewReceiptRow returns the put that says that user has a receipt for the write at index, from a gateway that lacks
// its record. Its Table is not set.
func NewReceiptRow(index uint64, user string) api.Operation {
	return api.Operation{Key: metadata.EncodeLostWritePrefix(index, user), Value: []byte{formatVersion}}
}

// Assembler joins the chunks of records, which it gets in key order. The zero value is ready.
type Assembler struct {
	hash, data []byte
}

// AddChunk returns the encoded record if this chunk completes it, and otherwise nil. Two gateways may store one write,
// and a report may end between two chunks, so only the hash shows that a record is whole.
func (a *Assembler) AddChunk(suffix, value []byte) []byte {
	if len(suffix) != suffixBytes || len(value) == 0 || value[0] != formatVersion {
		return nil
	}
	hash, number := suffix[:suffixBytes-1], suffix[suffixBytes-1]
	if number == 0 || !bytes.Equal(hash, a.hash) || len(a.data) > maxRecordBytes {
		a.hash = hash
		a.data = nil
	}
	a.data = append(a.data, value[1:]...)
	if xxh3.Hash(a.data) != binary.BigEndian.Uint64(hash) {
		return nil
	}
	return a.data
}

// EncodeIndex returns the value of a report row or an ID row.
func EncodeIndex(index uint64) []byte { return wire.AppendUint([]byte{formatVersion}, index) }

// DecodeIndex is the inverse of EncodeIndex.
func DecodeIndex(value []byte) (index uint64, err error) {
	reader := wire.NewReader(value)
	index = readIndex(reader)
	return index, reader.Err()
}

// EncodeUnusedID returns the value of an ID row whose request ID has had no logged attempt since its write was lost.
func EncodeUnusedID(index uint64) []byte { return wire.AppendBool(EncodeIndex(index), true) }

// DecodeID decodes the value of an ID row.
func DecodeID(value []byte) (index uint64, isUnused bool, err error) {
	reader := wire.NewReader(value)
	index = readIndex(reader)
	isUnused = reader.Len() > 0 && reader.Bool()
	err = reader.Err()
	return index, isUnused && err == nil, err
}

// DecodeLostIndex returns the index of the lost write from the value of an ID row or a resubmission row.
func DecodeLostIndex(value []byte) (index uint64, isValid bool) {
	index = readIndex(wire.NewReader(value))
	return index, index != 0
}

func readIndex(reader *wire.Reader) uint64 {
	if reader.Byte() != formatVersion {
		reader.Fail()
	}
	return reader.Uint()
}

// Resubmission is the value of a resubmission row.
type Resubmission struct {
	LostIndex uint64
	// NewerKeyHashes identifies the counters that had changed since the loss, and to which it has added.
	NewerKeyHashes []uint64
	// ChangedSumKeyHashes identifies the other counters whose sums differ from those of the lost write, because an
	// earlier lost write was skipped or is not listed. It also has the rows whose patches may have had other results.
	ChangedSumKeyHashes []uint64
	// Run is 0, or a random number that tells concurrent resubmissions of one write apart.
	Run uint64
	// NewerVersions is empty, or has an element for each of NewerKeyHashes: the counter's last version that may follow the
	// lost write in the original order. It is zero if an unknown ADD may have followed that version.
	NewerVersions []api.Position
}

// Encode returns the row's value.
func (r *Resubmission) Encode() []byte {
	value := wire.AppendList(wire.AppendList(EncodeIndex(r.LostIndex), r.NewerKeyHashes), r.ChangedSumKeyHashes)
	if r.Run != 0 || len(r.NewerVersions) > 0 {
		value = wire.AppendFixed64(value, r.Run)
	}
	for _, version := range r.NewerVersions {
		value = wire.AppendPosition(value, version)
	}
	return value
}

// DecodeResubmission is the inverse of Resubmission.Encode.
func DecodeResubmission(value []byte) (Resubmission, error) {
	reader := wire.NewReader(value)
	decoded := Resubmission{readIndex(reader), wire.ReadList[uint64](reader), wire.ReadList[uint64](reader), 0, nil}
	if reader.Len() > 0 {
		decoded.Run = reader.Fixed64()
	}
	if reader.Len() > 0 {
		for range decoded.NewerKeyHashes {
			decoded.NewerVersions = append(decoded.NewerVersions, reader.Position())
		}
	}
	return decoded, reader.Err()
}
