package logentry

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/wire"
)

// Conflict is a failed condition. It outlives the rows that it concerns, so it holds no key and no text of a value.
type Conflict struct {
	api.Conflict
	Cause string
	// IsOriginal is false in the copy of a suspended entry, and in every entry of release 0.2.0.
	IsOriginal bool
}

// originalFlag is Conflict.IsOriginal in the byte of the reason.
const originalFlag = 0x80

// AppendConflict appends operation | reason u8 | cause.
func AppendConflict(buffer []byte, conflict *Conflict) []byte {
	buffer = wire.AppendUint(buffer, uint64(conflict.Operation))
	buffer = append(buffer, byte(conflict.Reason))
	if conflict.IsOriginal {
		buffer[len(buffer)-1] |= originalFlag
	}
	return wire.AppendBytes(buffer, conflict.Cause)
}

// ReadConflict reads what AppendConflict appends. The result does not alias the reader's data.
func ReadConflict(reader *wire.Reader) *Conflict {
	operation, flagged := reader.Uint(), reader.Byte()
	reason, isOriginal := api.ConflictReason(flagged&^originalFlag), flagged&originalFlag != 0
	if operation > api.MaxOperations || reason >= api.ConflictReasonCount {
		reader.Fail()
	}
	return &Conflict{api.Conflict{Operation: int(operation), Reason: reason}, string(reader.Bytes()), isOriginal}
}

// appendOutcome appends the fields of a KindConflict or KindCancel entry.
func appendOutcome(buffer []byte, e *Entry) []byte {
	buffer = wire.AppendList(buffer, e.Dependencies)
	buffer = append(buffer, e.ID[:]...)
	if e.Kind == KindCancel {
		return buffer
	}
	buffer = wire.AppendFixed64(buffer, e.Fingerprint)
	buffer = wire.AppendBool(buffer, e.IsLaterConflict)
	return AppendConflict(buffer, e.Conflict)
}

func readOutcome(reader *wire.Reader, e *Entry) {
	e.Dependencies = wire.ReadList[uint64](reader)
	copy(e.ID[:], reader.Fixed(len(e.ID)))
	if e.Kind == KindCancel {
		return
	}
	e.Fingerprint = reader.Fixed64()
	e.IsLaterConflict = reader.Bool()
	e.Conflict = ReadConflict(reader)
}
