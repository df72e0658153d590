package forward

import (
	"math"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/wire"
	"github.com/tervola/quorate/internal/codec/storedvalue"
)

// The leader sends a HintQuery to a replica on host.ChannelHint, and gets Hints back. The first byte is the kind.
//
//	query = 1 epoch sent_at read_count read...
//	read  = request operation table key version_only counter_only max_value_bytes
//	hints = 2 epoch sent_at applied hint_count hint...
//	hint  = request operation found [version_only version expires_at value]
const (
	hintQueryKind, hintsKind = 1, 2
	minHintReadBytes         = 7
	minHintBytes             = 3
	// MaxHintedOperations is the size of the largest transaction that gets hints.
	MaxHintedOperations = 16
)

// HintQuery asks a replica for point reads in its own store, so that the leader need not make them.
type HintQuery struct {
	Epoch uint64
	// SentAt is on the leader's clock.
	SentAt time.Duration
	// The reads of one request are adjacent.
	Reads []HintRead
}

// HintID names the key of one operation, or of one GET.
type HintID struct {
	// Request is unique in the epoch. Operation is an offset in the request, and 0 for a GET.
	Request   uint64
	Operation int
}

// HintRead is one read of a HintQuery.
type HintRead struct {
	HintID
	Table api.TableID
	Key   []byte
	// Options has neither Spilled nor MemoryOnly.
	Options storedvalue.ReadOptions
}

// Hints answers all reads of some requests of a HintQuery.
type Hints struct {
	// Epoch and SentAt are copied from the query.
	Epoch  uint64
	SentAt time.Duration
	// Applied is where the replica's store stood before the first read. The leader uses only the reads of
	// keys that have no later write.
	Applied api.Position
	Reads   []Hint
}

// Hint is the result of a HintRead.
type Hint struct {
	HintID
	// VersionOnly says that Value.Data is omitted.
	VersionOnly bool
	Value       storedvalue.Value
}

// IsHintQuery tells an encoded HintQuery from encoded Hints.
func IsHintQuery(payload []byte) bool { return len(payload) > 0 && payload[0] == hintQueryKind }

// EncodeHintQuery encodes query. It keeps no reference to it.
func EncodeHintQuery(query *HintQuery) []byte {
	buffer := append(make([]byte, 0, maxHeaderBytes+64*len(query.Reads)), hintQueryKind)
	buffer = wire.AppendUint(wire.AppendInt(wire.AppendUint(buffer, query.Epoch), int64(query.SentAt)),
		uint64(len(query.Reads)))
	for i := range query.Reads {
		read := &query.Reads[i]
		buffer = wire.AppendBytes(wire.AppendUint(appendHintID(buffer, read.HintID), uint64(read.Table)), read.Key)
		buffer = wire.AppendBool(wire.AppendBool(buffer, read.Options.VersionOnly), read.Options.CounterOnly)
		buffer = wire.AppendUint(buffer, uint64(read.Options.MaxValueBytes))
	}
	return buffer
}

// DecodeHintQuery decodes a query. The result aliases payload.
func DecodeHintQuery(payload []byte) (HintQuery, error) {
	reader := wire.NewReader(payload)
	if reader.Byte() != hintQueryKind {
		return HintQuery{}, wire.ErrMalformed
	}
	query := HintQuery{
		Epoch: reader.Uint(), SentAt: time.Duration(reader.Int()), Reads: make([]HintRead, reader.Count(minHintReadBytes)),
	}
	for i := range query.Reads {
		query.Reads[i] = HintRead{
			HintID: readHintID(reader), Table: api.TableID(reader.Uint()), Key: reader.Bytes(),
			Options: storedvalue.ReadOptions{
				VersionOnly: reader.Bool(), CounterOnly: reader.Bool(), MaxValueBytes: readOffset(reader),
			},
		}
	}
	return query, reader.Err()
}

// EncodeHints encodes hints. It keeps no reference to them.
func EncodeHints(hints *Hints) []byte {
	buffer := append(make([]byte, 0, maxHeaderBytes+512*len(hints.Reads)), hintsKind)
	buffer = wire.AppendInt(wire.AppendUint(buffer, hints.Epoch), int64(hints.SentAt))
	buffer = wire.AppendUint(wire.AppendPosition(buffer, hints.Applied), uint64(len(hints.Reads)))
	for i := range hints.Reads {
		hint := &hints.Reads[i]
		buffer = wire.AppendBool(appendHintID(buffer, hint.HintID), hint.Value.Found)
		if hint.Value.Found {
			buffer = wire.AppendPosition(wire.AppendBool(buffer, hint.VersionOnly), hint.Value.Version)
			buffer = wire.AppendBytes(wire.AppendInt(buffer, hint.Value.ExpiresAt), hint.Value.Data)
		}
	}
	return buffer
}

// DecodeHints decodes hints, whose Operation is not negative but may exceed their request. The result aliases payload.
func DecodeHints(payload []byte) (Hints, error) {
	reader := wire.NewReader(payload)
	if reader.Byte() != hintsKind {
		return Hints{}, wire.ErrMalformed
	}
	hints := Hints{Epoch: reader.Uint(), SentAt: time.Duration(reader.Int()), Applied: reader.Position()}
	hints.Reads = make([]Hint, reader.Count(minHintBytes))
	for i := range hints.Reads {
		hint := &hints.Reads[i]
		hint.HintID = readHintID(reader)
		hint.Value.Found = reader.Bool()
		if hint.Value.Found {
			hint.VersionOnly = reader.Bool()
			hint.Value.Version = reader.Position()
			hint.Value.ExpiresAt = reader.Int()
			hint.Value.Data = reader.Bytes()
		}
	}
	return hints, reader.Err()
}

func appendHintID(buffer []byte, id HintID) []byte {
	return wire.AppendUint(wire.AppendUint(buffer, id.Request), uint64(id.Operation))
}

func readHintID(reader *wire.Reader) HintID { return HintID{reader.Uint(), readOffset(reader)} }

func readOffset(reader *wire.Reader) int { return int(min(reader.Uint(), math.MaxInt32)) }
