package forward

import (
	"math"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/wire"
	"github.com/tervola/quorate/internal/codec/storedvalue"
)

// Hints travel on host.ChannelRequest, after the request batch that announces them.
//
//	hints = marker version router run number sequence first_request end_request applied hint_count hint...
//	hint  = request operation table found [version_only version expires_at value]
const (
	// hintsMarker is no formatVersion.
	hintsMarker  = 0xff
	minHintBytes = 4
	// MaxHintedOperations is the size of the largest transaction that gets hints.
	MaxHintedOperations = 16
)

// Hints are point reads that a gateway made in its own store, so that the leader need not make them.
type Hints struct {
	// Stream and Sequence name the request batch.
	Stream   StreamID
	Sequence uint64
	// The requests at offsets in [FirstRequest, EndRequest) get no further hint.
	FirstRequest, EndRequest int
	// Applied is where the gateway's store stood before the first read. The leader uses only the reads of
	// keys that have no later write.
	Applied api.Position
	Reads   []Hint
}

// Hint is the stored state of the key of one operation, or of one GET.
type Hint struct {
	// Request and Operation are offsets in the batch and in the request. Operation is 0 for a GET.
	Request, Operation int
	Table              api.TableID
	// VersionOnly says that Value.Data is omitted.
	VersionOnly bool
	Value       storedvalue.Value
}

// IsHints tells encoded Hints from an encoded RequestBatch.
func IsHints(payload []byte) bool { return len(payload) > 0 && payload[0] == hintsMarker }

// EncodeHints encodes hints. It keeps no reference to them.
func EncodeHints(hints *Hints) []byte {
	buffer := append(make([]byte, 0, maxHeaderBytes+128*len(hints.Reads)), hintsMarker)
	buffer = wire.AppendUint(appendHeader(buffer, hints.Stream), hints.Sequence)
	buffer = wire.AppendUint(wire.AppendUint(buffer, uint64(hints.FirstRequest)), uint64(hints.EndRequest))
	buffer = wire.AppendUint(wire.AppendPosition(buffer, hints.Applied), uint64(len(hints.Reads)))
	for i := range hints.Reads {
		hint := &hints.Reads[i]
		buffer = wire.AppendUint(wire.AppendUint(buffer, uint64(hint.Request)), uint64(hint.Operation))
		buffer = wire.AppendBool(wire.AppendUint(buffer, uint64(hint.Table)), hint.Value.Found)
		if hint.Value.Found {
			buffer = wire.AppendPosition(wire.AppendBool(buffer, hint.VersionOnly), hint.Value.Version)
			buffer = wire.AppendBytes(wire.AppendInt(buffer, hint.Value.ExpiresAt), hint.Value.Data)
		}
	}
	return buffer
}

// DecodeHints decodes hints, whose offsets are not negative but may exceed their batch. The result aliases payload.
func DecodeHints(payload []byte) (Hints, error) {
	reader := wire.NewReader(payload)
	if reader.Byte() != hintsMarker {
		return Hints{}, wire.ErrMalformed
	}
	stream, err := readHeader(reader)
	if err != nil {
		return Hints{}, err
	}
	hints := Hints{
		Stream: stream, Sequence: reader.Uint(), FirstRequest: readOffset(reader), EndRequest: readOffset(reader),
		Applied: reader.Position(), Reads: make([]Hint, reader.Count(minHintBytes)),
	}
	for i := range hints.Reads {
		hint := &hints.Reads[i]
		hint.Request, hint.Operation, hint.Table = readOffset(reader), readOffset(reader), api.TableID(reader.Uint())
		hint.Value.Found = reader.Bool()
		if hint.Value.Found {
			hint.VersionOnly, hint.Value.Version = reader.Bool(), reader.Position()
			hint.Value.ExpiresAt, hint.Value.Data = reader.Int(), reader.Bytes()
		}
	}
	return hints, reader.Err()
}

func readOffset(reader *wire.Reader) int { return int(min(reader.Uint(), math.MaxInt32)) }
