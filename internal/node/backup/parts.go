package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"filippo.io/age"
	"github.com/klauspost/compress/zstd"

	"github.com/tervola/quorate/internal/storage/encryption"
	"github.com/tervola/quorate/internal/storage/kvstore"
	"github.com/tervola/quorate/internal/storage/objectstore"
)

// A part is a Zstandard stream of exported pages. Each follows its length, as 4 bytes in little-endian order.
// The parts of a backup are in key order if sorted by name.
const (
	pageHeaderBytes = 4
	maxPageBytes    = 256 << 20
	// A part ends once its pages have partBytes.
	partBytes      = 16 << 20
	partDirectory  = "data"
	partNameFormat = partDirectory + "/%016x-%02d-%07d-%d-%x"
)

// The constructors fail only on invalid options, and these are constant.
var (
	partEncoder, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(rangeCount))
	partDecoder, _ = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxPageBytes))
)

// partName says enough for an interrupted backup to continue from a listing of its parts.
type partName struct {
	snapshotID         uint64
	keyRange, sequence int
	size               int64
	checksum           []byte // SHA-256
}

func (n partName) String() string {
	return fmt.Sprintf(partNameFormat, n.snapshotID, n.keyRange, n.sequence, n.size, n.checksum)
}

func parsePartName(name string) (n partName, isValid bool) {
	_, err := fmt.Sscanf(name, partNameFormat, &n.snapshotID, &n.keyRange, &n.sequence, &n.size, &n.checksum)
	return n, err == nil && n.String() == name
}

// listParts returns the parts of every snapshot in store, in order.
func listParts(ctx context.Context, store *objectstore.Store) (parts []partName, err error) {
	names, err := store.ListNames(ctx, partDirectory)
	for _, name := range names {
		part, isValid := parsePartName(partDirectory + "/" + name)
		if !isValid {
			return nil, fmt.Errorf("%s is not empty: it holds %q", store, partDirectory+"/"+name)
		}
		parts = append(parts, part)
	}
	return parts, err
}

func appendPage(part, page []byte) []byte {
	part = partEncoder.EncodeAll(binary.LittleEndian.AppendUint32(nil, uint32(len(page))), part)
	return partEncoder.EncodeAll(page, part)
}

// readStoredPart returns the verified bytes of a part, and its envelope if it is encrypted. progress receives the bytes.
func readStoredPart(
	ctx context.Context, store *objectstore.Store, name string, progress io.Writer,
) ([]byte, *encryption.Envelope, error) {
	parsed, isValid := parsePartName(name)
	if !isValid {
		return nil, nil, newDamageError(store, manifestName, "lists the invalid part %q", name)
	}
	data, err := readObject(ctx, store, name)
	if err != nil {
		return nil, nil, err
	}
	if checksum := sha256.Sum256(data); !bytes.Equal(checksum[:], parsed.checksum) {
		return nil, nil, newDamageError(store, name, "does not match its checksum")
	}
	_, _ = progress.Write(data)
	envelope, err := parsePartEnvelope(store, name, data)
	return data, envelope, err
}

// readPart verifies, decrypts and decompresses a part. progress receives its stored bytes.
func readPart(
	ctx context.Context, store *objectstore.Store, name string, identities []age.Identity, progress io.Writer,
) (kvstore.Pages, error) {
	data, envelope, err := readStoredPart(ctx, store, name, progress)
	if envelope != nil {
		data, err = decryptObject(store, name, envelope, identities)
	}
	if err != nil {
		return nil, err
	}
	stream, err := partDecoder.DecodeAll(data, make([]byte, 0, partBytes+2*kvstore.ExportPageBytes))
	if err != nil {
		return nil, newDamageError(store, name, "is invalid: %v", err)
	}
	return splitPages(store, name, bytes.NewReader(stream)), nil
}

// splitPages yields the pages of stream, which is the decompressed object called name.
func splitPages(store *objectstore.Store, name string, stream io.Reader) kvstore.Pages {
	return func(yield func([]byte, error) bool) {
		for {
			page, err := readPage(stream)
			if err != nil {
				yield(nil, newDamageError(store, name, "is invalid: %v", err))
				return
			}
			if page == nil || !yield(page, nil) {
				return
			}
		}
	}
}

// readPage returns nil after the last page.
func readPage(stream io.Reader) ([]byte, error) {
	var header [pageHeaderBytes]byte
	if _, err := io.ReadFull(stream, header[:]); errors.Is(err, io.EOF) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	size := binary.LittleEndian.Uint32(header[:])
	if size > maxPageBytes {
		return nil, fmt.Errorf("a page has %d bytes, expected at most %d", size, maxPageBytes)
	}
	page := make([]byte, size)
	_, err := io.ReadFull(stream, page)
	return page, err
}
