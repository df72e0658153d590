package entry

import (
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/wire"
)

// minWriteBytes is the size of an encoded Write with an empty key and value.
const minWriteBytes = 5

func appendEntry(buffer []byte, e *Entry) []byte {
	buffer = append(buffer, byte(e.Kind))
	switch e.Kind {
	case KindNoop, KindDigest:
		return buffer
	case KindCatalog:
		buffer = wire.AppendUint(buffer, uint64(e.Catalog.NextTable))
		return wire.AppendList(wire.AppendList(buffer, e.Catalog.Live), e.Catalog.Fenced)
	case KindMerged:
		buffer = wire.AppendPosition(buffer, e.Version)
	case KindWrite:
		buffer = wire.AppendList(wire.AppendList(buffer, e.Dependencies), e.WeakRules)
	}
	buffer = wire.AppendList(append(buffer, e.ID[:]...), e.Results)
	buffer = wire.AppendUint(buffer, uint64(len(e.Writes)))
	for i := range e.Writes {
		write := &e.Writes[i]
		buffer = wire.AppendBool(wire.AppendUint(buffer, uint64(write.Table)), write.Delete)
		buffer = wire.AppendInt(wire.AppendBytes(wire.AppendBytes(buffer, write.Key), write.Value), write.ExpiresAt)
	}
	return buffer
}

func (d *Decoder) readEntry(reader *wire.Reader, e *Entry) {
	*e = Entry{Kind: Kind(reader.Byte())}
	switch e.Kind {
	case KindNoop, KindDigest:
		return
	case KindCatalog:
		e.Catalog = &Catalog{api.TableID(reader.Uint()), wire.ReadList[api.TableID](reader), wire.ReadList[api.TableID](reader)}
		return
	case KindMerged:
		e.Version = reader.Position()
	case KindWrite:
		e.Dependencies, e.WeakRules = wire.ReadList[uint64](reader), wire.ReadList[uint64](reader)
	default:
		reader.Fail()
	}
	copy(e.ID[:], reader.Fixed(len(e.ID)))
	e.Results = wire.ReadList[int64](reader)
	start := len(d.writes)
	for range reader.Count(minWriteBytes) {
		d.writes = append(d.writes, Write{api.TableID(reader.Uint()), reader.Bool(), reader.Bytes(), reader.Bytes(), reader.Int()})
	}
	e.Writes = slices.Clip(d.writes[start:])
}

// EstimateSize returns an upper bound on the entry's encoded size, excluding a Catalog.
func (e *Entry) EstimateSize() int {
	size := 48 + 10*(len(e.Results)+len(e.Dependencies)+len(e.WeakRules))
	for i := range e.Writes {
		size += 24 + len(e.Writes[i].Key) + len(e.Writes[i].Value)
	}
	return size
}
