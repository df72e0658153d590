package rebuild

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/tervola/quorate/internal/base/wire"
	"github.com/tervola/quorate/internal/storage"
)

// Message format, version 3. The checksum covers everything after it. Every kind encodes every field.
//
//	crc32c u32 | version u8 | kind u8 | id, index, sequence, offset, size: varints | data
const (
	formatVersion  = 3
	maxHeaderBytes = crc32.Size + 2 + 5*binary.MaxVarintLen64
	maxChunkBytes  = 4 << 20
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

type messageKind uint8

// Message kinds, each with the fields that it uses.
const (
	// From the target to the source.
	kindOpen      messageKind = iota // index: the checkpoint's applied index must exceed it, id: a checkpoint to replace.
	kindRead                         // id, sequence, offset, size, index: the connection for the reply.
	kindKeepAlive                    // id, offset: the stream is staged up to there.

	// From the target to a holder of the log.
	kindPin         // index: that of the checkpoint that the target copies.
	kindLogProgress // index: the target needs no entry up to there.

	// From a holder to the target.
	kindPinned // index: the holder retains the entries after it.
	kindUnpinned

	// From the source to the target.
	kindPreparing // The checkpoint is being created.
	// kindManifest has data, index: the source's last dictionary, sequence: its access version, offset: the start of
	// the files that it has not released.
	kindManifest
	kindChunk    // id, sequence, offset, data
	kindReleased // id: the source no longer has this checkpoint.
	kindCount
)

type message struct {
	kind messageKind
	// id is the checkpoint's storage.Manifest.ID.
	id    uint64
	index uint64
	// sequence numbers the target's read requests; a chunk repeats that of its request.
	sequence     uint64
	offset, size int64
	data         []byte
}

func (m *message) encode() []byte { return setChecksum(append(m.encodeHeader(len(m.data)), m.data...)) }

// encodeHeader leaves capacity for dataBytes, and the checksum to setChecksum.
func (m *message) encodeHeader(dataBytes int) []byte {
	buffer := append(make([]byte, crc32.Size, maxHeaderBytes+dataBytes), formatVersion, byte(m.kind))
	for _, field := range [...]uint64{m.id, m.index, m.sequence, uint64(m.offset), uint64(m.size)} {
		buffer = wire.AppendUint(buffer, field)
	}
	return buffer
}

func setChecksum(payload []byte) []byte {
	binary.LittleEndian.PutUint32(payload, crc32.Checksum(payload[crc32.Size:], checksumTable))
	return payload
}

// decodeMessage returns a message that aliases payload.
func decodeMessage(payload []byte) (message, error) {
	if len(payload) < crc32.Size ||
		binary.LittleEndian.Uint32(payload) != crc32.Checksum(payload[crc32.Size:], checksumTable) {
		return message{}, errors.New("checksum mismatch")
	}
	reader := wire.NewReader(payload[crc32.Size:])
	if version := reader.Byte(); version != formatVersion {
		return message{}, fmt.Errorf("format version %d, expected %d", version, formatVersion)
	}
	m := message{
		messageKind(reader.Byte()), reader.Uint(), reader.Uint(), reader.Uint(), int64(reader.Uint()), int64(reader.Uint()),
		reader.Rest(),
	}
	if m.kind >= kindCount || m.offset < 0 || m.size < 0 || m.size > maxChunkBytes {
		reader.Fail()
	}
	return m, reader.Err()
}

func encodeManifest(manifest storage.Manifest) []byte {
	buffer := wire.AppendPosition(wire.AppendUint(nil, manifest.ID), manifest.Applied)
	buffer = wire.AppendUint(buffer, uint64(len(manifest.Files)))
	for _, file := range manifest.Files {
		buffer = wire.AppendInt(wire.AppendInt(wire.AppendBytes(buffer, file.Name), file.Size), file.ModifiedUnixNanos)
	}
	return buffer
}

// decodeManifest leaves the validation of names and sizes to storage.Checkpointer.BeginInstall.
func decodeManifest(data []byte) (storage.Manifest, error) {
	reader := wire.NewReader(data)
	manifest := storage.Manifest{ID: reader.Uint(), Applied: reader.Position()}
	for range reader.Count(3) {
		manifest.Files = append(manifest.Files, storage.CheckpointFile{
			Name: string(reader.Bytes()), Size: reader.Int(), ModifiedUnixNanos: reader.Int(),
		})
	}
	return manifest, reader.Err()
}
