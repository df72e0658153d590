package index

import "github.com/tervola/quorate/internal/base/wire"

// ProgressKey is the key of the row that holds a Progress. It precedes every entry.
var ProgressKey = []byte{0}

// Progress says how far the build of an index has come. It is written together with the entries that it describes, so it
// is true of every state, and a new leader or a restored cluster continues from it. The zero value is a build's start.
type Progress struct {
	// IsReady says that the index has the entries of all rows. Otherwise it has at least those of the rows before NextKey.
	IsReady bool
	NextKey []byte
	// RowCount counts the scanned rows, and Percent estimates their part of the table.
	RowCount uint64
	Percent  uint8
}

// Encode returns the value of the row.
func (p *Progress) Encode() []byte {
	return append(wire.AppendUint(append(wire.AppendBool(nil, p.IsReady), p.Percent), p.RowCount), p.NextKey...)
}

// DecodeProgress returns the zero Progress for the empty value of an absent row. The result shares the memory of value.
func DecodeProgress(value []byte) Progress {
	reader := wire.NewReader(value)
	return Progress{IsReady: reader.Bool(), Percent: reader.Byte(), RowCount: reader.Uint(), NextKey: reader.Rest()}
}
