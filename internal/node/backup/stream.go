package backup

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/zstd"
)

// In format version 2, store.data is a Zstandard stream of the store's exported pages. Each follows its length,
// as 4 bytes in little-endian order.
const (
	pageHeaderBytes = 4
	maxPageBytes    = 256 << 20
)

func newStreamWriter(output io.Writer) (*zstd.Encoder, error) {
	return zstd.NewWriter(output, zstd.WithEncoderLevel(zstd.SpeedFastest))
}

func writePage(stream io.Writer, page []byte) error {
	if _, err := stream.Write(binary.LittleEndian.AppendUint32(nil, uint32(len(page)))); err != nil {
		return err
	}
	_, err := stream.Write(page)
	return err
}

// readPage returns io.EOF after the last page.
func readPage(stream io.Reader) ([]byte, error) {
	var header [pageHeaderBytes]byte
	_, err := io.ReadFull(stream, header[:])
	if errors.Is(err, io.EOF) {
		return nil, io.EOF
	}
	size := binary.LittleEndian.Uint32(header[:])
	if err == nil && size > maxPageBytes {
		err = fmt.Errorf("a page has %d bytes, expected at most %d", size, maxPageBytes)
	}
	var page []byte
	if err == nil {
		page = make([]byte, size)
		_, err = io.ReadFull(stream, page)
	}
	if err != nil {
		// The cause is not wrapped, since it may be io.EOF.
		return nil, fmt.Errorf("%w: %s: %s", ErrDamaged, dataName, err.Error())
	}
	return page, nil
}
