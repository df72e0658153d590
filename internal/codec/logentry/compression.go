package logentry

import (
	"fmt"
	"slices"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
)

// Compression is the codec of a frame's entries. The values are part of the frame format.
type Compression uint8

// Codecs.
const (
	CompressionNone Compression = iota
	CompressionS2
	CompressionZstd
)

const minCompressedBytes = 512

// The constructors fail only on invalid options, and these are constant.
var (
	zstdEncoder, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
		zstd.WithEncoderConcurrency(4), zstd.WithWindowSize(1<<18))
	zstdDecoder, _ = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(MaxFrameBytes))
)

func (c Compression) appendCompressed(buffer, source []byte) []byte {
	switch c {
	case CompressionS2:
		buffer = slices.Grow(buffer, s2.MaxEncodedLen(len(source)))
		return buffer[:len(buffer)+len(s2.Encode(buffer[len(buffer):cap(buffer)], source))]
	case CompressionZstd:
		return zstdEncoder.EncodeAll(source, buffer)
	default:
		return append(buffer, source...)
	}
}

// decompress overwrites buffer if its capacity is sufficient.
func (c Compression) decompress(buffer, source []byte) ([]byte, error) {
	switch c {
	case CompressionS2:
		if size, err := s2.DecodedLen(source); err == nil && size > MaxFrameBytes {
			return nil, fmt.Errorf("decompressed size %d exceeds %d bytes", size, MaxFrameBytes)
		}
		return s2.Decode(buffer[:cap(buffer)], source)
	case CompressionZstd:
		return zstdDecoder.DecodeAll(source, buffer[:0])
	default:
		return nil, fmt.Errorf("unknown compression %d", c)
	}
}
