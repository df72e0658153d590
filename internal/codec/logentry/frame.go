package logentry

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/tervola/quorate/internal/base/wire"
)

// Frame format, version 4. Fixed-width integers are little-endian.
//
//	size u32 | crc32c u32 | version u8 | compression u8 | header varints | entries
//
// size counts the whole frame. The checksum covers everything after it. Only the entries are compressed.
// Frames of version 1, which release 0.1 wrote, lack the suspended indexes and some fields of entries.
// Those of version 2, from release 0.2, lack the decided indexes and the users, and have a scope's steps in place of
// NeedsDecision. Those of version 3 lack CatalogSequence, ClockOffsetMillis and Write.ReplacesCounter, and are written
// if all of those are zero.
const (
	firstFormatVersion    = 1
	stepsFormatVersion    = 2
	decisionFormatVersion = 3
	sequenceFormatVersion = 4
	// indexFormatVersion is written only for a frame with a Write.IsIndexEntry, and formatVersion only for one with an
	// Entry.ZeroBases.
	indexFormatVersion = 5
	formatVersion      = 6
	prefixBytes        = 8
	// MaxFrameBytes bounds a frame, and its entries after decompression.
	MaxFrameBytes = 8 << 20
)

// ErrInvalidFrame reports a truncated, damaged or unsupported frame.
var ErrInvalidFrame = errors.New("invalid log frame")

// ErrUnknownVersion is the ErrInvalidFrame of an intact frame from another release.
var ErrUnknownVersion = fmt.Errorf("%w: unsupported format version", ErrInvalidFrame)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// maxHeaderBytes bounds a frame without its entries and the elements of its lists.
const maxHeaderBytes = prefixBytes + 2 + 10*binary.MaxVarintLen64

// EncodeFrame encodes entries, which must not be empty. It derives header.LastIndex.
func EncodeFrame(header Header, entries []*Entry, compression Compression) Frame {
	header.LastIndex = header.FirstIndex + uint64(len(entries)) - 1
	size := maxHeaderBytes + binary.MaxVarintLen64*(len(header.Aborted)+len(header.Suspended)+len(header.Decided))
	version := byte(decisionFormatVersion)
	if header.CatalogSequence != 0 || header.ClockOffsetMillis != 0 {
		version = sequenceFormatVersion
	}
	for _, logEntry := range entries {
		size += logEntry.EstimateSize()
		if logEntry.ZeroBases != "" {
			version = formatVersion
		}
		for i := range logEntry.Writes {
			if write := &logEntry.Writes[i]; write.IsIndexEntry {
				version = max(version, indexFormatVersion)
			} else if write.ReplacesCounter {
				version = max(version, sequenceFormatVersion)
			}
		}
	}
	data := append(make([]byte, prefixBytes, size), version, byte(CompressionNone))
	for _, field := range [...]uint64{header.Epoch, header.FirstIndex, header.LastIndex, header.CommitIndex} {
		data = wire.AppendUint(data, field)
	}
	data = wire.AppendList(wire.AppendInt(data, header.UnixMillis), header.Aborted)
	data = wire.AppendList(wire.AppendList(data, header.Suspended), header.Decided)
	if version >= sequenceFormatVersion {
		data = wire.AppendInt(wire.AppendUint(data, header.CatalogSequence), header.ClockOffsetMillis)
	}
	headerSize := len(data)
	data = appendEntries(data, version, entries)
	if compression != CompressionNone && len(data)-headerSize >= minCompressedBytes {
		data[prefixBytes+1] = byte(compression)
		data = slices.Clone(compression.appendCompressed(data[:headerSize:headerSize], data[headerSize:]))
	}
	binary.LittleEndian.PutUint32(data, uint32(len(data)))
	binary.LittleEndian.PutUint32(data[4:], crc32.Checksum(data[prefixBytes:], checksumTable))
	return Frame{header, slices.Clip(data)}
}

