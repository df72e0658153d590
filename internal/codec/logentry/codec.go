package logentry

import (
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/wire"
)

// minWriteBytes is the size of an encoded Write with an empty key and value.
const minWriteBytes = 5

// appendEntries appends the entries of one frame.
func appendEntries(buffer []byte, version byte, entries []*Entry) []byte {
	users := make(frameUsers, 0, 16)
	for _, e := range entries {
		buffer = appendFields(buffer, version, e)
		if e.Kind == KindWrite || e.Kind == KindMerged || e.Kind == KindResumed {
			buffer, users = users.appendUser(buffer, e.User)
		}
	}
	return buffer
}

// kindExtendedCatalog encodes a KindCatalog whose Resubmittable is not empty.
const kindExtendedCatalog Kind = 0x80 | KindCatalog

// AppendTo appends the catalog, without Resubmittable if that is empty.
func (c *Catalog) AppendTo(buffer []byte) []byte {
	buffer = wire.AppendList(wire.AppendList(wire.AppendUint(buffer, uint64(c.NextTable)), c.Live), c.Fenced)
	if len(c.Resubmittable) == 0 {
		return buffer
	}
	return wire.AppendList(buffer, c.Resubmittable)
}

// ReadCatalog reads the fields before Resubmittable.
func ReadCatalog(reader *wire.Reader) Catalog {
	return Catalog{
		NextTable: api.TableID(reader.Uint()), Live: wire.ReadList[api.TableID](reader),
		Fenced: wire.ReadList[api.TableID](reader),
	}
}

// appendFields appends e without its User.
func appendFields(buffer []byte, version byte, e *Entry) []byte {
	buffer = append(buffer, byte(e.Kind))
	switch e.Kind {
	case KindNoop, KindDigest:
		return buffer
	case KindCatalog:
		if len(e.Catalog.Resubmittable) > 0 {
			buffer[len(buffer)-1] = byte(kindExtendedCatalog)
		}
		return e.Catalog.AppendTo(buffer)
	case KindConflict, KindCancel:
		return appendOutcome(buffer, e)
	case KindSnapshot:
		return appendSnapshots(buffer, e.Snapshots)
	case KindMerged, KindResumed:
		buffer = wire.AppendPosition(buffer, e.Version)
	case KindWrite:
		buffer = wire.AppendList(wire.AppendList(buffer, e.Dependencies), e.WeakRules)
		buffer = wire.AppendBool(buffer, e.NeedsDecision)
		if e.NeedsDecision {
			buffer = appendProof(buffer, e.Proof)
		}
	}
	buffer = wire.AppendFixed64(append(buffer, e.ID[:]...), e.Fingerprint)
	buffer = wire.AppendList(wire.AppendUint(buffer, uint64(e.Origin)), e.Results)
	if version > indexFormatVersion && len(e.Results) > 0 {
		buffer = wire.AppendBytes(buffer, string(e.ZeroBases))
	}
	buffer = wire.AppendUint(buffer, uint64(len(e.Writes)))
	for i := range e.Writes {
		write := &e.Writes[i]
		buffer = append(wire.AppendUint(buffer, uint64(write.Table)), encodeWriteKind(write))
		buffer = wire.AppendInt(wire.AppendBytes(wire.AppendBytes(buffer, write.Key), write.Value), write.ExpiresAt)
	}
	return buffer
}

// Values of the byte that follows a Write's table.
const (
	writeKindPut = iota
	writeKindDelete
	writeKindCounter
	writeKindIndexPut
	writeKindIndexDelete
)

func encodeWriteKind(write *Write) byte {
	switch {
	case write.IsIndexEntry && write.Delete:
		return writeKindIndexDelete
	case write.IsIndexEntry:
		return writeKindIndexPut
	case write.Delete:
		return writeKindDelete
	case write.ReplacesCounter:
		return writeKindCounter
	default:
		return writeKindPut
	}
}

func (d *Decoder) readEntry(reader *wire.Reader, version byte, e *Entry) {
	*e = Entry{}
	e.Kind = Kind(reader.Byte())
	switch e.Kind {
	case KindNoop, KindDigest:
		return
	case KindCatalog, kindExtendedCatalog:
		e.Catalog = new(ReadCatalog(reader))
		if e.Kind == kindExtendedCatalog {
			e.Kind = KindCatalog
			e.Catalog.Resubmittable = wire.ReadList[api.TableID](reader)
		}
		return
	case KindConflict, KindCancel:
		readOutcome(reader, e)
		return
	case KindSnapshot:
		e.Snapshots = readSnapshots(reader)
		return
	case KindMerged, KindResumed:
		e.Version = reader.Position()
	case KindWrite:
		e.Dependencies = wire.ReadList[uint64](reader)
		e.WeakRules = wire.ReadList[uint64](reader)
		if version == stepsFormatVersion {
			reader.Bytes() // Its leader acknowledged it without a decision.
		} else if version > stepsFormatVersion {
			e.NeedsDecision = reader.Bool()
		}
		if e.NeedsDecision {
			e.Proof = readProof(reader)
		}
	default:
		reader.Fail()
	}
	copy(e.ID[:], reader.Fixed(len(e.ID)))
	if version > firstFormatVersion {
		e.Fingerprint = reader.Fixed64()
		e.Origin = uint32(reader.Uint())
	}
	e.Results = wire.ReadListInto(reader, &d.results)
	if version > indexFormatVersion && len(e.Results) > 0 {
		e.ZeroBases = api.ZeroBases(reader.Bytes())
	}
	start := len(d.writes)
	for range reader.Count(minWriteBytes) {
		d.writes = append(d.writes, Write{})
		write := &d.writes[len(d.writes)-1]
		write.Table = api.TableID(reader.Uint())
		kind := reader.Byte()
		write.ReplacesCounter = kind == writeKindCounter
		write.IsIndexEntry = kind == writeKindIndexPut || kind == writeKindIndexDelete
		write.Delete = kind == writeKindDelete || kind == writeKindIndexDelete
		write.Key = reader.Bytes()
		write.Value = reader.Bytes()
		write.ExpiresAt = reader.Int()
	}
	e.Writes = slices.Clip(d.writes[start:])
	if version > stepsFormatVersion {
		e.User = d.readUser(reader)
	}
}

func appendProof(buffer []byte, proof *Proof) []byte {
	if proof == nil {
		return append(buffer, 0)
	}
	return wire.AppendUint(append(buffer, proof.Count), uint64(proof.Nodes))
}

func readProof(reader *wire.Reader) *Proof {
	count := reader.Byte()
	if count == 0 {
		return nil
	}
	return &Proof{Count: count, Nodes: api.NodeSet(reader.Uint())}
}

// EstimateSize returns an upper bound on the entry's encoded size, excluding a Catalog.
func (e *Entry) EstimateSize() int {
	size := 70 + len(e.User) + 13*len(e.Results) + 10*(len(e.Dependencies)+len(e.WeakRules))
	if e.NeedsDecision {
		size += 11
	}
	if e.Snapshots != nil {
		size += e.Snapshots.estimateSize()
	}
	if e.Conflict != nil {
		size += len(e.Conflict.Cause)
	}
	for i := range e.Writes {
		size += 24 + len(e.Writes[i].Key) + len(e.Writes[i].Value)
	}
	return size
}
