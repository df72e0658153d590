package forward

import (
	"bytes"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/storage"
	"github.com/tervola/quorate/internal/wire"
)

const minHintBytes = 4

// Hints are point reads that a gateway made in its own store, so that the leader need not make them.
type Hints struct {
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
	Value       storage.Value
}

// EncodeHints returns the optional suffix of an encoded RequestBatch.
func EncodeHints(hints *Hints) []byte {
	buffer := wire.AppendUint(wire.AppendPosition(make([]byte, 0, 128*len(hints.Reads)), hints.Applied), uint64(len(hints.Reads)))
	for i := range hints.Reads {
		hint := &hints.Reads[i]
		buffer = wire.AppendUint(wire.AppendUint(buffer, uint64(hint.Request)), uint64(hint.Operation))
		if buffer = wire.AppendBool(wire.AppendUint(buffer, uint64(hint.Table)), hint.Value.Found); hint.Value.Found {
			buffer = wire.AppendPosition(wire.AppendBool(buffer, hint.VersionOnly), hint.Value.Version)
			buffer = wire.AppendBytes(wire.AppendInt(buffer, hint.Value.ExpiresAt), hint.Value.Data)
		}
	}
	return buffer
}

// detachWrites copies the written keys and values out of their payload. The leader's overlay keeps them, and
// its memory budget does not count the hints that would stay allocated with them.
func detachWrites(requests []api.Request) {
	for i := range requests {
		for j := range requests[i].Operations {
			operation := &requests[i].Operations[j]
			operation.Key, operation.Value = bytes.Clone(operation.Key), bytes.Clone(operation.Value)
		}
	}
}

func decodeHints(suffix []byte, requests []api.Request) (Hints, error) {
	if len(suffix) == 0 {
		return Hints{}, nil
	}
	reader := wire.NewReader(suffix)
	hints := Hints{Applied: reader.Position(), Reads: make([]Hint, reader.Count(minHintBytes))}
	for i := range hints.Reads {
		request, operation := reader.Uint(), reader.Uint()
		if request >= uint64(len(requests)) || operation >= uint64(max(len(requests[request].Operations), 1)) {
			return Hints{}, wire.ErrMalformed
		}
		hint := &hints.Reads[i]
		hint.Request, hint.Operation, hint.Table = int(request), int(operation), api.TableID(reader.Uint())
		if reader.Bool() {
			hint.VersionOnly = reader.Bool()
			hint.Value = storage.Value{Found: true, Version: reader.Position(), ExpiresAt: reader.Int(), Data: reader.Bytes()}
		}
	}
	return hints, reader.Err()
}
