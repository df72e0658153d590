package metadata

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/tervola/quorate/internal/api"
)

// Every key of a lost-write table names its user, so a router can be confined to the rows of its own.
//
//	key = kind subject[17] user 0x00 suffix
//
// Package lostwrite defines the values.
const (
	// LostKindReport ends the report of the gateway in its subject.
	LostKindReport = 'g'
	// LostKindID finds a write by its request ID.
	LostKindID = 'i'
	// LostKindResubmission is written by the transaction that repeats the write with its request ID.
	LostKindResubmission = 'r'
	// LostKindWrite is a chunk of the write at the index in its subject.
	LostKindWrite = 'w'

	lostUserOffset = 18
)

func encodeLostKey(kind byte, subject []byte, user string) []byte {
	key := make([]byte, lostUserOffset, lostUserOffset+len(user)+1)
	key[0] = kind
	copy(key[1:], subject)
	return append(append(key, user...), 0)
}

// EncodeReportKey returns the key of kind LostKindReport.
func (g *Gateway) EncodeReportKey() []byte {
	subject := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{byte(g.Node)}, g.Router), g.Run)
	return encodeLostKey(LostKindReport, subject, g.User)
}

// EncodeLostIDKey returns a key of kind LostKindID or LostKindResubmission.
func EncodeLostIDKey(kind byte, id api.RequestID, user string) []byte {
	return encodeLostKey(kind, id[:], user)
}

// EncodeLostWritePrefix returns a key of kind LostKindWrite without its suffix. Such keys ascend with index.
func EncodeLostWritePrefix(index uint64, user string) []byte {
	return encodeLostKey(LostKindWrite, binary.BigEndian.AppendUint64(nil, index), user)
}

// LostKey is a decoded key. Index is valid for LostKindWrite.
type LostKey struct {
	Kind   byte
	Index  uint64
	User   string
	Suffix []byte
}

// DecodeLostKey splits key. The result aliases it.
func DecodeLostKey(key []byte) (decoded LostKey, isValid bool) {
	if len(key) <= lostUserOffset {
		return LostKey{}, false
	}
	user, suffix, isValid := bytes.Cut(key[lostUserOffset:], []byte{0})
	return LostKey{key[0], binary.BigEndian.Uint64(key[1:]), string(user), suffix}, isValid
}

// IsOwnReport reports whether request only stores a gateway's rows of its own user, in one lost-write table.
func IsOwnReport(request *api.Request) bool {
	if request.Kind != api.KindWrite || len(request.Operations) == 0 {
		return false
	}
	table := request.Operations[0].Table
	isForeign := func(operation api.Operation) bool {
		key, isValid := DecodeLostKey(operation.Key)
		isOwnRow := isValid && key.User == request.User && key.Kind != LostKindResubmission
		isPlainPut := operation.Kind == api.OpPut && !operation.ReadsKey() && operation.TTLSeconds == 0
		// A value that fails to decompress would fail the scan of every user's writes.
		mayBeCompressed := len(operation.Value) > 0 && operation.Value[0] == api.StoredFormMarker
		return !bytes.Equal(operation.Table, table) || !isOwnRow || !isPlainPut || mayBeCompressed
	}
	return bytes.HasPrefix(table, []byte(lostWriteTablePrefix)) && !slices.ContainsFunc(request.Operations, isForeign)
}

// IsRouterReport is IsOwnReport for a table that awaits a router that may serve the user. Package linkserver checks
// that it is the sender.
func (s *State) IsRouterReport(request *api.Request) bool {
	return IsOwnReport(request) && slices.ContainsFunc(s.ListReporters(), func(g Gateway) bool {
		isOfUser := g.Router != 0 && (g.User == request.User || !g.IsSingleUser())
		return isOfUser && FormatLostWriteTableName(g.Epoch) == string(request.Operations[0].Table)
	})
}

// maxLastRowBytes bounds the value that ends a report.
const maxLastRowBytes = 16

// IsLastRow reports whether operations have only the row that ends g's report.
func (g *Gateway) IsLastRow(operations []api.Operation) bool {
	return len(operations) == 1 && bytes.Equal(operations[0].Key, g.EncodeReportKey()) &&
		len(operations[0].Value) <= maxLastRowBytes
}

// IsLostWriteTableName reports whether name is a result of FormatLostWriteTableName.
func IsLostWriteTableName(name []byte) bool {
	return bytes.HasPrefix(name, []byte(lostWriteTablePrefix))
}