// ParseFrame verifies and returns the frame at the start of data. The result aliases data.
func ParseFrame(data []byte) (Frame, error) {
	if len(data) < prefixBytes {
		return Frame{}, fmt.Errorf("%w: truncated at %d bytes", ErrInvalidFrame, len(data))
	}
	size := int(binary.LittleEndian.Uint32(data))
	if size <= prefixBytes || size > min(len(data), MaxFrameBytes) {
		return Frame{}, fmt.Errorf("%w: size %d with %d bytes available", ErrInvalidFrame, size, len(data))
	}
	data = data[:size:size]
	if binary.LittleEndian.Uint32(data[4:]) != crc32.Checksum(data[prefixBytes:], checksumTable) {
		return Frame{}, fmt.Errorf("%w: checksum mismatch", ErrInvalidFrame)
	}
	header, _, _, err := splitFrame(data)
	return Frame{header, data}, err
}

// ParseFrames parses a concatenation of frames.
func ParseFrames(data []byte) ([]Frame, error) {
	var frames []Frame
	for len(data) > 0 {
		frame, err := ParseFrame(data)
		if err != nil {
			return nil, err
		}
		frames = append(frames, frame)
		data = data[len(frame.Data):]
	}
	return frames, nil
}

func splitFrame(data []byte) (header Header, compression Compression, body []byte, err error) {
	reader := wire.NewReader(data[prefixBytes:])
	version := reader.Byte()
	if version < firstFormatVersion || version > formatVersion {
		return header, 0, nil, fmt.Errorf("%w %d, expected %d", ErrUnknownVersion, version, formatVersion)
	}
	compression = Compression(reader.Byte())
	header = Header{
		Epoch: reader.Uint(), FirstIndex: reader.Uint(), LastIndex: reader.Uint(), CommitIndex: reader.Uint(),
		UnixMillis: reader.Int(), Aborted: wire.ReadList[uint64](reader),
	}
	if version > firstFormatVersion {
		header.Suspended = wire.ReadList[uint64](reader)
	}
	if version > stepsFormatVersion {
		header.Decided = wire.ReadList[uint64](reader)
	}
	if version > decisionFormatVersion {
		header.CatalogSequence, header.ClockOffsetMillis = reader.Uint(), reader.Int()
	}
	body = reader.Rest()
	if reader.Err() != nil || header.CommitIndex >= header.FirstIndex || header.LastIndex < header.FirstIndex {
		return header, 0, nil, fmt.Errorf("%w: malformed header", ErrInvalidFrame)
	}
	return header, compression, body, nil
}

// IsNoop reports whether the frame holds a single no-op.
func (f *Frame) IsNoop() bool {
	if f.FirstIndex != f.LastIndex {
		return false
	}
	_, compression, body, _ := splitFrame(f.Data)
	return compression == CompressionNone && len(body) == 1 && Kind(body[0]) == KindNoop
}

// DecodeEntries returns the frame's entries; element i has index FirstIndex+i.
func (f *Frame) DecodeEntries() ([]Entry, error) { return new(Decoder).Decode(f) }

// Decoder decodes frames into buffers that it reuses.
type Decoder struct {
	buffer  []byte
	entries []Entry
	writes  []Write
	results []int64
	users   frameUsers
	// internedUsers maps each name to itself.
	internedUsers map[string]string
}

// Decode returns the frame's entries, which are valid until the next call.
func (d *Decoder) Decode(frame *Frame) ([]Entry, error) {
	_, compression, body, err := splitFrame(frame.Data)
	if err != nil {
		return nil, err
	}
	if compression != CompressionNone {
		if d.buffer, err = compression.decompress(d.buffer, body); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrInvalidFrame, err)
		}
		body = d.buffer
	}
	if frame.LastIndex-frame.FirstIndex >= uint64(len(body)) {
		return nil, fmt.Errorf("%w: more entries than bytes", ErrInvalidFrame)
	}
	count := int(frame.LastIndex-frame.FirstIndex) + 1
	reader, version := wire.NewReader(body), frame.Data[prefixBytes]
	d.entries = slices.Grow(d.entries[:0], count)[:count]
	d.writes = d.writes[:0]
	d.results = d.results[:0]
	d.users = d.users[:0]
	for i := range d.entries {
		d.readEntry(reader, version, &d.entries[i])
	}
	if err := reader.Err(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidFrame, err)
	}
	return d.entries, nil
}
